# A client that waited to be greeted could wait for ever

**How it showed.** A client's network failed for 4.5 s just after it had connected to a server that speaks first. With Linux it was greeted, and with a pair never.

**Cause.** Its ACK of the SYN-ACK was lost, and only another SYN-ACK draws a new one. A guest sent Linux's five repeats, but at its own quick pace, so all within 3.5 s where Linux takes 31.

**Fix.** Three more repeats follow, after 4, 8 and 16 s.

**Cost.** A forged SYN draws nine SYN-ACKs in half a minute, where it drew six.

**Test.** `Tcp.TheFewRepeatsOfASynAckLastAsLongAsLinuxs`.

Found by: outside testing.
