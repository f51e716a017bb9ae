#pragma once

namespace abreast::daemon {

// Puts copies in the place of all that is mapped of the libraries, as far as it can. The server may
// use the same ones, and one that was overwritten in place would end this process on every machine.
// Linux lets nobody write to the program. Call it while there is only one thread.
void run_copies_of_libraries();

// Reads the program and its libraries into memory, and locks them there as far as RLIMIT_MEMLOCK
// allows. A takeover runs code that has never run before, which must not wait for a disk.
void keep_code_resident();

}  // namespace abreast::daemon
