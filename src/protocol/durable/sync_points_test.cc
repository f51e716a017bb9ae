#include "protocol/durable/sync_points.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

class SyncPointsTest : public testing::Test {
 protected:
  SyncPointsTest() {
    points.allow(true);
    EXPECT_TRUE(points.on_cut(10));
    points.on_consumed(20, false);
  }

  SyncPoints points;
};

TEST_F(SyncPointsTest, NothingOutrunsACommitThatDoesNotSaySo) {
  EXPECT_EQ(points.open_through(9), 0);
  EXPECT_EQ(points.open_through(10), 20);
}

TEST_F(SyncPointsTest, OutputAfterASyncWaitsForACommitThatHasIt) {
  for (uint64_t batch = 21; batch <= 40; ++batch)
    points.on_consumed(batch, batch == 25 || batch == 33);
  EXPECT_EQ(points.open_through(24), 24);
  EXPECT_EQ(points.open_through(25), 32);
  EXPECT_FALSE(points.needs_nothing_after(32));
  EXPECT_TRUE(points.needs_nothing_after(33));
  EXPECT_EQ(points.open_through(33), 40);
}

TEST_F(SyncPointsTest, OnceItIsNotAllowedACutSaysSoAndAnotherMustBeClearedBeforeItGoesOn) {
  points.allow(false);
  EXPECT_EQ(points.open_through(10), 0);
  EXPECT_TRUE(points.wants_cut());
  EXPECT_FALSE(points.on_cut(21));
  EXPECT_FALSE(points.wants_cut());
  points.allow(true);
  points.on_consumed(29, true);
  EXPECT_EQ(points.open_through(21), 0);
  EXPECT_TRUE(points.on_cut(30));
  points.on_consumed(35, false);
  EXPECT_EQ(points.open_through(21), 0);
  EXPECT_EQ(points.open_through(30), 35);
}

}  // namespace
}  // namespace abreast::replica
