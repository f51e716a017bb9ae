# A backup whose port lost a fifth of its frames went on sending every answer by it

**How it showed.** Clients waited for up to 7 s, while the status said `protected`.

**Cause.** One client that heard the backup acquitted it.

**Fix.** A backup that is sick by [bug 2](02-a-lossy-primary-dropped-its-backup.md)'s count takes the detour by way of the primary. The status has the new obstacle `backup_lossy`, which AbreastBackupCutOff includes. The longest stall was then 0.6 s.

**Cost.** The pair counts as unprotected until about 2 s after the loss has ended.

**Test.** `BackupThatLosesFramesSendsByWayOfThePrimaryUntilItIsMended` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.

**Slight loss was found too late.** At 5% each way, 14 missed probes take 2 s, and at 60,000 requests/s clients waited 2.2 s. A periodic primary that lost 10% took 2 to 5 s to yield, since it left the answers unread behind input that it pushed back.
Now two missed probes draw [trains of them](107-a-primary-with-a-slow-card-never-yielded.md) from both replicas, and the primary reads on meanwhile. Three are enough if four trains lost 5%, and the partner's under 1%.
`BackupThatLosesAFewFramesIsFoundWithinASecond` shows it.

**Open: loss that spares ARP.** A tester had a clients' port lose 30% of IP alone. Clients waited 7 s behind the primary's, and 2.7 to 4.2 s behind the backup's. Lost pings count [only when the pair must part](09-a-primary-whose-ip-was-filtered-stayed.md).
More was not tried. Both replicas' answers come in by the primary's port, so loss on that way in looks just like a gateway that limits pings. `AndOneThatLosesMuchOfItThoughTheLinkIsSound` is expected to fail.

**A design, untried.** To compare the two replicas' shares of lost pings would pass that test, but is not sound by itself. Both ping every 100 ms, so a gateway that answers 15 a second can give one replica all its answers and the other half, which is the test's very picture.
And with 30% lost each way the shares are 51% and 30%, which take over 200 pings from each to tell apart with one error in a million. So a verdict needs pings in random order, and a second witness that no policer of pings can fake: that many clients are having to be sent their answers again.
