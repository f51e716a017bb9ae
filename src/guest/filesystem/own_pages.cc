#include "guest/filesystem/own_pages.h"

#include <algorithm>

#include "guest/core/address_space.h"
#include "guest/core/window.h"

namespace abreast::guest::own_pages {
namespace {

// A byte for each page. Nearly all of it is never touched.
uint8_t*& marks() { return this_address_space().own_page_marks; }

uint8_t* mark_of(uintptr_t page) { return &marks()[(page - window::kServerAddress) / kPageBytes]; }

}  // namespace

void prepare() {
  constexpr size_t kServersPages = row_of(Limit::kAddresses).most * kMib / kPageBytes;
  if (marks() == nullptr) marks() = static_cast<uint8_t*>(window::take_for_runtime(kServersPages));
}

bool include(uintptr_t page) { return *mark_of(page) != 0; }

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
