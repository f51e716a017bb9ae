#include "protocol/datapath/guest.h"

#include <gtest/gtest.h>

#include "support/scripted_environment.h"

namespace abreast::replica {
namespace {

using support::joined;

Buffer consumed(uint64_t batch) { return joined({bytes_of(wire::Consumed{.batch = batch})}); }
Buffer parked() { return joined({bytes_of(wire::Parked{})}); }

Buffer syn_ack(uint16_t port) {
  return joined({bytes_of(wire::OutPacket{.incarnation = port}),
                 support::packet_of({.destination_port = port, .flags = wire::kSyn | wire::kAck})});
}

// The guest has been fed batch 1, batch 2 which is a cut, and batch 3.
class GuestTest : public ::testing::Test {
 protected:
  GuestTest() {
    guest.resume();
    feed({.number = 1});
    feed({.flags = wire::Batch::kCut, .number = 2});
    feed({.number = 3});
  }

  bool feed(const wire::Batch& batch) { return guest.feed(bytes_of(batch)).has_value(); }
  bool breaks(const Buffer& record) {
    return std::holds_alternative<Guest::Broken>(guest.on_record(record));
  }
  void run_to_the_cut() { ASSERT_FALSE(breaks(consumed(1)) || breaks(consumed(2))); }

  support::ScriptedArbiter arbiter;
  support::ScriptedEnvironment environment{{.name = "A"}, 1, arbiter, {}};
  Secret secret{};
  Guest guest{environment, environment, secret, 2};
};

TEST_F(GuestTest, InputAfterACutWaitsForResume) {
  run_to_the_cut();
  ASSERT_FALSE(breaks(parked()));
  EXPECT_EQ(environment.guest().inbox.size(), 2U);
  guest.resume();
  EXPECT_EQ(environment.guest().inbox.size(), 3U);
  EXPECT_FALSE(breaks(consumed(3)));
}

TEST_F(GuestTest, MalformedBatchesAreRefused) {
  EXPECT_FALSE(feed({.number = 3}));
  EXPECT_FALSE(feed({.packet_count = 1, .number = 4}));
  EXPECT_FALSE(feed({.kind = wire::RecordKind::kParked, .number = 4}));
  EXPECT_FALSE(guest.feed(joined({bytes_of(wire::Batch{.number = 4}), Buffer{0}})));
  EXPECT_TRUE(feed({.number = 4}));
}

TEST_F(GuestTest, UnknownKindsAreNonsense) {
  for (uint8_t kind : {0, 1, 2, 200}) EXPECT_TRUE(breaks(Buffer(64, kind)));
}

TEST_F(GuestTest, RecordsCutShortAreNonsense) {
  for (Buffer record :
       {syn_ack(1), consumed(1), joined({bytes_of(wire::Closed{.incarnation = 1})})}) {
    while (!record.empty()) {
      record.pop_back();
      EXPECT_TRUE(breaks(record));
    }
  }
}

TEST_F(GuestTest, BatchesAreConsumedOneByOne) {
  for (uint64_t batch : {uint64_t{0}, uint64_t{2}, UINT64_MAX})
    EXPECT_TRUE(breaks(consumed(batch)));
}

TEST_F(GuestTest, NothingIsCausedByABatchThatWasNeverFed) {
  EXPECT_TRUE(breaks(joined({bytes_of(wire::Closed{.batches_ahead = 1000, .incarnation = 1})})));
}

TEST_F(GuestTest, ParksAtACutAndNowhereElse) {
  EXPECT_TRUE(breaks(parked()));
  run_to_the_cut();
  EXPECT_TRUE(breaks(consumed(3)));
}

TEST_F(GuestTest, SaysNothingWhileParked) {
  run_to_the_cut();
  ASSERT_FALSE(breaks(parked()));
  EXPECT_TRUE(breaks(syn_ack(1)));
}

TEST_F(GuestTest, SaysNothingBetweenBatches) {
  run_to_the_cut();
  ASSERT_FALSE(breaks(parked()));
  guest.resume();
  ASSERT_FALSE(breaks(syn_ack(1)) || breaks(consumed(3)));
  EXPECT_TRUE(breaks(syn_ack(2)));
}

TEST_F(GuestTest, KeepsToTheLimitOnConnections) {
  EXPECT_FALSE(breaks(syn_ack(1)) || breaks(syn_ack(2)));
  EXPECT_TRUE(breaks(syn_ack(3)));
}

}  // namespace
}  // namespace abreast::replica
