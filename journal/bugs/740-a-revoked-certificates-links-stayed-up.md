# Bug 740: a revoked certificate's links stayed up

Found by: outside testing, by reading.

**How it would show.** Whoever had joined with a leaked key went on getting card data after the operator had revoked its certificate.

**Cause.** Only a handshake looked at the lists.

**Fix.** Each stream shares [`Revocations`](../../src/io/link/tls_context.h) with the context that made it. After a renewal it looks its peer up, before it next reads or writes its socket.
Only a list that names the peer ends a link. To verify the whole chain again would part a sound pair whose old certificates had expired.

**Cost.** If the pair's own link was made with that certificate, the pair parts and joins again.

**Test.** `Revocation.EndsTheLinksOfThatCertificateAndNoOthers` in [link_broker_test.cc](../../src/io/link/link_broker_test.cc).
