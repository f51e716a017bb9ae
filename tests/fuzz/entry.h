// What the fuzzers have in common. Each defines fuzz(), which aborts if a promise is broken.
#pragma once

#include "base/bytes.h"
#include "base/check.h"

namespace abreast {
void fuzz(Bytes input);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  abreast::fuzz({data, size});
  return 0;
}
