// A pair, a feed and a spare's resync together. The simulator runs them under faults.
#include "protocol/checkpoint/feed_sender.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/checkpoint/test_pair.h"

namespace abreast::checkpoint {
namespace {

constexpr size_t kPages = 1000;
constexpr size_t kImageBytes = kPages * kPageBytes;
constexpr size_t kExtentsBytes = kPages * sizeof(Extent);

// A link, with the spare's receiver at its far end.
struct ToSpare {
  explicit ToSpare(TestImage& spare)
      : receiver({spare, far, WorkerPool::alone(), TestPair::kEpoch}, true, nullptr) {
    near.peer = &far;
    far.peer = &near;
  }

  TestLink near{2ms};
  TestLink far{2ms};
  ImageReceiver receiver;
};

struct WarmSpare : testing::Test, TestPair {
  explicit WarmSpare(size_t pages = kPages) : TestPair(pages, 2ms), spare(pages) {
    write(0, pages * kPageBytes);
    backup.write(0, Buffer(pages * kPageBytes));  // so that its pages exist
    EXPECT_TRUE(checkpoint());
    start_feed();
  }

  // With bytes that don't compress.
  void write(size_t at, size_t count) {
    Buffer bytes(count);
    std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random()); });
    primary.write(at, bytes);
  }

  void start_feed() {
    feed.reset();
    link.emplace(spare);
    feed.emplace(ImageEndpoint::Setup{backup, link->near, WorkerPool::alone(), kEpoch},
                 PageHashKey{2});
  }

  // Gives the bytes that `source` has sent meanwhile.
  size_t drive(ImageEndpoint& source, Duration duration, bool spare_runs = true) {
    const size_t before_bytes = link->near.sent_bytes();
    for (const Time end = now + duration; now < end; now += 1ms) {
      for (bool busy = true; busy;) {
        busy = source.step(now).until <= now;
        busy |= spare_runs && link->receiver.step(now).until <= now;
      }
    }
    return link->near.sent_bytes() - before_bytes;
  }

  // Gives the bytes that it took to make the spare the twin of `survivor`.
  size_t join(TestImage& survivor) {
    feed.reset();
    link.emplace(spare);
    ImageSender resync({survivor, link->near, WorkerPool::alone(), kEpoch}, PageHashKey{3},
                       kHistory + 1, false);
    resync.prepare_cut();
    drive(resync, 20ms);
    resync.capture(1);
    drive(resync, 1ms);
    link->receiver.install();
    drive(resync, 1ms);
    EXPECT_TRUE(spare.live == survivor.live);
    return link->near.sent_bytes();
  }

  void fail_to_join(TestImage& winner, Duration after) {
    feed.reset();
    link.emplace(spare);
    ImageSender resync({winner, link->near, WorkerPool::alone(), kEpoch}, PageHashKey{3},
                       kHistory + 2, false);
    drive(resync, after);
    link->receiver.hand_over();
  }

  std::mt19937 random{1};
  TestImage spare;
  std::optional<ToSpare> link;
  std::optional<FeedSender> feed;
};

TEST_F(WarmSpare, IsFedOnlyTheLinesThatChange) {
  EXPECT_FALSE(feed->spare_is_warm(now));
  EXPECT_GT(drive(*feed, 200ms), kImageBytes);
  EXPECT_TRUE(feed->spare_is_warm(now));
  for (size_t page = 0; page < kPages; ++page) write(page * kPageBytes + 640, 8);
  EXPECT_TRUE(checkpoint());
  EXPECT_LT(drive(*feed, 200ms), kPages * 80);
  EXPECT_TRUE(spare.live == primary.live);
}

TEST_F(WarmSpare, IsFedZerosOfWhichTheLogHasRetiredTheEntries) {
  drive(*feed, 200ms);
  primary.write(0, Buffer(ShadowLog::Block::kPages * kPageBytes));
  EXPECT_TRUE(checkpoint());
  backup.shadow_log().retire(0);
  drive(*feed, 200ms);
  EXPECT_TRUE(spare.live == primary.live);
}

TEST_F(WarmSpare, AndIsSentThemAsItJoinsIfItWasNot) {
  drive(*feed, 200ms);
  primary.write(0, Buffer(ShadowLog::Block::kPages * kPageBytes));
  EXPECT_TRUE(checkpoint());
  backup.shadow_log().retire(0);
  join(backup);
}

TEST_F(WarmSpare, StaysWarmThroughAJoinThatFails) {
  drive(*feed, 200ms);
  ASSERT_TRUE(spare.warm_copy());
  fail_to_join(primary, 5ms);
  EXPECT_TRUE(spare.warm_copy());
  EXPECT_LT(join(backup), kExtentsBytes + kPageBytes);
}

TEST_F(WarmSpare, AndIsSentWhateverThatJoinHadChangedOrCleared) {
  drive(*feed, 200ms);
  write(10 * kPageBytes, 2 * kPageBytes);
  primary.write(30 * kPageBytes, Buffer(kPageBytes));
  fail_to_join(primary, 20ms);
  ASSERT_TRUE(spare.live == primary.live);
  fail_to_join(backup, 0ms);
  EXPECT_LT(join(backup), kExtentsBytes + 4 * kPageBytes);
}

// Words that were there before are not to be added to, whatever the new ones are.
TEST_F(WarmSpare, IsFedLinesThatAreNearlyAllZeros) {
  drive(*feed, 200ms);
  for (size_t page = 0; page < kPages; ++page) {
    std::array<int32_t, kLineBytes / sizeof(int32_t)> line{-1, 0, 300, -70000};
    line.back() = static_cast<int32_t>(page);
    primary.write(page * kPageBytes, bytes_of(line));
  }
  EXPECT_TRUE(checkpoint());
  EXPECT_LT(drive(*feed, 200ms), kPages * 20);
  EXPECT_TRUE(spare.live == primary.live);
}

// A card's number is sent again whenever its line changes. A client that can see the link's packets
// must not learn from their length whether its own request holds the same number.
TEST(FedLines, AreAsLongWithARightGuessAsWithAWrongOne) {
  auto length_with = [](std::string_view guess) {
    DeltaWriter writer;
    PageNumber page = 0;
    for (std::string_view number : {std::string_view("4929173650284417"), guess}) {
      for (int copies = 0; copies < 8; ++copies) {
        Buffer bytes(kPageBytes);
        std::ranges::copy(number, bytes.begin());
        writer.add_lines(page++, 1, bytes.data());
      }
    }
    Buffer delta;
    writer.finish(delta, 0);
    return delta.size();
  };
  EXPECT_EQ(length_with("4929173650284417"), length_with("5301846627950138"));
}

TEST_F(WarmSpare, JoinsThePrimaryWithWhatEvenTheBackupNeverGot) {
  drive(*feed, 200ms);
  write(10 * kPageBytes, 8);
  EXPECT_TRUE(checkpoint());
  write(20 * kPageBytes, 2 * kPageBytes);
  for (int step = 0; step < 20; ++step) sender.step(now += 10ms);
  write(30 * kPageBytes, 8);
  EXPECT_LT(join(primary), kExtentsBytes + 4 * kPageBytes);
}

TEST_F(WarmSpare, JoinsTheBackupWithWhatThatHasComputedSince) {
  drive(*feed, 200ms);
  write(10 * kPageBytes, 8);
  EXPECT_TRUE(checkpoint());
  backup.write(30 * kPageBytes, Buffer{1, 2, 3});
  EXPECT_LT(join(backup), kExtentsBytes + 2 * kPageBytes);
}

// Its image is changed behind the tracker's back, which only a search of it would find.
TEST_F(WarmSpare, JoinsWithoutASearchOfTheImageIfTrackingWentOn) {
  drive(*feed, 200ms);
  write(10 * kPageBytes, 8);
  sender.step(now += 10ms);  // it takes the page, and defers it
  sender.hand_over();
  write(20 * kPageBytes, 8);
  ++primary.live[30 * kPageBytes];
  ++spare.live[30 * kPageBytes];
  join(primary);
  EXPECT_NE(primary.live[30 * kPageBytes], primary.image().shadow[30 * kPageBytes]);
}

TEST_F(WarmSpare, IsSentNothingWhileThrottledAndThenCatchesUp) {
  drive(*feed, 200ms);
  feed->set_pace(FeedPace::kStopped);
  write(0, kImageBytes / 2);
  EXPECT_TRUE(checkpoint());
  EXPECT_LT(drive(*feed, 10s), 1000);
  EXPECT_FALSE(feed->spare_is_warm(now));
  feed->set_pace(FeedPace::kUsual);
  drive(*feed, 200ms);
  EXPECT_TRUE(feed->spare_is_warm(now));
  EXPECT_TRUE(spare.live == primary.live);
}

TEST_F(WarmSpare, IsGivenUpWhenSilentAndComesBackForLittle) {
  drive(*feed, 200ms);
  drive(*feed, kFeedSilenceLimit + 1s, false);
  EXPECT_EQ(feed->state(), FeedSender::State::kFailed);
  write(0, 3 * kPageBytes);
  EXPECT_TRUE(checkpoint());
  start_feed();
  EXPECT_LT(drive(*feed, 200ms), kImageBytes / 50);
  EXPECT_TRUE(spare.live == primary.live);
}

TEST_F(WarmSpare, IsNotBelievedByAnotherPair) {
  drive(*feed, 200ms);
  TestImage stranger(kPages);
  stranger.write(0, Buffer(kImageBytes, 7));
  stranger.shadow_log().begin(kHistory + 2, stranger.existing());
  stranger.shadow_log().advance(1000);
  std::ranges::copy(stranger.live, stranger.image().shadow.begin());
  join(stranger);
}

struct LargeSpare : WarmSpare {
  static constexpr size_t kLackedPages = 8000;
  static constexpr size_t kAllPages = 20000;
  LargeSpare() : WarmSpare(kAllPages) {}
};

TEST_F(LargeSpare, IsSentPagesUnaskedOnlyWhileItLacksThem) {
  drive(*feed, 500ms);
  ASSERT_TRUE(spare.live == primary.live);
  feed.reset();
  write(0, kLackedPages * kPageBytes);
  EXPECT_TRUE(checkpoint());
  start_feed();
  const size_t sent_pages = drive(*feed, 500ms) / kPageBytes;
  EXPECT_GT(sent_pages, kLackedPages + 1000);
  EXPECT_LT(sent_pages, 2 * kLackedPages + 1000);
  EXPECT_TRUE(feed->spare_is_warm(now));
  EXPECT_TRUE(spare.live == primary.live);
}

TEST(Extents, WithoutOthers) {
  const Extents rest = without({{0, 10}, {20, 30}, {40, 50}}, {{2, 4}, {8, 22}, {40, 60}});
  EXPECT_EQ(rest, (Extents{{0, 2}, {4, 8}, {22, 30}}));
}

}  // namespace
}  // namespace abreast::checkpoint
