#include "sim/copier.h"

#include "memory/delta.h"

namespace abreast::sim {
namespace {

using replica::ImageEvent;

MutableBytes bytes_in(GuestMemory& memory) {
  return {reinterpret_cast<uint8_t*>(&memory), sizeof memory};
}

}  // namespace

Copier::Copier(World& world, Guest& guest, std::function<void(Parcel)> send)
    : world_(world),
      guest_(guest),
      send_(std::move(send)),
      image_{bytes_in(guest.memory()), bytes_in(*shadow_)},
      restorer_(image_),
      longest_rest_(world.random.one_of<Duration>({30ms, 300ms})),
      round_at_(world.now()) {
  guest.mark_all_dirty();
}

void Copier::turn(std::function<void(Parcel)> send) {
  world_.require(
      task_ == Task::kNone && guest_.parked() && std::ranges::equal(image_.live, image_.shadow),
      "contract: an image was turned while it was busy, or unlike its shadow");
  send_ = send_ ? nullptr : std::move(send);
}

void Copier::plan(Task task) {
  world_.require(task_ == Task::kNone, "contract: the image was asked for two things at once");
  task_ = task;
  task_at_ = world_.now() + world_.random.up_to(world_.scenario.copy_time);
}

std::optional<Copier::Event> Copier::step() {
  if (round_at_ < task_at_) {
    round_at_ = world_.now() + world_.random.up_to(longest_rest_);
    if (send_) {
      send_dirty_pages();
    } else {
      review();
    }
    return std::nullopt;
  }
  task_at_ = kNever;
  switch (std::exchange(task_, Task::kNone)) {
    case Task::kPrepare:
      if (world_.random.percent(70)) send_dirty_pages();
      return Event{ImageEvent::kReadyToCut, 0};
    case Task::kCapture: {
      send_dirty_pages();
      auto image = std::make_shared<GuestMemory>();
      std::ranges::copy(image_.live, bytes_in(*image).begin());
      send_({.ends_checkpoint = checkpoint_, .image_at_cut = std::move(image)});
      plan(Task::kReportCapture);
      return std::nullopt;
    }
    case Task::kReportCapture:
      return Event{ImageEvent::kCaptured, checkpoint_};
    default:
      finish_install();
      return Event{ImageEvent::kInstalled, checkpoint_};
  }
}

void Copier::capture(uint64_t checkpoint) {
  world_.require(guest_.parked(), "contract: a running guest was captured");
  checkpoint_ = checkpoint;
  plan(Task::kCapture);
}

// In several parcels, so that a fault can fall between them.
void Copier::send_dirty_pages() {
  std::vector<memory::PageNumber> dirty = guest_.take_dirty();
  for (memory::Pages rest(dirty); !rest.empty();) {
    size_t count = 1 + world_.random.below(rest.size());
    Buffer delta;
    memory::append_delta(image_, rest.first(count), delta);
    if (!delta.empty()) send_({.bytes = std::move(delta)});
    rest = rest.subspan(count);
  }
}

std::optional<Copier::Event> Copier::take(const Parcel& parcel) {
  world_.require(restorer_.apply({parcel.bytes}), "contract: a delta was malformed");
  if (parcel.ends_checkpoint == 0) return std::nullopt;
  checkpoint_ = parcel.ends_checkpoint;
  image_at_cut_ = parcel.image_at_cut;
  return Event{ImageEvent::kArrived, checkpoint_};
}

void Copier::review() { restorer_.review(guest_.take_dirty()); }

void Copier::install() {
  world_.require(guest_.parked() && image_at_cut_,
                 "contract: a checkpoint was installed in a running guest, or before it was whole");
  plan(Task::kInstall);
}

const GuestMemory* Copier::installing() const {
  return task_ == Task::kInstall ? shadow_.get() : nullptr;
}

void Copier::finish_install() {
  review();
  restorer_.install();
  world_.require(image_at_cut_ &&
                     std::memcmp(image_.live.data(), image_at_cut_.get(), image_.live.size()) == 0,
                 "image: after checkpoint {} the backup is not the primary's twin", checkpoint_);
  image_at_cut_.reset();
}

}  // namespace abreast::sim
