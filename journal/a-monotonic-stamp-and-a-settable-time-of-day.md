# The stamp is monotonic, and the time of day is set apart from it

**The problem.** One number served as every clock. It was read from the wall clock once, and then handed on in heartbeats. A backup
that was frozen for 3 s with a heartbeat unread believed it on waking, and the server's time was 3 s slow from then on. A machine
whose clock NTP set after the service had started was never followed at all.

**The stamp.** A message may have lain unread for any time, so the stamp in it is only a lower bound. The backup's estimate rises to
each bound at once. Options for letting it fall:

| option | why not |
|---|---|
| Never | A backup whose clock is 50 ppm fast is two minutes ahead after a month, and all the server's timeouts fire at the failover. |
| The greatest bound of the last second or two | A link that delivers old heartbeats slowly empties the window. |
| Round trips, as NTP does | More bytes and state, to win back one link delay at each failover. |
| **By a sixteenth of the time that both clocks show to have passed** | Chosen. A heartbeat read after a freeze is 10 ms newer than the last, so it costs under 1 ms. So does a whole backlog that is read at once. |

**The time of day.** NTP slews Linux's monotonic clock together with its time of day, so their difference changes only at a step. The
primary looks at that difference once a millisecond, and a batch carries 16 more bytes only when it has changed, or the primary is new.
Reading the two clocks one after the other would show a step whenever the thread was preempted between them, so `WallClockReader`
brackets the reading.

In the guest, timers wait in one queue for each base, as Linux's do, so a step has nothing to move.

Two well-kept machines still differ by milliseconds, and a switchover can take less than that. Servers that make identifiers from the
time refuse to go on when it goes back. So a change of under 128 ms backwards holds the time still instead.

**Left alone.** Clocks of processor time count real time: twins could not agree on anything truer.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Clocks

Both replicas read the same from every clock.

| clock | shows |
|---|---|
| `CLOCK_REALTIME`, `CLOCK_TAI`, `gettimeofday`, `time`, the times of files | The time of day of the primary's machine. It steps, forward or back, when that machine's clock is set, and when a machine with another time becomes the primary. The log says so. |
| `CLOCK_MONOTONIC`, `CLOCK_BOOTTIME`, their variants and `/proc/uptime` | 1,000 s when the service started, and real time since, outages included. They never go back. Neither counts time for which the primary's machine was suspended. |
| clocks and timers of processor time | Real time since the service started, whether or not the server was busy. |

As on Linux, a step moves the end of every wait until a time of day, leaves waits for a length of time alone, and cancels a `timerfd`
that has `TFD_TIMER_CANCEL_ON_SET`. A change of under 128 ms is not a step: it cancels nothing, and if it is backwards, the time of day
stands still until it has caught up. So with NTP on both machines, no failover or switchover turns the time back. A backup logs a warning if
its clock is over 128 ms from the primary's.

A library that looks up the vDSO by itself, and not through libc, gets the same times. Where Linux seals the vDSO, the loader and the auxiliary vector lead to a copy.
