# Debian's kernel refused the fault log to the packaged service

Found by: reading. Debian's kernel itself has not been tried, before the fix or after.

**How it would show.** The service falls back to scanning the whole image at each checkpoint, while `abreast doctor`, as root, says that the log works.

**Cause.** Debian's kernels start with `kernel.perf_event_paranoid=3`, a level of their own, at which `perf_event_open` needs `CAP_SYS_ADMIN`. The unit gave only `CAP_PERFMON`.

| Option | |
|---|---|
| The package sets the level to 2. | It opens that call to every user of the machine, and a hardening policy may set it back. |
| A helper with `CAP_SYS_ADMIN` opens the events. | One more process, to withhold little: `CAP_SETUID` and `CAP_SYS_PTRACE` already lead to root. |
| **The unit gives `CAP_SYS_ADMIN`.** | No setting of the machine changes. The unit's filter still forbids mounts, namespaces and BPF, and the guest has no capability. |

The doctor now tries tracking with only those capabilities that the unit names.

**Test.** `test_the_fault_log_works_as_packaged_on_debians_kernel` in [test_doctor.py](../../tests/system/test_doctor.py), with a filter that refuses the call as that kernel would.
