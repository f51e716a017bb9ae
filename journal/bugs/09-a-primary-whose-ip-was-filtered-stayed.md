# A primary whose network passed ARP but not IP never yielded

Storage and the pair rule have since changed what this costs: see [what two machines cannot decide](../what-two-machines-cannot-decide.md).

**How it showed.** If it heard no IP, nobody was answered, while the status said `protected`. If it could send none, nothing showed until the backup died.

**Cause.** A primary judged its reach by ARP alone. And `init` set no gateway, so there was often nobody to probe.

**Fix.** Both replicas ping the gateway from the service's address, and both answers come to the primary. It yields if it hears no IP at all for 450 ms while ARP passes, or if for 1 s only the backup's pings are answered. That needs a gateway which has answered eight pings in a row before (at first one was enough, and a tester saw that a gateway which limits their rate would swap the roles for ever), and after such a takeover has to do so again, so one that stops answering costs at most one failover.

Probes between the replicas alone can't do it: when one is lost, either the sender is mute or the receiver deaf. But with the gateway as the third party, a copy of each ping to the partner shows a backup that is deaf, which is then no protection.

The simulator still limits no stall for a primary that is cut off or mute *with no gateway*. Two machines that can't hear each other on the clients' network see the same thing whichever of them is at fault, so without a third that answers no rule can tell.

`init` takes the gateway from the interface's default route.

**Cost.** Each replica of a pair sends 20 more frames a second. The primary now sends IP from the service's address while the backup releases, though no segment. Heartbeats and acks are 8 bytes longer. With a gateway that never answers pings this finds nothing.

**Test.** The three tests of ARP without IP in [`test_sick_machines.py`](../../tests/system/test_sick_machines.py).

Found by: outside testing.

**With the link on the same card,** a tester still lost the state. The link fell silent, all evidence of being well was ARP, and the primary dropped its backup long before any verdict on its pings.
Now the pings are numbered. Four more go out when the backup is overdue, and a primary that gets no answer to any is doubtful. Once one is lost, they go every 20 ms while clients wait for the link. At first there were more, and a gateway that polices pings would have cast doubt on a sound primary.
A primary that has lately lost three is doubtful too, and yields if the pair must part.
One answer in the last second is proof enough that the gateway gives any: with the eight that a verdict needs, a lossy flood hid such a card.
Lost pings don't count if their answers are flooded, or if the backup's card is known to be worse: at first they did, and the simulator had a sound primary yield to a backup with bit errors.
Behind a gateway that passes fewer pings than the pair usually sends, the primary may now wait 300 ms to drop a silent backup, and one that lives then takes over. `OnlyIpIsLost` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc), `test_the_primarys_card_passes_only_arp` and `sim_catches_arp_proves_a_card` show it.

**A backup with such a card** looked well to itself, since it has no address and no IP is ever sent to it. At `73d70db` one that lost 20 or 30% of its IP put the sound primary out in 3 of 8 tries, and one that lost all in 2 of 2, when etcd's answer to the primary was 0.2 s late.
And a primary that lost 30% dropped its sound backup in 1 of 6, since some of its quick pings passed.

Now each replica [bounces 32 pings off the other](../../src/protocol/health/cross_check.h), across the clients' network, as soon as that is overdue. If any are lost, one of the two cards is at fault, and the primary's pings of the gateway say which.
If one of those is lost too, the primary is sick. If none is, it tells the backup by ARP that it is well, and the backup is then doubtful or sick. A primary that is dead says nothing, and one that is only cut off from the link and etcd bounces every ping, so neither takeover is any later.
On crowded cores the sound machine then stayed in 59 of 60 tries. In the other a lossy primary was only doubtful, as it was at first, and its wait ended before that of a backup which had lately paused.
A lossy backup still won 2 of 72 tries, in which the primary had lost a ping of its own: by all signs one that the end of its lease had overtaken. So it sends none in the lease's last tenth, and the backup then won none of 72.
A lossy primary still passed its four quick pings in 1 of 9 tries, so it sends about 13 once a card is known to lose IP.
A sound primary that happened to lose its last ping did not vouch, and a backup that passed no IP at all then won, in 1 of about 170,000 fresh seeds. So it also vouches if none of the 32 came back, and the gateway has answered it well into the silence.
A primary that stood still for 60 ms read the backup's pings only after its lease had ended, bounced none, and vouched all the same. A tester's sound backup then took over after 770 ms, not 160, in 8 of 44 tries. So a primary that has kept a ping back doesn't vouch for the next 0.6 s.
A first version went on probing the gateway after its lease had ended, which the tests of silence caught.

Only a gateway that answers pings can tell: without one, each card's loss looks the same from both machines. If it limits them so tightly that it drops one of those 13, a lossy backup's fault passes for the primary's.
On an overlay ARP travels in IP, so the ordinary probes show such loss.

That costs 128 small frames for each silence of half a timeout, and an ARP probe to the backup, from no address, every 30 ms for up to 0.6 s after the primary's lease has ended. If the machines may send each other ARP but no pings, a takeover from a primary that lives and can't reach etcd is up to 0.6 s later.
The tests of `OnOneEthernet` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc) and `sim_catches_backups_ip_untested` show it.

**Open.** With all of that, a primary that lost 30% of its IP still dropped its sound backup in 1 of 48 tries on crowded cores. That try was not traced, but one way is known.
If the backup bounces none of its pings in time, a primary that loses only some of the gateway's sees just what one does whose backup is dead and whose gateway limits pings. To doubt that one too was tried above, and cost sound primaries their place.
`EvenIfNoneOfItsPingsIsBounced` is expected to fail. In those tries clients mostly waited up to 4 s for such loss to be found, and once 22 s: see [bug 66](66-a-lossy-backup-went-on-sending.md).
A lossy backup also puts a sound primary out if the gateway drops one of that primary's quick pings, as said above. `LossyBackupIsDroppedThoughTheGatewayLimitsPings` is expected to fail.
And with a primary that stood still for 60 ms as it was cut off, 1 takeover of 12 still took 750 ms. That try was not traced. One way is that the lease ends while the pings are being bounced. That is fixed: a primary vouches only if it has seen them leave within its lease. `OrIfItsLeaseEndsWhileItIsBouncingThem` shows it.

In the simulator's seed 134262647102271, with the fast profile and clients 20 ms away, a primary dropped its sound backup 19 ms after its own card had failed, and then died with the state. The next section has its likely cause.

## One late answer excused all lost pings

The two scripts of `failed_card` lost the state with 12 of 6,000 seeds. In each the primary's card passed ARP and no IP. Nine were traced. In eight, one of the gateway's answers had come late by way of the flood of `service.both_hear`.
That passes for a queue until the next is timed, which can take 0.7 s, and a queue excused every lost ping. A router that is slow over one request would do the same, so this may be the try on crowded cores too. That is a guess.

**Fix.** A queue holds up ARP as well. So it excuses no ping once all the quick probes of that silence have been answered. No frame is added.
Eleven of the twelve seeds then passed. With a flood that is uneven for 30% of its frames, 16 of 600 runs had lost the state, and none did. In the twelfth the simulator delivers a flooded answer after the card has failed.

`APrimaryWhoseCardFailsKeepsItsBackupInTheFastProfileToo` in [scripted_test.cc](../../tests/sim/scripted_test.cc) and `sim_catches_late_answer_excuses_pings` show it.

## A gateway that limits pings may still forward

A reviewer proposed to count packets that the gateway forwards back, the *hairpins* of [bug 117](117-a-gateway-that-stops-echoing-costs-a-failover.md). The plan had been to add no probe, since a warm spare makes a wrong verdict harmless. But on the real programs this way was no rarity.
The gateway answered 25 pings a second, the backup's link was cut, and its card lost 30% of its IP. How often the sound primary stayed, on three crowded cores:

| the primary's quick pings | the gateway forwards back | it doesn't |
|---|---|---|
| as they were | 0 of 6 | 0 of 6 |
| are all hairpins | 6 of 6 | 0 of 6 |
| have three hairpins each, once one is missed | 4 of 6 | 0 of 6 |
| **have six** | 16 of 16 | not run |

The second row would blind a primary whose gateway answers every ping and forwards nothing. To add hairpins from the start could use up a limit that the pings alone keep to. So they begin only once a card is known to lose IP, and a ping has been missed.
They only ever clear the primary, and only if at least 16 were sent and all came back. With three hairpins, a primary that was itself the lossy one still yielded in 10 of 10 tries.

**Cost.** Up to about 80 small frames in such a silence. `LossyBackupIsDroppedIfAGatewayThatLimitsPingsForwardsBack` and the test before it show this, in [triage_test.cc](../../src/protocol/roles/triage_test.cc). So do `sim_lossy_backup_and_limited_pings` and its like for the primary, with `sim_catches_hairpins_not_sent` and `sim_catches_lost_hairpins_overlooked`.

With `service.both_hear` the gateway's frames are flooded, and that script still lost the state: in 15 of 300 runs with a lossy backup, and in 10 of 300 with a lossy primary. About a third of those runs had the setting, as did all eight that were looked at.
In the four with a lossy backup the flood lost frames, so hairpins could not clear the primary. In the other four, by reading, the primary put its lost pings down to the flood. A switch that loses flooded frames is one more gateway that drops what it likes: see the last section.

## A gateway that answers no pings may forward too

A reviewer saw that hairpins counted only beside recent answers to pings. Now they count by themselves, and no new kind of frame is sent. If all come back, the primary vouches for itself. If some do, and more than the last six are missing, it is sick. If none does, nothing is known, as before.

One card loses 30% of its IP, its link is cut, and the gateway forwards but answers no pings. How often the sound machine stayed:

| the lossy card is | before | now |
|---|---|---|
| the primary's, on the real programs | 0 of 4 | 4 of 4 |
| the backup's, likewise | 4 of 4 | 4 of 4 |
| the primary's, in the simulator | 9 of 300 | 1,500 of 1,500 |
| the backup's, likewise, with etcd 250 ms late for the primary | 11 of 300 | 1,500 of 1,500 |

The simulator's "before" is the planted bug that undoes that half of the fix.

**Cost.** Such a gateway gets the 80 frames too. One that answers no pings and also polices what it forwards back now makes a sound primary yield to a lossy backup, where the race to etcd decided before. That is the choice which was made for pings above, for the same reason: a limit is the less likely cause.
A card that passes no IP at all is still not found behind such a gateway, since nothing says beforehand that it forwards.

**Tests.** `GatewayOnlyForwards` in [triage_test.cc](../../src/protocol/roles/triage_test.cc); `sim_lossy_backup_and_no_pings` and its like, with `sim_catches_hairpins_clear_only_with_pings` and `sim_catches_lost_hairpins_blame_nobody`.

## Two ways that no verdict can close

A gateway may drop any pings that it likes, and forward nothing back, and that is no failure. Let the pair have no spare, and let no client send until the link has been silent for as long as is borne.

- In X the primary's card loses some IP: certain packets between the replicas, and certain pings of the gateway.
- In Y the backup's card loses the same packets between the replicas, and the gateway drops the same pings.

Both replicas and etcd see the same in X and Y, so the same machine stays, and in one of the runs that is the faulty one.
The tests have nearly that pair: `OrLosesOnlySomeSoThatItsFirstQuickPingPasses` is X, and passes, while `LossyBackupIsDroppedThoughTheGatewayLimitsPings` is Y. Where nothing is bounced, `AlsoIfThePrimaryHappensToLoseItsLastPings` is Y, and passes, while `EvenIfNoneOfItsPingsIsBounced` is X.
So a rule can only choose the likelier run. A reviewer refuted it for a gateway that does forward, which gave the fixes above.

**Clients' losses don't tell either.** Let clients send at any time. The way from them to the gateway may lose packets, and that is no failure of either machine.

- In X the primary's card also loses certain packets of the clients', in either direction.
- In Y those same packets are lost beyond the gateway, and likewise in X those that the backup's card loses in Y.

Each client then gets the same packets in both runs, and so sends the same, and the same of those arrive. So both replicas still see the same, for however long they wait, and the same machine stays.
That excludes a sure rule, and not a better bet: if all clients lose as much as the bounced pings, the primary's card is the likelier cause. An idle service has no such evidence, and the verdict falls 160 ms into the silence, before a client's first repeat. No such bet was built.
