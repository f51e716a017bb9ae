# Bug 1215: a backup's estimate of the service's clock ran ahead

**Found by** the gate's own seeds: 58096269804991 failed with "clock: the guest's has lost 116 ms".

**The trace.** Printing each stamp's lead showed that no clock lost anything. The backup had got its stamps 0.4 and 1.6 s late, and took over with an estimate that was 110 ms *ahead*.
It could not pair, released nothing, and its standby took the service back with the right time. The check measures from the greatest lead of any primary, and so called that a loss.

**Cause,** from reading. Simulated clocks differ by up to 4%. A backup's estimate runs on its own clock through a silence, and falls back by only a sixteenth of the time that passes.

**Open, and no longer excused.** A patch once let such a seed pass, since a primary that had a standby released nothing. With keepers it does, so the patch has gone. The estimate can still run ahead.
