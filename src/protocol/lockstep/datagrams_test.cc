#include <gtest/gtest.h>

#include "protocol/lockstep/comparator.h"

namespace abreast::lockstep {
namespace {

using Texts = std::vector<std::string>;

struct DatagramsTest : testing::Test, Outlet {
  DatagramsTest() { comparator.commit(Comparator::Mode::kCompare); }

  void release(const wire::MacAddress&, const wire::Segment& segment) override {
    EXPECT_TRUE(segment.is_datagram());
    left.emplace_back(segment.payload.begin(), segment.payload.end());
  }
  bool has_room() const override { return left.size() < room; }

  void send(Side side, const Texts& texts, uint16_t port = 40000, uint32_t batches_ahead = 0) {
    for (const std::string& text : texts) {
      comparator.take(side,
                      {.tuple = {{0xc6130035}, 8125, port},
                       .flags = wire::kDatagramFlags,
                       .batches_ahead = batches_ahead},
                      Buffer(text.begin(), text.end()));
    }
  }
  void end_batch(uint64_t batch) {
    for (Side side : {kPrimary, kBackup}) comparator.consumed(side, batch);
  }
  Texts released() {
    comparator.release();
    return std::exchange(left, {});
  }

  Comparator comparator{*this, 16};
  Texts left;
  size_t room = SIZE_MAX;
};

TEST_F(DatagramsTest, EachNeedsATwinOfItsOwn) {
  send(kPrimary, {"paid", "paid", ""});
  EXPECT_EQ(released(), Texts{});
  send(kBackup, {"paid"});
  EXPECT_EQ(released(), Texts{"paid"});
  EXPECT_FALSE(comparator.at_rest());
  send(kBackup, {"paid", ""});
  EXPECT_EQ(released(), (Texts{"paid", ""}));
  EXPECT_TRUE(comparator.at_rest());
}

TEST_F(DatagramsTest, AnotherOrderIsNoMiscompareAndThePrimarysHolds) {
  send(kBackup, {"b"});
  send(kPrimary, {"a", "b", "c"});
  EXPECT_EQ(released(), Texts{});
  send(kBackup, {"c", "a"});
  end_batch(1);
  EXPECT_EQ(released(), (Texts{"a", "b", "c"}));
  EXPECT_FALSE(comparator.needs_checkpoint());
}

TEST_F(DatagramsTest, OtherBytesOrAnotherPortWaitForACheckpoint) {
  send(kPrimary, {"a"});
  send(kBackup, {"b"});
  send(kBackup, {"a"}, 40001);
  end_batch(1);
  end_batch(2);
  EXPECT_EQ(released(), Texts{});
  EXPECT_TRUE(comparator.needs_checkpoint());
  EXPECT_EQ(comparator.miscompares(), 1U);
  comparator.commit(Comparator::Mode::kCompare);
  EXPECT_EQ(released(), Texts{"a"});
}

TEST_F(DatagramsTest, LagIsNotDivergence) {
  send(kPrimary, {"a"}, 40000, 1);
  comparator.consumed(kPrimary, 5);
  comparator.consumed(kBackup, 1);
  EXPECT_FALSE(comparator.needs_checkpoint());
  comparator.consumed(kBackup, 2);
  EXPECT_TRUE(comparator.needs_checkpoint());
}

TEST_F(DatagramsTest, OneThatACheckpointHasUndoneIsNobodysTwin) {
  send(kBackup, {"a"});
  comparator.commit(Comparator::Mode::kCompare);
  send(kPrimary, {"a"});
  EXPECT_EQ(released(), Texts{});
}

TEST_F(DatagramsTest, ThoseOfADeadPrimaryNeverLeave) {
  send(kPrimary, {"a"});
  comparator.promote_backup();
  send(kPrimary, {"b"});
  EXPECT_EQ(released(), Texts{"b"});
}

TEST_F(DatagramsTest, InPeriodicModeTheyAskForACheckpoint) {
  comparator.commit(Comparator::Mode::kHold);
  send(kPrimary, {"a"});
  EXPECT_EQ(released(), Texts{});
  EXPECT_TRUE(comparator.needs_checkpoint());
}

TEST_F(DatagramsTest, TheyWaitForRoomUpToALimit) {
  constexpr size_t kBytes = 60000;
  comparator.commit(Comparator::Mode::kAlone);
  send(kPrimary, Texts(Datagrams::kMostHeldBytes / kBytes + 100, std::string(kBytes, 'x')));
  room = 2;
  EXPECT_EQ(released().size(), 2U);
  EXPECT_TRUE(comparator.has_output());
  room = SIZE_MAX;
  EXPECT_LT(released().size(), Datagrams::kMostHeldBytes / kBytes);
}

}  // namespace
}  // namespace abreast::lockstep
