# A primary whose network passed ARP but not IP never yielded

**How it showed.** If it heard no IP, nobody was answered, while the status said `protected`. If it could send none, nothing showed until the backup died.

**Cause.** A primary judged its reach by ARP alone. And `init` set no gateway, so there was often nobody to probe.

**Fix.** Both replicas ping the gateway from the service's address, and both answers come to the primary. It yields if it hears no IP at all for 450 ms while ARP passes, or if for 1 s only the backup's pings are answered. That needs a gateway which has answered eight pings in a row before (at first one was enough, and a tester saw that a gateway which limits their rate would swap the roles for ever), and after such a takeover has to do so again, so one that stops answering costs at most one failover.

Probes between the replicas alone can't do it: when one is lost, either the sender is mute or the receiver deaf. But with the gateway as the third party, a copy of each ping to the partner shows a backup that is deaf, which is then no protection.

The simulator still limits no stall for a primary that is cut off or mute *with no gateway*. Two machines that can't hear each other on the clients' network see the same thing whichever of them is at fault, so without a third that answers no rule can tell.

`init` takes the gateway from the interface's default route.

**Cost.** Each replica of a pair sends 20 more frames a second. The primary now sends IP from the service's address while the backup releases, though no segment. Heartbeats and acks are 8 bytes longer. With a gateway that never answers pings this finds nothing.

**Test.** The three tests of ARP without IP in [`test_sick_machines.py`](../tests/system/test_sick_machines.py).

Found by: outside testing.

**With the link on the same card,** a tester still lost the state. The link fell silent, all evidence of being well was ARP, and the primary dropped its backup long before any verdict on its pings.
Now the pings are numbered. Four more go out when the backup is overdue, and a primary that gets no answer to any is doubtful. Once one is lost, they go every 20 ms while clients wait for the link. At first there were more, and a gateway that polices pings would have cast doubt on a sound primary.
A primary that has lately lost three is doubtful too, and yields if the pair must part.
One answer in the last second is proof enough that the gateway gives any: with the eight that a verdict needs, a lossy flood hid such a card.
Lost pings don't count if their answers are flooded, or if the backup's card is known to be worse: at first they did, and the simulator had a sound primary yield to a backup with bit errors.
Behind a gateway that passes fewer pings than the pair usually sends, the primary may now wait 300 ms to drop a silent backup, and one that lives then takes over. `OnlyIpIsLost` in [`triage_test.cc`](../src/protocol/replica/triage_test.cc), `test_the_primarys_card_passes_only_arp` and `sim_catches_arp_proves_a_card` show it.

**Open.** A backup with such a card looks well to itself, and one that lost a fifth of its IP took over in 1 of 4 tries. It has no address, so no IP is ever sent to it that could show otherwise, but for its primary's copies, which also stop when that dies.
The primary acts two heartbeats sooner, and so wins unless etcd answers it later by more than that. `BackupWhoseCardPassesNoneIsDroppedThoughItIsNearerToTheArbiter` is expected to fail.
