// Puts an ELF file's segments into the address space, as Linux does. Its code is then in the image,
// like that of a library from dlopen(), so no other machine needs the file.
#pragma once

#include "guest/calls/exec/executable.h"

namespace abreast::guest {

// Gives what has been added to each of the file's addresses, or the failure. It may pause, and uses
// a descriptor meanwhile, so the process must have no other thread.
[[nodiscard]] long load(const ElfFile& elf);

}  // namespace abreast::guest
