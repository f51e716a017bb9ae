#include "protocol/datapath/input_queue.h"

#include <gmock/gmock.h>

#include <functional>

#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using ::testing::ElementsAre;

class InputQueueTest : public ::testing::Test {
 protected:
  void send(
      uint16_t port, uint32_t place, const std::string& payload,
      const std::function<void(wire::Segment&)>& change = [](wire::Segment&) {}) {
    wire::Segment segment = support::segment_from({support::kClientAddress, port, 9});
    segment.sequence = wire::Sequence{UINT32_MAX - 2} + place;
    segment.flags = wire::kAck;
    segment.timestamps = {.value = ++sent_};
    segment.payload = support::as_bytes(payload);
    change(segment);
    const Buffer packet = support::packet_of(segment);
    queue.merge({}, wire::parse_packet(packet).value(), Time(sent_ * 1ms));
  }

  std::vector<std::string> payloads() {
    std::vector<std::string> all;
    while (!queue.empty()) {
      const InputQueue::Entry entry = queue.take();
      const Bytes payload = wire::parse_packet(entry.packet).value().segment.payload;
      all.emplace_back(payload.begin(), payload.end());
    }
    return all;
  }

  InputQueue queue;

 private:
  uint32_t sent_ = 0;
};

TEST_F(InputQueueTest, EachConnectionKeepsOnePlaceAndItsRepeatsAddNothing) {
  send(1, 0, "ab");
  send(2, 0, "x");
  send(1, 2, "cd");
  for (int repeat = 0; repeat < 5; ++repeat) send(1, 0, "abc");
  send(1, 3, "de");
  send(2, 1, "y");
  EXPECT_THAT(payloads(), ElementsAre("abcde", "xy"));
  send(1, 5, "f");
  EXPECT_THAT(payloads(), ElementsAre("f"));
}

TEST_F(InputQueueTest, ItHasTheFirstArrivalAndTheLastNews) {
  send(1, 0, "ab");
  send(1, 2, "", [](wire::Segment& segment) {
    segment.ack = segment.ack + 7;
    segment.window = 99;
  });
  const InputQueue::Entry entry = queue.take();
  const wire::Segment merged = wire::parse_packet(entry.packet).value().segment;
  EXPECT_TRUE(queue.empty());
  EXPECT_EQ(entry.arrived_at, Time(1ms));
  EXPECT_EQ(merged.ack.value, 7U);
  EXPECT_EQ(merged.window, 99);
  EXPECT_EQ(merged.timestamps.value().value, 2U);
}

TEST_F(InputQueueTest, GapsOtherBytesAndSignsOfLossStayApart) {
  send(1, 0, "ab");
  send(1, 3, "d");
  send(1, 3, "X");
  send(1, 4, "");
  send(1, 4, "e", [](wire::Segment& segment) { segment.sack.add(5, 9); });
  EXPECT_THAT(payloads(), ElementsAre("ab", "d", "X", "", "e"));
}

TEST_F(InputQueueTest, BytesWithAWildAckNeitherBorrowASoundOneNorLendTheirs) {
  for (const uint32_t wild : {1U << 20, -(1U << 20)}) {
    send(1, 0, "ab");
    send(1, 2, "X", [&](wire::Segment& segment) { segment.ack = segment.ack + wild; });
    send(1, 2, "");
    EXPECT_THAT(payloads(), ElementsAre("ab", "X", ""));
  }
}

TEST_F(InputQueueTest, NothingOvertakesAResetButAnythingARepeat) {
  send(1, 0, "ab");
  send(1, 2, "", [](wire::Segment& segment) { segment.flags = wire::kRst; });
  send(1, 2, "c");
  send(1, 0, "a");
  send(1, 3, "d");
  EXPECT_THAT(payloads(), ElementsAre("ab", "", "cd", "a"));
}

TEST_F(InputQueueTest, WhatComesAfterAnOutageJoinsNothingFromBefore) {
  queue.part_at(Time(3ms));
  for (uint32_t place = 0; place < 4; ++place) send(1, place, std::to_string(place));
  EXPECT_THAT(payloads(), ElementsAre("01", "23"));
}

TEST_F(InputQueueTest, AnUploadGoesToTheBackNowAndThen) {
  for (uint32_t part = 0; part < 8; ++part) {
    send(1, 1024 * part, std::string(1024, 'u'));
    send(2, part, "r");
  }
  EXPECT_THAT(payloads(), ElementsAre(std::string(4096, 'u'), "rrrrrrrr", std::string(4096, 'u')));
}

TEST_F(InputQueueTest, InALongBacklogTheBusiestGoAheadButGetOnlyHalf) {
  for (uint16_t port = 100; port < 1100; ++port) send(port, 0, std::string(1000, 'r'));
  for (uint32_t part = 0; part < 100; ++part) {
    if (part < 10) send(1, 4000 * part, std::string(4000, 'a'));
    send(2, 4000 * part, std::string(3999, 'b') + static_cast<char>(part));
  }
  std::string order;
  char next_part = 0;
  for (const std::string& payload : payloads()) {
    order += payload.front();
    if (payload.front() != 'b') continue;
    EXPECT_EQ(payload.back(), next_part++);
  }
  EXPECT_EQ(order.size(), 1110U);
  EXPECT_LT(order.rfind('b'), 200U);
  EXPECT_NEAR(order.find('a') - order.rfind('b'), 400, 20);
  EXPECT_EQ(order.rfind('a') - order.find('a'), 9U);
}

TEST_F(InputQueueTest, ButNotAheadOfWhatWaitedThroughAnOutage) {
  for (uint16_t port = 100; port < 1100; ++port) send(port, 0, std::string(1000, 'r'));
  queue.part_at(Time(1000ms));
  for (uint32_t part = 0; part < 10; ++part) send(1, 4000 * part, std::string(4000, 'a'));
  const std::vector<std::string> all = payloads();
  EXPECT_EQ(std::count(all.begin(), all.begin() + 1000, all.front()), 1000);
}

}  // namespace
}  // namespace abreast::replica
