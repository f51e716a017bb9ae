# Why agreed entropy repeats no key

**Problem.** Twins must draw the same random bytes, or every TLS handshake costs a checkpoint. But copying a generator is
how cloned virtual machines come to repeat keys, and a checkpoint is a copy. One repeated AES-GCM nonce gives away the key
that authenticates the session.

**The argument.** By P1, every byte that has ever left is in the state of the replica that survives. So all that an
outsider has seen, on all connections together, is part of the output of *one* run of the server. A repeat on the wire would
be a repeat within that run. It is then enough that one run never repeats, and that no two runs are both seen.

| case | why nothing repeats |
|---|---|
| Two connections | Each has its own ChaCha20 stream, named by its incarnation. No stream's counter goes back within a run. |
| A reused tuple, or the same hello again | The name is not the tuple, and a client can't choose it. |
| Names after a failover | A client's connection is named by the epoch, which has one primary, and a count. A dialled one has a bit of its own, and a count that is in the image. |
| A backup that a checkpoint takes back | It does draw the same bytes again, perhaps for other clients. But whatever it had made differently never left. |
| A failover in the middle of a record | What left is the prefix that both had made. The survivor doesn't encrypt it again: it sends on from its own buffer. The primary's remainder dies with it. |
| OpenSSL's generator, in the image | It is memory like any other, so the two rows above cover it. |
| RDRAND | Not agreed, so it is a mismatch, and one side's value is all that leaves. |
| A replica that restarts | It has no state until it is given the primary's. |
| `--discard-state` | Names start again, under a new key from the machine. |

**What was wrong.**

1. *No forward secrecy.* The key was the service's secret. It never changed, every `abreast` kept it, and each joiner was sent it.
   Anyone who read one machine's memory, a year later, could work out every seed that OpenSSL had been given, and so every
   ephemeral key. Now the guest has a key of its own, of which the host keeps no copy. Every 10 s it becomes a hash of itself and
   the batch's stamp, which twins agree on. A test searches the image for the first key.
2. *Two runs can both be seen,* if an operator restores the record on a stale replica, or etcd is rolled back unnoticeably. The same
   hashing now happens at each takeover, whose stamp is new, so `getrandom` parts from the lost run. That can't help a generator
   inside the server, or sessions that were already open. The documents say so.

One small leak stays. The agreed prefix leaves at once and the rest after a checkpoint, so timing shows at which byte two
encrypted answers first differed. `mode = "periodic"` doesn't have it.

**Miscompares in handshakes.** nginx, with four clients making full handshakes for 3 s, on a busy machine:

| miscompares / handshakes | TLS 1.3 | TLS 1.2 |
|---|---|---|
| OpenSSL's generator, `--inject stack` | 0 / 561 | 0 / 644 |
| OpenSSL's generator, `--inject all` | 134 / 469 | 108 / 582 |
| straight from `getrandom`, `--inject all` | 0 / 884 | 0 / 439 |

So Debian's OpenSSL mixes in nothing that twins don't share, but its one stream makes the order of handshakes matter.
The runtime could replace the generator unasked, through `RAND_set_rand_method`. That is deprecated, and no operator should find
their cryptography changed behind their back. Instead a provider of 80 lines is chosen in OpenSSL's own configuration.

**The test** sends one recorded hello from the same eight ports, again and again, through checkpoints, two failovers and a
`--discard-state`. It collects the server's randoms and key shares, and checks on the wire that no place in a stream was sent with
two values. With a fixed seed and no rehashing, it fails for both generators.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### TLS and entropy

TLS ends in the server's own library, and its sessions survive a failover like any other memory.
[nginx](../examples/nginx/https.conf) has a ready configuration.

All that clients ever see is the output of one run of the server: the survivor's. So a key or a nonce comes twice only if
it would on a single machine. [The journal](entropy-that-never-repeats.md) goes through the cases. The key behind
`getrandom` is drawn afresh whenever the service starts empty, exists only in the image, and is replaced one-way every 10 s.

**A state that may be stale** comes back only by [`restore-record --revive`](../docs/runbook.md#abreastrecordlost). Every connection is then
reset, so no old session uses a nonce again, and `getrandom` gets a fresh key from the machine. The process's number changes too.
OpenSSL takes that for a fork, and reseeds its own generator. **A generator that neither watches the process's number nor asks the
kernel for each draw repeats itself,** as does a counter that the server uses for a nonce. If the server has either, use
`create --discard-state` instead.

OpenSSL's generator is one stream for all connections, so twins that take two handshakes in different orders need a
checkpoint. [This configuration](../examples/nginx/openssl.cnf) has it draw from `getrandom` instead, through
`libabreast-openssl.so`. The order then doesn't matter, and the generator has no state to repeat. That provider is not a FIPS generator.
