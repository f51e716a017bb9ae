# A dial that ICMP rejected waited for a minute, and pings got no answer

**How it showed.** A server dialled a host whose firewall rejects by ICMP, as iptables' REJECT does. On Linux `connect` fails at once, and in a guest it waited for its timeout. The service's address also answered no ping.

**Cause.** `Ingress` dropped all ICMP but "fragmentation needed".

**Fix.** The other kinds of "destination unreachable", and "time exceeded", now reach both guests in the same way, with Linux's errno for each. A guest ends a dial whose SYN is quoted, and ignores any other. The primary answers pings itself, while it has a lease: they touch no state.

**Cost.** The notice's sequence number, which was always 0, now carries the errno. Pings are answered at most 1,000 times a second, and not if they come in fragments.

**Test.** `Dial.ARejectionByIcmpEndsItAtOnceIfItQuotesTheSynAndNeverEndsAConnection`, `IngressTest.SoDoesARejectionWithTheErrorThatLinuxGives` and `NodeTest.ThePrimaryAnswersAPingButOnlyWithALeaseAndNotAFlood`.

Found by: outside testing.
