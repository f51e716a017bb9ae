# Bug 472: a repeated SYN-ACK offers a window that is then rounded back

Found by: one fresh seed with overlapping faults. The script fails with 1 of 200 seeds.

**How it shows.** As an outage ends, a lone primary repeats a SYN-ACK with a window of 423 bytes. Its next segment has the same ACK, and offers 422. No byte was lost or wrong.

**Cause,** by the trace and by reading. The guest had by then read 33 bytes and moved its window's edge, but their ACK had yet to leave. `Connection::segment` offers all that lies between the released ACK and that edge.
A SYN-ACK's window is exact, while any later one is rounded down to the window's scale.

**Fix.** A SYN-ACK's window is rounded down in the same way.

**Test.** `NorDoesTheSegmentAfterARepeatedSynAck` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
