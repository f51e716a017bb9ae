# 200,000 fresh seeds before 0.3.0

The simulator of `474995a2`, with its default choices, in ten blocks of 20,000. **Twenty seeds failed. None is fixed, and none has a script.** Each replays on that commit by `abreast-sim --seed N --runs 1 --trace`.

No seed failed a check of answers: no wrong byte, and no winner that lacked a confirmed one. But a run ends at its first complaint, so the five below that break a rule of safety were not followed further. [Bug 1313](bugs/1313-a-disk-that-was-put-back-serves-beside-a-full-one.md), which does lose answers, came from one of the gate's own seeds.

| complaint | seeds | what the trace's end shows |
|---|---|---|
| P6: a primary threw away a guest that the record counted on | 216876353060994, 171264746605648 | etcd is split or emptied just as a primary evicts the backup to which it had handed over. Both win an epoch, and the later one stands. The first released nothing in its own. By the rule of two seats neither could lose an answer, which was not checked in the second |
| P5: an epoch was won from outside the last pair | 92618849396133 | An operator revives a stale state after etcd has been put back. Probably the limit of a revival, which the oracle doesn't recognise here |
| P2: a gap before a connection's bytes | 92618849393290 | A lone primary sends again as its lease returns after a rollback of etcd. Not traced further |
| P5: a heartbeat asked for too long a lease | 92618849390332 | In calm weather, after a switchover and a change of the third seat. Not traced further |
| P1: an offer of window was taken back | 171264746589274 | Not traced |
| A segment that the backup heard was not replayed, or once too often | 92618849397922, 171264746603770, 24488345610539 | The first follows a revert of the primary. Not traced further |
| The pair was never protected again | 92618849397343, 244119098889880, 145075606920310, 171264746604002, 165331139640527 | Not traced |
| A stall of 2 s, or output held for 1 s | 216876353065436, 165331139632946, 92618849390960, 216876353072133 | Not traced |
| The guest's clock lost 1.9 s | 244119098896449 | Not traced |
| A backup was blamed wrongly | 167324821488192 | Not traced |
