#include "protocol/durable/own_disk.h"

#include <fmt/core.h>

#include "base/json_text.h"
#include "protocol/flow/tuning.h"
#include "protocol/link/service_json.h"

namespace abreast::replica {

// This text is on disks, so a field may be added, but never required.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ServiceDescription, machine, secret, fingerprint, mode, history)

constexpr size_t kMaxTimedCheckpoints = 1024;
constexpr int kStepsToMedian = 32;

constexpr const char* kIsArchive = "is_archive";
constexpr const char* kMayBeOutrun = "may_be_outrun";
constexpr const char* kIsUnwitnessed = "is_unwitnessed";

std::string encode_description(const ServiceDescription& service) {
  nlohmann::json json = service;
  if (service.is_archive) json[kIsArchive] = true;
  if (service.is_unwitnessed) json[kIsUnwitnessed] = true;
  if (service.may_be_outrun) json[kMayBeOutrun] = true;
  return json_text(json);
}

std::optional<ServiceDescription> decode_description(const std::string& text) {
  std::optional<ServiceDescription> service = parse_json<ServiceDescription>(text);
  if (!service) return std::nullopt;
  const nlohmann::json json = nlohmann::json::parse(text);
  service->is_archive = json.contains(kIsArchive);
  service->is_unwitnessed = json.contains(kIsUnwitnessed);
  service->may_be_outrun = json.contains(kMayBeOutrun);
  return service;
}

void OwnDisk::start_over() {
  first_ticket_ = last_ticket_ + 1;
  unsaved_.clear();
  aside_.clear();
  saved_ = {.state = settings_.stores ? DiskHealth::kCatchingUp : DiskHealth::kNone};
  logged_batch_ = 0;
  set_awaited(false);
}

void OwnDisk::describe(const store::Term& term, const Cut& cut, Guest& guest,
                       const std::optional<store::Position>& cleared) {
  // Their memory never came, but each manifest builds on the last.
  for (const store::Manifest& manifest : aside_) tell_store(manifest);
  aside_.clear();
  store::Manifest manifest =
      make_manifest(term, cut, guest.rewriter().take_unsaved(last_ticket_ < first_ticket_));
  if (cleared && settings_.stores) {
    descent_.extend(manifest.mark.position, cut.stamp_ns, *cleared);
    manifest.descent = descent_;
  }
  tell_store(manifest);
}

// The twins have not differed, so they have made the same RSTs.
void OwnDisk::describe_aside(const store::Term& term, const Cut& cut, Guest& guest,
                             const std::vector<lockstep::Offset>& changes) {
  guest.rewriter().note_unsaved(changes);
  aside_.push_back(make_manifest(term, cut, changes));
}

void OwnDisk::give_aside() {
  tell_store(aside_.front());
  aside_.pop_front();
  on_given();
}

void OwnDisk::tell_store(const store::Manifest& manifest) {
  told_ticket_ = manifest.is_left_out ? std::nullopt : std::optional(manifest.ticket);
  environment_.describe_checkpoint(manifest);
}

store::Manifest OwnDisk::make_manifest(const store::Term& term, const Cut& cut,
                                       const std::vector<lockstep::Offset>& offsets) {
  store::Manifest manifest{.ticket = ++last_ticket_,
                           .mark = {{term.restoration, term.epoch, cut.batch},
                                    cut.stamp_ns,
                                    environment_.wall_clock_ns()},
                           .replaces_table = last_ticket_ == first_ticket_,
                           .is_left_out = cut.may_be_dying != 0,
                           .lineage = term.lineage};
  const auto event = history_.empty() ? std::nullopt : std::optional(history_.back());
  const bool witness_changed = std::exchange(was_unwitnessed_, is_unwitnessed_) != is_unwitnessed_;
  const bool is_outrun = cut.may_be_outrun != 0;
  const bool outrun_changed = std::exchange(is_outrun_, is_outrun) != is_outrun;
  if (std::exchange(last_event_, event) != event || witness_changed || outrun_changed ||
      manifest.replaces_table) {
    manifest.description =
        encode_description({settings_.name, secret_, environment_.guest_fingerprint(),
                            settings_.mode, history_, false, is_unwitnessed_, is_outrun});
  }
  for (const lockstep::Offset& each : offsets)
    manifest.rows.push_back({each.tuple.packed(), each.incarnation, each.guest_minus_wire});
  for (const lockstep::Report& each : resets_.take_unsaved(manifest.replaces_table, clocks_.now)) {
    manifest.resets.push_back({cut.stamp_ns, each.tuple.packed(), each.incarnation,
                               each.sequence.value, each.ack.value, each.next_hop, each.flags});
  }
  return manifest;
}

void OwnDisk::restore_connections(const store::Mark& mark, Time taken_at, Guest& guest) {
  const auto [table, resets] = environment_.take_loaded_connections();
  std::vector<lockstep::Offset> offsets;
  offsets.reserve(table.size());
  for (const auto& [tuple, row] : table)
    offsets.push_back(
        {wire::Tuple::unpack(tuple), row.incarnation, static_cast<uint32_t>(row.offset)});
  guest.restore(mark.position.batch, offsets);
  for (const store::Reset& each : resets) {
    resets_.note({.incarnation = each.incarnation,
                  .tuple = wire::Tuple::unpack(each.tuple),
                  .next_hop = each.next_hop,
                  .flags = static_cast<uint8_t>(each.flags),
                  .sequence = {each.sequence},
                  .ack = {each.ack}},
                 taken_at - Duration(mark.stamp_ns - each.stamp_ns));
  }
  resets_.note_outage(clocks_.now - taken_at);
}

void OwnDisk::on_given() {
  if (settings_.stores && told_ticket_ && unsaved_.size() < kMaxTimedCheckpoints)
    unsaved_.emplace_back(*told_ticket_, clocks_.awake);
}

// Nothing is gained by waiting for a disk that has hung, and a joiner could not replace it.
void OwnDisk::set_awaited(bool is_awaited) {
  is_awaited_ = is_awaited;
  const bool insists = is_awaited && clocks_.awake < moved_at_ + tuning::kDiskHasHungAfter;
  if (std::exchange(insists_, insists) != insists && settings_.stores)
    environment_.insist_on_store(insists);
}

void OwnDisk::advance() {
  if (!settings_.stores) return;
  const store::Status& status = environment_.store_status();
  if (status.saved_ticket >= first_ticket_) saved_.position = status.saved;
  if (saved_.position.batch != 0) tries_to_load_ = 0;
  if (settings_.logs_input) watch_log();
  for (; !unsaved_.empty() && unsaved_.front().first <= status.saved_ticket; unsaved_.pop_front()) {
    const bool took_longer = clocks_.awake > unsaved_.front().second + usual_save_time_;
    const Duration step = usual_save_time_ / kStepsToMedian;
    usual_save_time_ += took_longer ? step + 1ns : -step;
  }
  const DiskHealth was = std::exchange(saved_.state, judge(status));
  if (saved_.state == was) return;
  if (saved_.state == DiskHealth::kFailing)
    environment_.log(fmt::format("This machine's disk is failing. {}", status.trouble));
  if (saved_.state == DiskHealth::kSlow) environment_.log("This machine's disk is slow.");
}

void OwnDisk::watch_log() {
  const store::RingStatus ring = environment_.ring_status();
  const bool leads_on = saved_.position.batch != 0 && ring.synced.run.follows(saved_.position);
  logged_batch_ = leads_on ? ring.synced.last_batch : 0;
  if (std::exchange(logged_bytes_, ring.written_bytes) != ring.written_bytes || !ring.has_unsynced)
    log_moved_at_ = clocks_.awake;
}

bool OwnDisk::log_is_late() const {
  return clocks_.awake > log_moved_at_ + tuning::kDiskIsLateAfter;
}

bool OwnDisk::takes_no_writes() const {
  return saved_.state == DiskHealth::kFailing ||
         (!unsaved_.empty() &&
          clocks_.awake > std::max(moved_at_, unsaved_.front().second) + tuning::kDiskHasHungAfter);
}

StorageStatus OwnDisk::status(const std::optional<Record>& record) const {
  StorageStatus told;
  for (const Disk& disk : record ? record->disks : std::vector<Disk>{})
    told.disks_that_count.push_back(disk.machine);
  if (!settings_.stores) return told;
  const store::Status& status = environment_.store_status();
  const bool is_listed = record && record->disk_of(settings_.name) != nullptr;
  told.state = saved_.state == DiskHealth::kFailing ? DiskState::kFailing
               : saved_.state == DiskHealth::kSlow  ? DiskState::kSlow
               : is_listed                          ? DiskState::kCounts
                                                    : DiskState::kCatchingUp;
  if (told.state >= DiskState::kSlow) std::erase(told.disks_that_count, settings_.name);
  told.note = status.trouble;
  told.saved_batch = status.saved.batch;
  told.written_bytes = status.written_bytes + environment_.ring_status().written_bytes;
  told.stored_bytes = status.stored_bytes;
  told.compactions = status.bases;
  told.is_compacting = status.writes_base;
  return told;
}

// A disk that is late because it writes far more than usual is loaded, and not slow.
Duration OwnDisk::time_for_writes(Duration step, uint64_t written_bytes) {
  const auto added = static_cast<double>(written_bytes - written_bytes_);
  if (lateness_ == Duration{} && saved_.state == DiskHealth::kPrompt && step > Duration{})
    usual_bytes_per_second_.add(step, added * (1.0 * 1s / step));
  const double least =
      std::clamp(tuning::kLoadedDiskOverUsual * usual_bytes_per_second_.value(),
                 tuning::kLeastLoadedDiskBytesPerSecond, tuning::kSoundDiskBytesPerSecond);
  return is_slow_ ? Duration{} : duration_cast<Duration>(1s * (added / least));
}

// A first checkpoint may bring the whole image. It takes its time, unless it is awaited and stands
// still.
DiskHealth OwnDisk::judge(const store::Status& status) {
  const Duration step = clocks_.awake - std::exchange(judged_at_, clocks_.awake);
  const bool has_saved = saved_.position.batch != 0;
  earned_ += time_for_writes(step, status.written_bytes);
  const bool has_moved =
      std::exchange(written_bytes_, status.written_bytes) != status.written_bytes;
  if (has_moved && !has_saved && !unsaved_.empty()) unsaved_.front().second = clocks_.awake;
  if (has_moved || status.saved_ticket == last_ticket_) moved_at_ = clocks_.awake;
  const bool is_late = (has_saved || is_awaited_) && !unsaved_.empty() &&
                       clocks_.awake > unsaved_.front().second + tuning::kDiskIsLateAfter;
  const Duration excused = std::min(earned_, is_late ? step + lateness_ : step);
  earned_ = std::min(earned_ - excused, tuning::kMostTimeKeptForSync);
  lateness_ =
      std::clamp(lateness_ + (is_late ? step - excused : -step / tuning::kDiskIsForgivenAtOneIn),
                 Duration{}, tuning::kDiskIsSlowAfter);
  is_slow_ = lateness_ == tuning::kDiskIsSlowAfter || (is_slow_ && lateness_ > Duration{});
  if (!status.trouble.empty()) return DiskHealth::kFailing;
  if (is_slow_) return DiskHealth::kSlow;
  return !has_saved ? DiskHealth::kCatchingUp : is_late ? DiskHealth::kLate : DiskHealth::kPrompt;
}

}  // namespace abreast::replica
