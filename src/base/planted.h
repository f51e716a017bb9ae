// Bugs planted on purpose, to show that the tests can fail.
//
// `abreast` is linked with planted_never.cc, so nothing can switch one on. Test programs are linked
// with planted_by_name.cc, which takes a bug's name from the environment variable ABREAST_PLANT.
#pragma once

namespace abreast {

enum class Bug {
  kEarlyRelease,                // early_release
  kAckAheadOfBackup,            // ack_ahead_of_backup
  kStaleOffsetAfterCheckpoint,  // stale_offset_after_checkpoint
  kStaleOffsetAfterFailover,    // stale_offset_after_failover
  kMissingFence,                // missing_fence
  kTornCheckpoint,              // torn_checkpoint
  kLostPage,                    // lost_page
  kBackupPageKept,              // backup_page_kept
  kJoinRecordedEarly,           // join_recorded_early
};

bool planted(Bug bug);

}  // namespace abreast
