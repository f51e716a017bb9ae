# Is the state really lost?

`create --discard-state` used to replace the record without a question. Typed on the wrong day, it would start an empty service
beside a healthy one. It has to tell a lost pair from a living one, and the record can't, since it names the dead too.

| sign | catches | misses |
|---|---|---|
| Dial the replicas' links (not built) | | It can't tell a restarted spare from a replica without starting to join. |
| Ask this machine's admin socket | the likeliest slip | the other machines |
| Watch the record's version for two touch intervals | any replica that reaches etcd | a healthy pair that is cut off from etcd, which goes on serving by design |
| Send an ARP probe for the service's address | that pair | the same pair over an overlay, where a machine's broadcast reaches only the routers |

The last three are all used, and each has its step in `StartingAfresh` of `test_commands.py`. They take a second, and are done again
after the operator has typed the name, since that can take minutes. `--yes` skips only the question. Nothing overrides a
sign of life: to discard a living service, stop it.

A frozen replica gives no sign, so the question says so.

`wait --protected` on a spare has the same trouble the other way round. A record with a backup is not enough: it must
still be the same, and have been written again, after a survivor would have changed it.

## The rules in 0.3.0

The command refuses if this machine holds the state, if a replica is still writing to the record, if anything answers ARP for the
service's address, or if any machine says that it holds a state. Otherwise it asks for the service's name, unless given `--yes`.

It questions every machine that a member of etcd, this machine's disk or another such machine knows of, at its link's address, and names those that are silent.
That includes the machines of every other record, in case the address is served under another name. At an etcd without any record it first waits for live replicas to show themselves: a second with the defaults, and two in a fleet.
Plain `create` looks in the same way, and asks for the name only if it finds a trace of an earlier service. Plain `create` also refuses if this machine has a store, or any machine remembers that disks had the service's state.
