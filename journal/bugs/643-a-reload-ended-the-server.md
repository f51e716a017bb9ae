# Bug 643: a reload ended the server

**Later:** what is left of this is [a limit, and costs the server only what a restart does on Linux](../a-servers-own-bug-costs-no-more-than-on-linux.md).

**Found by** outside testing.

**How it showed.** `systemctl reload abreast` made a JVM exit, and the disks got a checkpoint of it on its way out.

**Cause.** Any signal that had a handler was given.

**Fix.** `abreast signal` first rehearses the signal with a deploy's trial: on the primary alone, with a frozen shadow, for one second of the server's clock. Then the guest is always rolled back, and the signal is given only if the server lived. Keeping the trial's state would have made clients wait for that whole second. A rehearsal can hurry the clock from timer to timer.

At first a server that slept for over a second before it ended was not found out. The rehearsal now goes on to two minutes, in about 40 growing steps, which outlasts the 90 s that systemd gives a server to end. A soft stop, which ends the server only once its clients have left, shows by its closed listener.

A handler may also only set a flag, which the server reads when it next has work. So after the first second the rehearsal brings a made-up client, and copies of the requests that wait, as a deploy's trial does. The price is that the server may log those twice, and about 20 more batches. For a server that computes for 50 ms each second, clients' longest wait rose from 0.32 s to 0.50 and 0.78, on crowded cores.

A runtime of 0.1.0 knows no rehearsal, and ignored the order. It is now given the real signal inside the trial, for one second. If the server ends, so does the process, and the backup takes over from the checkpoint before the signal. That costs a failover, where it cost the memory.

**What is left.** A server that outlives all that, and ends later still or of a later request, has answered clients with the signal in its state by then. No rollback may cross that, so it is a crash like any other: bug 82.
An idle service has no request to try. One can't be made up, since Abreast doesn't know the protocol, and an old one would not be the next. Waiting for one fails as it does for [a deploy](641-a-build-that-died-of-its-first-request-was-kept.md).

**Why nothing else can close it.** Take two servers that behave alike, with the signal and without, until an input that has not come when the command returns, or for longer than any rehearsal. Then the signal makes one of them end. No rehearsal tells them apart, so the signal is given to both or refused to both, and to refuse both is to refuse every reload.
Once it is given, there are two kinds of state to go on from. One from before the signal lacks any answer since (P1), and even without one it undoes a signal that was confirmed, which was [bug 336](336-a-standby-undid-a-confirmed-signal.md). One from after it has the server's decision to end, in memory that Abreast can't read.

To return while the signal is still on trial would put it in the primary's memory alone. [That was built for a deploy](641-a-build-that-died-of-its-first-request-was-kept.md#a-deploy-that-returns-while-its-build-is-on-trial), which has the same trial, and was worse than the bug. It was not built again for signals. `abreast restart` ends such a state, and keeps the server's files.

**Tests.** `test_a_signal_that_would_soon_end_the_server_is_refused` and those that follow it, in [test_signal.py](../../tests/system/test_signal.py). `test_one_that_an_idle_server_heeds_only_at_its_next_request_is_refused` is expected to fail.
The old runtime's is in [previous_release.py](../../tests/system/previous_release.py), which needs that release's build.

## The rehearsal in 0.3.0

The primary first rehearses the signal for two minutes of the server's clock, which it hurries, and then rolls the server back. After the first second a made-up client at 192.0.2.1 connects and hangs up, and the server gets copies of up to 64 requests that are waiting.
No answer leaves. Clients wait for that, which takes at most 1 s, and for the rollback. The server may log that client, and log its reload and those requests twice.
A signal is refused if it ends the server there, as SIGHUP does a JVM, leaves it without a listener, or makes it turn that client away without a word. A reload that begins to bar strangers, or leaves a port closed for over a second, may therefore need `--unrehearsed`, as does one after which a thread computes for a whole second.
If a second rehearsal, without the signal and of at most 0.5 s, comes to the same harm as soon, the signal is not blamed. A server that still has the runtime of 0.1.0 is rehearsed for one second only, and its end there costs a failover.
A rehearsal needs a backup in step, or storage. `--unrehearsed` does without it.

Both guests get the signal at one place in their input, and the command returns once a checkpoint has carried it to the backup and the disks. If the command fails half way, it prints an id.
Repeat it on the primary with that `--id`, and the server gets the signal exactly once. A script may choose the id itself, and each signal has ids of its own. The service remembers the last 64, also through a deploy or a restart.
