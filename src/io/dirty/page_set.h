#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/checkpoint/page.h"

namespace abreast::dirty {

using PageSet = boost::unordered_flat_set<checkpoint::PageNumber>;

inline void erase_pages(PageSet& set, checkpoint::Pages pages) {
  if (set.empty()) return;  // as it nearly always is
  for (checkpoint::PageNumber page : pages) set.erase(page);
}

}  // namespace abreast::dirty
