# Bug 677: merged datagrams stayed merged

Found by: outside testing.

**How it showed.** A peer sent five datagrams of 100 bytes with `UDP_SEGMENT`. The server read one of 500.

**Cause.** Offloads carry several datagrams in one frame, and Linux's own UDP takes that apart. A packet socket is told their size only if it asks, by `PACKET_VNET_HDR`.

**Fix.** [`DatagramReceiver`](../../src/io/packet/datagram_receiver.h) is a second socket, which asks, takes only UDP, and splits. The ring still sees those frames, and says when to read one.
The ring itself doesn't ask, because Linux refuses such a socket each frame whose offload it can't describe, as older kernels can't UDP's. How a ring fares then could not be tried here, and all of TCP depends on it.

**Cost.** One more filter runs for each frame, and each datagram takes a system call.

**Test.** `test_datagrams_that_travel_in_one_frame_arrive_apart` in [test_datagrams.py](../../tests/system/test_datagrams.py).
