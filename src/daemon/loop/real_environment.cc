#include "daemon/loop/real_environment.h"

#include <fmt/core.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include "config/machine_memory.h"
#include "config/storage_key.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/mount_advice.h"
#include "daemon/loop/releases.h"
#include "daemon/loop/settings.h"
#include "io/packet/overlay.h"
#include "protocol/flow/tuning.h"

namespace abreast::daemon {

static bool service_has_started(const config::Config& config, const Credentials& credentials) {
  try {
    const auto record =
        read_record(ConfigWithCredentials(config, credentials).get(), kTryEachMember).record;
    return record && record->epoch > 0;
  } catch (const Error&) {
    return false;
  }
}

RealEnvironment::RealEnvironment(const config::Config& config, const config::StorageKey& key)
    : SeatEnvironment(config, key),
      config_(config),
      key_digest_(fmt::format("{:08x}", keyed_hash(std::bit_cast<replica::Secret>(key.bytes), 0))),
      port_(config.service, port_options(config)),
      memory_([] { return config::machine_memory(); }),
      link_(config, broker(), doorbell()) {
  if (config.storage.is_on()) ring_thread_.emplace(config.storage.folder, key.bytes, doorbell());
}

// Restarting a machine's network makes a VLAN or a bond anew, and may delete an overlay.
void RealEnvironment::keep_interface() const {
  const std::string& name = config_.service.interface;
  if (!config_.overlay.routers.empty() && if_nametoindex(name.c_str()) == 0)
    io::join_overlay(name, config_.overlay);
  const size_t old_mtu = port_.mtu();
  if (port_.follow_interface())
    spdlog::info("The interface {} was made anew, and is in use again.", name);
  if (port_.mtu() != old_mtu)
    spdlog::info("The MTU of {} is now {}, and segments are cut to fit it.", name, port_.mtu());
}

void RealEnvironment::drop_image() {
  if (journals_) journals_->leave_shadow();
  image_.reset();
  journals_.reset();
}

void RealEnvironment::start_guest() {
  link_.end_feed();
  guests_.end_deploy();
  drop_image();
  const auto start = [&] {
    launch::GuestProcess::Options options = guest_options(config_, port_.mtu());
    options.may_lack_folder = has_fallen_back_ && !permit();
    guests_.start(std::move(options));
  };
  try {
    start();
  } catch (const Error& error) {
    if (!fall_back_on_placeholder()) throw;
    spdlog::warn(error.what());
    start();
  }
}

// A service that has started names its own release, which this machine then finds among its kept
// files, or is sent. Any guest will do until then.
bool RealEnvironment::fall_back_on_placeholder() {
  if (config_.in_fleet() || permit() || guests_.release() == placeholder_release()) return false;
  if (kept_record().empty() && !service_has_started(config_, upkeep().credentials())) return false;
  spdlog::warn(
      "{} cannot be loaded from this machine's disk, so the service's own copies will be used.",
      guests_.release().command.empty() ? "The server" : guests_.release().command.front());
  guests_.choose_placeholder();
  has_fallen_back_ = true;
  return true;
}

bool RealEnvironment::start_guest_on_files() {
  take_point(disk::Occasion::kRestart);
  drop_image();
  discard_shadow();
  const RestartChoices choices = restart_watch_.choices();
  if (!choices.drops_store && !guest().runtime().keeps_store_in_restart) {
    spdlog::warn(kRestartWouldDropStore);
    start_guest();
    return false;
  }
  const Descriptor files = guest().hand_over_files();
  launch::GuestProcess::Options options = guest_options(config_, port_.mtu());
  options.last_files_fd = files.get();
  options.last_volumes = guest().volume_paths();
  options.drops_store = choices.drops_store;
  if (choices.as_configured) guests_.set_release(release_as_configured(config_));
  // A machine that was sent a release's files has only its copies.
  const replica::Release& release = guests_.release();
  std::error_code ignored;
  if (release.id == 0 || choices.as_configured ||
      std::filesystem::exists(release.command.front(), ignored))
    origin().choose("");
  try {
    guests_.start(std::move(options));
    return true;
  } catch (const Error& error) {
    spdlog::warn(error.what());
    start_guest();
    return false;
  }
}

void RealEnvironment::prepare_next_guest(const replica::NextGuest& next) {
  guests_.prepare(next, guest_options(config_, port_.mtu()), upkeep().credentials(),
                  image_.has_value());
}

// The shadow is frozen, so the store has nothing of the old server's end.
void RealEnvironment::pass_to_heir() {
  take_point(disk::Occasion::kDeploy);
  guests_.pass_to_heir();
}

void RealEnvironment::take_up_next_guest() {
  take_point(disk::Occasion::kDeploy);
  link_.stop_feed();
  guests_.take_up_next(image_ ? &*image_ : nullptr, link_.carries_image());
}

dirty::TrackedImage& RealEnvironment::image() {
  if (image_) return *image_;
  preloader_.reset();
  image_.emplace(guest(), shadow_.bytes(), config_.checkpoint.tracking);
  if (config_.checkpoint.patch_stores) {
    // A trial is too slow for any store to be frequent, and should try as many as it can.
    image_->patch_stores(config_.checkpoint.verify ? dirty::Patching::kAllStores
                                                   : dirty::Patching::kFrequentStores);
  }
  journals_.emplace(keeping(), *image_);
  return *image_;
}

dirty::TrackedImage& RealEnvironment::joiners_image() {
  const std::unique_ptr<Preloader> preloader = std::move(preloader_);
  if (!preloader) return image();
  preloader->stop();
  dirty::TrackedImage& made = image();
  preloader->hand_over(*journals_.value().own());
  return made;
}

void RealEnvironment::start_image(Role role, uint64_t epoch) {
  // Its guest is now known to be like the service's. A fleet has other services: see FleetFiles.
  if (role == Role::kReceiver && !config_.in_fleet()) origin().prune();
  uses_shadow_ = true;
  link_.start_image(std::bind_front(role == Role::kReceiver ? &RealEnvironment::joiners_image
                                                            : &RealEnvironment::image,
                                    this),
                    role, epoch);
}

void RealEnvironment::start_image_alone(Role role, const std::optional<store::LoadPlan>& plan) {
  if (link_.carries_image()) return;
  uses_shadow_ = true;
  link_.start_image_alone(
      std::bind_front(&RealEnvironment::image, this), role,
      [this]() -> store::Journals& { return journals_.value(); }, plan);
}

void RealEnvironment::load(const std::optional<store::LoadPlan>& plan) {
  start_image_alone(Role::kLoader, plan);
  guest().note_loading_from_store();
}

// A shadow that has been used is at least as good already.
void RealEnvironment::preload_shadow() {
  if (!image_ && !std::exchange(uses_shadow_, true))
    preloader_ = std::make_unique<Preloader>(store(), shadow_.bytes(), config_.machine.spin);
}

const store::Status& RealEnvironment::store_status() {
  if (const uint64_t changes = store().changes(); std::exchange(store_changes_, changes) != changes)
    store_status_ = store().status();
  return store_status_;
}

void RealEnvironment::give_up_shadow() {
  if (guests_.is_frozen()) return;  // it is the way back
  uses_shadow_ = false;
  link_.stop_image();
  link_.end_feed();
  image_ ? image_->discard_shadow() : discard_shadow();
  if (journals_) journals_->forget_shadow();
}

bool RealEnvironment::guest_has_room(size_t records, size_t bytes) {
  return guest().input().has_room(records * kRingRecordOverhead + bytes);
}

// This fails only if the guest has lied about its place in the ring, and then only it suffers.
void RealEnvironment::write_to_guest(std::initializer_list<Bytes> record) {
  guest().input().write(record);
}

bool RealEnvironment::has_room_for_frames() {
  return !port_.is_backed_up() && port_.has_send_room(replica::tuning::kSendRoomBytes);
}

void RealEnvironment::hang_up() {
  link_.hang_up();
  if (image_ && !image_->leftovers()) image_->stop_tracking();
}

void RealEnvironment::discard_shadow() {
  if (image_) return;
  preloader_.reset();
  keeping().forget_left_shadow();
  or_throw(madvise(shadow_.bytes().data(), shadow_.bytes().size(), MADV_DONTNEED),
           "clear the shadow");
}

// A fleet's machine may have one for another service.
std::optional<uint64_t> RealEnvironment::permit() {
  const std::optional<Permit> permit = read_permit(config_);
  if (!permit || permit->service != config_.service.name) return std::nullopt;
  return permit->lineage;
}

bool RealEnvironment::may_start_empty(uint64_t lineage) {
  if (permit() != lineage) return false;
  refuse_hidden_volumes(config_, read_permit(config_).value_or(Permit{}));
  note_new_volumes(config_, volumes_at(config_.guest.volumes), {}, true);
  return true;
}

void RealEnvironment::started_empty() { forget_permit(config_); }

void RealEnvironment::keep_record(const std::string& text) {
  if (keeps_records_) kept_record_.keep(text);
}

void RealEnvironment::seed_guest() {
  launch::Secret seed;
  random_bytes(seed);
  guest().set_secret(seed);
  explicit_bzero(seed.data(), seed.size());
}

}  // namespace abreast::daemon
