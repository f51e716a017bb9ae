# A turn answers all that waited

**Problem.** With storage, `churn-local` asks each disk for 1.5 GB/s: 500 MiB/s of changes, and twice that for the base. No disk of the lab takes so much, so [the guest takes turns](load-never-costs-a-copy.md#slowing-the-server) with the copy of its image.
That was not orderly. A turn came every second or two, answered a few hundred requests, and most had no answer after 30 s.

**How we knew.** A trace of every batch, cut and confirmation, with 500,000 cards, 2,000 connections and 20,000 requests/s. A turn lasted 170 ms and took 40 to 120 packets, while 20,000 waited.
`Batcher` gives the guest as many packets as its last batch says that it would get through in 20 ms. But in a turn each batch took 10 to 50 ms, with 8 packets or with 128. So the bound fell to its least, which is 8.

## What was tried

Each row adds to the one above. These are single runs on a host with three times as much work as cores, and a disk that others used too. So only the trace's counts mean much.

| | packets in a turn | left waiting after it | answered in 15 s |
|---|---|---|---|
| before | mostly under 120 | 18,000 to 25,000 | 19,000 |
| overdue timers get a batch of their own | mostly under 70 | 14,000 to 21,000 | 8,000 |
| a turn may be given 150 ms of input, and not 20 | 128 to 6,500 | 3,000 to 11,000 | 72,000 |
| the three rules below | all that waited | none, at about every other cut | 109,000 |

**The timers were only part of it.** We had guessed, by reading, that they were all. Their own batch took 15 to 60 ms, and the 8 packets after it still took 10 to 50. That was not traced. The guest also has pages to protect, and had to wait for a processor.
The timers' batch stays for a guest whose timers alone nearly fill its core, since the same fall of the bound then needs no turns.

Once turns were full, the trace showed three wastes. Each costs the disk up to 100 ms of churn, which is how far this server makes up for a pause.

| waste | rule |
|---|---|
| The guest had its turn while the image's thread still waited for the disk. | Waiting for the disk counts as being behind. The status then names the disk, and not the link. |
| A cut that was ready ended a turn after its first batch. | In a turn, no cut is made while input waits. Output that has waited for 160 ms ends the turn, as before. |
| The cut that followed a hold brought the guest the time, so its timers wrote all over again. | That cut has the stamp of the batch before it. To everything else it is a cut that came at once and was slow to be captured. |

**Not built.** The service's clock could run slow, so that the server's timers ask for less. But a card gateway's timeouts and dates would then be wrong.
`Batcher` could go by its cheapest recent batch, and not its last. That would let in 150 ms of TLS handshakes after a batch of ACKs, ahead of everybody else.

**Tried and dropped.** We guessed that one slow batch also makes the bound fall on any crowded host, and let `Batcher` average over 100 ms. With 120,000 requests/s and no churn, the bound was low for at most 12% of any second even without that.
The p99 was 2.6 and 1.7 s without it, and 2.2 and 0.8 with it, while the host's load fell from run to run. That is too little to go by.

**What is left.** An answer waits for two or three rounds of the disk, and so does the ACK of its request. A busy connection gets only its congestion window through in that time. On that crowded disk a round took about a second, and the busiest connections still waited for 30 s.

## On a calm host

32 EPYC cores, with under 0.1 s stolen. One build, with a switch for all these rules, ran with and without them in turn. Each run had 4 s of the small load above, and clients gave up after 12 s. No answer was wrong, and the pair stayed protected.

| `churn-local`, with storage | p50, s | p99, s | unanswered, of 136,000 |
|---|---|---|---|
| without | not recorded; 3.2; 1.8 | not recorded; 11.7; 11.6 | not recorded; 5,207; 4,654 |
| with | 1.3; 1.6; 1.5 | 11.4; 11.6; 11.4 | 2,811; 953; 1,865 |

The first run met the script's limit of 65 s. **So the gain is small here, and the overload is still not orderly for the slowest clients.** The p99 is only where clients give up. Those are probably the busiest connections, as above, but that was not traced.
The lab's two drives share one disk, and 140 to 210 MB/s of changes got through. With 40,000 connections, 60,000 requests/s and 1 million cards, the p50 was 6.8 s, and 60,379 of 431,000 had no answer within 10 s.

Without storage, `churn-shared` at that size had a p99 of 1.6 ms, in one run of 4 s. `curve-churn` started all five of its labs, but gave no figures, and its error was not kept. It probably failed at 2,000 MiB/s. So there is no plot yet.

**Tests.** `TimersThatAreFarBehindGetABatchAheadOfThePackets` and `CutOfAGuestThatIsHeldForItsImageBringsItNoTime` in [node_test.cc](../src/protocol/roles/node_test.cc), and
`AndEachOfItsTurnsIsGivenMoreInputThanABacklogAllows` and `GuestIsHeldWhileItsImageWaitsForTheDisk` in [controller_test.cc](../src/protocol/flow/controller_test.cc).
