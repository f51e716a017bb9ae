// What connections may hold, and what clients that hoard do to the others.
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "client.h"

namespace abreast::launch {
namespace {

// Connects `count` clients from number `first` on, and has `act` queue each one's segments.
template <typename Act>
std::vector<Client> crowd(Driver& guest, uint32_t first, uint32_t count, Act act) {
  constexpr uint32_t kInOneBatch = 100;
  std::vector<Client> clients;
  for (uint32_t number = first; number < first + count; ++number) {
    clients.emplace_back(guest, number).send_syn();
    if (clients.size() % kInOneBatch != 0 && clients.size() != count) continue;
    for (const Sent& sent : guest.run().packets) {
      if (!sent.segment.has(wire::kSyn)) continue;
      Client& client = clients.at(sent.record.incarnation - first);
      client.take(sent);
      act(client);
    }
  }
  // On a slow host the server is preempted, and needs further batches to finish with them.
  do {
    guest.run();
  } while (guest.wants_a_batch());
  return clients;
}

void ask_for_a_stream_and_never_read(Client& client) {
  client.window = 0;
  client.send("stream\n");
}

// A client that sends all that it is offered room for, and no more.
struct Uploader : Client {
  using Client::Client;

  void run() {
    for (const Sent& sent : Client::run().packets) {
      if (sent.record.incarnation != record.incarnation) continue;
      acknowledged = sent.segment.ack;
      window_end = acknowledged + sent.window_bytes();
    }
  }
  void open() {
    send_syn();
    run();
  }
  // Gives how much that was. The last batch has the guest report where it stands.
  size_t fill_window() {
    size_t room = window_end.distance_from(next);
    for (size_t left = room; left > 0;) {
      std::string text(std::min<size_t>(left, 1460), 'x');
      left -= text.size();
      send(text);
    }
    run();
    guest->skip(50ms);
    run();
    return room;
  }

  wire::Sequence acknowledged;
  wire::Sequence window_end;
};

// The round trips that it takes, if every window is honoured.
int upload(Uploader& uploader, size_t bytes) {
  int round_trips = 0;
  for (size_t sent = 0; sent < bytes && round_trips < 100; ++round_trips) {
    sent += uploader.fill_window();
    if (uploader.acknowledged != uploader.next) return INT_MAX;
  }
  return round_trips;
}

int download(Client& client, size_t bytes) {
  client.send("send " + std::to_string(bytes) + "\n");
  int round_trips = 0;
  for (; client.received.size() < bytes && round_trips < 1000; ++round_trips) {
    size_t before = client.received.size();
    client.run();
    for (; before < client.received.size(); before += 2920) client.acknowledge(before);
    client.acknowledge();
  }
  return round_trips;
}

TEST(Buffers, FiftyThousandClientsThatNeverReadEndNothing) {
  auto options = sample_options();
  options.limits[Limit::kConnections] = 50'001;
  options.limits[Limit::kMemory] = 64;
  options.limits[Limit::kFiles] = 1;
  Session session(options);
  std::string filler(4200, 'x');
  auto hogs = crowd(session.guest, 2, 50'000, ask_for_a_stream_and_never_read);
  for (Client& hog : hogs) {
    hog.send(filler);
    if (hog.record.incarnation % 100 == 0) session.guest.run();
  }
  EXPECT_EQ(session.client.ask("peers"), "50001\n");
}

TEST(Buffers, ClientsThatNeverReadSlowNobodyElse) {
  Session session;
  auto round_trips = [&](uint32_t number) {
    Uploader uploader(session.guest, number);
    uploader.open();
    Client downloader(session.guest, number + 1);
    downloader.connect();
    return std::pair(upload(uploader, 256 << 10), download(downloader, 1 << 20));
  };
  auto [up_alone, down_alone] = round_trips(2);
  crowd(session.guest, 10, 3000, ask_for_a_stream_and_never_read);
  auto [up, down] = round_trips(4);
  EXPECT_LE(up_alone, 6);
  EXPECT_EQ(up, up_alone);
  EXPECT_LE(down, down_alone + 2);
}

TEST(Buffers, ALongUploadGetsAScaledWindow) {
  Session session;
  Uploader uploader(session.guest, 2);
  uploader.open();
  EXPECT_LE(upload(uploader, 8 << 20), 26);
}

// Other clients' requests would wait behind it.
TEST(Buffers, ANearUploadGetsOnlyWhatCoversASync) {
  Session session;
  Uploader uploader(session.guest, 2);
  uploader.open();
  for (int round_trips = 0; round_trips < 10; ++round_trips)
    EXPECT_LT(uploader.fill_window(), 600'000U);
}

TEST(Buffers, AnUploadWithARoundTripOfHalfASecondGetsOneToo) {
  Session session;
  Uploader uploader(session.guest, 2);
  uploader.open();
  session.guest.skip(450ms);
  for (int round_trips = 1; uploader.fill_window() < 1 << 20; ++round_trips) {
    ASSERT_LT(round_trips, 16);
    session.guest.skip(450ms);
  }
}

// Or the busiest clients alone would fall ever further behind, while the guest takes turns.
TEST(Buffers, AClientThatFillsEachWindowGetsAWiderOneThoughItsAcksTakeSeconds) {
  for (const auto wait : {1200ms, 3500ms}) {
    Session session;
    Uploader uploader(session.guest, 2);
    uploader.open();
    for (int round_trips = 1; uploader.fill_window() < 256 << 10; ++round_trips) {
      ASSERT_LT(round_trips, 12);
      session.guest.skip(wait);
    }
  }
}

TEST(Buffers, AndOneThatSpreadsEachWindowOverALongRoundTrip) {
  Session session;
  Uploader uploader(session.guest, 2);
  uploader.open();
  session.guest.skip(1200ms);
  const auto room = [&] { return uploader.window_end.distance_from(uploader.next); };
  for (int quarters = 0; room() < 128 << 10; ++quarters) {
    ASSERT_LT(quarters, 40);
    for (int segments = 0; segments < 11; ++segments) uploader.send(std::string(1460, 'x'));
    uploader.run();
    session.guest.skip(300ms);
  }
}

TEST(Buffers, TinySegmentsShutAScaledWindowInTheEnd) {
  auto options = sample_options();
  options.limits[Limit::kReceiveBuffers] = 1;
  Session session(options);
  Uploader client(session.guest, 2);
  client.open();
  client.send("deaf\n");
  client.run();
  for (int rounds = 0; client.acknowledged == client.next; ++rounds) {
    ASSERT_LT(rounds, 100);
    for (int count = 0; count < 1000; ++count) client.send("seven b");
    client.run();
    session.guest.skip(50ms);
    client.run();
  }
  EXPECT_EQ(client.window_end, client.acknowledged);
}

TEST(Buffers, AWindowThatWasOfferedIsHonouredWhateverOthersHaveTakenSince) {
  auto options = sample_options();
  options.limits[Limit::kReceiveBuffers] = 1;
  Session session(options);
  Uploader early(session.guest, 2);
  early.open();
  upload(early, 100'000);
  early.send("\ndeaf\n");
  early.run();
  for (uint32_t number = 10; number < 110; ++number) {
    Uploader hog(session.guest, number);
    hog.open();
    hog.send("deaf\n");
    hog.run();
    while (hog.fill_window() > 0) ASSERT_EQ(hog.acknowledged, hog.next);
  }
  EXPECT_GT(early.fill_window(), 60'000U);
  EXPECT_EQ(early.acknowledged, early.next);

  Uploader late(session.guest, 3);
  late.open();
  EXPECT_LE(upload(late, 256 << 10), 18);
  auto pool = session.guest.process().gauges()[Limit::kReceiveBuffers];
  EXPECT_GE(pool.used, pool.limit / 2);
  EXPECT_LE(pool.used, pool.limit);
}

TEST(Buffers, AllThatWasBorrowedIsReturned) {
  Session session;
  std::string filler(30'000, 'x');
  auto hogs = crowd(session.guest, 2, 100, ask_for_a_stream_and_never_read);
  for (Client& hog : hogs) {
    hog.send(filler);
    hog.queue(hog.segment(wire::kAck, "x"));
    wire::Segment beyond_a_gap = hog.segment(wire::kAck, filler);
    beyond_a_gap.sequence = beyond_a_gap.sequence + 10;
    hog.queue(beyond_a_gap);
    hog.next = hog.next + 1;
  }
  auto used = [&](Limit limit) {
    session.guest.run();
    session.guest.run();  // gauges are shown after a batch's output
    return session.guest.process().gauges()[limit].used;
  };
  EXPECT_GT(used(Limit::kSendBuffers), 100U * 200'000);
  EXPECT_GT(used(Limit::kReceiveBuffers), 100U * 80'000);
  for (Client& hog : hogs) hog.send({}, wire::kRst);
  EXPECT_EQ(used(Limit::kSendBuffers), 0U);
  EXPECT_EQ(used(Limit::kReceiveBuffers), 0U);
  EXPECT_EQ(used(Limit::kConnections), 1U);
  EXPECT_EQ(used(Limit::kEpollWatches), 2U);
}

TEST(Buffers, ConnectionsThatWereResetCountUntilTheServerClosesThem) {
  auto options = options_for({"sample_server", "blocking"});
  options.limits[Limit::kConnections] = 10;
  Session session(options);
  std::string filler(10'000, 'x');
  int opened = 0;
  for (uint32_t number = 2; number < 30; ++number) {
    crowd(session.guest, number, 1, [&](Client& client) {
      ++opened;
      client.send(filler);
      client.send({}, wire::kRst);
    });
  }
  EXPECT_EQ(opened, 9);
}

// Each time its window reopens a byte narrower, the first segment would be split again.
TEST(Buffers, AClientCannotHaveEachByteMadeASegment) {
  Session session(sample_options(Inject::kNone));
  Client& client = session.client;
  client.send("send 1460\n");
  session.guest.run();
  auto reopen = [&](uint16_t window) {
    for (uint16_t step : {uint16_t{0}, window}) {
      client.send("x");  // TCP believes in a smaller window only from a later segment
      client.window = step;
      client.acknowledge();
    }
    return session.guest.run();
  };
  for (uint16_t window = 1459; window > 0; --window) reopen(window);
  std::set<uint32_t> segments;
  for (const Sent& sent : client.take(reopen(65535)).packets) {
    segments.insert(sent.segment.sequence.value);
  }
  EXPECT_LT(segments.size(), 200U);
  for (int round = 0; round < 10; ++round) client.acknowledge(), client.run();
  EXPECT_EQ(client.received, letters(1460));
}

TEST(Buffers, NorByWaitingForAProbeEachTime) {
  Session session(sample_options(Inject::kNone));
  Client& client = session.client;
  client.send("send 1460\n");
  session.guest.run();
  auto set_window = [&](uint16_t window) {
    client.send("x");
    client.window = window;
    client.acknowledge();
    return session.guest.run();
  };
  for (uint16_t window = 1459; window > 0; --window) {
    set_window(0);
    session.guest.wait(250ms);
    set_window(window);
  }
  set_window(65535);
  const Output output = client.run(wire::Batch::kResend);
  EXPECT_LT(output.packets.size(), 200U);
  EXPECT_EQ(client.received, letters(1460));
}

// The pools are small, so windows and shares keep changing.
TEST(Buffers, NonsenseUnderPressureEndsNothingAndLeaksNothing) {
  constexpr uint8_t kUrgent = 0x20;
  auto options = sample_options_with_keepalive();
  options.limits[Limit::kSendBuffers] = options.limits[Limit::kReceiveBuffers] = 1;
  Session session(options);
  std::mt19937 random(1);
  auto up_to = [&](std::array<uint32_t, 4> bounds) { return random() % bounds[random() % 4]; };
  std::string text(65000, 'x');
  for (uint32_t number = 2; number < 302; ++number) {
    Client vandal(session.guest, number);
    vandal.window = up_to({1, 4, 3000, 65536});
    wire::Segment syn = vandal.segment(wire::kSyn);
    syn.options = {static_cast<uint16_t>(up_to({14, 100, 1500, 65536})),
                   static_cast<uint8_t>(up_to({1, 3, 15, 256}))};
    if (random() % 2 == 0) syn.timestamps = {.value = 1};
    vandal.queue(syn);
    vandal.next = vandal.next + 1;
    vandal.run();
    vandal.send(std::array{"deaf\n", "send 90000\n", "send 9000\nclose\n", "hi\n"}[random() % 4]);
    for (int round = 0; round < 40; ++round) {
      session.guest.skip(up_to({1, 10, 300, 1500}) * 1ms);
      for (const Sent& sent : vandal.run().packets) {
        if (sent.record.incarnation == number) vandal.next = sent.segment.ack;
      }
      for (uint32_t count = random() % 8; count > 0; --count) {
        uint8_t flags = (random() % 80 == 0 ? wire::kFin : 0) | (random() % 9 == 0 ? kUrgent : 0);
        auto payload = std::string_view(text).substr(0, up_to({1, 10, 3000, 65000}));
        wire::Segment segment = vandal.segment(wire::kAck | flags, payload);
        segment.sequence = segment.sequence + up_to({1, 9, 3000, 70000}) - up_to({1, 1, 1, 3000});
        segment.ack = segment.ack - up_to({1, 3, 3000, 20000});
        segment.window = up_to({1, 4, 3000, 65536});
        vandal.queue(segment);
      }
    }
    // Most stay for a while, and keep the pools under pressure.
    if (random() % 4 == 0) vandal.send({}, wire::kRst);
    session.client.acknowledge();
  }
  EXPECT_EQ(session.client.ask("hello"), "hello\n");
  session.guest.wait(20min);
  session.guest.run();  // gauges are shown after a batch's output
  for (Limit pool : {Limit::kSendBuffers, Limit::kReceiveBuffers}) {
    EXPECT_EQ(session.guest.process().gauges()[pool].used, 0U);
  }
}

}  // namespace
}  // namespace abreast::launch
