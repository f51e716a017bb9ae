# Bug 212: a plain `create` started the service empty while disks had its state

**How it showed.** The service was stopped, etcd was wiped, and the machines were started. `abreast create`, with no option, asked nothing and started the service empty. Outside testing found it.

**Cause.** `create` looked for living replicas, and for traces in etcd. Before storage, a machine that had restarted could hold nothing, so its memory of the last record was used only to find other machines.

**Fix.** Without `--discard-state`, `create` refuses if this machine's kept record, a notice in etcd, or any machine that answers knows of a record that lists disks. It also asks the machines of those disks.
A machine that has never seen the service, at an etcd that is empty, still knows nobody to ask.

**Test.** `test_plain_create_does_not_start_empty_over_the_disks_after_etcd_is_wiped`, in [the power cuts](../tests/system/test_power_cuts.py).
