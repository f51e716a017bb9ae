#include "protocol/durable/crash_trial.h"

#include <gmock/gmock.h>

#include <set>

namespace abreast::replica {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class QuietPlatform final : public Platform {
 public:
  void random_bytes(MutableBytes /*out*/) override {}
  uint32_t keyed_hash(const Secret& /*secret*/, uint64_t /*value*/) override { return 0; }
  int64_t wall_clock_ns() override { return 0; }
  WallClock read_wall_clock() override { return {}; }
  void log(const std::string& /*sentence*/) override {}
  void fail(const std::string& sentence) override { FAIL() << sentence; }
};

class CrashTrialTest : public testing::Test {
 protected:
  static constexpr wire::Ipv4Address kClient{7};

  void feed(uint16_t port, const Buffer& payload = {1}, uint8_t flags = wire::kAck) {
    Buffer batch;
    append(batch, bytes_of(wire::Batch{.packet_count = 1, .number = ++batch_}));
    append(batch, bytes_of(wire::InPacket{}));
    wire::append_packet(
        batch, {.source = client_, .source_port = port, .flags = flags, .payload = payload});
    trial_.on_input(batch_, batch);
  }
  void finish_batch() { EXPECT_FALSE(trial_.has_just_deadlocked({.batch = batch_})); }
  void die(Death death = Death::kCrash) {
    ++deaths_;
    trial_.on_guest_lost(death);
    clocks_.now += 1s;
    trial_.acquit_through(saved_);
    trial_.on_recovered();
  }
  // Up to the next checkpoint that it awaits.
  UnsavedPackets take_turn() {
    UnsavedPackets given;
    for (; trial_.is_under_way() && !trial_.awaited_batch(); clocks_.awake += 1ms) {
      if (const auto packets = trial_.next_packets(++batch_))
        given.insert(given.end(), packets->begin(), packets->end());
    }
    EXPECT_FALSE(trial_.next_packets(batch_ + 1));
    return given;
  }
  void outlive(const UnsavedPackets& turn) {
    for (const UnsavedPacket& each : turn) {
      const wire::Segment segment = each.segment();
      if (segment.has(wire::kRst)) reset_.insert(segment.source_port);
      if (!segment.payload.empty()) applied_.push_back(segment.source_port);
    }
    saved_ = batch_;
    finish_batch();
    trial_.on_awaited_batch_saved();
  }
  // Every turn that is left. The guest dies of anything from those ports, until they are reset.
  void run(const std::set<uint16_t>& fatal_ports) {
    auto is_fatal = [&](const UnsavedPacket& each) {
      const wire::Segment segment = each.segment();
      return fatal_ports.contains(segment.source_port) && !segment.has(wire::kRst) &&
             !reset_.contains(segment.source_port);
    };
    while (trial_.is_under_way()) {
      EXPECT_FALSE(trial_.state_cannot_go_on());
      const UnsavedPackets turn = take_turn();
      std::ranges::any_of(turn, is_fatal) ? die() : outlive(turn);
    }
  }

  QuietPlatform platform_;
  Clocks clocks_{Time(1h)};
  CrashTrial trial_{platform_, clocks_};
  wire::Ipv4Address client_ = kClient;
  uint64_t batch_ = 0;
  uint64_t saved_ = 0;
  int deaths_ = 0;
  std::set<uint16_t> reset_;
  std::vector<uint16_t> applied_;
};

TEST_F(CrashTrialTest, ResetsOnlyTheConnectionInWhoseTurnTheServerDiesAgain) {
  feed(9);
  trial_.on_saved(batch_);
  for (uint16_t port : {1, 2, 3}) feed(port);
  die();
  run({2});
  EXPECT_THAT(applied_, ElementsAre(1, 3));
  EXPECT_THAT(reset_, ElementsAre(2));
  EXPECT_EQ(trial_.connections_reset(), 1);
  EXPECT_EQ(deaths_, 2);
}

TEST_F(CrashTrialTest, SuspectsABareAckToo) {
  feed(1, {});
  die();
  run({1});
  EXPECT_THAT(reset_, ElementsAre(1));
}

TEST_F(CrashTrialTest, FindsEachCulpritInACrowdWithinFourReturns) {
  for (uint16_t port = 1; port <= 40'000; ++port) feed(port);
  finish_batch();
  die();
  run({5, 37, 20'000});
  EXPECT_THAT(reset_, ElementsAre(5, 37, 20'000));
  EXPECT_EQ(applied_.size(), 39'997);
  EXPECT_LE(deaths_, 1 + 3 * 4);
}

TEST_F(CrashTrialTest, BeginsWithTheBatchOfTheFaultHoweverMuchFollowedIt) {
  for (uint16_t port = 1; port <= 2000; ++port) {
    feed(port, Buffer(20'000));
    trial_.has_just_deadlocked({.batch = batch_, .handles_fault = port >= 100});
  }
  die();
  run({100});
  EXPECT_THAT(reset_, ElementsAre(100));
  EXPECT_EQ(deaths_, 2);
}

TEST_F(CrashTrialTest, ResetsNobodyForACrashThatDoesNotRecur) {
  feed(1);
  die();
  run({});
  EXPECT_THAT(applied_, ElementsAre(1));
  EXPECT_THAT(reset_, IsEmpty());
}

TEST_F(CrashTrialTest, NorForOneThatAlsoComesWithNoInput) {
  feed(1);
  die();
  outlive(take_turn());
  take_turn();
  die();
  die();
  run({});
  EXPECT_THAT(reset_, IsEmpty());
}

TEST_F(CrashTrialTest, TakesThreeKillsInOneSendersTurnForAWantOfMemory) {
  for (const int kills : {2, 3}) {
    feed(kills);
    die(Death::kUnexplained);
    for (int count = 0; count < kills; ++count) {
      outlive(take_turn());
      take_turn();
      die(Death::kUnexplained);
    }
    run({});
  }
  EXPECT_THAT(reset_, ElementsAre(3));
}

TEST_F(CrashTrialTest, GivesNoDatagramThatTheStateHasHad) {
  for (int count = 0; count < 5; ++count) feed(1, {1}, wire::kDatagramFlags);
  saved_ = 3;
  die();
  run({});
  EXPECT_THAT(applied_, ElementsAre(1, 1));
}

TEST_F(CrashTrialTest, SavesNoTurnThatTheServerIsStillAtWorkOn) {
  feed(1);
  die();
  outlive(take_turn());
  take_turn();
  EXPECT_FALSE(trial_.is_too_soon_to_save({.next_timer_ns = 8}, 7));
  EXPECT_TRUE(trial_.is_too_soon_to_save({.next_timer_ns = 7}, 7));
  clocks_.awake += 1s;
  EXPECT_FALSE(trial_.is_too_soon_to_save({.next_timer_ns = 7}, 7));
}

TEST_F(CrashTrialTest, HandsASuccessorOneTurnOfWhatItsStateLacks) {
  for (uint16_t port = 1; port <= 100; ++port) feed(port);
  trial_.on_guest_lost(Death::kCrash);
  const Buffer turns = trial_.hand_on();
  trial_.dismiss();
  EXPECT_FALSE(trial_.inherit({}, Bytes(turns).first(turns.size() - 1)));
  ASSERT_TRUE(trial_.inherit({}, turns));
  trial_.take_up_inherited(30);
  outlive({});
  outlive(take_turn());
  EXPECT_EQ(applied_.size(), 70);
  EXPECT_FALSE(trial_.is_under_way());
}

TEST_F(CrashTrialTest, ASuccessorThatDiesTooKeepsTheEvidence) {
  feed(1);
  die();
  outlive(take_turn());
  take_turn();
  trial_.on_guest_lost(Death::kCrash);
  const Buffer turns = trial_.hand_on();
  trial_.dismiss();
  feed(1);
  ASSERT_TRUE(trial_.inherit({}, turns));
  die();
  deaths_ = 0;
  run({1});
  EXPECT_THAT(reset_, ElementsAre(1));
  EXPECT_EQ(deaths_, 0);
}

TEST_F(CrashTrialTest, LeavesNothingForALaterTakeover) {
  feed(1);
  trial_.on_guest_lost(Death::kCrash);
  trial_.dismiss();
  trial_.take_up_inherited(0);
  EXPECT_FALSE(trial_.is_under_way());
}

TEST_F(CrashTrialTest, TakesADeadlockForACrashOnlyIfItBeginsWithUnsavedInput) {
  const wire::Consumed hung{.cannot_wake = 1};
  feed(1);
  EXPECT_FALSE(trial_.has_just_deadlocked(hung));
  EXPECT_FALSE(trial_.has_just_deadlocked({}));
  trial_.on_saved(batch_);
  EXPECT_FALSE(trial_.has_just_deadlocked(hung));
  feed(2);
  EXPECT_FALSE(trial_.has_just_deadlocked(hung));
  EXPECT_FALSE(trial_.has_just_deadlocked({}));
  EXPECT_TRUE(trial_.has_just_deadlocked(hung));
}

TEST_F(CrashTrialTest, BarsAClientForAWhileAfterItsThirdCrash) {
  for (uint16_t port : {1, 2, 3}) {
    EXPECT_FALSE(trial_.offenders().bars(kClient));
    feed(port);
    die();
    run({port});
  }
  EXPECT_TRUE(trial_.offenders().bars(kClient));
  EXPECT_FALSE(trial_.offenders().bars({8}));
  clocks_.now += 1min;
  EXPECT_FALSE(trial_.offenders().bars(kClient));
}

TEST_F(CrashTrialTest, GivesUpOnlyOnAStateThatCrashesWithNoInput) {
  for (uint16_t port = 1; port < 10; ++port) {
    feed(port);
    die();
    run({port});
  }
  for (int count = 0; count < 10; ++count) die(Death::kUnexplained);
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(trial_.state_cannot_go_on());
    die();
  }
  EXPECT_TRUE(trial_.state_cannot_go_on());
  trial_.dismiss();
  die();
  EXPECT_FALSE(trial_.state_cannot_go_on());
}

// Clients alone could make it look so, and must not be able to have the server's memory thrown
// away.
TEST_F(CrashTrialTest, ButOnlyWarnsOfOneThatEveryRequestCrashes) {
  for (uint16_t port = 1; port <= 20; ++port) {
    client_ = {port};
    feed(port);
    die();
    run({port});
    EXPECT_EQ(trial_.offenders().keep_coming(), port >= 3);
  }
  EXPECT_FALSE(trial_.state_cannot_go_on());
}

TEST_F(CrashTrialTest, TriesAStateThatCrashesByItselfLessAndLessOften) {
  for (int count = 0; count < 20; ++count) die();
  EXPECT_GT(trial_.may_recover_at(), clocks_.now + 20s);
  outlive(take_turn());
  trial_.on_guest_lost(Death::kCrash);
  EXPECT_EQ(trial_.may_recover_at(), clocks_.now);
}

}  // namespace
}  // namespace abreast::replica
