// A guest's code, into the rewriter of stores. What that accepts must fit a trampoline.
#include <algorithm>

#include "fuzz/entry.h"
#include "io/dirty/store_rewriter.h"

void abreast::fuzz(Bytes input) {
  if (input.empty()) return;
  const Bytes code = input.subspan(1);
  const auto made = dirty::rewrite_store(
      {.address = 0x5555'5555'5555, .byte_before = input[0], .code = code},
      {.slot = 0, .address = guest::kTrampolinesAddress, .workspace = guest::kWorkspaceAddress},
      input.size() % 2 == 0 ? dirty::Grain::kStore : dirty::Grain::kPage);
  if (!made) return;
  ABREAST_CHECK(made->length <= code.size());
  ABREAST_CHECK(
      std::ranges::equal(code.first(made->length), Bytes(made->original).first(made->length)));
  ABREAST_CHECK(made->saved_registers_at < made->saved_flags_at &&
                made->saved_flags_at < made->stored_at && made->stored_at < made->returns_at);
}
