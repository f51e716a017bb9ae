// The primary's half of a checkpoint: what has changed in its image.
//
// Both replicas keep a shadow, and the two are equal once every delta has arrived. A delta is a run
// of pages, each a PageHeader followed by the lines that it names, as in packed_line.h.
#pragma once

#include "memory/crew.h"

namespace abreast::memory {

struct PageHeader {
  PageNumber page = 0;
  uint16_t replaces = 0;  // if set, its lines change a page of zeros
  uint16_t packed_bytes = 0;
  LineMask lines = 0;
};

// Brings the shadow up to date on `pages`, and appends the lines that changed to `delta`.
//
// The guest may be running, provided that writes from now on are tracked: a line caught half
// written is put right by a later delta, and the one made while the guest is parked is exact.
//
// If there is a list of `rewritten` pages, those that changed nearly all over go there instead. The
// caller must then get them across some other way.
void append_delta(const Image& image, Pages pages, Buffer& delta, PageList* rewritten = nullptr,
                  Share share = {});

// Appends the shadow's pages whole, for a backup whose shadow may hold anything.
void append_replacements(const Image& image, Pages pages, Buffer& delta);

// Stands in for a page that the backup may have already, having computed it too or kept it from an
// earlier life. The seed is secret and drawn for each link, so nobody can aim at a collision.
struct Offer {
  uint64_t page = 0;
  PageHash hash{};
};

// Appends an Offer for each of the shadow's pages.
void append_offers(const Image& image, Pages pages, uint64_t seed, Buffer& offers);

}  // namespace abreast::memory
