// The primary's account of the disks that count: how far output may leave, and what the record's
// list of them should be.
//
// Invariant: each disk that the record lists, or that a swap on its way may list, has synced a
// checkpoint with all that has been cleared to leave, or one that its input log leads on from. So
// output waits for a disk from before it enters the list until after it has been struck.
//
// No other disk can show that a sole one has lost its last writes. So while only one counts, output
// also waits until the arbiter has noted how far that has come: see
// ArbiterSession::noted_batch().
#pragma once

#include <array>

#include "base/time.h"
#include "protocol/membership/record.h"

namespace abreast::replica {

// As each machine judges its own.
enum class DiskHealth : uint64_t {
  kCatchingUp,  // it has yet to sync a checkpoint of this guest's
  kPrompt,
  kLate,  // with a checkpoint just now
  kSlow,  // so often that it should not count
  kFailing,
  kNone,  // the machine has no storage
};

// From the backup, whenever it changes.
struct Saved {
  store::Position position;
  DiskHealth state = DiskHealth::kCatchingUp;
  uint64_t log_needs = UINT64_MAX;  // see InputLog::needs_checkpoint_of()

  bool operator==(const Saved&) const = default;
};

// From the primary, whenever it changes: through which batch the primary's output may leave. A
// backup that has been sent none holds nothing.
struct Clearance {
  uint64_t with_backups_disk = 0;  // as far as that has synced it too
  uint64_t without_backups_disk = 0;
  uint64_t awaits_backups_disk = 0;
  uint64_t with_backups_log = 0;  // as far as that disk could replay it too

  uint64_t through(uint64_t backups_batch) const {
    return std::max(without_backups_disk, std::min(with_backups_disk, backups_batch));
  }
  bool operator==(const Clearance&) const = default;
};

class DiskRoll {
 public:
  // Earlier primaries may have released what was made through `inherited_batch`.
  DiskRoll(const Member& self, uint64_t inherited_batch, Time now);

  void on_own(const Saved& saved) { own_.saved = saved; }
  // The backup, or a joiner that has been sent a cut.
  void on_partner(const Member& partner, Time now);
  void on_partners(const Saved& saved) { partners_.saved = saved; }
  // An operator is taking the partner's machine out of service.
  void on_partner_leaving() {
    if (partners_.is_listed) dismissed_ = partners_.member.name;
  }
  void on_partner_gone();
  const std::string& partner() const { return partners_.member.name; }  // or nothing
  const store::Position& partners_position() const { return partners_.saved.position; }

  // `is_settled` unless a swap's outcome is unknown. `last_cut` is a batch, and `noted` is
  // ArbiterSession::noted_batch().
  void update(const Record& record, bool is_settled, uint64_t last_cut, uint64_t noted);
  // Only then may output leave by the input log.
  bool both_count() const { return own_.counts() && partners_.counts() && are_all_present_; }
  // After update(): this disk could replay as far as that. cleared_batch() takes no account of it.
  void clear_by_log(uint64_t batch);
  // From a checkpoint of that batch. See InputLog::needs_checkpoint_of().
  bool logs_lead_on_from(uint64_t batch, uint64_t own_log_needs) const {
    return both_count() && std::max(own_log_needs, partners_.saved.log_needs) <= batch;
  }
  const Clearance& clearance() const { return clearance_; }
  uint64_t cleared_batch() const { return clearance_.through(partners_.saved.position.batch); }
  bool holds_output() const { return clearance_.without_backups_disk != UINT64_MAX; }
  bool awaits_own() const { return own_.is_awaited; }
  // Every disk that is awaited has synced that batch, whether or not they are enough.
  bool have_saved(uint64_t batch) const;
  // What the record should list, now that update() has been called with it.
  std::vector<Disk> wanted(const Record& record, Time now) const;

  // Of a disk that could count and doesn't: the primary's, or else the partner's.
  std::optional<DiskHealth> own_absence() const { return own_.absence(); }
  std::optional<DiskHealth> partners_absence() const { return partners_.absence(); }
  // One of the two has no storage, so it would answer nobody after the other's loss.
  bool lacks_storage() const;
  // Neither of the two has storage, and the last disk went by a failure. Nothing leaves.
  bool needs_another_machine(const Record& record) const;

 private:
  struct Seat {
    bool is_sound() const { return saved.state <= DiskHealth::kLate; }
    bool can_save() const { return saved.state <= DiskHealth::kSlow; }
    bool counts() const { return is_listed && can_save(); }
    // It has all that has left, and nothing more leaves without it.
    bool is_ready() const;
    std::optional<DiskHealth> absence() const;

    Member member;
    Time taken_at{};
    Saved saved{.state = DiskHealth::kNone};
    bool is_listed = false;
    bool is_awaited = false;
    uint64_t cleared_without = 0;  // the last batch that was
  };

  bool neither_stores() const;
  bool has_lost_a_disk(const Record& record) const;
  static bool stays(const Seat& seat, const Seat& other, Time now);

  Seat own_;
  Seat partners_;
  Clearance clearance_;
  bool are_all_present_ = false;
  std::string dismissed_;  // a machine, until it is back or its disk has been struck
};

}  // namespace abreast::replica
