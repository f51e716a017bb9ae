// Large transfers over a long path, by the driver's clock.
#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <random>

#include "client.h"
#include "protocol/lockstep/comparator.h"
#include "protocol/lockstep/rewriter.h"

namespace abreast::launch {
namespace {

constexpr size_t kMss = 1460;

struct Path {
  double loss = 0;
  Duration per_byte = 10ns;
  size_t queue_bytes = 8 << 20;
  Duration round_trip = 40ms;
  std::function<bool(size_t)> loses = [](size_t) { return false; };  // by the count of segments
};

void send_syn_for_bulk(Client& client) {
  client.window_shift = 7;
  wire::Segment syn = client.segment(wire::kSyn);
  syn.options.permits_sack = 1;
  client.queue(syn);
  client.next = client.next + 1;
}

struct Bulk : testing::Test, Session {
  Bulk() {
    guest.check_notes();
    send_syn_for_bulk(far);
    far.run();
    far.acknowledge();
  }

  // Its ACK names the run that the segment has joined.
  void receive(const Sent& sent) {
    far.take(sent);
    size_t start = sent.segment.sequence.distance_from(far.server_start + 1);
    size_t end = start + sent.payload.size();
    std::erase_if(runs, [&](std::pair<size_t, size_t> run) {
      if (run.first > end || run.second < start) return run.second <= far.received.size();
      start = std::min(start, run.first);
      end = std::max(end, run.second);
      return true;
    });
    runs.emplace_back(start, end);
    wire::Segment ack = far.segment();
    if (start > far.received.size())
      ack.sack.add(start - far.received.size(), end - far.received.size());
    far.queue(ack);
  }

  // Says how long it took. A failure loses all that is on its way.
  Duration download(size_t bytes, const Path& path, Duration failure_at = Duration::max()) {
    std::mt19937 random(1);
    std::deque<std::pair<Duration, Sent>> on_the_way;
    size_t segments = 0;
    Duration now{};
    Duration free_at{};
    far.send("send " + std::to_string(bytes) + "\n");
    for (; far.received.size() < bytes && now < 1min; now += 2ms, guest.skip(2ms)) {
      if (now == failure_at) on_the_way.clear();
      for (; !on_the_way.empty() && on_the_way.front().first <= now; on_the_way.pop_front())
        receive(on_the_way.front().second);
      for (const Sent& sent : guest.run(now == failure_at ? wire::Batch::kResend : 0).packets) {
        sent_bytes += sent.payload.size();
        if (sent.payload.empty() || free_at > now + path.queue_bytes * path.per_byte) continue;
        free_at = std::max(free_at, now) + sent.payload.size() * path.per_byte;
        if (!std::bernoulli_distribution(path.loss)(random) && !path.loses(++segments))
          on_the_way.emplace_back(free_at + path.round_trip, sent);
      }
      most_on_the_way = std::max(most_on_the_way, on_the_way.size());
    }
    EXPECT_TRUE(far.received == letters(bytes));
    return now;
  }

  Client far{guest, 2};
  std::vector<std::pair<size_t, size_t>> runs;
  size_t sent_bytes = 0;
  size_t most_on_the_way = 0;  // segments
};

TEST_F(Bulk, ADownloadFillsALongPath) {
  EXPECT_LT(download(16'000'000, {}), 900ms);
  EXPECT_EQ(sent_bytes, 16'000'000U);
}

TEST_F(Bulk, ADownloadRepeatsOnlyWhatANoisyPathLosesAndKeepsItsSpeed) {
  EXPECT_LT(download(16'000'000, {.loss = 0.01}), 2s);
  EXPECT_LT(sent_bytes, 16'400'000U);
}

TEST_F(Bulk, ADownloadWithHolesGoesOnAfterAFailure) {
  EXPECT_LT(download(16'000'000, {.loss = 0.01}, 500ms), 4s);
}

TEST_F(Bulk, OneBurstOfLossesShrinksTheWindowOnce) {
  auto loses = [](size_t segment) { return segment > 6000 && segment < 7000 && segment % 2 == 0; };
  EXPECT_LT(download(16'000'000, {.loses = loses}), 1500ms);
}

// Other clients' answers would wait behind it.
TEST_F(Bulk, ANearDownloadQueuesLittle) {
  download(16'000'000, {.round_trip = 0ms});
  EXPECT_LT(most_on_the_way * kMss, 1'000'000U);
}

TEST_F(Bulk, ADownloadOutlastsHeavyLoss) { download(500'000, {.loss = 0.15}); }

TEST_F(Bulk, ADownloadYieldsToAFullLineWithAShortQueue) {
  EXPECT_LT(download(8'000'000, {.per_byte = 800ns, .queue_bytes = 16'000}), 10s);
  EXPECT_LT(sent_bytes, 8'800'000U);
}

TEST_F(Bulk, ADownloadYieldsToAFullLineWithALongQueue) {
  EXPECT_LT(download(8'000'000, {.per_byte = 800ns, .queue_bytes = 100'000}), 8s);
  EXPECT_LT(sent_bytes, 8'500'000U);
}

TEST_F(Bulk, BytesThatWereSackedAndThrownAwayAreSentAgain) {
  far.send("send 200000\n");
  guest.run();
  for (size_t end : {size_t{1'000'000}, 10 * kMss}) {  // the first was never sent
    wire::Segment ack = far.segment();
    ack.sack.add(kMss, end);
    far.queue(ack);
    guest.run();
  }
  for (int round = 0; round < 100; ++round) far.wait(100ms), far.acknowledge(), far.run();
  EXPECT_TRUE(far.received == letters(200'000));
}

TEST_F(Bulk, SackBlocksNameTheLatestArrivals) {
  wire::SackBlocks sack;
  for (uint32_t offset : {100, 200, 300, 400, 500, 104}) {
    wire::Segment early = far.segment(wire::kAck, "late");
    early.sequence = early.sequence + offset;
    far.queue(early);
    sack = guest.run().packets.back().record.sack;
  }
  wire::SackBlocks latest;
  latest.add(100, 108);
  latest.add(400, 404);
  latest.add(500, 504);
  EXPECT_EQ(sack, latest);
}

TEST_F(Bulk, OverlappingPiecesInAnyOrderMakeTheStream) {
  std::mt19937 random(1);
  const std::string line = letters(8000) + "\n";
  for (int piece = 0; piece < 400; ++piece) {
    const size_t offset = piece == 399 ? 0 : 1 + random() % (line.size() - 1);
    const size_t bytes = offset == 0 ? kMss : 1 + random() % (1 + 3 * piece);
    wire::Segment part = far.segment(wire::kAck, std::string_view(line).substr(offset, bytes));
    part.sequence = part.sequence + offset;
    far.queue(part);
    far.run();
  }
  EXPECT_TRUE(far.received == line);
}

// Endless downloads, whose clients acknowledge all once in each round trip.
struct Downloads : testing::Test, Session {
  void start(size_t count, const std::string& commands) {
    for (size_t index = 0; index < count; ++index) {
      Client& far = clients.emplace_back(guest, 2 + index);
      send_syn_for_bulk(far);
      far.run();
      far.send(commands);
      far.run();
    }
    for (int round = 0; round < 12; ++round) round_trip();
  }

  // Gives the bytes that are then in flight.
  size_t round_trip(uint8_t flags = 0) {
    guest.skip(100ms);
    for (Client& far : clients) far.acknowledge();
    size_t bytes = 0;
    for (const Sent& sent : guest.run(flags).packets) {
      bytes += sent.payload.size();
      for (Client& far : clients) far.take(sent);
    }
    return bytes;
  }

  std::deque<Client> clients;
};

TEST_F(Downloads, GiveWayToABacklogAndComeBackSlowly) {
  start(2, "stream\n");
  ASSERT_GT(round_trip(), 4U << 20);
  EXPECT_EQ(round_trip(wire::Batch::kBacklog), 2U * (256 << 10));
  EXPECT_EQ(round_trip(), 2U * (256 << 10));
  for (int round = 0; round < 24; ++round) round_trip();
  EXPECT_GT(round_trip(), 4U << 20);
}

TEST_F(Downloads, ShareWhatMayBeInFlightHoweverWideTheirBuffers) {
  start(8, "widen\nstream\n");
  const size_t bytes = round_trip();
  EXPECT_GT(bytes, 12U << 20);
  EXPECT_LT(bytes, 18U << 20);
}

// Twins whose output is compared, and then waits, as it does for the disks.
struct ComparedDownload : testing::Test, lockstep::Outlet {
  struct Twin : Session {
    Twin(lockstep::Side own, const GuestProcess::Options& options) : Session(options), side(own) {}

    lockstep::Side side;
    Client far{guest, 2};
    lockstep::Rewriter rewriter{[](uint64_t) { return wire::Sequence{1}; }, 1};
  };

  explicit ComparedDownload(const GuestProcess::Options& options = sample_options(Inject::kNone))
      : primary(lockstep::kPrimary, options), backup(lockstep::kBackup, options) {
    comparator.commit(lockstep::Comparator::Mode::kCompare);
  }

  void release(const wire::MacAddress& /*next_hop*/, const wire::Segment& /*segment*/) override {}
  bool has_room() const override { return false; }

  void run(Twin& twin) {
    for (Sent& sent : twin.far.run().packets) {
      sent.segment.payload = {reinterpret_cast<const uint8_t*>(sent.payload.data()),
                              sent.payload.size()};
      if (const auto report = twin.rewriter.outbound(sent.record, sent.segment))
        comparator.take(twin.side, *report, sent.segment.payload);
    }
  }
  void end_batch() {
    ++batch;
    for (const Twin* twin : {&primary, &backup}) comparator.consumed(twin->side, batch);
  }
  void run_both(const std::function<void(Client&)>& send) {
    for (Twin* twin : {&primary, &backup}) {
      send(twin->far);
      run(*twin);
    }
    end_batch();
  }

  Twin primary;
  Twin backup;
  lockstep::Comparator comparator{*this, 16};
  uint64_t batch = 0;
};

// On several cores, a writer that one ACK has woken may run before the next ACK is taken, or after.
TEST_F(ComparedDownload, AServerThatWaitsForRoomOwesNoAnswer) {
  run_both(send_syn_for_bulk);
  run_both([](Client& far) { far.send("stream\n"); });
  for (int round = 0; round < 10; ++round) run_both([](Client& far) { far.acknowledge(); });
  ASSERT_FALSE(comparator.needs_checkpoint());

  const size_t written = primary.far.written();
  for (const size_t left : {100'000, 80'000}) {
    primary.far.acknowledge(written - left);
    run(primary);
    backup.far.acknowledge(written - left);
  }
  run(backup);
  end_batch();
  ASSERT_EQ(primary.far.received.size(), primary.far.written());
  ASSERT_EQ(backup.far.received.size(), primary.far.written() + 20'000);
  EXPECT_FALSE(comparator.differences().primary_owes_answers);

  primary.far.acknowledge();
  run(primary);
  EXPECT_GT(primary.far.written(), backup.far.written()) << "it had waited only for its client";
}

struct ComparedThreads : ComparedDownload {
  ComparedThreads() : ComparedDownload(options_for({"threaded_server"}, Inject::kNone)) {}
};

// Its last segment left while the buffer was full, and the ACK that makes room draws no other.
TEST_F(ComparedThreads, AServerThatHangsOnceItHasRoomOwesAnAnswer) {
  run_both(send_syn_for_bulk);
  run_both([&](Client& far) { far.send(&far == &primary.far ? "pour 10\n" : "pour 11\n"); });
  for (int round = 0; round < 30 && !comparator.needs_checkpoint(); ++round)
    run_both([](Client& far) { far.acknowledge(); });
  ASSERT_EQ(primary.far.received.size(), primary.far.written());
  ASSERT_GT(backup.far.written(), primary.far.written());
  EXPECT_TRUE(comparator.differences().primary_owes_answers);
}

}  // namespace
}  // namespace abreast::launch
