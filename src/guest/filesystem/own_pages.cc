#include "guest/filesystem/own_pages.h"

#include <algorithm>

#include "guest/core/address_space.h"
#include "guest/core/slots.h"
#include "guest/core/window.h"

namespace abreast::guest::own_pages {
namespace {

// A byte for each page. Nearly all of it is never touched.
uint8_t* mark_of(uintptr_t page, const AddressSpace& space = this_address_space()) {
  return &space.own_page_marks[(page - window::kServerAddress) / kPageBytes];
}

}  // namespace

void prepare(AddressSpace& space) {
  if (space.own_page_marks != nullptr) return;
  space.own_page_marks =
      static_cast<uint8_t*>(window::take_for_runtime(slots::private_bytes / kPageBytes));
}

bool include(const AddressSpace& space, uintptr_t page) { return *mark_of(page, space) != 0; }

void copy_to(AddressSpace& copy, uintptr_t begin, uintptr_t end) {
  prepare(copy);
  std::copy(mark_of(begin), mark_of(end), mark_of(begin, copy));
}

void add(uintptr_t page) { *mark_of(page) = 1; }

void remove(uintptr_t begin, uintptr_t end) {
  const auto first = reinterpret_cast<uintptr_t>(mark_of(begin));
  const auto last = reinterpret_cast<uintptr_t>(mark_of(end));
  for (uintptr_t page = first / kPageBytes * kPageBytes;
       (page = window::next_existing(page, last)) < last; page += kPageBytes) {
    std::fill(reinterpret_cast<uint8_t*>(std::max(page, first)),
              reinterpret_cast<uint8_t*>(std::min(page + kPageBytes, last)), 0);
  }
}

}  // namespace abreast::guest::own_pages
