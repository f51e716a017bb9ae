# After a failover, `dlopen` loaded a linked library a second time

**How it showed.** A server was linked with a library that kept a counter, and opened it again by its full path, as hosts of plugins do. Clients got 1, 2, 3, and
after a failover 1 again.

**The cause.** The loader knows a library by its device and number. Those of the libraries that it mapped at the start were the first machine's, and the next
machine's equal copies have others. A file keeps its number through a failover only while it has a node, and those libraries had none.

**The fix.** As it starts, the runtime [notes each library's number](../../src/guest/filesystem/disk/disk_number.h). A file at that library's path, with its size and its first page,
shows that number on every machine. No other file does, or the loader would take a plugin for the library and skip it.

**The cost.** A few calls for each library at the start, and three for each lookup of one.

**The test.** `Files.ALinkedLibraryIsNotLoadedAgainOnTheNextMachine`.

Found by: a tester of this round.
