# Bug 81: the state is lost with its last copy

Found by: outside testing.

**How it shows.** The backup is killed, the survivor confirms a write, and is killed too. Or both machines lose power together. After a restart the service waits for
`abreast create --discard-state`, and all that it had confirmed is gone.

**Cause.** The state is in the memory of two machines, or of one while it is alone, and nowhere else.

**Fixed by storage,** once card data was allowed on a disk if encrypted: [the log](../a-redo-log-of-the-shadow.md), [the gate](../output-waits-behind-the-comparator.md) and [the recovery](../coming-back-from-a-disk.md). The first loss below remains, as a stated limit.

**Why no fix seemed possible before.** Only a disk keeps anything through a loss of power, and the image, the inputs and the checkpoints [may never reach one](../../docs/promises.md#security).
So while that promise stands, nothing outlasts the last running replica. Without it, two of the three losses here would remain.

- *A lone replica's machine is lost for good.* One failure may stall clients for 2 s at most. The survivor may have no other machine to copy to, and where it has one, 4 GiB take longer than that.
  So it must confirm writes that only it holds, and nothing on that machine, its disk included, outlasts the machine. One promise or the other has to give. `when_alone = "pause"` lets the operator give up the 2 s.
  No number of copies survives the loss of all of them.
- *Both machines of a pair lose power, and come back with their disks.* A copy on disk would have to hold each response's state before the response leaves. A log of inputs
  won't do, since the server is not deterministic. So every response would wait for a checkpoint and a sync, and the pair would no longer be in lockstep, which is the method that was asked for.
- *A lone replica's machine comes back with its disk.* **Here a fix is possible in principle, and the project has ruled it out.** It is not in lockstep anyway, so it could sync a checkpoint before each release. But the image is full of card numbers,
  which [never reach a disk](../../docs/promises.md#security). Encrypting it needs a key that outlasts both machines, and is kept on neither. That is a store of its own, and none was attempted.

What is promised is that the pair never hides the loss: it does not start again from an empty or an older state by itself. A service that must outlast both machines has to send what it confirms to a durable store, over [a connection that it dials](../dialling-out.md).

**Each way, today.**

| way | shown by |
|---|---|
| With storage, both machines lose power, or a lone one does | Nothing is lost: `test_nothing_is_lost_and_no_disk_shows_a_card` and `test_nor_what_a_lone_replica_answered` in [test_power_cuts.py](../../tests/system/test_power_cuts.py). |
| A lone replica's disk is lost too | The first proof above. |
| Without storage, as in a fleet | Two runs that confirmed different writes leave the same disks and the same record, so once both memories are gone nothing can answer rightly for both. A fix must write before each answer, which is storage. The test in [test_faults_silence.py](../../tests/system/test_faults_silence.py) is expected to fail. |
