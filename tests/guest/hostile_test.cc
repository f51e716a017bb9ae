#include <gmock/gmock.h>

#include <random>
#include <set>

#include "client.h"

namespace abreast::launch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Hostile : testing::Test, Session {};

size_t resident_mib(const Driver& guest) {
  size_t total = 0;
  guest.for_each_extent([&](uint64_t, Bytes bytes) { total += bytes.size(); });
  return total >> 20;
}

TEST_F(Hostile, BlindSegmentsChangeNothing) {
  client.ask("hello");
  Client forger = client;
  forger.record.next_hop = {6, 6, 6, 6, 6, 6};
  auto forge = [&](uint8_t flags, uint32_t sequence_error, uint32_t ack_error) {
    wire::Segment segment = forger.segment(flags, flags == wire::kAck ? "close\n" : "");
    segment.sequence = segment.sequence + sequence_error;
    segment.ack = segment.ack + ack_error;
    segment.window = 0;
    forger.queue(segment);
  };
  for (uint32_t wrong : {1U << 20, 1U << 31, -(1U << 20)}) {
    for (uint8_t flags : {wire::kRst, wire::kSyn, wire::kAck}) forge(flags, wrong, 0);
    forge(wire::kAck, 0, wrong);
    forge(wire::kAck | wire::kFin, 0, wrong);
  }
  forge(wire::kRst, 1, 0);
  forge(wire::kAck, 0, 1);
  forge(wire::kSyn, 0, 0);
  forger.record.incarnation = 99;
  forge(wire::kRst, 0, 0);

  Output output = guest.run();
  EXPECT_THAT(output.closed, IsEmpty());
  EXPECT_FALSE(output.packets.empty());
  for (const Sent& challenge : output.packets) {
    EXPECT_EQ(challenge.record.next_hop, client.record.next_hop);
    EXPECT_EQ(challenge.segment.flags, wire::kAck);
    EXPECT_EQ(challenge.segment.ack, client.next);
  }
  EXPECT_EQ(client.ask("count"), "2\n");
}

TEST_F(Hostile, AnExactResetEndsTheConnection) {
  client.send({}, wire::kRst);
  EXPECT_THAT(client.run().closed, ElementsAre(1));
}

TEST_F(Hostile, AWrongAckToASynAckIsIgnored) {
  Client second(guest, 2);
  second.send_syn();
  second.run();
  second.acknowledge(1000);
  EXPECT_THAT(second.run().packets, IsEmpty());
  EXPECT_EQ(second.ask("peers"), "2\n");
}

TEST_F(Hostile, OnlyASegmentThatNamesNoConnectionIsAnsweredWithAReset) {
  Client stranger(guest, 2);
  stranger.acknowledge();
  EXPECT_THAT(guest.run().packets, IsEmpty());
  stranger.record.incarnation = 0;
  stranger.acknowledge();
  auto packets = guest.run().packets;
  ASSERT_EQ(packets.size(), 1U);
  EXPECT_TRUE(packets[0].segment.has(wire::kRst));
  EXPECT_EQ(packets[0].segment.sequence, stranger.segment().ack);
}

TEST_F(Hostile, ASynFloodIsBoundedAndKeepsNobodyOut) {
  size_t known = 0;
  for (uint32_t number = 100; number < 300'100;) {
    for (int count = 0; count < 5000; ++count) Client(guest, number++).send_syn();
    known += 5000;
    known -= guest.run().closed.size();
    ASSERT_LE(known, 65536U);
  }
  EXPECT_LT(resident_mib(guest), 80U);
  Client second(guest, 2);
  second.connect();
  EXPECT_EQ(client.ask("peers"), "2\n");
  EXPECT_EQ(guest.wait(70s).closed.size(), known - 1);
}

TEST(HostileLimit, AFullTableRefusesNewConnectionsAndEvictsNoLiveOne) {
  auto options = sample_options();
  options.limits[Limit::kConnections] = 3;
  Session session(options);
  Client(session.guest, 2).connect();
  Client(session.guest, 3).send_syn();
  session.guest.run();
  session.guest.skip(1s);
  Client fourth(session.guest, 4);
  fourth.send_syn();
  EXPECT_THAT(fourth.run().closed, ElementsAre(3));
  EXPECT_EQ(fourth.ask("peers"), "3\n");
  session.guest.skip(1s);
  Client fifth(session.guest, 5);
  fifth.send_syn();
  EXPECT_THAT(fifth.run().closed, IsEmpty());
  EXPECT_FALSE(fifth.opened);
}

TEST_F(Hostile, FortyThousandHandshakesInOneBatchAllSucceed) {
  std::vector<Client> crowd;
  for (uint32_t number = 2; number < 40'002; ++number) crowd.emplace_back(guest, number).send_syn();
  for (const Sent& sent : guest.run().packets) crowd[sent.record.incarnation - 2].take(sent);
  for (Client& each : crowd) each.acknowledge();
  guest.run();
  EXPECT_EQ(client.ask("peers"), "40001\n");
}

TEST_F(Hostile, ClientsThatFillEveryBufferCostBoundedMemoryAndHarmNobody) {
  std::string filler(65000, 'x');
  for (uint32_t number = 2; number < 9000; ++number) {
    Client hog(guest, number);
    hog.connect();
    hog.ask("deaf");
    hog.send(filler);
    guest.run();
  }
  EXPECT_LT(resident_mib(guest), 400U);  // they sent 557
  EXPECT_EQ(client.ask("hello"), "hello\n");
}

// One that knows the sequence numbers can ruin its own connections, but nothing else.
// A client with a wide window full of bytes that it doesn't acknowledge.
struct Greedy : testing::Test, Session {
  Greedy() : Session(sample_options(Inject::kNone)) {
    client.send("send 3000000\n");
    while (client.received.size() < 500'000) client.acknowledge(), client.run();
    client.acknowledge();
    guest.run();
  }
  // In one batch, and so in no time.
  size_t segments_drawn() {
    return std::ranges::count_if(guest.run().packets,
                                 [](const Sent& sent) { return !sent.payload.empty(); });
  }

  static constexpr size_t kBudget = 520;  // and a few of new bytes
};

TEST_F(Greedy, DrawsNothingByShuttingAndOpeningItsWindow) {
  for (uint32_t round = 0; round < 1000; ++round) {
    for (uint16_t window : {0, 65535}) {
      client.window = window;
      client.next = client.next + 1;  // or the smaller window would not be believed
      client.acknowledge();
    }
    ASSERT_EQ(segments_drawn(), 0U);
  }
}

TEST_F(Greedy, DrawsOnlyItsBudgetByLoweringTheMtuByteByByte) {
  size_t drawn = 0;
  for (uint16_t mtu = 1499; mtu > 1000; --mtu) {
    wire::Segment notice = client.segment(wire::kTooBigFlags);
    notice.window = mtu;
    client.queue(notice);
    drawn += segments_drawn();
  }
  EXPECT_LE(drawn, kBudget);
}

TEST_F(Greedy, DrawsOnlyItsOwnBudgetByAcknowledgingByteByByteAndIsStillServed) {
  const size_t had = client.received.size();
  for (int duplicate = 0; duplicate < 4; ++duplicate) client.acknowledge();
  size_t drawn = segments_drawn();
  for (size_t bytes = 1; bytes < 3000; ++bytes) {
    client.acknowledge(had + bytes);
    for (const Sent& sent : guest.run().packets) {
      drawn += !sent.payload.empty() &&
               sent.segment.sequence.distance_from(client.server_start) < had + 9000;
    }
  }
  EXPECT_LE(drawn, kBudget);

  Client other(guest, 100'000);
  other.connect();
  other.send("send 10000\n");
  guest.run();
  for (int duplicate = 0; duplicate < 4; ++duplicate) other.acknowledge();
  EXPECT_GE(segments_drawn(), 1U);

  client.received = letters(had + 2999);
  for (int round = 0; round < 1000 && client.received.size() < 3'000'000; ++round) {
    client.acknowledge(), client.run(), client.wait(10ms);
  }
  EXPECT_TRUE(client.received == letters(3'000'000));
}

TEST_F(Greedy, DrawsOnlyItsBudgetByRepeatingASyn) {
  Client dialler(guest, 100'000);
  const wire::Segment syn = dialler.segment(wire::kSyn);
  for (int copy = 0; copy < 3000; ++copy) dialler.queue(syn);
  const auto answers = std::ranges::count_if(
      guest.run().packets, [](const Sent& sent) { return sent.segment.has(wire::kSyn); });
  EXPECT_GE(answers, 2);
  EXPECT_LE(answers, kBudget);
}

TEST(HostileWithKeepalive, NonsenseInsideTheWindowLeavesTheGuestSound) {
  Session session(sample_options_with_keepalive());
  auto& [guest, client] = session;
  std::mt19937 random(1);
  std::string text(65000, 'x');
  std::multiset<wire::Incarnation> closed;
  auto note = [&](const Output& output) {
    closed.insert(output.closed.begin(), output.closed.end());
  };
  auto up_to = [&](std::array<uint32_t, 4> bounds) { return random() % bounds[random() % 4]; };
  for (uint32_t number = 2; number < 202; ++number) {
    Client vandal(guest, number);
    vandal.window = up_to({1, 4, 3000, 65536});
    vandal.window_shift = random() % 15;
    vandal.send_syn();
    note(vandal.run());
    vandal.send(std::array{"deaf\n", "send 90000\n", "send 9000\nclose\n", "hi\n"}[number % 4]);
    for (int round = 0; round < 40; ++round) {
      guest.skip(up_to({1, 10, 300, 1500}) * 1ms);
      Output output = vandal.run(random() % 30 == 0 ? wire::Batch::kResend : 0);
      note(output);
      for (const Sent& sent : output.packets) {
        if (sent.record.incarnation == number) vandal.next = sent.segment.ack;
      }
      for (uint32_t count = random() % 8; count > 0; --count) {
        uint8_t flags = wire::kAck | (random() % 60 == 0 ? wire::kFin : 0);
        size_t bytes = number % 8 < 4 ? up_to({1, 10, 3000, 65000}) : 0;
        wire::Segment segment = vandal.segment(flags, std::string_view(text).substr(0, bytes));
        segment.sequence = segment.sequence + up_to({1, 1, 3000, 70000}) - up_to({1, 1, 1, 3000});
        segment.ack = segment.ack - up_to({1, 3, 3000, 20000});
        segment.window = up_to({1, 4, 3000, 65536});
        vandal.queue(segment);
      }
    }
    client.acknowledge();
  }
  EXPECT_EQ(client.ask("hello"), "hello\n");
  note(guest.wait(20min));
  for (uint32_t number = 2; number < 202; ++number) EXPECT_EQ(closed.count(number), 1U) << number;
}

}  // namespace
}  // namespace abreast::launch
