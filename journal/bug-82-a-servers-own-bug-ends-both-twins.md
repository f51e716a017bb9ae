# Bug 82: a server's own bug ends both twins

Found by: outside testing.

**How it shows.** A request that crashes the server crashes it on both machines, and the state is lost. One that deadlocks it does so on both, and nobody is answered.

**Cause.** The twins are the same program with the same input. That is the method.

**Open. Why no fix is possible.** To survive, a replica would need a state that has everything that clients were told, has not met the request, and never will.

- In lockstep there is no such state. Output leaves once *both* guests have made it, so the backup can't be kept behind. Its last checkpoint lacks what was released since, and to run that input again may give other answers.
- In periodic mode the backup has such a state, and takes over. But the request was never acknowledged, so its client sends it again. To keep it out, Abreast would have to know which of the requests in flight was to blame, in a protocol
  that it doesn't read, and then reset that connection. The cause may also be a timer, or damage that was done long before and is in the checkpoint.

A connection is promised exactly what a single server would send, and a single server would have ended here too.

**Test.** `LostState.test_what_a_server_confirmed_outlasts_a_request_that_crashes_it` in [test_faults_silence.py](../tests/system/test_faults_silence.py), which is expected to fail.
