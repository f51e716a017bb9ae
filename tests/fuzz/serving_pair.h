// Where the fuzzers of whole replicas start. It is the same each time, so seeds can refer to it.
#pragma once

#include "base/check.h"
#include "support/scripted_pair.h"

namespace abreast {

// A is the primary and B its backup, in epoch 1 and after one checkpoint. One client is connected.
struct ServingPair : support::ScriptedPair {
  ServingPair() {
    ABREAST_CHECK(run_until_protected());
    client = &connect();
  }

  // Lets 0, 1, 5 or 30 ms pass.
  void run_a_little(uint8_t choices) { run(std::array{0ms, 1ms, 5ms, 30ms}[choices % 4]); }

  support::Client* client = nullptr;
};

}  // namespace abreast
