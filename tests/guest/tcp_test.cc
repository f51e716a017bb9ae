#include <gmock/gmock.h>

#include <random>
#include <set>

#include "client.h"

namespace abreast::launch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Tcp : testing::Test, Session {
  Tcp() : Session(sample_options(Inject::kNone)) {}
};

// TCP believes in a smaller window only from a later segment, so the line takes two.
void send_line_with_window(Client& client, std::string_view line, uint16_t window) {
  client.send(line);
  client.window = window;
  client.send("\n");
}

TEST_F(Tcp, EchoesLinesOfOneSegmentAndOfMany) {
  for (size_t bytes : {1459, 1460, 9000, 65000}) {
    std::string line = letters(bytes);
    size_t before = client.received.size();
    client.ask(line);
    for (int round = 0; round < 5; ++round) client.acknowledge(), client.run();
    EXPECT_TRUE(client.received.substr(before) == line + "\n") << bytes;
  }
}

TEST_F(Tcp, ADownloadGoesOnAfterLossAndAShutWindow) {
  client.send("send 10000\n");
  guest.run();  // all lost
  client.window = 0;
  for (int duplicate = 0; duplicate < 5; ++duplicate) client.acknowledge();
  guest.run();  // a fast retransmission takes the first segment back, and can't send it
  guest.wait(500ms);
  client.window = 3000;  // too small for the later segments to go first
  for (int round = 0; round < 10; ++round) client.acknowledge(), client.run();
  EXPECT_EQ(client.received, letters(10000));
}

TEST(Injection, CutsASmallWriteOnlyTheFirstTimeThatItIsSent) {
  Session session;
  auto sizes = [](const Output& output) {
    std::vector<size_t> found;
    for (const Sent& sent : output.packets) {
      if (!sent.payload.empty()) found.push_back(sent.payload.size());
    }
    return found;
  };
  int cuts = 0;
  for (int round = 0; round < 400; ++round) {
    session.client.send("send 104\n");
    cuts += sizes(session.client.run()).size() > 1 ? 1 : 0;
    ASSERT_THAT(sizes(session.client.run(wire::Batch::kResend)), ElementsAre(104));
    ASSERT_THAT(session.client.received, testing::EndsWith(letters(104)));
  }
  EXPECT_GT(cuts, 0);
}

TEST(Shutdown, OfBothHalvesMakesFurtherDataResetTheConnection) {
  Session session(options_for({"file_server"}));
  session.client.ask("shut");
  ASSERT_TRUE(session.client.finished && !session.client.reset);
  session.client.ask("more");
  EXPECT_TRUE(session.client.reset);
}

TEST_F(Tcp, OnlyATooBigThatQuotesAByteInFlightLowersTheMss) {
  client.send("send 10000\n");
  guest.run();  // all lost
  auto too_big = [&](uint32_t place, uint16_t mtu) {
    wire::Segment notice = client.segment(wire::kTooBigFlags);
    notice.ack = client.server_start + 1 + place;
    notice.window = mtu;
    client.queue(notice);
    return guest.run().packets;
  };
  for (uint32_t place : {-1U, 10000U, 1U << 31}) EXPECT_TRUE(too_big(place, 1000).empty());
  EXPECT_TRUE(too_big(0, 9000).empty());
  EXPECT_EQ(too_big(9999, 1000).at(0).record.client_mss, 960);
  EXPECT_TRUE(too_big(0, 1200).empty());
  EXPECT_EQ(too_big(0, 68).at(0).record.client_mss, 512);
  guest.wait(500ms);  // a timeout leaves a window of less than one of the old segments
  client.wait(1s);
  for (int round = 0; round < 20; ++round) client.acknowledge(), client.run();
  EXPECT_EQ(client.received, letters(10000));
}

TEST_F(Tcp, ADownloadGoesOnAfterTheMtuFallsAndTheWindowEndsInsideAnOldSegment) {
  client.send("send 20000\n");
  const Sent first = guest.run().packets.at(0);
  wire::Segment notice = client.segment(wire::kTooBigFlags);
  notice.window = 576;
  client.queue(notice);
  guest.run();
  client.received = first.payload.substr(0, 2 * 536);
  client.window = 100;
  client.acknowledge();
  guest.run();
  guest.wait(1s);  // all lost
  client.window = 65535;
  for (int round = 0; round < 50; ++round) client.acknowledge(), client.run(), client.wait(100ms);
  EXPECT_TRUE(client.received == letters(20000)) << client.received.size();
}

TEST_F(Tcp, ReportsTheClientsLatestTimestampAndLeavesRoomForIt) {
  Client stamping(guest, 2);
  auto last_record_after = [&](wire::Segment segment, uint32_t timestamp) {
    segment.timestamps = {.value = timestamp};
    stamping.queue(segment);
    return stamping.run().packets.back().record;
  };
  wire::OutPacket opening = last_record_after(stamping.segment(wire::kSyn), 100);
  EXPECT_EQ(opening.has_timestamps, 1);
  EXPECT_EQ(opening.echo, 100U);
  EXPECT_EQ(opening.client_mss, 1448);
  EXPECT_EQ(last_record_after(stamping.segment(wire::kSyn), 200).echo, 200U);
  stamping.next = stamping.next + 1;
  wire::Segment request = stamping.segment(wire::kAck, "hi\n");
  EXPECT_EQ(last_record_after(request, 300).echo, 300U);
  EXPECT_EQ(last_record_after(request, 400).echo, 400U);
  wire::Segment forged = request;
  forged.ack = forged.ack + (1U << 30);
  EXPECT_EQ(last_record_after(forged, 500).echo, 400U);
  // What is sent again may overtake a repeat of the client's, which the echo would be older than.
  EXPECT_EQ(stamping.run(wire::Batch::kResend).packets.at(0).record.echo, 0U);
  EXPECT_EQ(last_record_after(request, 550).echo, 550U);
  EXPECT_EQ(stamping.wait(1s).packets.at(0).record.echo, 0U);
  stamping.record.stale = 1;
  EXPECT_EQ(last_record_after(request, 600).echo, 0U);

  client.send("hi\n");
  EXPECT_EQ(client.run().packets.back().record.has_timestamps, 0);
}

TEST_F(Tcp, ReportsWhatItHoldsBeyondAGapIfTheClientPermitsSack) {
  Client selective(guest, 2);
  wire::Segment syn = selective.segment(wire::kSyn);
  syn.options.permits_sack = 1;
  selective.queue(syn);
  selective.next = selective.next + 1;
  EXPECT_EQ(selective.run().packets.back().record.permits_sack, 1);
  auto held_after = [](Client& sender, uint32_t at) {
    wire::Segment segment = sender.segment(wire::kAck, "ab");
    segment.sequence = segment.sequence + at;
    sender.queue(segment);
    return sender.run().packets.at(0).record.sack;
  };
  held_after(selective, 10);
  held_after(selective, 4);
  EXPECT_EQ(held_after(selective, 6), (wire::SackBlocks{{{{4, 8}, {10, 12}}}}));
  EXPECT_EQ(held_after(selective, 0), (wire::SackBlocks{{{{2, 6}, {8, 10}}}}));
  EXPECT_TRUE(held_after(client, 4).empty());
}

TEST_F(Tcp, AShortRepeatLeavesWhatWasHeldBeyondAGap) {
  auto send_at = [&](uint32_t at, std::string_view text) {
    wire::Segment segment = client.segment(wire::kAck, text);
    segment.sequence = segment.sequence + at;
    client.queue(segment);
    return client.run().packets;
  };
  send_at(2, "cdefg\n");
  send_at(20, "later");
  EXPECT_EQ(send_at(3, "de").size(), 1U);
  send_at(0, "ab");
  EXPECT_EQ(client.received, "abcdefg\n");
}

TEST_F(Tcp, AnOldDuplicateIsKnownByItsTimestampUnlessTheClientsClockMayHaveWrapped) {
  Client stamping(guest, 2);
  auto send = [&](uint8_t flags, std::string_view text, uint32_t timestamp) {
    wire::Segment segment = stamping.segment(flags, text);
    segment.timestamps = {.value = timestamp};
    stamping.queue(segment);
    stamping.run();
  };
  send(wire::kSyn, "", 100'000);
  stamping.next = stamping.next + 1;
  send(wire::kAck, "", 100'001);
  send(wire::kAck, "old\n", 70'000);  // from before the numbers last came round
  send(wire::kAck, "new\n", 99'000);  // only overtaken
  EXPECT_EQ(stamping.received, "new\n");
  stamping.next = stamping.next + 4;
  guest.skip(30 * 24h);
  send(wire::kAck, "late\n", 70'000);
  EXPECT_EQ(stamping.received, "new\nlate\n");
}

TEST_F(Tcp, OutOfOrderDataNeverExpires) {
  wire::Segment first = client.segment(wire::kAck, "hel");
  client.next = client.next + 3;
  client.send("lo\n");
  client.run();
  client.wait(2min);
  client.queue(first);
  client.run();
  EXPECT_EQ(client.received, "hello\n");
}

TEST_F(Tcp, RepeatsOfOutOfOrderDataDoNotUseUpItsRoom) {
  wire::Segment first = client.segment(wire::kAck, "he");
  client.next = client.next + 2;
  wire::Segment second = client.segment(wire::kAck, "l");
  client.next = client.next + 1;
  for (int repeat = 0; repeat < 2000; ++repeat) client.queue(second), guest.run();
  client.send("lo\n");
  client.queue(first);
  client.run();
  EXPECT_EQ(client.received, "hello\n");
}

TEST_F(Tcp, ASynInTimeWaitOpensANewConnection) {
  client.ask("close");
  client.send({}, wire::kAck | wire::kFin);
  EXPECT_THAT(client.run().closed, IsEmpty());
  Client again(guest, 2);
  again.tuple = client.tuple;
  again.send_syn();
  EXPECT_THAT(again.run().closed, ElementsAre(1));
  ASSERT_TRUE(again.opened);
  EXPECT_EQ(again.ask("hello"), "hello\n");
}

TEST_F(Tcp, TimeWaitEndsWithinSeconds) {
  client.ask("close");
  client.send({}, wire::kAck | wire::kFin);
  client.run();
  EXPECT_THAT(client.wait(5s).closed, ElementsAre(1));
  EXPECT_FALSE(client.reset);
}

TEST_F(Tcp, AnAckIsDelayedAtMost40Ms) {
  client.send("no end of line");
  client.run();
  auto packets = client.wait(40ms).packets;
  ASSERT_EQ(packets.size(), 1U);
  EXPECT_EQ(packets[0].segment.ack, client.next);
}

TEST_F(Tcp, RetransmitsSoonThenEverMoreSeldomAndGivesUpAfter15Minutes) {
  client.send("hello\n");
  guest.run();
  EXPECT_THAT(guest.wait(190ms).packets, IsEmpty());
  EXPECT_EQ(guest.wait(30ms).packets.size(), 1U);
  EXPECT_EQ(guest.wait(2s).packets.size(), 5U);
  for (int seconds : {2, 4, 8, 16})
    EXPECT_EQ(guest.wait(seconds * 1s).packets.size(), 1U) << seconds;
  for (int time = 0; time < 7; ++time) {
    const Output output = guest.wait(2min);
    EXPECT_FALSE(output.packets.empty());
    EXPECT_THAT(output.closed, IsEmpty());
  }
  EXPECT_THAT(guest.wait(1min).closed, ElementsAre(1));
}

TEST_F(Tcp, ALoneAnswerIsRepeatedFourTimesInASecond) {
  client.send("hello\n");
  guest.run();
  EXPECT_EQ(guest.wait(1s).packets.size(), 4U);
  EXPECT_EQ(guest.wait(900ms).packets.size(), 1U);
}

TEST_F(Tcp, ManyLoneAnswersThatGoUnacknowledgedTogetherBackOff) {
  constexpr uint32_t kClients = 2000;
  for (uint32_t number = 2; number < 2 + kClients; ++number) {
    Client other(guest, number);
    other.connect();
    other.send("hello\n");
    guest.run();
  }
  EXPECT_LT(guest.wait(1s).packets.size(), 3 * kClients);
}

// The connections of one client machine, whose answers are all unacknowledged.
class OneClientMachine : public Tcp {
 protected:
  static constexpr uint32_t kConnections = 3000;

  void SetUp() override {
    for (uint32_t number = 2; number < 2 + kConnections; ++number) {
      Client& other = others.emplace_back(guest, number);
      other.tuple.client = client.tuple.client;
      other.connect();
      other.send("hello\n");
      guest.run();
    }
  }

  std::vector<Client> others;
};

TEST_F(OneClientMachine, IsSentFewRepeatsWhileItsAcksMayOnlyBeLate) {
  EXPECT_LT(guest.wait(600ms).packets.size(), kConnections * 2 / 3);
}

TEST_F(OneClientMachine, IsSentThemAllOnceALaterAnswerHasBeenAcknowledged) {
  guest.wait(100ms);
  client.ask("hello");
  client.acknowledge();
  guest.run();
  EXPECT_EQ(guest.wait(150ms).packets.size(), kConnections);
}

TEST_F(OneClientMachine, OrWithinASecondIfNothingIsHeardOfIt) {
  std::set<wire::Incarnation> repeated;
  for (const Sent& sent : guest.wait(950ms).packets) repeated.insert(sent.record.incarnation);
  EXPECT_EQ(repeated.size(), kConnections);
}

TEST_F(OneClientMachine, CountsAsSilentThoughItFlapsItsWindows) {
  auto repeats_in = [](const Output& output) {
    return std::ranges::count_if(output.packets,
                                 [](const Sent& sent) { return !sent.payload.empty(); });
  };
  ptrdiff_t last_flaps_repeats = 0;
  for (int flap = 0; flap < 6; ++flap) {
    last_flaps_repeats = 0;
    for (Client& other : others) {
      other.next = other.next + 1;  // or the smaller window would not be believed
      for (uint16_t window : {0, 65535}) {
        other.window = window;
        other.acknowledge();
      }
      last_flaps_repeats += repeats_in(guest.run());
    }
    last_flaps_repeats += repeats_in(guest.wait(3s));
  }
  EXPECT_LE(last_flaps_repeats, 2 * (500 + 3 * 1000));  // its two budgets
}

TEST_F(Tcp, ConnectionsThatAcknowledgeAByteNowAndThenDrawOnlyTheirAddressesBudget) {
  std::vector<Client> others;
  for (uint32_t number = 2; number < 6002; ++number) {
    Client& other = others.emplace_back(guest, number);
    other.tuple.client = client.tuple.client;
    other.connect();
    other.send("a long enough answer\n");
    guest.run();
  }
  ptrdiff_t last_rounds_repeats = 0;
  for (size_t bytes = 1; bytes <= 6; ++bytes) {
    for (Client& other : others) {
      other.acknowledge(bytes);
      guest.run();
    }
    last_rounds_repeats = std::ranges::count_if(
        guest.wait(3s).packets, [](const Sent& sent) { return !sent.payload.empty(); });
  }
  EXPECT_GT(last_rounds_repeats, 0);
  EXPECT_LE(last_rounds_repeats, 500 + 3 * 1000);
}

TEST_F(OneClientMachine, ThatStaysSilentIsSentOnlyItsBudgetAndIsSoonServedOnceItIsBack) {
  guest.wait(8s);
  EXPECT_LT(guest.wait(5s).packets.size(), 5600U);
  std::set<wire::Incarnation> served;
  for (int step = 0; step < 200; ++step) {
    for (const Sent& sent : guest.wait(10ms).packets) {
      Client receiver(guest, sent.record.incarnation);
      wire::Segment ack = receiver.segment();
      ack.sequence = sent.segment.ack;
      ack.ack = sent.segment.sequence + sent.payload.size();
      receiver.queue(ack);
      served.insert(sent.record.incarnation);
    }
    guest.run();
  }
  EXPECT_EQ(served.size(), kConnections);
}

TEST_F(Tcp, DownloadsBehindOneAddressThatAllLoseAWindowRecoverWithoutAnotherTimeout) {
  std::vector<Client> clients;
  for (uint32_t number = 2; number < 402; ++number) clients.emplace_back(guest, number).connect();
  for (Client& each : clients) each.send("send 14000\n");
  guest.run();  // all lost
  Output output = guest.wait(230ms);
  for (int round = 0; round < 12; ++round) {
    for (const Sent& sent : output.packets) {
      Client& receiver = clients.at(sent.record.incarnation - 2);
      receiver.take(sent);
      receiver.acknowledge();
    }
    output = guest.run();
  }
  EXPECT_EQ(std::ranges::count(clients, letters(14000), &Client::received), 400);
}

TEST_F(Tcp, ALargeAnswerBacksOffAtOnce) {
  client.send("send 10000\n");
  guest.run();
  EXPECT_FALSE(guest.wait(300ms).packets.empty());
  EXPECT_THAT(guest.wait(250ms).packets, IsEmpty());
}

// A client that waits to be greeted sends its lost ACK again only when it hears one.
TEST_F(Tcp, TheFewRepeatsOfASynAckLastAsLongAsLinuxs) {
  Client silent(guest, 2);
  silent.send_syn();
  silent.run();
  EXPECT_EQ(guest.wait(3s).packets.size(), 4U);
  EXPECT_EQ(guest.wait(28s).packets.size(), 3U);
  EXPECT_EQ(guest.wait(2s).packets.size(), 1U);
  EXPECT_THAT(guest.wait(1min).packets, IsEmpty());
}

TEST_F(Tcp, AnOutageFiresTimersOnceAndKillsNothing) {
  Client idle(guest, 2);
  idle.connect();
  client.send("hello\n");
  guest.run();
  guest.skip(5h);
  Output output = client.run();
  EXPECT_EQ(output.packets.size(), 1U);  // a retransmission
  EXPECT_THAT(output.closed, IsEmpty());
  EXPECT_EQ(client.received, "hello\n");
  EXPECT_EQ(idle.ask("peers"), "2\n");
}

TEST_F(Tcp, KeepaliveReclaimsAVanishedClientAfterLinuxsTimesAndNotAnIdleOne) {
  Client vanished(guest, 2);
  vanished.connect();
  for (Client* each : {&client, &vanished}) each->ask("keepalive");
  EXPECT_THAT(guest.wait(119min).packets, IsEmpty());
  std::vector<wire::Incarnation> closed;
  for (int minute = 0; minute < 13; ++minute) {
    EXPECT_THAT(closed, IsEmpty());
    Output output = guest.wait(1min);
    closed.insert(closed.end(), output.closed.begin(), output.closed.end());
    for (const Sent& sent : output.packets) {
      if (sent.record.incarnation == 1) client.acknowledge(), guest.run();
    }
  }
  EXPECT_THAT(closed, ElementsAre(2));
  EXPECT_EQ(client.ask("peers"), "1\n");
}

TEST_F(Tcp, AnOrphanIsReclaimed) {
  client.ask("close");
  EXPECT_THAT(client.wait(2min).closed, ElementsAre(1));
}

TEST_F(Tcp, ASmallWindowIsFilledAtOnceAndAShutOneIsProbed) {
  send_line_with_window(client, "send 5000", 100);
  client.run();
  EXPECT_EQ(client.received.size(), 100U);
  EXPECT_EQ(client.written(), 5000U);
  client.window = 0;
  client.acknowledge();
  client.run();
  for (int second = 0; second < 10; ++second) EXPECT_FALSE(guest.wait(1s).packets.empty());
  client.window = 65535;
  client.acknowledge();
  client.run();
  EXPECT_EQ(client.received, letters(5000));
}

TEST_F(Tcp, AWriteThatCannotBeSentIsReportedQuietly) {
  send_line_with_window(client, "hello", 0);
  auto packets = client.run().packets;
  ASSERT_FALSE(packets.empty());
  EXPECT_TRUE(packets.back().quiet());
  EXPECT_EQ(client.received, "");
  EXPECT_EQ(client.written(), 6U);
}

TEST_F(Tcp, ResendReportsEveryConnection) {
  Client sending(guest, 2);
  Client shut(guest, 3);
  Client half_open(guest, 4);
  sending.connect();
  shut.connect();
  sending.send("send 12000\n");
  send_line_with_window(shut, "hello", 0);
  half_open.send_syn();
  guest.run();
  guest.wait(3s);  // all is lost, and the congestion window collapses

  Output output = guest.run(wire::Batch::kResend);
  for (Client* each : {&sending, &shut, &half_open}) each->take(output);
  EXPECT_EQ(sending.received, letters(12000));
  EXPECT_EQ(shut.received, "h");
  EXPECT_TRUE(half_open.opened);
  EXPECT_EQ(std::ranges::count_if(output.packets, &Sent::quiet), 4);
  EXPECT_TRUE(output.packets.back().quiet());
  EXPECT_EQ(output.packets.back().record.incarnation, 1U);
}

TEST_F(Tcp, ResendGivesADownloadThatHasLongBeenSilentOneSegmentAndTheRestOnceItIsBack) {
  client.send("send 3000000\n");
  while (client.received.size() < 500'000) client.acknowledge(), client.run();
  client.acknowledge();
  guest.run();
  guest.wait(6s);
  for (int time = 0; time < 2; ++time) {
    const Output output = guest.run(wire::Batch::kResend);
    EXPECT_EQ(std::ranges::count_if(output.packets,
                                    [](const Sent& sent) { return !sent.payload.empty(); }),
              1);
  }
  client.wait(1s);
  for (int round = 0; round < 1000 && client.received.size() < 3'000'000; ++round)
    client.acknowledge(), client.run();
  EXPECT_TRUE(client.received == letters(3'000'000));
}

TEST(TcpResend, OfManyAnswersThoseThatHaveWaitedLongestGoFirst) {
  constexpr uint32_t kEach = 1500;
  Driver guest(sample_options(Inject::kNone));
  guest.run();
  std::vector<Client> clients = connect_clients(guest, 3 * kEach);
  for (uint32_t index = 0; index < clients.size(); ++index) {
    clients[index].send("hello\n");
    if (index % 100 == 99) guest.run();
    if (index % kEach == kEach - 1) guest.skip(250ms);
  }
  for (int time = 0; time < 2; ++time) {
    std::vector<uint64_t> groups;
    for (const Sent& sent : guest.run(wire::Batch::kResend).packets) {
      if (!sent.payload.empty()) groups.push_back((sent.record.incarnation - 1) / kEach);
    }
    EXPECT_EQ(groups.size(), clients.size());
    EXPECT_TRUE(std::ranges::is_sorted(groups));
  }
}

TEST_F(Tcp, ResendRepeatsAWindowThatReopened) {
  client.send(std::string(60000, 'x'));
  client.run();
  auto packets = guest.run(wire::Batch::kResend).packets;
  ASSERT_EQ(packets.size(), 2U);
  EXPECT_FALSE(packets[1].quiet());
  EXPECT_GT(packets[1].segment.window, 60000);
}

// A releaser takes its table from a guest's reports, so they must not round the window down.
TEST(TcpWindow, ItsEdgeNeverGoesBack) {
  Driver guest(sample_options());
  guest.run();
  Client client(guest, 1);
  client.window_shift = 7;
  client.send_syn();
  const wire::Segment syn = client.run().packets.at(0).segment;
  ASSERT_NE(syn.options.window_shift, wire::SynOptions::kNoScaling);
  wire::Sequence edge = syn.ack + syn.window;
  for (int bytes = 0; bytes < 9; ++bytes) {
    client.send("x");
    client.run();
    for (const Sent& sent : client.run(wire::Batch::kResend).packets) {
      EXPECT_EQ(+sent.record.window_shift, syn.options.window_shift);
      wire::Sequence offered = sent.segment.ack + sent.window_bytes();
      EXPECT_GE(static_cast<int32_t>(offered.distance_from(std::exchange(edge, offered))), 0);
    }
  }
}

TEST(TcpWithInjection, ADownloadIsExactThroughLossAndAWindowThatShrinks) {
  Session session;
  Client& client = session.client;
  std::mt19937 random(1);
  client.send("send 3000000\nclose\n");
  Output output = session.guest.run();
  for (int round = 0; round < 100'000 && !client.finished; ++round) {
    if (random() % 8 == 0) client.window = std::array{0, 700, 9000, 65535}[random() % 4];
    for (const Sent& sent : output.packets) {
      if (random() % 20 == 0) continue;
      if (client.window > 0) client.take(sent);
      client.acknowledge();
    }
    output = output.packets.empty() ? session.guest.wait(50ms) : session.guest.run();
  }
  EXPECT_TRUE(client.finished);
  EXPECT_TRUE(client.received == letters(3'000'000) + "close\n");
}

TEST(TcpWithInjection, AnUploadIsExactThoughItsSegmentsOverlapAndComeInAnyOrder) {
  Session session;
  Client& client = session.client;
  std::mt19937 random(1);
  std::string text;
  while (text.size() < 300'000) text += std::to_string(random()) + "\n";
  const wire::Sequence start = client.next;
  for (int round = 0; round < 100'000 && client.received.size() < text.size(); ++round) {
    const size_t arrived = client.next.distance_from(start);
    const size_t at = std::min(std::max<size_t>(arrived + random() % 8000, 500) - 500, text.size());
    const size_t bytes = 1 + random() % std::array{10, 300, 4000}[random() % 3];
    wire::Segment piece = client.segment(wire::kAck, std::string_view(text).substr(at, bytes));
    piece.sequence = start + at;
    client.queue(piece);
    for (const Sent& sent : client.run().packets) client.next = sent.segment.ack;
  }
  EXPECT_TRUE(client.received == text);
}

TEST(SocketTimeout, BoundsAWholeCallThoughThePeerKeepsItGoing) {
  for (const std::string verb : {"receive", "flood"}) {
    Session session(options_for({"file_server"}));
    Client& client = session.client;
    client.send(verb + "\n");
    client.run();
    for (int drip = 0; drip < 3; ++drip) {
      EXPECT_EQ(session.guest.log(), "") << verb;
      client.send("x");
      client.run();
      client.wait(400ms);
    }
    EXPECT_TRUE(session.guest.log().starts_with("moved ")) << verb;
  }
}

}  // namespace
}  // namespace abreast::launch
