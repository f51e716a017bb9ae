#include "sim/log_disk.h"

#include "protocol/durable/log_entry.h"
#include "sim/host.h"

namespace abreast::sim {

// So small that it wraps in every run, and is full in some.
constexpr uint64_t kRingBytes = 64 << 10;
constexpr size_t kMaxImages = 2048;

LogDisk::LogDisk(World& world, Host& host, const store::Key& key, store::MemoryRingDisk& file)
    : world_(world), host_(host), key_(key), file_(file) {
  if (world.scenario.settings.logs_input) alarm_ = &world.scheduler.add_alarm([this] { step(); });
}

void LogDisk::start() {
  if (alarm_ == nullptr) return;
  ring_.emplace(file_, key_, kRingBytes,
                [this] { alarm_->ring_by(std::max(world_.now(), busy_until_)); });
  status_ = {};
  busy_until_ = {};
}

void LogDisk::open(uint64_t lineage, const std::vector<uint64_t>& ended) {
  lineage_ = lineage;
  status_.synced = {};
  if (ring_) ring_->open(lineage, ended);
}

std::optional<store::LoggedInput> LogDisk::take_found(const store::Position& checkpoint) {
  if (!ring_) return store::LoggedInput{};
  std::optional<store::LoggedInput> found = ring_->take_found(checkpoint);
  if (found && !found->entries.empty()) world_.count("disks whose input log led further");
  world_.require(!found || found->damage.empty() || !host_.disk().is_intact(),
                 "P7: {}'s input log is damaged", host_.name());
  return found;
}

void LogDisk::step() {
  if (!host_.running()) return;
  const Time now = world_.now();
  if (const Time due = std::max(busy_until_, host_.paused_until()); due > now)
    return alarm_->ring_by(due);
  status_ = ring().status();
  host_.wake_by(now);
  if (!ring().step(now)) return;
  busy_until_ = now + host_.disk().time_for_sync();
  alarm_->ring_by(busy_until_);
  world_.reached(Step::kSynced, host_);
}

void LogDisk::note_image(const GuestMemory& image) {
  images_.insert_or_assign({image.now, image.finished_batch}, image);
  if (images_.size() > kMaxImages) images_.erase(images_.begin());
}

const GuestMemory* LogDisk::image_after(const store::Position& checkpoint) const {
  store::MemoryRingDisk left = file_;
  left.lose_power([](uint64_t) { return 0; });
  const store::LoggedInput found = read_logged_input(left, key_, lineage_, checkpoint);
  Reader reader(found.entries);
  wire::Batch last;
  while (const auto entry = replica::LogEntry::take(reader))
    last = wire::BatchReader(entry->input).header();
  const Moment end{Duration(last.stamp_ns), last.number};
  for (const auto& host : world_.hosts) {
    const auto& images = host->disk().log().images_;
    if (images.contains(end) && found.damage.empty()) return &images.at(end);
  }
  return nullptr;
}

}  // namespace abreast::sim
