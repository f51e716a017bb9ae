#include "sim/disk.h"

#include "protocol/store/survey.h"
#include "sim/host.h"

namespace abreast::sim {

constexpr Duration kSlowSync = 300ms;
constexpr Duration kLongestAppend = 200us;
constexpr Duration kCopyEvery = 700ms;
constexpr uint32_t kAuditedPercent = 2;

Disk::Disk(World& world, Host& host)
    : world_(world),
      host_(host),
      alarm_(world.scheduler.add_alarm([this] { step(); })),
      log_(world, host, kKey, contents_.ring) {}

void Disk::start() {
  is_running_ = true;
  log_.start();
  store_.emplace(static_cast<store::Disk&>(*this), kKey, kTuning,
                 [this] { alarm_.ring_by(std::max(world_.now(), busy_until_)); });
  status_ = {};
  changes_ = 0;
  busy_until_ = {};
}

void Disk::open(uint64_t lineage, const std::vector<uint64_t>& ended) {
  lineage_ = lineage;
  store_->open(lineage, ended);
  log_.open(lineage, ended);
  status_.found.reset();
}

void Disk::note_image(const store::Position& position, std::shared_ptr<const GuestMemory> image) {
  contents_.later.push_back({position, std::move(image)});
}

void Disk::check_loaded(Bytes live) {
  const store::Position position = status_.found.value_or(store::Found{}).mark.position;
  const auto later = std::ranges::find(contents_.later, position, &Checkpoint::position);
  const GuestMemory* stored = later != contents_.later.end()    ? later->image.get()
                              : position == contents_.synced_at ? synced_image()
                                                                : nullptr;
  world_.require(stored != nullptr && std::memcmp(live.data(), stored, live.size()) == 0,
                 "P7: {} loaded something else than its last checkpoint", host_.name());
}

void Disk::set_reverted(bool is_reverted) {
  contents_.reverted_at = is_reverted ? std::optional(contents_.synced_at) : std::nullopt;
}

bool Disk::has_found_fork() const {
  return contents_.reverted_at && status_.found && status_.found->descent != store::Descent{} &&
         contents_.reverted_at->leads_to(status_.found->mark.position);
}

bool Disk::is_forked_from(const store::Holding& kept) const {
  return has_found_fork() && kept.last().leads_to(status_.found.value().mark.position) &&
         kept.last() > status_.found.value().descent.cleared();
}

void Disk::step() {
  if (!is_running_) return;
  const Time now = world_.now();
  if (const Time due = std::max(busy_until_, host_.paused_until()); due > now)
    return alarm_.ring_by(due);
  take_status();
  const uint64_t saved = store_->status().saved_ticket;
  has_synced_ = has_appended_ = false;
  const Time next = store_->step(now);
  if (const store::Status status = store_->status(); status.saved_ticket != saved && has_synced_)
    note_synced(status.saved);
  busy_until_ = now;
  if (has_appended_) busy_until_ += world_.random.up_to(kLongestAppend);
  if (has_synced_) busy_until_ += time_for_sync();
  alarm_.ring_by(store_->changes() != changes_ ? busy_until_ : std::max(next, busy_until_));
  if (has_appended_) world_.reached(Step::kAppended, host_);
  if (has_synced_) world_.reached(Step::kSynced, host_);
}

Duration Disk::time_for_sync() {
  const Duration usual = world_.scenario.sync_time;
  return world_.random.between(usual / 2, usual) +
         (world_.slow_disks.at(host_.index()) > 0 ? kSlowSync : Duration{});
}

void Disk::take_status() {
  if (std::exchange(changes_, store_->changes()) == store_->changes()) return;
  const uint64_t bases = std::exchange(status_, store_->status()).bases;
  if (has_found_fork()) {
    store::Found& found = status_.found.value();
    const store::Position cleared = std::exchange(found.descent, {}).cleared();
    found.descent.extend(found.mark.position, found.mark.stamp_ns + 1, cleared);
  }
  if (status_.bases > std::max<uint64_t>(bases, 1)) world_.count("compactions of a store");
  host_.wake_by(world_.now());
}

void Disk::note_synced(const store::Position& position) {
  std::deque<Checkpoint>& later = contents_.later;
  const auto synced =
      std::ranges::find(later.rbegin(), later.rend(), position, &Checkpoint::position);
  world_.require(synced != later.rend(), "contract: {} saved a checkpoint that it never took",
                 host_.name());
  if (synced == later.rend()) return;
  contents_.synced = synced->image;
  contents_.synced_at = position;
  later.erase(later.begin(), synced.base());
  is_intact_ = true;
  world_.trace("{} has synced {}", host_.name(), text_of(position));
  if (world_.random.percent(kAuditedPercent)) audit();
  copy_now_and_then();
}

void Disk::copy_now_and_then() {
  if (world_.now() < next_copy_at_ || !world_.scenario.settings.stores) return;
  next_copy_at_ = world_.now() + kCopyEvery;
  copies_.push_back(contents_);
}

// The oracle goes by `synced`. This shows that the files bear it out.
void Disk::audit() {
  store::MemoryDisk left = contents_.files;
  for (auto& [name, file] : left.files) file.bytes.resize(file.synced_bytes);
  const store::Found found = store::survey(left, kKey, lineage_).found;
  world_.require(
      found.condition == store::Condition::kWhole && found.mark.position == contents_.synced_at,
      "P7: a loss of power would take what {} says that it has saved", host_.name());
  for (const auto& host : world_.hosts) {
    const store::Holding& kept = host->kept_holding();
    if (host->disk().contents().kept.promised.lineage != lineage_) continue;
    world_.require(
        !found.descent.lacks(kept.last(), kept.last_stamp_ns) &&
            (kept.is_whole || !found.descent.lacks(kept.anchor(), kept.reach.first_stamp_ns)),
        "P3: what {} keeps would show that {}'s disk has forked, and it has not", host->name(),
        host_.name());
  }
}

void Disk::lose_power() {
  contents_.ring.lose_power([&](uint64_t limit) { return world_.random.below(limit); });
  for (store::MemoryDisk* disk : {&contents_.files, &contents_.kept.promise, &contents_.kept.log})
    disk->lose_power([&](uint64_t limit) { return world_.random.below(limit); });
}

void Disk::wipe() {
  contents_ = {};
  is_intact_ = false;
  set_trouble(0, false);
}

void Disk::forget_seat(std::string record) {
  contents_.kept = {};
  contents_.kept_record = std::move(record);
  copies_.clear();
}

// The kept record may be on another disk.
void Disk::roll_back() {
  Random& random = world_.random;
  std::string record = contents_.kept_record;
  contents_ = random.percent(40) ? copies_.back() : copies_.at(random.below(copies_.size()));
  if (random.percent(30)) contents_.kept_record = std::move(record);
  lose_power();
  is_intact_ = false;
  set_trouble(0, false);
  world_.trace("{} is back at {}, and keeps {}", host_.name(), text_of(contents_.synced_at),
               text_of(contents_.kept.holding.last()));
  world_.count("disks that were put back to an older copy");
}

void Disk::set_trouble(int change, bool is_full) {
  troubles_.at(is_full ? 1 : 0) += change;
  contents_.ring.fails = troubles_[0] > 0;
  if (!world_.scenario.settings.stores) return;
  for (store::MemoryDisk* disk : {&contents_.files, &contents_.kept.promise, &contents_.kept.log}) {
    disk->fails = troubles_[0] > 0;
    disk->capacity_bytes = troubles_[1] > 0 ? disk->used_bytes() : UINT64_MAX;
  }
}

void Disk::create(const std::string& name, Bytes contents) {
  has_synced_ = true;
  contents_.files.create(name, contents);
}

void Disk::append(const std::string& name, Bytes bytes) {
  has_appended_ = true;
  contents_.files.append(name, bytes);
}

void Disk::sync(const std::string& name) {
  has_synced_ = true;
  contents_.files.sync(name);
}

}  // namespace abreast::sim
