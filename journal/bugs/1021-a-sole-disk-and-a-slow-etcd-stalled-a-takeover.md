# Bug 1021: with storage, a takeover beside a slow etcd stalled clients for 3 to 5 s

**Closed by [seats](../three-seats.md#the-bugs-that-this-closes).** What follows is of the design before them.

The mark that is described here caused [bug 998](998-a-power-cut-after-a-slow-takeover-needs-a-revival.md), and [was undone](#undone).

Found by: `./run test --stored`, in `SlowEtcd.test_a_takeover_uses_answers_that_come_a_little_late`, where each call takes 330 ms.

**Cause.** There were two. The survivor made four calls in a row before it answered: a touch and a swap for the takeover, and the same to strike the dead machine's disk.
And since [the fix of bug 211](211-a-disk-that-has-lost-its-last-writes-can-serve.md#a-sole-disk), each answer and each ACK of a sole disk waits for a further call. By arithmetic, a busy client whose timer has fired needs about five round trips for its backlog.

| option | |
|---|---|
| Don't say `protected` with such an etcd | Not built. The pair would be no safer, and the test demands it. |
| Let only ACKs go ahead | Not built. An ACK is output, and the answers' own window takes round trips too. |
| Stop waiting for a slow etcd | Not built. It is bug 211 again. |
| **Tell etcd that answers will outrun its notices, and then let them** | Chosen. No old state can serve, and P3 holds. |

**Fix.** When a pair comes down to the primary's disk, and no write has been answered within 150 ms for half a second, the notices of the next 2 s are marked. Once etcd has confirmed a marked one, answers don't wait for any.
A sole disk whose last notice is marked doesn't serve by itself. The process that wrote it is exempt, since it knows what it had synced, so a crash of the server is undone as usual.
And a lone primary waits only 50 ms for the touch before it changes the list of disks.

| longest stall in that test, with the default storage | |
|---|---|
| before | 3.3 s, and 5.0 on crowded cores |
| with the mark | 2.2 s, on crowded cores |
| and the shorter wait | 1.66, 1.59 and 1.59 s, on calmer ones |

**Cost.** A power cut or `abreast stop` within about 2 s of such a strike takes `--revive`, and `abreast save` refuses meanwhile. A return from the disks never marks a notice, nor does one election.
If the disk that is left is the backup's, answers still wait.

**Tests.** That test, `SoleDiskTest`, `ASoleDiskThatOutranItsNoticesNeedsTheProcessThatWroteIt`, and `sim_catches_outrun_unnoted`. The refusal after a power cut has not been run on the real programs.

## Undone

The mark and its tests are gone, and the shorter wait for the touch stays. The longest stall in that test is then 3.32, 3.30 and 3.27 s. Bug 998's entry shows why no answer can leave sooner without a loss or a revival.
Writes to etcd overlap already, one every 60 ms. To strike the dead machine's disk in the takeover's own swap would save one round trip of about ten, and was not built.

`test_and_is_in_time_with_storage_too`, in [test_arbiter.py](../../tests/system/test_arbiter.py), is expected to fail.
