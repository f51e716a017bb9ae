#include <gtest/gtest.h>

#include "sim/run.h"
#include "support/known_bug.h"

namespace abreast::sim {
namespace {

// In each, a lone primary's queue is 300 ms deep. A change to the protocol may draw them anew.
TEST(Overload, DeepQueueDrainsOnceTheLoadFitsAgain) {
  for (uint64_t seed : {280217100096192, 280217100096620, 420000000056448, 420000000094257}) {
    Coverage coverage;
    const std::string failure = run(seed, true, false, coverage).failure.value_or("");
    ASSERT_TRUE(failure.empty() || failure.starts_with("collapse")) << seed << ": " << failure;
    support::known_bug(80, [&] { EXPECT_EQ(failure, "") << seed; });
  }
}

}  // namespace
}  // namespace abreast::sim
