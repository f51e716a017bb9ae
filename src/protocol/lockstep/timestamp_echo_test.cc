#include "protocol/lockstep/timestamp_echo.h"

#include <gtest/gtest.h>

#include "support/twins.h"

namespace abreast::lockstep {
namespace {

using namespace support;

class TimestampEchoTest : public ::testing::Test {
 protected:
  TimestampEchoTest() {
    twins.both_send(flow, {.at = -1, .flags = wire::kSyn, .echo = 100});
    twins.release();
  }

  void hear(uint32_t timestamp, uint32_t at = 10) {
    wire::Segment segment = segment_from(flow.tuple);
    segment.sequence = flow.client + 1 + at;
    segment.timestamps = {.value = timestamp};
    comparator.hear(segment);
  }
  uint32_t last_echo() const { return twins.last().timestamps.value().echo; }

  Twins twins;
  Comparator& comparator = twins.comparator();
  Flow flow;
};

TEST_F(TimestampEchoTest, OnlyAClientThatOfferedThemGetsTimestamps) {
  EXPECT_EQ(last_echo(), 100U);
  twins.both_send(flow, {.text = "yes", .acked = 10, .echo = 200});
  EXPECT_EQ(twins.release(), Lines{"0:yes"});
  EXPECT_EQ(last_echo(), 200U);

  Flow plain = twins.open(nth_flow(1));
  comparator.doubt_timestamps();
  twins.both_send(plain, {.text = "yes", .acked = 10});
  twins.release();
  EXPECT_EQ(twins.last().timestamps, std::nullopt);
  EXPECT_EQ(twins.last().acked, 10U);
}

TEST_F(TimestampEchoTest, AfterAnOutageTheAnswerLeavesAtOnceAndItsAckWithAFreshEcho) {
  twins.both_send(flow, {.text = "yes", .acked = 10, .echo = 200});
  comparator.doubt_timestamps();
  EXPECT_EQ(twins.release(), Lines{"0:yes"});
  EXPECT_EQ(twins.last().acked, 0U);
  hear(9999, 1U << 30);  // forged
  EXPECT_EQ(twins.release(), Lines{});

  hear(3000);
  twins.both_send(flow, {.at = 3, .acked = 20, .echo = 300});  // the guests are still behind
  EXPECT_EQ(twins.release(), Lines{"ACK 20"});
  EXPECT_EQ(last_echo(), 3000U);
  twins.both_send(flow, {.at = 3, .acked = 30, .echo = 3100});
  EXPECT_EQ(twins.release(), Lines{"ACK 30"});
  EXPECT_EQ(last_echo(), 3100U);
}

TEST_F(TimestampEchoTest, AClientThatIgnoresKeepalivesGetsItsAckWithNoEcho) {
  comparator.doubt_timestamps();
  twins.both_send(flow, {.acked = 10, .echo = 200});
  EXPECT_EQ(twins.release(), Lines{"ACK 0"});
  EXPECT_EQ(twins.last().at, -1);
  twins.both_send(flow, {.acked = 20, .echo = 300});
  for (Side side : {kPrimary, kBackup}) twins.close(side, flow);
  EXPECT_EQ(twins.release(), Lines{});

  comparator.trust_timestamps();
  EXPECT_EQ(twins.release(), Lines{"ACK 20"});
  EXPECT_EQ(last_echo(), 0U);
  EXPECT_EQ(comparator.connections(), 0U);
}

TEST_F(TimestampEchoTest, AHandshakeIsNeitherDelayedNorTimedByAnOutage) {
  comparator.doubt_timestamps();
  twins.both_send(nth_flow(1), {.at = -1, .flags = wire::kSyn, .echo = 100});
  EXPECT_EQ(twins.release(), Lines{"SYN"});
  EXPECT_EQ(last_echo(), 0U);
}

TEST_F(TimestampEchoTest, ANewBackupKeepsThem) {
  wire::Timestamps before = twins.last().timestamps.value();
  Summary summary = comparator.summaries().at(0);
  for (Side side : {kPrimary, kBackup})
    comparator.take(side, {.incarnation = flow.incarnation, .kind = Report::Kind::kClosed}, {});
  ASSERT_TRUE(comparator.inherit(summary));
  twins.both_send(flow, {.text = "yes", .echo = 100});
  EXPECT_EQ(twins.release(), Lines{"0:yes"});
  EXPECT_EQ(twins.last().timestamps, before);
}

}  // namespace
}  // namespace abreast::lockstep
