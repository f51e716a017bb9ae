# One stranger's costly certificates kept every backup out

**How it showed.** A caller with no pass offered 80 certificates on a curve of its own making. The link's thread spent 15 s reading them, so every dial of a joiner's timed out.

**Cause.** Strangers' handshakes were rationed by number, as if each step took a few milliseconds. But OpenSSL decodes each certificate's key before it looks at a signature, and the sender chooses what that costs. It also chose the group for the key exchange, among all that OpenSSL accepts.

**Fix.** Each handshake, at either end, now has a bounded cost. Only X25519, P-256 and P-384 exchange keys. A hello is at most 4 KiB. A chain is at most 16 KiB, is never compressed, and is screened before OpenSSL parses it: at most six certificates, and no curve given by its parameters. Refusing all who have no pass would have been simpler, but a peer whose authority's certificate was made anew has none that we know.

**Cost.** Such chains no longer work on the link. `init` never made one.

**Test.** `Links.ACurveGivenInFullOrALongChainIsRefusedUnread`, `Links.ALongHelloIsRefusedUnread` and `Links.AKeyExchangeThatIsSlowToComputeIsRefused`.

Found by: outside testing.
