# An update of a library kept every backup out

**How it showed.** After an update of libc, or of any other of the server's files, on both machines alike, a restarted machine was no twin. No backup could ever join again.

**Cause.** Code and constants are mapped from their files, and are in no checkpoint. A joiner's guest was started from whatever its disk had by then.

**Fix.** [`Loading`](../../src/io/launch/loading.h) follows the loader, and copies each file that it opens. [`FileStore`](../../src/io/launch/file_store.h) keeps the set under a name that is made of their digests, the command and its environment, and the fingerprint carries that name. A spare whose guest is unlike the service's starts another from the set of that name: its loader is given the copies under their old paths, and so does just what it did before. If the disk's files can't be started at all, the spare begins with its newest set. A machine in a fleet's pool keeps the files of every service. A service that starts empty always takes the disk's files. The status names the files that are out of date, and a machine without the set says which folder to copy.

A tester of this round then found five holes. An auditor (`LD_AUDIT`) ended the following before any library was loaded, so it now goes on until the runtime starts. Whether `/etc/ld.so.preload` exists is answered from the set.
Two equal libraries were one in the copies, so the set now says which paths led to one file. `/proc/self/exe` gave a copy that was cut short and named another loader, or the new program if only its end differed: the whole program is kept, up to the 64 MiB that
can be opened there, and a joiner prefers the service's very set. And nothing was ever removed: a joiner outside a fleet now keeps its own set, any that another process runs, and the server's newest eight.
A fleet's machine may be given any service, so at first it removed nothing. Each machine now tells etcd which set it runs, and one in the pool keeps those too. It removes nothing unless every service's primary has told.

A mount namespace would have been simpler, but needs `CAP_SYS_ADMIN`, which the unit must not have. Running every guest from copies would have changed what `$ORIGIN`, `dladdr` and `/proc/self/exe` tell the server.

A tester then found three more.
1. A guest that started from the disk mapped the disk's own files. So a library that was overwritten in place changed its answers, or crashed both twins. The runtime now [puts a copy](../../src/guest/core/code_copies.h) in the place of each such mapping, before any code of the server's runs.
   That needs no `ptrace`, and moves no address. The server's own `/proc/self/maps` still names the files.
   A server may share a library with `abreast`, such as OpenSSL, so a replica's process [does the same](../../src/daemon/loop/resident_code.h) as it starts.
2. `FleetFiles` read each service's file once, and didn't try again after a start that had failed. It now reads a file whenever that has changed, and tries again every 5 s until it has the set. A link that is pointed at an equal program in another folder counts as an update.
3. A set's name came from its contents alone, but the layout depends on its paths' lengths. So equal files in a folder with a longer name were no twin, and the kept set was not tried. The name now stands for the paths too. Sets with names of the old kind are still found.

**Cost.** The fingerprint has a new field, so the link's version is raised. The unit allows `ptrace`, and has a state folder, which grows by the size of the loaded files at each update, up to eight sets and those in use. The status and a machine's entry in etcd have a new field, `kept_files`. Each start of a guest reads and hashes those once more. After an update, a restarted machine's first call is wasted. Twins are now compared by what is loaded, so a difference in symbols or in appended bytes no longer parts them. Nor does one in an auditor's code, on a machine that lacks the set. Without `ptrace` nothing is kept, and the status says so. A new kernel can still change the layout.
Each guest has its code and constants in memory of its own, which no other process shares and Linux can't drop. From outside, as to `perf`, they are in files named `/memfd:PATH`, which have no symbols.
So are the libraries of a replica's `abreast`, which came to 26 MiB, and 25 ms at its start.

**Test.** [test_updates.py](../../tests/system/test_updates.py). Seven of its tests are of those last three, and each failed before its fix. It was not tried under a real systemd, since no container could be booted where this was done.

Found by: outside testing.
