// A seat's promise on its disk. docs/internals/store-format.md has the layout.
#pragma once

#include "protocol/store/disk.h"
#include "protocol/store/holding.h"

namespace abreast::store {

// The file has the old promise or the new one, whenever the power fails. Throws Error.
void write_promise_file(Disk& disk, const Promise& promise);
// Nothing if none has been written. Throws Unusable if it is unsound, and Error if the disk fails.
std::optional<Promise> read_promise_file(Disk& disk);

}  // namespace abreast::store
