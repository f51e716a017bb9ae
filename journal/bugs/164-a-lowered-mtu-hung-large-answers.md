# Bug 164: large answers hung once the MTU was lowered

Found by: outside testing.

**How it showed.** The MTU of both machines' interfaces fell from 1500 to 1400. Every answer of over 1,348 bytes hung, and no log said why.

**Cause.** The MTU was read once, and the kernel refused the frames. It was also part of what twins must have in common, so a machine that restarted with the new MTU could never have joined again.

| option | verdict |
|---|---|
| Tell the guests, as numbered input | Each machine has an MTU of its own, and either may send. It would also write to every connection. |
| The comparator cuts to the MTU | Frames that take the detour leave by the other machine. |
| **The port cuts, as a network card does** | Chosen. It is the one place that knows this machine's MTU, and the protocol is untouched. |

The port follows the interface's MTU both ways, and the log tells of each change. It also lowers the MSS in a SYN, so that new peers send what fits. Twins no longer need the same MTU, since the guest's is in its image.

**Cost.** Below the MTU with which the service started, each full segment leaves as two. With an MTU under 1500 the port parses each frame once more.

**Left.** The machine's subnets are also read once. They only serve to refuse packets from a broadcast address.

**Test.** `Mtu` in [test_middleboxes.py](../../tests/system/test_middleboxes.py), and `CutsSegmentsToSuitAnMtuThatFallsAndRises` in [packet_port_test.cc](../../src/io/packet/packet_port_test.cc).
