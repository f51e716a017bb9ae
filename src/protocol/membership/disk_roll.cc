#include "protocol/membership/disk_roll.h"

#include <algorithm>

namespace abreast::replica {

// A warm joiner's disk is ready within this, and one swap then exchanges it for the lost one.
constexpr Duration kJoinersDiskComesWithin = 100ms;
// A machine that has restarted may still be listed, and has a whole image to write.
constexpr Duration kListedDiskComesWithin = 300ms;

DiskRoll::DiskRoll(const Member& self, uint64_t inherited_batch, Time now) {
  own_.taken_at = now;
  own_.member = self;
  own_.cleared_without = partners_.cleared_without = inherited_batch;
}

void DiskRoll::on_partner(const Member& partner, Time now) {
  partners_.member = partner;
  // If nothing is stored, it is sent no clearance, and says nothing of its disk.
  partners_.saved = {.state = holds_output() ? DiskHealth::kCatchingUp : DiskHealth::kNone};
  partners_.taken_at = now;
  if (dismissed_ == partner.name) dismissed_.clear();
}

void DiskRoll::on_partner_gone() {
  const uint64_t cleared = std::max(partners_.cleared_without, clearance_.with_backups_disk);
  partners_ = {.cleared_without = cleared};
}

bool DiskRoll::Seat::is_ready() const {
  return is_awaited && can_save() && saved.position.batch >= std::max<uint64_t>(cleared_without, 1);
}

std::optional<DiskHealth> DiskRoll::Seat::absence() const {
  if (saved.state == DiskHealth::kNone || counts()) return std::nullopt;
  return is_sound() ? DiskHealth::kCatchingUp : saved.state;
}

void DiskRoll::update(const Record& record, bool is_settled, uint64_t last_cut, uint64_t noted) {
  if (record.disk_of(dismissed_) == nullptr) dismissed_.clear();
  for (Seat* seat : {&own_, &partners_})
    seat->is_listed = record.disk_of(seat->member.name) != nullptr;
  for (auto [seat, other] : {std::pair(&own_, &partners_), std::pair(&partners_, &own_)}) {
    const bool is_wanted = seat->saved.state == DiskHealth::kPrompt ||
                           (seat->is_awaited && seat->is_sound()) ||
                           (seat->can_save() && !other->counts());
    seat->is_awaited = seat->is_listed || is_wanted || (seat->is_awaited && !is_settled);
  }

  const size_t present = (own_.is_listed ? 1 : 0) + (partners_.is_listed ? 1 : 0);
  are_all_present_ = present == record.disks.size() && is_settled;
  const bool stores_nothing =
      record.disks.empty() && own_.saved.state == DiskHealth::kNone && !partners_.is_awaited;
  const uint64_t own_batch = std::min(own_.is_awaited ? own_.saved.position.batch : last_cut,
                                      record.disks.size() == 1 ? noted : UINT64_MAX);
  const uint64_t allowed = stores_nothing                                  ? UINT64_MAX
                           : present == 0 || present < record.disks.size() ? 0
                                                                           : own_batch;
  clearance_ = {allowed, partners_.is_awaited ? 0 : allowed, partners_.is_awaited};
  if (!own_.is_awaited) own_.cleared_without = std::max(own_.cleared_without, allowed);
  partners_.cleared_without = std::max(partners_.cleared_without, clearance_.without_backups_disk);
}

// A disk that is struck gives up its log, and comes back only with a checkpoint of all that.
void DiskRoll::clear_by_log(uint64_t batch) {
  if (!both_count()) return;
  clearance_.with_backups_log = batch;
  for (Seat* seat : {&own_, &partners_})
    seat->cleared_without = std::max(seat->cleared_without, batch);
}

bool DiskRoll::have_saved(uint64_t batch) const {
  return (!own_.is_awaited || own_.saved.position.batch >= batch) &&
         (!partners_.is_awaited || partners_.saved.position.batch >= batch);
}

bool DiskRoll::lacks_storage() const {
  return holds_output() && !partners_.member.name.empty() &&
         (own_.saved.state == DiskHealth::kNone || partners_.saved.state == DiskHealth::kNone);
}

bool DiskRoll::neither_stores() const {
  return own_.saved.state == DiskHealth::kNone && partners_.saved.state == DiskHealth::kNone;
}

bool DiskRoll::has_lost_a_disk(const Record& record) const {
  return std::ranges::any_of(record.disks, [&](const Disk& disk) {
    return disk.machine != own_.member.name && disk.machine != partner() &&
           disk.machine != dismissed_;
  });
}

bool DiskRoll::needs_another_machine(const Record& record) const {
  return neither_stores() && has_lost_a_disk(record);
}

// To strike a disk helps only if the other does better.
bool DiskRoll::stays(const Seat& seat, const Seat& other, Time now) {
  if (!seat.is_listed) return seat.is_ready();
  const bool is_overdue =
      seat.saved.state == DiskHealth::kCatchingUp && now >= seat.taken_at + kListedDiskComesWithin;
  if (seat.is_sound() && !is_overdue) return true;
  if (!other.counts() && !other.is_ready()) return seat.saved.state != DiskHealth::kNone;
  return seat.can_save() && other.saved.state != DiskHealth::kPrompt;
}

std::vector<Disk> DiskRoll::wanted(const Record& record, Time now) const {
  std::vector<Disk> disks;
  for (auto [seat, other] : {std::pair(&own_, &partners_), std::pair(&partners_, &own_)}) {
    if (!stays(*seat, *other, now)) continue;
    const Member& member = seat->member;
    disks.push_back(seat->is_listed ? *record.disk_of(member.name)
                                    : Disk{member.name, member.address, seat->saved.position});
  }
  std::ranges::sort(disks, {}, &Disk::machine);
  // The last disk goes only if an operator has turned storage off, and never by a failure.
  const bool is_turned_off =
      neither_stores() && !has_lost_a_disk(record) && (!partner().empty() || !dismissed_.empty());
  const bool awaits_joiner = partners_.is_sound() && !stays(partners_, own_, now) &&
                             now < partners_.taken_at + kJoinersDiskComesWithin;
  return (disks.empty() && !is_turned_off) || awaits_joiner ? record.disks : disks;
}

}  // namespace abreast::replica
