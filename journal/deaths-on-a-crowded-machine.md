# The audits of deaths, on a crowded machine

The bar is that no byte is released alone and no stall is over 2 s, with a warm spare, a cold one and a keeper. A plain kill may stall clients for 400 ms.

## The audits

Each ran once, on `274b5465`, by `./run audit TRIAL --seed 882692`. It had four cores, and shared those with compilers and other tests: the machine's load was 80 to 160, on 32 cores.

| trial | deaths | wrong, lost or released alone | longest stall | longest after a plain kill |
|---|---|---|---|---|
| `deaths` | 29 | none | **19,118 ms** | **1,260 ms** |
| `deaths-cold` | 29 | none | **3,017 ms** | **707 ms** |
| `deaths-keeper` | ended after 17, to free the machine | not judged | | |

**Both failed P3,** and P6 for the same stalls. So these runs show safety, and don't show the 2 s.

- In `deaths`, the background load's stalls over 2 s all began in 50 s at the start, when both replicas kept logging waits of 50 to 250 ms for a processor. In the 26 deaths after that its longest was 1,974 ms.
- `deaths-cold` had two spells. In the second, a mute primary was replaced and rejoined at once. Its successor was then found to keep standing still, so the mute machine took the service back, and was killed. The first was not traced.

`main-deaths` and `main-deaths-in-memory` need 16 quiet cores, and were not run. [An earlier check](a-check-of-the-promises-before-0.3.0.md) has a whole run of `deaths-keeper`.

The stalls of a kill at the main load were not timed on a quiet machine. [Separate machines](separate-machines-again.md#faults) have one run of each fault.
