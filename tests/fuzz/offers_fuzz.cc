// Offers, into the restorer. They may not touch the guest, whatever they name.
#include <algorithm>

#include "fuzz/entry.h"
#include "memory/restorer.h"

void abreast::fuzz(Bytes input) {
  const Buffer ones(4 * memory::kPageBytes, 1);
  Buffer live = ones;
  Buffer shadow = ones;
  memory::Restorer restorer({live, shadow});
  auto wanted = restorer.accept(input, 0);
  restorer.install();
  ABREAST_CHECK(live == ones);
  ABREAST_CHECK(!wanted || std::ranges::all_of(*wanted, [](size_t page) { return page < 4; }));
}
