# Bug 337: a replica leaves before the spare has joined

Open. No client should wait over 100 ms for an upgrade. Three runs of `./run bench upgrade` at `f120212f`, at the main load and with storage, had no reset, no wrong answer and no byte released alone. They had 0.4 to 1.8 s stolen.

| machine that is upgraded | longest wait of a client, in ms |
|---|---|
| the spare | 44, 42, 45 |
| the backup | 387, 312, 423 |
| the primary | 559, 737, 637 |

A backup that is asked to stop is dropped just as a failed one is. The primary then holds all output until the warm spare has fetched what it lacks and has entered the record. A primary switches over first, and then leaves likewise.
In a lab with 200 connections, one run's logs showed 60 and 68 ms for that. The main load's wait has not been broken down.

A planned departure need not wait for the spare's work: the backup could stay until the spare has the table of connections and nearly all of the image. That has not been tried.
