// The pages of private mappings that the server has stored to, and that therefore no longer follow
// their files. Comparing would miss a store that changed nothing, so such a mapping is watched: it
// can't be written at first, and the fault of the first store to a page enters that page here.
#pragma once

#include <cstdint>

#include "guest/core/address_space.h"

namespace abreast::guest::own_pages {

// All addresses are of whole pages in the server's part of the window.

// Call before the first mapping is watched. The rest allocates nothing, so a fault's handler may.
void prepare(AddressSpace& space);
bool include(const AddressSpace& space, uintptr_t page);
// For a fork.
void copy_to(AddressSpace& copy, uintptr_t begin, uintptr_t end);
void add(uintptr_t page);
void remove(uintptr_t begin, uintptr_t end);

}  // namespace abreast::guest::own_pages
