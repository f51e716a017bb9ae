// The resync of a standby, whose shadow is nearly its primary's. The simulator runs it under
// faults.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/checkpoint/test_pair.h"

namespace abreast::checkpoint {
namespace {

constexpr size_t kPages = 1000;

struct Rejoin : testing::Test, TestPair {
  Rejoin() : TestPair(kPages, 50us) {
    Buffer bytes(kPages * kPageBytes);
    std::ranges::generate(
        bytes, [random = std::mt19937(1)]() mutable { return static_cast<uint8_t>(random()); });
    primary.write(0, bytes);
    backup.write(0, Buffer(bytes.size()));  // so that its pages exist
    EXPECT_TRUE(checkpoint());
  }

  static void touch(TestImage& image, size_t page) {
    image.write(page * kPageBytes, Buffer{1, 2, 3});
  }
  void send_unheard() {
    for (int step = 0; step < 20; ++step) sender.step(now += 10ms);
  }
  void part() {
    sender.hand_over();
    receiver.hand_over();
  }
  // One page differs in the two shadows, and three more only in the guests.
  void drift_and_part() {
    touch(primary, 10);
    touch(backup, 20);
    run_for(20ms);
    touch(primary, 30);
    send_unheard();
    touch(primary, 40);
    touch(backup, 50);
    part();
  }

  // Gives the pages of the resync's first pass, each of which both machines must hash.
  size_t rejoin(TestImage& standby, TestImage& winner) {
    TestLink out{50us};
    TestLink in{50us};
    out.peer = &in;
    in.peer = &out;
    standby.guest_has_state() = true;
    ImageReceiver joiner({standby, in, WorkerPool::alone(), kEpoch}, true, nullptr);
    ImageSender resync({winner, out, WorkerPool::alone(), kEpoch}, PageHashKey{3}, ++history,
                       false);
    auto drive = [&] {
      for (int step = 0; step < 500; ++step, now += kHurriedPeriod) {
        resync.step(now);
        joiner.step(now);
      }
    };
    const Buffer own_state = standby.live;
    resync.prepare_cut();
    drive();
    const size_t pages = resync.resync_progress().total_bytes / kPageBytes;
    resync.capture(1);
    drive();
    EXPECT_TRUE(standby.live == own_state);
    joiner.install();
    drive();
    EXPECT_TRUE(standby.live == winner.live);
    return pages;
  }

  // A warm spare says what it has, and is not heard again.
  void lose_spare_after(int steps, TestImage& winner, ShadowVersion spares) {
    TestLink out{50us};
    TestLink in{50us};
    out.peer = &in;
    in.peer = &out;
    in.send({bytes_of(ImageHeader{ImageHeader::Kind::kVersion, kEpoch, 1}), bytes_of(spares)});
    ImageSender resync({winner, out, WorkerPool::alone(), kEpoch}, PageHashKey{3}, ++history,
                       false);
    while (steps-- > 0) resync.step(now);
    resync.hand_over();
  }

  uint64_t history = kHistory;
};

TEST_F(Rejoin, AnOldPrimaryIsOfferedOnlyWhatItsBackupNeverGot) {
  drift_and_part();
  EXPECT_EQ(rejoin(primary, backup), 1U);
}

TEST_F(Rejoin, AndSoIsAnOldBackup) {
  drift_and_part();
  EXPECT_EQ(rejoin(backup, primary), 1U);
}

TEST_F(Rejoin, AlsoAfterSparesHaveFailedAtEachStepOfTheirJoins) {
  drift_and_part();
  const ShadowVersion spares = backup.shadow_log().settled();
  for (int steps = 0; steps < 7; ++steps) lose_spare_after(steps, backup, spares);
  EXPECT_EQ(rejoin(primary, backup), 4U);  // the spares were sent pages 10, 20 and 50
}

TEST_F(Rejoin, PagesThatOnlyTheStandbyHasFreedComeBack) {
  primary.write(0, Buffer(ShadowLog::Block::kPages * kPageBytes));
  send_unheard();
  primary.shadow_log().retire(0);
  part();
  EXPECT_EQ(rejoin(primary, backup), ShadowLog::Block::kPages);
}

TEST_F(Rejoin, APrimaryOfAnotherHistoryOffersEveryPage) {
  drift_and_part();
  backup.shadow_log().begin(++history, backup.existing());
  EXPECT_EQ(rejoin(primary, backup), kPages);
}

TEST(CommonAncestor, ThereIsNoneInAResyncThatNeverEnded) {
  TestPair pair(kPages, 50us);
  pair.primary.write(0, Buffer(kPages * kPageBytes, 7));
  pair.run_for(1ms);
  const ShadowLog& senders = pair.primary.shadow_log();
  const ShadowLog& receivers = pair.backup.shadow_log();
  ASSERT_TRUE(senders.has(receivers.settled()));
  EXPECT_EQ(senders.common_ancestor(receivers.agreed()).history, 0U);
  EXPECT_EQ(receivers.common_ancestor(senders.agreed()).history, 0U);
}

}  // namespace
}  // namespace abreast::checkpoint
