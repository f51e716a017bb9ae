# Claiming places

**Problem.** A pair's spare knows one service, reads its record ten times a second, and dials when the place is empty. In a
fleet a spare must choose among services, must not crowd in with the others, and must not hold a place that it can't
fill. None of that may put P1 to P6 at risk, and those were proved of the pair as it stands.

| question | options | chosen, and why |
|---|---|---|
| Who chooses? | A scheduler; or each spare. | Each spare. A scheduler is one more thing to keep alive. |
| Where does it run? | In the replica, which would rebuild its port, guest and settings; or in a parent process. | A parent. The pair's code gained two conditions, on the host and on the epoch. A replica that fails just exits, and one service's card data is never in another's process. It costs 2.5 ms of CPU a second for each machine. |
| Where is a claim? | In the pair's record; or in a key of its own. | Its own key. Any change to the record makes the primary's next swap fail, and its votes rest on those swaps. |
| How do spares find places? | Read all records; or have lone primaries post offers. | Offers. The keys of 50 pairs came to 63 KB, and the board is empty while all is well. An offer that keeps changing also shows that there is a primary to join. |
| When is a claim dead? | etcd's leases; or when its text has stopped changing, by the reader's own clock. | The second. It needs only the swaps that we had, and can be simulated. |
| What of a write whose outcome is unknown? | Settle it, as a seat does; or ignore every outcome and read the board again. | Ignore it. A claim that lands late is seen and removed like any other. |

So a claim gives no authority. The one dangerous thing that a steward could do is end a replica, since between its look
and its kill that replica may have become the last copy. It therefore can't. It asks, and the replica decides in its own loop.

**Who goes first** is only a matter of waiting. The replica that was dropped waits for nothing, since it has the image.
The pool waits 500 ms. A spare that failed at the place waits until it has lain *unclaimed* for longer than that. A plain
back-off from the time of failure was the first idea, but three spares that each hold a claim for 4 s and rest for 8 could
keep it among themselves.

**Evidence.** The simulated crowd passed 5,000 seeds. It caught each of six rules when that rule was removed: the host, the
timeout, respect for a live claim, giving up, deferring, and noticing a lost claim. There is no Spin model of the claims:
what matters of them is that places do get filled, which depends on timing.

**What was wrong.** The first run of ten pairs under load left one pair's clients waiting for 30 s, with half of all
retransmissions lost. A replica's MAC address was a hash of its name, seeded with the service's address. For names of three
letters XXH3 only XORs the seed in, so the last letter and the last octet cancelled: 20,000 combinations gave 12,008
addresses. One pair could never have shown it. The two are now hashed as one text.
