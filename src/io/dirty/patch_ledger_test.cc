#include "io/dirty/patch_ledger.h"

#include <gtest/gtest.h>

namespace abreast::dirty {
namespace {

class Patches : public testing::Test {
 protected:
  using Slots = std::vector<uint16_t>;

  void store(uint16_t slot, uint32_t times, uint32_t pages) {
    runs_[slot] += times;
    for (uint32_t count = 0; count < times; ++count) ledger_.count_note(slot, count % pages);
  }

  Slots wasteful_after(Duration time) {
    ledger_.set_time(now_ += time);
    return ledger_.take_wasteful(runs_, now_);
  }

  PatchLedger ledger_;
  std::array<uint32_t, 3> runs_{};
  Time now_{};
};

TEST_F(Patches, AreWastefulIfTheyKeepReturningToAFewPages) {
  store(0, 100'000, 100'000);
  store(1, 100'000, 1);
  store(2, 100'000, 100);
  EXPECT_EQ(wasteful_after(10ms), (Slots{1, 2}));
  store(1, 100'000, 100'000);
  EXPECT_EQ(wasteful_after(10ms), Slots{});
}

TEST_F(Patches, AreWastefulIfTheyRunWithoutNoting) {
  runs_[2] = 2'000'000;
  EXPECT_EQ(wasteful_after(10ms), Slots{2});
}

TEST_F(Patches, AreNotBlamedForAFullRing) {
  runs_[2] = 2'000'000;
  ledger_.forgive_runs();
  EXPECT_EQ(wasteful_after(10ms), Slots{});
}

TEST_F(Patches, AreKeptWhileTogetherTheyCostLittle) {
  for (int round = 0; round < 100; ++round) {
    store(1, 5'000, 1);
    ASSERT_EQ(wasteful_after(10ms), Slots{});
  }
}

TEST_F(Patches, AreKeptIfTheyFillPagesWithOneNoteForEach) {
  for (int round = 0; round < 100; ++round) {
    store(0, 2'000, 2'000);
    runs_[0] += 2'000 * 511;
    ASSERT_EQ(wasteful_after(10ms), Slots{});
  }
}

}  // namespace
}  // namespace abreast::dirty
