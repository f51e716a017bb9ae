#include "replica/aftermath.h"

#include <gtest/gtest.h>

#include "support/twins.h"

namespace abreast::replica {
namespace {

using namespace support;

class AftermathTest : public ::testing::Test {
 protected:
  AftermathTest() {
    twins.both_send(flow, {.at = -1, .flags = wire::kSyn, .echo = 100});
    twins.release();
    twins.both_send(flow, {.acked = 10, .echo = 200});
  }

  bool acknowledges_after(Duration silence) {
    aftermath.advance(now += silence, true);
    twins.release();
    return twins.last().acked == 10;
  }
  void read_segment(Duration waited) {
    wire::Segment segment = segment_from(flow.tuple);
    segment.sequence = flow.client + 11;
    segment.timestamps = {.value = 300};
    aftermath.on_segment(segment, now, waited);
  }

  Twins twins;
  Flow flow;
  Time now{1h};
  Aftermath aftermath{twins.comparator(), now};
};

TEST_F(AftermathTest, AnOrdinaryFailoverHasNone) { EXPECT_TRUE(acknowledges_after(300ms)); }

TEST_F(AftermathTest, ItOutlastsTheBacklogAndHearsOnlyWhatCameSince) {
  EXPECT_FALSE(acknowledges_after(3s));
  for (int i = 0; i < 4; ++i) {
    read_segment(2s);
    EXPECT_FALSE(acknowledges_after(300ms));
  }
  read_segment(1s);
  EXPECT_TRUE(acknowledges_after(1ms));
}

TEST_F(AftermathTest, AClientWhoseReplyIsLostIsAskedAgain) {
  EXPECT_FALSE(acknowledges_after(3s));
  aftermath.advance(now += Aftermath::kDoubtsAfterBacklog, true);
  EXPECT_EQ(twins.release(), Lines{"ACK 0"});
  read_segment(0s);
  EXPECT_TRUE(acknowledges_after(1ms));
  EXPECT_EQ(twins.last().timestamps.value().echo, 300U);
}

TEST_F(AftermathTest, OutagesInQuickSuccessionKeepNoAckForEver) {
  for (int i = 0; i <= Aftermath::kMostAsks; ++i) EXPECT_FALSE(acknowledges_after(1s));
  EXPECT_TRUE(acknowledges_after(1s));
}

}  // namespace
}  // namespace abreast::replica
