#include "authorizer/churn.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace authorizer {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPages = 256;

void run(Churn& churn, std::chrono::milliseconds stride, std::chrono::milliseconds until) {
  for (auto now = 0ms; now <= until; now += stride) {
    while (churn.advance(now)) {
    }
  }
}

TEST(Churn, RewritesAtItsRateWithBytesThatDoNotRepeat) {
  Churn churn(kPages, 1, nullptr);
  run(churn, 1ms, 1001ms);
  EXPECT_EQ(churn.rewrites(), kPages);
  std::set<uint64_t> words;
  for (const Churn::Page& page : churn.table()) words.insert(page.begin(), page.end());
  EXPECT_EQ(words.size(), kPages * Churn::Page().size());
}

TEST(Churn, SharedBytesAreTheSameHoweverOftenItIsWokenButLocalBytesAreNot) {
  Churn often(kPages, 10, nullptr);
  Churn seldom(kPages, 10, nullptr);
  Churn local(kPages, 10, [] { return uint64_t{7}; });
  run(often, 1ms, 500ms);
  run(seldom, 50ms, 500ms);
  run(local, 1ms, 500ms);
  EXPECT_TRUE(std::ranges::equal(often.table(), seldom.table()));
  EXPECT_FALSE(std::ranges::equal(often.table(), local.table()));
}

TEST(Churn, CatchesUpInSmallStepsAndOnlySoFar) {
  Churn churn(kPages, 1000, nullptr);  // 256 pages a step.
  churn.advance(0s);
  EXPECT_TRUE(churn.advance(1h));
  EXPECT_EQ(churn.rewrites(), 256 * Churn::kMaxStepsAtOnce);
  while (churn.advance(1h)) {
  }
  EXPECT_EQ(churn.rewrites(), 256 * (Churn::kMaxArrears / Churn::kStep));
}

}  // namespace
}  // namespace authorizer
