# Bug 119: the simulated issuer reused its sequence numbers

Found by: a fresh seed of the simulator, one in 60,000, which failed with "P3: the link from port 40000 was reset".

**How it showed.** A guest's repeated SYN reached the issuer just after their link had ended. The issuer took it for a new link, and an old ACK completed that handshake. Its keepalive then drew a RST.

**Cause.** The model's. To test the wrapping of numbers, the issuer at times begins within 600 of it. It did so for both handshakes, and the second number was one above the first. Linux's numbers for one tuple
follow a fast clock, so its reply to that ACK would have been a RST. The issuer already avoided this where ports are reused or packets are duplicated, but not where a SYN is sent twice.

**Fix.** Only a tuple's first handshake begins near the wrap, in every scenario. No check has changed.

**Cost.** None.

**Test.** `sim_fresh_seeds`. The seed itself, 267133102285703, means another run after any change to the protocol.
