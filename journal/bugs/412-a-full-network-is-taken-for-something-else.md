# Bug 412: a full network is taken for something else

Found by: three of 14,000 fresh overloads. Nothing was lost in any.

| script | what happens | seeds that fail |
|---|---|---|
| `full_network_misnamed/silence` | The backup's queue grows from 3 to 200 ms within 80 ms, just after it has joined. No ack comes for a whole timeout, so it is put out as silent. | 94 of 300 |
| `full_network_misnamed/detour` | The full machine has been left out and is the spare. While its queue drains, the new pair takes a detour, and at once parts for having no room for that. | 1 of 200 |
| `full_network_unsaid` | A primary has gone alone for a full network, behind a queue of 300 ms. A second later its status does not say `congested`. | 4 of 100 |

**Open.** In the first, the primary sees just what it would if the backup had died, so a cure would delay every failover. The causes of the other two were not found.

The reverse has shown once, in `full_network_misnamed/stopped_backup`: a backup that is destroyed while it is sick is put out because "the network is full". Its cause was not found.

**Test.** `AFullNetworkIsTakenForNothingElse` in [scripted_test.cc](../../tests/sim/scripted_test.cc) is expected to fail.

A later seed of the gate showed one more wrong reason, as the queues drained: "the primary's network was losing frames". Its script is `lost_frames.script`. It gives that reason with 1 seed of 300, and with none on `bcbca326`. Four give the detour's on both.

One overload of three machines, with a load of 1.5 and queues of 0.3 s, called a new backup silent with 2 of 80 seeds. Before [a hiccup was borne](../a-hiccup-costs-no-copy.md), and other changes, it did with none. Whether that is chance was not found.
