# Bug 212: a plain `create` started the service empty while disks had its state

**How it showed.** The service was stopped, etcd was wiped, and the machines were started. `abreast create`, with no option, asked nothing and started the service empty. Outside testing found it.

**Cause.** `create` looked for living replicas, and for traces in etcd. Before storage, a machine that had restarted could hold nothing, so its memory of the last record was used only to find other machines.

**Fix.** Without `--discard-state`, `create` refuses if this machine's kept record, a notice in etcd, or any machine that answers knows of a record that lists disks. It also asks the machines of those disks.
A machine that had never seen the service, at an etcd that was empty, still knew nobody to ask. So a machine whose kept record lists disks now leaves its address in an etcd that has no record, and the command asks those too. That needs no list of peers in the settings.
What is left is a machine that is off, frozen or at another etcd: to the command, that is the same as a new service. Its store stays on its disk.

**Test.** `test_plain_create_does_not_start_empty_over_the_disks_after_etcd_is_wiped` and the next, in [the power cuts](../../tests/system/test_power_cuts.py).
