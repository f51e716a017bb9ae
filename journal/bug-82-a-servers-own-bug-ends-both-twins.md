# Bug 82: a server's own bug ends both twins

Found by: outside testing.

**How it shows.** A request that crashes the server crashes it on both machines, and the state is lost. One that deadlocks it does so on both, and nobody is answered.

**Cause.** The twins are the same program with the same input. That is the method.

**Open. Why no fix keeps the promises.** To survive, a replica would need a state that has everything that clients were told, has not met the request, and never will.

- In periodic mode the backup has such a state, and takes over. In lockstep it could have one, if it ran each batch only once the primary had survived that, at a cost to every answer.
- But the request was never acknowledged, so its client sends it again. Abreast doesn't read the protocol, so to keep it out it would have to reset every connection that had a request in flight.
  That would break the promise about resets, for clients that did nothing wrong, to save the state from some crashes. It has not been built.
- The cause may also be a timer, or damage that was done long before and is in every state. Nothing helps there.

A connection is promised exactly what a single server would send, and a single server would have ended here too.

**Test.** `LostState.test_what_a_server_confirmed_outlasts_a_request_that_crashes_it` in [test_faults_silence.py](../tests/system/test_faults_silence.py), which is expected to fail.
