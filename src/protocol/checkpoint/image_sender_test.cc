// The sender and the receiver together. The simulator runs them under faults.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/checkpoint/test_pair.h"

namespace abreast::checkpoint {
namespace {

constexpr size_t kPages = 2000;

struct FarPair : testing::Test, TestPair {
  FarPair() : TestPair(kPages, 2ms) { EXPECT_TRUE(checkpoint()); }

  // With 100 bytes that don't compress.
  void write_pages(size_t first, size_t count) {
    for (size_t page = first; page < first + count; ++page) {
      Buffer bytes(100);
      std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random()); });
      primary.write(page * kPageBytes, bytes);
    }
  }

  std::mt19937 random{1};
};

TEST_F(FarPair, NothingOfTheResyncGoesOnOnceClientsWaitForTheJoiner) {
  EXPECT_FALSE(primary.is_preparing);
  EXPECT_FALSE(backup.is_preparing);
}

TEST_F(FarPair, PagesThatAreWrittenAgainAndAgainAreSentOnce) {
  const size_t before_bytes = near.sent_bytes();
  for (int round = 0; round < 20; ++round) {
    write_pages(0, 100);
    run_for(1ms);
  }
  EXPECT_TRUE(checkpoint());
  EXPECT_LT(near.sent_bytes() - before_bytes, 100 * 120);
}

TEST_F(FarPair, MostPagesLeaveBeforeACutIsWantedAndNoneIsLeftForTheCapture) {
  for (size_t page = 0; page < kPages; page += 50) {
    write_pages(page, 50);
    run_for(1ms);
  }
  EXPECT_GT(near.sent_bytes(), kPages * 100 * 2 / 3);
  EXPECT_TRUE(checkpoint());
  EXPECT_EQ(capture_bytes, sizeof(ImageHeader));
}

TEST_F(FarPair, ACutWaitsForRoomInTheWindowButNotForEver) {
  near.window_is_full = true;
  sender.prepare_cut();
  run_for(2ms);
  EXPECT_EQ(sender.state(), ImageSender::State::kShrinking);
  run_for(2ms);
  EXPECT_EQ(sender.state(), ImageSender::State::kReady);
}

TEST_F(FarPair, ChangesToAPageThatTheBackupMissedAreNotLost) {
  for (int round = 0; round < 3; ++round) {
    primary.write(0, Buffer(kPageBytes, round + 1));
    write_pages(1, kPages - 1);
    // The receiver is not run, so the miss is unanswered while the page changes again.
    for (int steps = 0; steps < 20; ++steps) sender.step(now += 1ms);
    primary.write(0, Buffer{9});
    write_pages(1, kPages - 1);
    for (int steps = 0; steps < 20; ++steps) sender.step(now += 1ms);
    EXPECT_TRUE(checkpoint());
  }
}

TEST_F(FarPair, NonsenseFailsTheReceiverAndLeavesItsGuestAlone) {
  write_pages(0, 1);
  sender.prepare_cut();
  while (sender.state() != ImageSender::State::kReady) sender.step(now += 10us);
  far.messages.emplace_back(sizeof(ImageHeader), 0xff);
  run_for(1ms);
  EXPECT_EQ(receiver.state(), ImageReceiver::State::kFailed);
  EXPECT_EQ(backup.live, Buffer(kPages * kPageBytes));
}

void expect_no_first_cut_before_the_resync_is_applied(Duration round_trip) {
  TestPair pair(4, round_trip);
  pair.receiver.step(pair.now);  // it says what it has, and then reads nothing
  pair.sender.prepare_cut();
  for (int steps = 0; steps < 1000; ++steps) pair.sender.step(pair.now += 100us);
  EXPECT_EQ(pair.sender.state(), ImageSender::State::kCatchingUp);
  pair.run_for(10ms);
  EXPECT_EQ(pair.sender.state(), ImageSender::State::kReady);
}

TEST(FarJoiner, GetsNoFirstCutUntilItHasAppliedTheResync) {
  expect_no_first_cut_before_the_resync_is_applied(2ms);
}

TEST(Neighbours, NorDoesOneWhoseLinkMayBeShortAndThin) {
  expect_no_first_cut_before_the_resync_is_applied(10us);
}

// A resync whose windows each take 14 ms to be acknowledged: the link's 2 ms, and a queue.
struct ThrottledResync : testing::Test, TestPair {
  ThrottledResync() : TestPair(4, 2ms) {
    run_for(1ms);
    near.carries_windows = true;
  }

  double mebibytes_in(Duration time) {
    const uint64_t before_bytes = near.sent_bytes();
    for (const Time end = now + time; now < end;) sender.step(now += 14ms);
    return static_cast<double>(near.sent_bytes() - before_bytes) / (1 << 20);
  }
};

TEST_F(ThrottledResync, DoesNotTrickleForAsLongAsAShortQueueStands) {
  sender.throttle(Throttle::kPartly);
  EXPECT_LT(mebibytes_in(500ms), 2);
  EXPECT_GT(mebibytes_in(5s), 128);
}

TEST_F(ThrottledResync, TricklesAtOnceAndForAsLongAsClientsHaveABacklog) {
  sender.throttle(Throttle::kPartly);
  mebibytes_in(5s);
  sender.throttle(Throttle::kFully);
  EXPECT_LT(mebibytes_in(5s), 16);
}

// A lone primary saves in the middle of a resync's first pass, while the link is full.
struct SavesBesideResync : testing::Test, Sink {
  SavesBesideResync() {
    near.peer = &far;
    far.peer = &near;
    near.is_full = true;
    primary.write(0, Buffer(primary.live.size(), 1));
    receiver.step(now);
    while (sender.state() != ImageSender::State::kResyncCopying) sender.step(now += 1ms);
  }

  void keep_only(const Extents& /*extents*/) override {}
  void note(PageNumber /*page*/, LineMask /*lines*/, std::span<const WordMask> /*words*/) override {
  }
  void commit() override {}
  bool holds_shadow() const override { return false; }
  Time step(Time /*now*/) override { return Time::max(); }

  // Each has about 1 MiB. Says whether the guest is then to be slowed.
  bool is_slowed_after_saves(size_t carried_bytes) {
    for (int save = 0; save < 40; ++save) {
      for (size_t page = 0; page < kPages; ++page) {
        Buffer bytes(512);
        std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random()); });
        primary.write(page * kPageBytes, bytes);
      }
      sender.save();
      sender.step(now += 20ms);
      near.carry(carried_bytes);
    }
    EXPECT_GT(near.unsent_bytes(), 16U << 20);
    bool is_outrun = false;
    while (const auto news = sender.take_news()) is_outrun |= news->event == ImageEvent::kOutrun;
    EXPECT_EQ(sender.effort().is_behind, is_outrun);
    return is_outrun;
  }

  TestImage& with_sink(TestImage& image) {
    image.set_sink(this);
    return image;
  }

  std::mt19937 random{1};
  TestImage primary{kPages};
  TestImage backup{kPages};
  TestLink near{20us};
  TestLink far{20us};
  ImageSender sender{{with_sink(primary), near, WorkerPool::alone(), 1}, PageHashKey{1}, 77, false};
  ImageReceiver receiver{{backup, far, WorkerPool::alone(), 1}, true, nullptr};
  Time now{1h};
};

TEST_F(SavesBesideResync, AJoinerThatReadsNothingSlowsNoGuest) {
  EXPECT_FALSE(is_slowed_after_saves(0));
}

TEST_F(SavesBesideResync, AGuestThatTakesAllOfTheLinkIsSlowed) {
  EXPECT_TRUE(is_slowed_after_saves(400 << 10));
}

class CountingSink final : public Sink {
 public:
  void keep_only(const Extents& /*extents*/) override {}
  void note(PageNumber /*page*/, LineMask /*lines*/, std::span<const WordMask> /*words*/) override {
    ++notes;
  }
  void commit() override { notes_at_commit = notes; }
  bool holds_shadow() const override { return false; }
  Time step(Time /*now*/) override { return Time::max(); }

  int notes = 0;
  std::optional<int> notes_at_commit;
};

// Its guest has just been let go, after a cut at which one page had changed.
struct Captured : testing::Test {
  Captured() {
    pair.primary.set_sink(&sink);
    ImageSender& made = sender.emplace(
        ImageEndpoint::Setup{pair.primary, pair.near, WorkerPool::alone(), TestPair::kEpoch, true},
        PageHashKey{1}, TestPair::kHistory, false);
    made.prepare_cut();
    step_until(ImageEvent::kReadyToCut);
    pair.primary.write(0, Buffer{1});
    made.capture(made.checkpoint());
    step_until(ImageEvent::kCaptured);
  }

  void step_until(ImageEvent event) {
    for (int steps = 0; steps < 1000; ++steps) {
      sender.value().step(pair.now += 10us);
      if (const auto news = sender.value().take_news(); news && news->event == event) return;
    }
    ADD_FAILURE();
  }

  TestPair pair{4, 20us};
  CountingSink sink;
  std::optional<ImageSender> sender;
};

TEST_F(Captured, ReachesTheSinkOnlyOnceTheGuestRunsAndBeforeAnyLaterWrite) {
  EXPECT_EQ(sink.notes, 0);
  EXPECT_FALSE(sink.notes_at_commit);
  pair.primary.write(kPageBytes, Buffer{1});
  for (int steps = 0; steps < 20; ++steps) sender.value().step(pair.now += 10ms);
  EXPECT_EQ(sink.notes_at_commit, 1);
  EXPECT_EQ(sink.notes, 2);
}

TEST_F(Captured, ReachesTheSinkThoughTheLinkEndsJustThen) {
  sender.value().hand_over();
  EXPECT_EQ(sink.notes_at_commit, 1);
}

bool is_cut_while_behind(Sink* sink) {
  TestPair pair{4, 20us};
  pair.primary.set_sink(sink);
  ImageSender sender{{pair.primary, pair.near, WorkerPool::alone(), TestPair::kEpoch, true},
                     PageHashKey{1},
                     TestPair::kHistory,
                     false};
  pair.primary.is_behind = true;
  sender.prepare_cut();
  for (int steps = 0; steps < 1000; ++steps) sender.step(pair.now += 10us);
  return sender.state() == ImageSender::State::kReady;
}

TEST(GuestThatIsBehind, ProtectsItsPagesAtOnceOnlyIfAllOutputWaitsForTheCut) {
  CountingSink sink;
  EXPECT_TRUE(is_cut_while_behind(&sink));
  EXPECT_FALSE(is_cut_while_behind(nullptr));
}

TEST(BrokenCapture, TellsTheSinkWhatItHasChangedInTheShadowAndCommitsNothing) {
  TestPair pair(4, 20us);
  CountingSink sink;
  pair.primary.set_sink(&sink);
  ImageSender sender({pair.primary, pair.near, WorkerPool::alone(), TestPair::kEpoch, true,
                      [] { throw std::bad_alloc(); }},
                     PageHashKey{1}, TestPair::kHistory, false);
  sender.prepare_cut();
  while (sender.state() != ImageSender::State::kReady) sender.step(pair.now += 10us);
  pair.primary.write(0, Buffer{1});
  sender.capture(sender.checkpoint());
  EXPECT_THROW(sender.step(pair.now), std::bad_alloc);
  EXPECT_EQ(sink.notes, 1);
  EXPECT_FALSE(sink.notes_at_commit);
}

TEST(Neighbours, DeferNothing) {
  TestPair pair(4, 20us);
  ASSERT_TRUE(pair.checkpoint());
  pair.primary.write(0, Buffer{1});
  pair.run_for(10ms);
  EXPECT_EQ(pair.receiver.stale_bytes(), kLineBytes);
}

}  // namespace
}  // namespace abreast::checkpoint
