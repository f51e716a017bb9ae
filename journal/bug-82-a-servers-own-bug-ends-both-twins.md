# Bug 82: a server's own bug ends both twins

Found by: outside testing.

**How it shows.** A request that crashes the server crashes it on both machines, and the state is lost. One that deadlocks it does so on both, and nobody is answered.

**Cause.** The twins are the same program with the same input. That is the method.

**Open. Why no fix keeps the promises.** To survive, a replica would need a state that has everything that clients were told, has not met the request, and never will.

- *The request was answered, and the crash comes later,* by a timer or from damage that it did. Then no such state exists. P1 demands that the survivor holds what that request did, and P2 that it goes on as a single server would, which is to crash.
- *The crash comes before any answer.* In periodic mode the backup has such a state, and takes over. In lockstep it could have one only by running each batch after the primary had survived it, and no longer beside it.
  But the request was never acknowledged, so its client sends it again, and the survivor crashes. To reset every connection with a request in flight would not help for long: a client dials again and repeats what was not answered,
  and Abreast, which doesn't read the protocol, can't tell that request from any other. The survivor has to serve within 2 s, backup or none. So it would have to checkpoint itself before every release, and go back after every crash.
  That is periodic checkpointing with resets for clients that did nothing wrong, and not the method that was asked for. It has not been built, and it would leave the first case as it is.

A connection is promised exactly what a single server would send, and a single server would have ended here too.

**Test.** `LostState.test_what_a_server_confirmed_outlasts_a_request_that_crashes_it` in [test_faults_silence.py](../tests/system/test_faults_silence.py), which is expected to fail.
