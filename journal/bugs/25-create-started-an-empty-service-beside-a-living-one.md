# Bug 25: `create` started an empty service beside a living one

Found by: outside testing.

**How it showed.** After a wipe, after a rollback, and under another name for the same address.

**Cause.** Plain `create` looked for no sign of life. And a primary that distrusts etcd neither writes nor answers ARP, so it gave none.

**Fix.** `create` always looks, and now also asks the machines at their links' addresses what they hold. It learns of them from each member of etcd, from this machine's replica, and from those that answer.
After a wipe and a restart nobody may know of the survivor, so a replica whose record is lost posts a *notice* beside it, under the record's key, a space, and its machine's name. Silent machines are named, and take a confirmation or `--yes`.

It showed again in a fleet, whose spares know nobody, and whose replicas take seconds to post a notice, or a minute if etcd has new addresses. Each agent now gives its link's address where it says what it works for, and `create` asks those that work for the service. On a machine whose agent runs, it first gives the others two `arbiter.touch_ms` to be heard.

A tester of this round found a third way, outside a fleet. etcd is built anew, empty, at other addresses, and one machine reboots. Plain `create` there asked nothing, and started an empty service beside a lone primary or a routed pair.
Replicas take an empty etcd only a minute after the old one has stopped, and posted no notice in it until then.
Now a replica [posts one](../../src/daemon/loop/upkeep.cc) at any etcd that its file names and that it won't take up yet. And `create` also asks the machines of the last record that this machine, or any that answers, has [kept on its disk](../../src/daemon/loop/kept_record.h).
The first serves a machine with a new disk, and the second a survivor whose file still has the old addresses.

Another tester found two more ways, on an overlay, where no ARP answers. Under another name for the same address nobody was asked, so `create` now asks the machines of every record in its folder of etcd for their service's address.
And just after etcd had come back empty, no notice was there yet. So where etcd has no record of any service, `create` first waits for a second, or two `arbiter.touch_ms` if that is longer.
Outside a fleet two were too few, since a replica loses one on its dead connection to each member, so there it waits for those too.

Where the survivor can't reach the new etcd and no disk knows of it, a new machine there is told all that it is for a new service, whose `create` must work. That is [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md). The survivor keeps its state.

**Cost.** A machine's entry in etcd has one more field. A `create` takes 0.3 s longer, and one connection to each machine of another service. The first at an etcd also waits as above. One small key for each machine that has ever found its record lost stays in etcd, also in one that a file named by mistake. After a wipe, `create` wants a confirmation if a machine of the kept record is silent.

**Tests.** `Commands` in [test_old_states.py](../../tests/system/test_old_states.py); `test_create_finds_a_lone_primary_that_has_yet_to_miss_its_record` in [test_fleet.py](../../tests/system/test_fleet.py).
