#include "protocol/replica/crash_trial.h"

#include <gmock/gmock.h>

#include "protocol/wire/guest_records.h"

namespace abreast::replica {
namespace {

using testing::ElementsAre;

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
  using Given = std::pair<uint16_t, uint8_t>;  // a client's port, and flags

  void feed(uint16_t port, const Buffer& payload = {1}) {
    Buffer batch;
    append(batch, bytes_of(wire::Batch{.packet_count = 1, .number = ++batch_}));
    append(batch, bytes_of(wire::InPacket{}));
    wire::append_packet(
        batch, {.source = kClient, .source_port = port, .flags = wire::kAck, .payload = payload});
    trial_.on_input(batch_, batch);
  }
  void crash() {
    trial_.on_guest_lost();
    clocks_.now += 1s;
    trial_.on_recovered();
  }
  // Every turn that is left. The guest dies of any bytes from `fatal_port`.
  std::vector<Given> run(uint16_t fatal_port) {
    std::vector<Given> given;
    while (const CrashTrial::Packets* packets = trial_.next_turn(++batch_)) {
      EXPECT_EQ(trial_.next_turn(batch_ + 1), nullptr);
      const wire::Segment segment = wire::parse_packet(packets->at(0).packet).value().segment;
      given.emplace_back(segment.source_port, segment.flags);
      segment.source_port == fatal_port && !segment.payload.empty() ? crash()
                                                                    : trial_.on_saved(batch_);
    }
    return given;
  }

  QuietPlatform platform_;
  Clocks clocks_{Time(1h)};
  CrashTrial trial_{platform_, clocks_};
  uint64_t batch_ = 0;
};

TEST_F(CrashTrialTest, ResetsOnlyTheConnectionInWhoseTurnTheServerDiesAgain) {
  feed(9);
  trial_.on_saved(batch_);
  for (uint16_t port : {1, 2, 3}) feed(port);
  feed(4, {});
  crash();
  EXPECT_THAT(run(2), ElementsAre(Given{3, wire::kAck}, Given{2, wire::kAck}, Given{2, wire::kRst},
                                  Given{2, wire::kAck}, Given{1, wire::kAck}));
  EXPECT_EQ(trial_.connections_reset(), 1);
  EXPECT_FALSE(trial_.is_under_way());
}

TEST_F(CrashTrialTest, ResetsNobodyForACrashThatDoesNotRecur) {
  feed(1);
  crash();
  EXPECT_THAT(run(0), ElementsAre(Given{1, wire::kAck}));
  EXPECT_EQ(trial_.connections_reset(), 0);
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
    EXPECT_FALSE(trial_.bars(kClient));
    feed(port);
    crash();
    run(port);
  }
  EXPECT_TRUE(trial_.bars(kClient));
  EXPECT_FALSE(trial_.bars({8}));
  clocks_.now += 1min;
  EXPECT_FALSE(trial_.bars(kClient));
}

TEST_F(CrashTrialTest, TriesAStateThatCrashesByItselfLessAndLessOften) {
  for (int count = 0; count < 20; ++count) crash();
  EXPECT_GT(trial_.may_recover_at(), clocks_.now + 20s);
  clocks_.now += 1min;
  trial_.on_guest_lost();
  EXPECT_EQ(trial_.may_recover_at(), clocks_.now);
}

}  // namespace
}  // namespace abreast::replica
