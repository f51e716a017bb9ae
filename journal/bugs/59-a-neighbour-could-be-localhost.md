# A neighbour could connect from 127.0.0.1

**How it showed.** Debian's Redis in protected mode took a write from a stranger on the clients' Ethernet, who used 127.0.0.1 as its source. Linux drops such packets.

**Cause.** Clients' packets come from a packet socket, before the kernel's routing has dropped martians, and `Ingress` looked at no source. For the same reason the machine's firewall never sees them, which no document said.

**Fix.** `Ingress` drops the loopback, "this network", multicasts, the broadcast, the service's own address, and the broadcast of `outbound.subnet` and of each subnet that the machine had an address in when `abreast` started. It does so for whole segments, for each fragment and for ICMP, and counts them as malformed. The overlay's packets come the same way. The machines' own addresses still pass: a client on either machine reaches the service through a router, and must not lose its connection when its machine becomes the primary. The promises and the guide to deploying now speak of the firewall.

**Cost.** A few comparisons for each packet.

**Test.** `IngressTest.ASourceThatIsNoOtherHostIsDroppedWholeInFragmentsAndOnIcmp`, and the test of a subnet's broadcast in [test_bad_input.py](../../tests/system/test_bad_input.py).

Found by: outside testing.
