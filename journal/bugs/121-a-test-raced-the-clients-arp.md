# Bug 121: a test raced its clients' limit on ARP

Found by: a run of `./run test`.

**How it showed.** `test_the_setting_that_pauses_when_alone` failed once, with 118 dials that got "No route to host". No connection was reset, and no answer was wrong.

**Cause.** The test's. It empties the clients' ARP cache while the service pauses, to show that not even ARP is answered, and restarts the dead machine a second later. Linux asks three times, and then fails new dials.
That left 2 s, of which the busy lab took 1.6 s to start the process. The join then took 1.1 s. No promise bounds a pause that the operator has asked for.

**Fix.** In that test the clients ask for 15 s. Its faults, load and assertions are the same, and each restart must still end in protection within 10 s.
A test of a rollback later failed in the same way, so now they do in every test that empties their cache.

**Cost.** None. A real client's new dials do fail once a pause has outlasted its ARP entry by 3 s, as with any server that is down.

**Test.** The same, in [test_faults_silence.py](../../tests/system/test_faults_silence.py).
