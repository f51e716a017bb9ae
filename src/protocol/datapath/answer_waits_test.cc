#include "protocol/datapath/answer_waits.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

using Stages = std::array<double, Waits::kStages>;

constexpr AnswerWaits::Gate kNoStorage{.open_through = UINT64_MAX, .needs_twin = true};

class AnswerWaitsTest : public testing::Test {
 protected:
  // Returns its number.
  uint64_t run_batch(Duration unread = {}, Duration took = {}, int answers = 1) {
    timer_.on_input(++batch_, now_ - unread);
    now_ += took;
    while (answers-- > 0) timer_.on_answer(now_);
    timer_.on_consumed(batch_, now_);
    return batch_;
  }
  void open_gate(uint64_t batch, bool needs_checkpoint = true, bool needs_twin = true) {
    timer_.on_gate({batch, needs_checkpoint, needs_twin}, now_);
  }
  Stages lately_ms(Duration Waits::Lately::*percentile = &Waits::Lately::p50) const {
    Stages stages{};
    for (size_t stage = 0; stage < Waits::kStages; ++stage)
      stages[stage] = to_milliseconds(timer_.waits(now_).lately[stage].*percentile);
    return stages;
  }

  AnswerWaits timer_;
  Time now_{100s};
  uint64_t batch_ = 0;
};

TEST_F(AnswerWaitsTest, AStoredAnswersStagesAddUpToItsTotal) {
  open_gate(0);
  run_batch(1ms, 2ms, 10);
  timer_.on_compared(1, 0, now_ += 4ms);
  timer_.on_checkpoint(1, now_ += 8ms);
  now_ += 16ms;
  open_gate(1);
  EXPECT_EQ(lately_ms(), (Stages{3, 4, 8, 16, 31}));
  EXPECT_EQ(timer_.waits(now_).held.sum(), 10 * 28ms);
  EXPECT_EQ(timer_.waits(now_).ever[Waits::kDisks].sum(), 10 * 16ms);
}

TEST_F(AnswerWaitsTest, WithoutStorageOnlyAnswersThatDifferWaitForACheckpoint) {
  timer_.on_gate(kNoStorage, now_);
  run_batch({}, {}, 10);
  timer_.on_compared(1, 1, now_ += 2ms);
  timer_.on_gate(kNoStorage, now_ += 5ms);
  timer_.on_checkpoint(1, now_ += 5ms);
  EXPECT_EQ(lately_ms()[Waits::kCheckpoint], 0);
  EXPECT_NEAR(lately_ms()[Waits::kTotal], 2, 0.14);
  EXPECT_EQ(lately_ms(&Waits::Lately::p99), (Stages{0, 2, 10, 0, 12}));
}

TEST_F(AnswerWaitsTest, InPeriodicModeAllOfTheWaitIsTheCheckpoints) {
  timer_.on_gate(kNoStorage, now_);
  timer_.on_checkpoint(run_batch(), now_ + 7ms);
  EXPECT_EQ(lately_ms(), (Stages{0, 0, 7, 0, 7}));
}

TEST_F(AnswerWaitsTest, WithTheInputLogACheckpointThatPassesIsNotBlamed) {
  open_gate(0, false);
  run_batch();
  timer_.on_compared(1, 0, now_ += 2ms);
  timer_.on_checkpoint(1, now_ += 5ms);
  now_ += 5ms;
  open_gate(1, false);
  EXPECT_EQ(lately_ms(), (Stages{0, 2, 0, 10, 12}));
}

TEST_F(AnswerWaitsTest, ATwinThatDiesIsChargedUntilThePrimaryGoesAlone) {
  open_gate(0);
  run_batch();
  now_ += 200ms;
  open_gate(0, true, false);
  timer_.on_checkpoint(1, now_ += 1ms);
  now_ += 2ms;
  open_gate(1, true, false);
  EXPECT_EQ(lately_ms(), (Stages{0, 200, 1, 2, 203}));
}

TEST_F(AnswerWaitsTest, TheTimeThatAReportWasPutOffIsNoWait) {
  timer_.on_gate(kNoStorage, now_);
  for (int batch = 0; batch < 10; ++batch) run_batch({}, 100us);
  timer_.on_compared(10, 0, now_ += 50us);
  EXPECT_EQ(lately_ms(&Waits::Lately::p99)[Waits::kTwin], 0.05);
}

TEST_F(AnswerWaitsTest, OldAnswersAreForgottenOnceThereAreNewOnes) {
  auto answer_in = [&](Duration time) {
    run_batch({}, time);
    open_gate(UINT64_MAX, false, false);
    return lately_ms(&Waits::Lately::p99)[Waits::kTotal];
  };
  EXPECT_EQ(answer_in(90ms), 90);
  now_ += AnswerWaits::kPeriod;
  EXPECT_EQ(answer_in(3ms), 90);
  now_ += AnswerWaits::kPeriod;
  EXPECT_EQ(answer_in(1ms), 3);
  now_ += 1h;
  EXPECT_EQ(lately_ms(&Waits::Lately::p99)[Waits::kTotal], 3);
  EXPECT_EQ(answer_in(2ms), 2);
}

TEST_F(AnswerWaitsTest, DisksThatHangShowWhileTheyDoAndCostLittleMemory) {
  constexpr int kBatches = 200'000;
  open_gate(0);
  for (int batch = 0; batch < kBatches; ++batch) timer_.on_checkpoint(run_batch({}, 50us), now_);
  EXPECT_LT(timer_.batches_waiting(), 2 * AnswerWaits::kMostTimedExactly);
  EXPECT_NEAR(lately_ms()[Waits::kDisks], 5000, 500);
  open_gate(batch_);
  EXPECT_NEAR(lately_ms()[Waits::kDisks], 5000, 500);
  EXPECT_EQ(timer_.batches_waiting(), 0);
}

TEST_F(AnswerWaitsTest, AServerThatIsStuckShowsWhileItIs) {
  timer_.on_input(1, now_);
  now_ += 3s;
  EXPECT_EQ(lately_ms(), (Stages{3000, 0, 0, 0, 3000}));
}

}  // namespace
}  // namespace abreast::replica
