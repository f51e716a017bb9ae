# A primary whose card had fallen back to a low speed never yielded

Storage and the pair rule have since changed what this costs: see [what two machines cannot decide](../what-two-machines-cannot-decide.md).

**How it showed.** With both ports at 10 Mbit/s it dropped its healthy backup for a slow link, and its death lost the state. With the clients' port alone at 3 Mbit/s, clients waited for as long as that lasted.

**Cause.** A queue excused every sign of sickness, since a load that fills one machine's network would fill the other's. Nothing compared the two cards.

**Fix.** While clients wait for the link or the network, both replicas send the gateway trains of small and large probes ([`CardCheck`](../../src/protocol/health/card_check.h)). The gaps between the answers give a card's speed, whatever queue they pass.
A primary whose card is under 160 Mbit/s, and four times as slow as its backup's, yields once its network is full or the pair must part. That machine then stays out for up to 10 s, and as a backup sends by way of the primary until its card is fast again.
The backup's card must be shown to be fast. At first a train that showed nothing passed for that, and a tester saw a healthy primary yield behind a thin uplink that both shared.
A limit on packets, and not on bytes, still counts as a full network.

**Cost.** A train is 56 ARP probes and 49 kB. A spell of delay draws eight in quick succession, and then one a second.

**Test.** The tests of `SlowImage` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc), `test_the_primarys_card_falls_back_to_a_low_speed` in [`test_sick_machines.py`](../../tests/system/test_sick_machines.py), and `sim_catches_bad_card_blames_link`.

Found by: a tester of this round.

**Second fix.** A tester found four slow cards that the trains didn't show.

- *A switch that polices ARP,* with a burst of 20, cut off the large frames on both machines, so nothing showed the backup's card to be fast. A primary at 10 Mbit/s dropped its backup in 3 of 3 tries.
  Now a train that follows one that was cut short has 32 large frames of ballast among its first probes. They are no ARP, and their time shows between two answers. That primary then yielded in 5 of 5, and clients waited 1.1 s at most.
  It costs 38 kB more for each such train. `EvenIfAPolicerCutsTheTrainsShort` shows it.
- *At 100 and 200 Mbit/s,* a guest that wrote more than that dropped its backup. When the pair must part anyway, a wrong guess costs only a failover in place of a drop. So then a single train of the last 4.5 s is enough, at any speed, if it shows the primary's card to be four times as slow.
  `OrIfItStillCarries200Megabits` shows it. It was not run on real processes. The trains are sent a frame at a time, so they can't time a card much faster than that.

**Open.** The other two. Both of their tests in [`test_sick_machines.py`](../../tests/system/test_sick_machines.py) are expected to fail.

- *On an overlay* a primary at 5 Mbit/s dropped its backup in 3 of 4 tries. A trace showed why: its own full queue drops part of each train, the queue on the way in bunches the answers, and ARP doesn't say which probe an answer is for. So only some trains show the size of their frames.
  To accept the last train alone made it yield in 4 of 6 tries, and any recent one in 7 of 9. Clients still waited 2 to 4 s.
- *A card that is slow only on the way in* never yields, and clients waited 9 s. The trace shows the small answers evenly spaced, by 112 us at 3 Mbit/s, which is just what a limit on packets gives, and that must change no role.
  Padded pings would draw large answers, but the backup's go to the primary too, so nothing would show that the backup hears any faster. Trains between the two replicas could, on one Ethernet: see the third attempt below.

**A failed attempt.** A primary whose own queue keeps clients waiting was made to yield without a warm spare too, as it does with one. In 2 of 50 simulated overloads of two machines the backup then took over and could do no better, which costs a copy for nothing. So it was undone, and not tried on a real card.

**A second failed attempt: a switchover.** A reviewer proposed trains of probes between the replicas. They would time both cards in a row, so each direction's speed is that of the slower of one's way out and the other's way in, and the gateway's trains would have to say which. An overlay has no such path.
That is one more probe for one of the two ways, and was not built then. In its place the suspicion of the first attempt was made to ask for a switchover, which needs no probe, and costs no copy if it is wrong. A slow card then lags as the backup, and is dropped.

| two machines, on three crowded cores | as it is | with the switchover |
|---|---|---|
| The primary takes in 3 Mbit/s: the sound machine is serving after 5 s | 1 of 3 | 3 of 3 |
| The longest stalls, with the kill that follows | 1.9, 8.9 and 9.6 s | 2.0, 2.4 and 3.4 s |
| 400 simulated full networks that fail a check | 0 | 66 |

In 62 of those the status no longer said `congested`, in three the server's clock lost over 0.1 s, and in one the backup was dropped as silent. So it still breaks P3, and changes roles under mere load. It was not kept.

**A third failed attempt: trains between the replicas.** With each train to the gateway, a replica sent its partner 16 small and 16 large frames. The partner timed their arrivals, and its card counted as slow if the large ones were spaced four times as widely as the small ones, and as any that the sender had timed.
On the real programs, with two machines, the default storage and 5,000 requests a second on three crowded cores:

| the primary takes in | it yields within 5 s, as it is | with the trains |
|---|---|---|
| 3 Mbit/s | 0 of 3 | 3 of 6, after 0.5 to 0.6 s |
| 1 Mbit/s | not run | 2 of 4, after 1.8 and 1.9 s, perhaps by the gateway's trains. In one more it dropped its sound backup |
| 3 Mbit/s, on an overlay | not run | 0 of 1, since no train is sent there |

A train that passes gives the speed well: 3,197 us for a frame at 3 Mbit/s. But the queue before a slow card is soon full of the clients' packets, and then has room only for small frames. In the four failures on one Ethernet that were logged, 0 to 3 of a train's 16 large frames arrived while the card was slow, against 1 to 16 of the small.
So the probe works by luck, or before the queue has filled, and the bug stays in half of the runs. To take the loss of large frames for the sign would take any full queue for a slow card, which is what the first two attempts did.
It adds 20 kB to each train, at a card that is overloaded already, and a field to each heartbeat. It was not kept, and whether it changes roles under mere load was not measured.

In one of the three runs without the trains, the busiest of 200 connections got no answer for 30 s, though the card was fast again after 5. That was not traced. In later runs clients' timers had backed off to several seconds.
