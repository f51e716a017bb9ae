// A backup that is behind when a checkpoint arrives.
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

class SkippingTest : public support::PairFixture {
 protected:
  // B's guest has yet to be given `count` requests, a millisecond apart, which A answers with "A".
  void checkpoint_with_backup_behind(size_t count) {
    pair.run(500ms);
    b().guest_ring_full = true;
    for (size_t sent = 0; sent < count; ++sent) {
      send("?");
      pair.run(1ms);
    }
    ASSERT_TRUE(a().node().request_checkpoint());
    pair.run(55ms);
    b().guest_hung = true;
    b().guest_ring_full = false;
    pair.run(1ms);
  }
  size_t records_for_backups_guest() { return b().guest().inbox.size(); }
};

TEST_F(SkippingTest, GuestIsSparedInputThatTheCheckpointCovers) {
  checkpoint_with_backup_behind(20);
  EXPECT_EQ(records_for_backups_guest(), 1U);
  EXPECT_EQ(received(), "");
  b().guest_hung = false;
  EXPECT_TRUE(receives_within(std::string(20, 'A'), 5ms));
  EXPECT_EQ(ask("x"), "x");
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

TEST_F(SkippingTest, BackupThatHasSkippedTakesOverFromTheCheckpoint) {
  checkpoint_with_backup_behind(20);
  pair.kill('A');
  EXPECT_FALSE(serves_within('B', 300ms));
  b().guest_hung = false;
  EXPECT_TRUE(receives_within(std::string(20, 'A'), 50ms));
  EXPECT_EQ(ask("?"), "B");
}

TEST_F(SkippingTest, BackupThatIsTooFarBehindRunsItsInput) {
  checkpoint_with_backup_behind(120);
  EXPECT_GT(records_for_backups_guest(), 200U);
}

TEST_F(SkippingTest, CheckpointsDoNotHideABackupThatIsTooSlow) {
  // It gets through one batch in the time that five arrive.
  for (int step = 0; step < 2000 && pair.arbiter.record().backup; ++step) {
    b().guest_ring_full = true;
    b().room_for_one_batch = step % 5 == 0;
    a().node().request_checkpoint();
    send("x");
    pair.run(1ms);
  }
  EXPECT_EQ(pair.arbiter.record().reason, "the backup could not keep up");
}

}  // namespace
}  // namespace abreast::replica
