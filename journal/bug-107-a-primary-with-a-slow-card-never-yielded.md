# A primary whose card had fallen back to a low speed never yielded

**How it showed.** With both ports at 10 Mbit/s it dropped its healthy backup for a slow link, and its death lost the state. With the clients' port alone at 3 Mbit/s, clients waited for as long as that lasted.

**Cause.** A queue excused every sign of sickness, since a load that fills one machine's network would fill the other's. Nothing compared the two cards.

**Fix.** While clients wait for the link or the network, both replicas send the gateway trains of small and large probes ([`CardCheck`](../src/protocol/egress/card_check.h)). The gaps between the answers give a card's speed, whatever queue they pass.
A primary whose card is under 160 Mbit/s, and four times as slow as its backup's, yields once its network is full or the pair must part. That machine then stays out for up to 10 s, and as a backup sends by way of the primary until its card is fast again.
The backup's card must be shown to be fast. At first a train that showed nothing passed for that, and a tester saw a healthy primary yield behind a thin uplink that both shared.
A limit on packets, and not on bytes, still counts as a full network. So does a card that is slower than the other, but over 160 Mbit/s.

**Cost.** A train is 56 ARP probes and 49 kB. A spell of delay draws eight in quick succession, and then one a second.

**Test.** The tests of `SlowImage` in [`triage_test.cc`](../src/protocol/replica/triage_test.cc), `test_the_primarys_card_falls_back_to_a_low_speed` in [`test_sick_machines.py`](../tests/system/test_sick_machines.py), and `sim_catches_bad_card_blames_link`.

Found by: a tester of this round.

**Open.** A tester found four slow cards that the trains don't show. No fix has been tried; trains of padded pings, whose answers are as large, might do for the first two.

- A switch that polices ARP, with a burst of 20, cuts off the large frames on both machines. A primary at 10 Mbit/s then dropped its backup in 3 of 5 tries. `EvenIfAPolicerCutsTheTrainsShort` is expected to fail.
- The answers are small, so a card that is slow only on the way in never yields. Clients waited 9 and 15 s.
- On an overlay, a primary at 5 Mbit/s dropped its backup in 3 of 4 tries, and clients waited 7 to 11 s. That was not traced.
- At 100 and 200 Mbit/s, a guest that wrote more than that dropped its backup, once each on crowded cores. At 100 it yielded on quiet ones.
