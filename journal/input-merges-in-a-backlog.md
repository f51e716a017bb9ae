# Input merges in a backlog

**Problem.** Past its limit the pair did not slow down, but collapsed. In a surge it gave 150,000 answers a second at first, and 30,000 to 45,000 two seconds later ([bug 146](bugs/146-a-surges-backlog-drains-late.md)).

This is the cause, by reading the code and by what the fix did. No capture was made. Each connection sends up to ten small segments before it has an ACK, and after 200 ms it sends them again, packed together.
The filter of repeats knows only exact copies, so it let those through. 16,000 connections can so fill the port and the queue behind it, and the guest spent its time on headers and on bytes that it already had.

| option | verdict |
|---|---|
| Drop what has waited long | [Tried before](overload.md): a client that is unlucky twice backs off for seconds. |
| A filter that knows each connection's highest byte | Not built. It saves the repeats, but each request still costs a packet, and the queue still grows with the backlog. |
| Read every frame, and let each join its connection's waiting segment | Chosen. It is the rule that [answers already follow](a-backlog-waits-where-it-merges.md). |

A repeat of what is waiting then adds nothing, and costs the guest nothing. The queue has about one entry for each connection, so connections take turns, and a longer wait makes each request cheaper.
Only plain segments merge, and only if their overlap is equal. Duplicate ACKs, SACK blocks, SYN, FIN and RST reach the guest as they were, in order. Until a frame has waited 10 ms, frames stay in the port as before.

420,000 requests/s for 4 s, on 16,000 connections, without storage. Three alternating runs of each on 32 cores of an EPYC, with under 1% of the time stolen. Every answer was right, and the backup stayed in all six.

| | before | merging |
|---|---|---|
| answers in the worst of the 2nd to 6th seconds, in thousands | 45, 30, 40 | 186, 184, 277 |
| median, s | 5.7, 4.9, 5.4 | 2.1, 1.6, 1.2 |
| p99, s | 11.4, 11.1, 10.4 | 6.6, 6.4, 5.5 |
| longest wait, s | 18.7, 14.7, 15.8 | 10.4, 6.9, 6.1 |

**What went wrong.** A client's first ACK after an outage could join its repeats from before. It then seemed old, so the client's timer stayed backed off for 0.5 s more, and `test_after_the_only_guest_was_stuck` failed in 2 of 9 runs. Nothing merges across the end of an outage now.

The bounds on input first counted a merged packet as one, so a hung backup let 56,000 answers be held where 25,000 is the limit. They now count each segment that added bytes. The runs above were made before that, and the gain may now be smaller.

**What is left.** A single queue at 270,000 answers a second would keep nobody waiting over 2.3 s, so the longest waits are still three or four times that. Probably they are the busiest connections', which get no larger turn than any other.
The first second is slow too, at 26,000 to 115,000 answers, and that was not looked into.
