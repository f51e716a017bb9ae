# Bug 163: frames with a priority tag were dropped

Found by: outside testing.

**How it showed.** The clients' router began to mark frames with an 802.1p priority, in a tag for VLAN 0. The pair heard nothing, and said `protected`.

**Cause.** The packet port dropped every frame that had a tag. VLAN 0 names no VLAN, and Linux takes such a frame as untagged.

**Fix.** So does the port, for any number of such tags of either type. Reading the parsers beside what Linux accepts found two more of the kind. A TCP option of unsound length now ends the options, and no longer voids the segment. ARP may give IEEE 802 as its hardware.

**Left.** A ping in fragments is not answered.

**Test.** `TakesNoNoticeOfTagsThatOnlyGiveAPriority` in [packet_port_test.cc](../../src/io/packet/packet_port_test.cc), and `AnOptionOfUnsoundLengthEndsTheOptionsAndNotTheSegment` in [tcp_test.cc](../../src/protocol/wire/tcp_test.cc).
