// The primary's half of a checkpoint: what has changed in its image.
//
// Both replicas keep a shadow, and the two are equal once every delta has arrived. A delta is a run
// of pages, each a PageHeader followed by the lines that it names.
#pragma once

#include "memory/page.h"

namespace abreast::memory {

struct PageHeader {
  PageNumber page = 0;
  uint32_t unused = 0;
  LineMask lines = 0;
};

// Brings the shadow up to date on `pages`, and appends the lines that changed to `delta`.
//
// The guest may be running, provided that writes from now on are tracked: a line caught half
// written is put right by a later delta, and the one made while the guest is parked is exact.
void append_delta(const Image& image, Pages pages, Buffer& delta);

}  // namespace abreast::memory
