# Bug 330: the scavenger punched out its own stack

**What went wrong.** On crowded cores, a guest of `racing_server` sometimes died of a segmentation fault, on either replica. Just after a takeover that lost the state.
`test_threads_that_race_map_and_protect_go_through_the_ordeal` failed so in 6 of 36 runs, with each lab on three cores.

**The cause.** The runtime had returned to address 0 on a thread's call stack. Its registers still held the arguments of a `fallocate` that had punched out the very page of that return address.
The stack had belonged to a thread that had ended, so the scavenger was still to visit it. A call of the new thread assisted the scavenger, which found the page below its frame to be all zeros. The call that punched that page out then reached into it.
It takes a frame that ends within a few words of a page's edge, so any change to the runtime could bring it on or hide it.

**The fix.** The scavenger leaves alone the page of its own frame and the one below.

**Test.** [scavenger_test.cc](../../tests/guest/scavenger_test.cc) runs the scavenger alone, on a stack that it is to visit, at each of the 256 depths that a frame can have in a page. Without the fix it dies of SIGSEGV every time.

**A wrong guess.** I first took the failures for the crowding itself, since the tests passed on quiet cores.
