# A test of keepers: the seats held, and the programs around them lost data

The tester is a model that wrote none of this. It had one hour, on four cores of a crowded host, and ran the real programs in labs, at eight commits from `3504252f` on. So it judged losses, wrong answers, resets and outages, and **no stall**.

Six clients bought with their own cards, 5% of them with `HW`, and kept each card's number and digest. They asked for all of those again after any reset, and at the end. Some runs added `abreast-load`, at 2,500 requests a second on 100 MiB.
The replicas are a and b, the spare is c, and the keeper is k. Most runs came before the fixes. After the last, ten more drawn schedules lost nothing.

Drawn schedules gave finds 1 and 10. The others came from reading, and most have one shape: **a part that is older than keepers still took "a spare" to have no state, or "a disk in the record" to have every answer.**

## The finds, worst first

"Fixed" means that the same steps were run again on the fix, and held.

| | the steps, and what came of them | cause | since |
|---|---|---|---|
| 1 | **A fleet lost its state to one machine.** The link is cut, and the winner goes on with the keeper and then dies. The loser began to load the keeper's commits, and was ended in mid-load. | A standby that catches up becomes a spare. Its agent took that for idle, and sent it away after 2 s, which any large guest needs. | Fixed |
| 2 | **A keeper took the only copy with it.** Without storage and without a backup, the keeper gets SIGTERM, and rightly waits. The primary dies, and the keeper ended at once. | It counted as relied on only while the primary lived. | Fixed |
| 3 | **A spare that can't be a twin ended while it was the keeper.** The pair said `protected`. After one cut of the link the spare kept the commits, dialled to join, and exited, so output stopped. Without storage, the primary's death then lost the state. | To refuse a join still ended the process, which now has a seat and a tail. | Fixed |
| 4 | **Plain `create` destroyed a state that two running machines had.** After a power cut a has an empty disk, etcd is empty, and b and k wait. `create` on a asked nothing, and both followed it into an empty service. | It asked only the machines that a record names, and not those of its own file. | Fixed, also with a spare |
| 5 | **A fleet never used a whole keeper.** The backup is stopped for servicing, which waits until the keeper is whole, and then the primary dies. Both came back as idle spares. | Only a living primary's offer made an agent start a replica. | `restore-record --service NAME --revive` brought every answer back, with resets |
| 6 | **`save` archived a stale disk, and succeeded.** The backup's disk fails, the keeper stands in, and `stop` says "saved on a and b". An archive from b lacked 704 answers. | A bad disk is no longer struck from the record, and after a stop nobody was left to give the floor. | Fixed, for either replica and after a power cut |
| 7 | **Two mistakes in the settings were called `protected`.** With different storage keys, the loser could not read the keeper's tail, and the service stayed down. With a third seat that has no storage, a power cut and one wiped disk lost what it had kept. | Nothing compared the keys, or asked whether the third seat stores. | Neither is `protected` now, and the status says why |
| 8 | **`--revive` could not fetch a deployed build from the keeper,** so the service stayed down once the file was gone. | The files were asked of the seats, and a revived record has none. | Fixed |
| 9 | **An old state served by itself after `serve-alone`.** b and k are paused, a answers alone and then loses power, and etcd is wiped or put back. b took over without those answers. | Nothing that b, k or etcd has can tell them. | Still so. When a returns, it now keeps its disk and says what has happened |
| 10 | **Once, a keeper had no seat after a power cut,** though its disk was untouched. The cut came about a second after it had stopped keeping. One replica was wiped, so the other, which had gone on as the backup, waited for ever. Only `--revive` was left, and was not tried. | Not traced, and the keeper logged nothing. A seat gives up its oath if its log or promise seems damaged, which would fit. | 66 further cuts did not show it. [Traced and fixed](a-replaced-file-lost-its-blocks.md) later |

Two lesser ones: without storage, `restart` said that it needed a backup while only the keeper was away, which is fixed. And the status said that only one disk had the answers, while a keeper had them too.
One more drawn schedule stayed down, rightly: one machine was wiped, and another had booted with no disk.
After many outages in a row, one connection waited 93 s, and in each of two runs of 14 power cuts one got nothing for 150 s, when the load gave it up. The others were served. Those were not traced. In four like runs, the clients that waited had backed off, with timers of up to 36 s, and all were answered in the end.

## The promises

| promise | what was tried | verdict |
|---|---|---|
| Whatever befalls one machine, the other two have every answer (P8) | 77 drawn schedules of four or five rounds. In each, one machine was cut, paused, stopped, slowed or restarted in several steps, and then wiped or put back. With a keeper, a warm or cold spare, both, two spares, and in fleets; with each mode of storage | Held for a lone service with like machines. Broken by finds 1, 2, 3, 5 and 7 |
| Streams go on unbroken, with no reset (P1 to P4) | All of those. Also a loser that loads a tail among redials and split requests: in periodic mode, routed with both hearing, and on two cores | Held. Only `restart`, `restore` and `--revive` reset a connection |
| A power cut loses nothing (P7) | While a keeper held a tail, while a spare took a seat, in deploys and restarts, and with one disk wiped afterwards | Held, but for finds 7 and 10 |
| An old etcd or disk makes no old state serve (P5, P6) | etcd wiped or put back, alone and with the keeper's disk, among pauses and power cuts. Old disks beside a silent keeper or a wiped partner | Held, but for find 9. With both holders gone the service rightly stayed down |
| `serve-alone` | On either replica. Then the return of one seat or both, a power cut, and the loss of that machine | Nothing was lost once the keeper was back. But if the primary is then lost before a backup has joined, it takes `--revive`. Find 9 |
| `restore-record` | `--revive` from a tail, from a whole keeper alone, and from an old disk. `--without-silent` | It chose the latest state each time, and named it. Find 8 |
| `stop`, `save` and `restore` | With a failing disk on either replica, without a backup, and with old replicas and an old etcd coming back afterwards | Find 6 |
| SIGTERM takes no only state | The backup, the keeper and all three, without storage | Finds 2 and 5 |
| No command destroys a state by mistake | `create` on a wiped machine, with an empty etcd | Find 4 |
| A deploy or a restart without a backup | Good and failing builds, the build's file removed, and the primary then lost with its disk | Held, but for find 8. Without storage `restart` waits for a backup, as documented |
| `restart` keeps the store of descriptors | With each mode of storage, on two cores, in a fleet, after the server's exit, and with kills meanwhile | Held: no card lost anything |
| Volumes and limits outlast a machine | A file written through the mount, and a new limit, beside a keeper. Then a power cut, and the primary wiped | Held |
| A keeper with too little room | 64 MiB for a state of 100, and then the primary's loss | Held, and the status said so |
| The changelog's fixes | The earlier reports' own scripts: a grown mapping, a replay with another `outbound.allow` or lossy downloads, a dead name server, changed logs, the mount's advice, and the metric of slow disks | Those held. The script for `--revive` ended in an assertion of its own, so that was tried by hand, as above |

## Not tried

The main load, and so the bound of 2 s. Servers other than the authorizer under faults. The upgrade from 0.2.0, the packaged unit, sealed keys, `init`, `check --join` and the doctor. A machine that is short of memory, or put back with its memory.
One earlier script, of a machine that takes answers with it, reported a stall of 10 s here. The host's load was over 100, so that shows nothing either way.
