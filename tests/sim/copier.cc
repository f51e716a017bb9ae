#include "sim/copier.h"

namespace abreast::sim {

using checkpoint::ImageReceiver;
using checkpoint::ImageSender;

constexpr Duration kLongestWaitForRoom = 50us;

Copier::Copier(World& world, Guest& guest, Tracker& tracker, Role role, uint64_t epoch,
               std::function<void(Parcel)> send)
    : world_(world), guest_(guest), tracker_(tracker), link_(world, guest, std::move(send)) {
  start(role, epoch, false);
}

Copier::Copier(World& world, Guest& guest, Tracker& tracker, store::Journals& journals,
               const std::optional<store::LoadPlan>& plan)
    : world_(world),
      guest_(guest),
      tracker_(tracker),
      link_(world, guest, {}),
      step_at_(world.now()) {
  world.require(guest.parked(), "contract: a checkpoint was loaded into a running guest");
  loader_.emplace(checkpoint::ImageEndpoint::Setup{tracker, no_link_, *this, 0}, journals, plan);
}

void Copier::switch_over(uint64_t epoch) {
  checkpoint::Image image = tracker_.image();
  world_.require(guest_.parked() && std::ranges::equal(image.live, image.shadow),
                 "contract: an image changed sides while its guest ran, or was unlike its shadow");
  start(sender_ ? Role::kReceiver : Role::kSender, epoch, true);
}

void Copier::start(Role role, uint64_t epoch, bool switched_over) {
  sender_.reset();
  receiver_.reset();
  has_link_ = role != Role::kSaver;
  checkpoint::ImageLink& link = has_link_ ? static_cast<checkpoint::ImageLink&>(link_) : no_link_;
  checkpoint::ImageEndpoint::Setup setup{tracker_, link, *this, epoch, switched_over};
  if (role != Role::kReceiver) {
    checkpoint::PageHashKey key{};
    copy_bytes(bytes_of(world_.random.next()), key.data());
    sender_.emplace(setup, key, world_.random.next(), world_.random.percent(10));
  } else {
    receiver_.emplace(setup, world_.scenario.settings.mode == replica::Mode::kLockstep,
                      static_cast<ProofChecker*>(this));
  }
  states_counted_ = 0;
  step_at_ = world_.now();
}

checkpoint::ImageEndpoint& Copier::endpoint() {
  if (loader_) return *loader_;
  if (sender_) return *sender_;
  return receiver_.value();
}

void Copier::step() {
  const Time now = world_.now();
  const auto wait = endpoint().step(now);
  if (has_link_) count_state();
  step_at_ = std::max(now, wait.until);
  waits_for_message_ = wait.for_message;
  if (link_.is_readable(waits_for_message_)) step_at_ = now;
  if (wait.for_room && link_.unsent_bytes() > 0) {
    step_at_ = std::min(step_at_, now + world_.random.up_to(kLongestWaitForRoom));
  }
  if (step_at_ > now) ++rests_;
  // The guest can run, and a fault can fall, between any two steps.
  if (world_.random.percent(25)) {
    busy_until_ = now + world_.random.up_to(world_.scenario.copy_time / 4);
  }
}

checkpoint::Effort Copier::effort() const {
  checkpoint::Effort effort = sender_ ? sender_->effort() : checkpoint::Effort{};
  effort.rests = rests_;
  return effort;
}

// Once for each sender or receiver that reaches it.
void Copier::count_state() {
  const int state =
      sender_ ? static_cast<int>(sender_->state()) : static_cast<int>(receiver_.value().state());
  if ((std::exchange(states_counted_, states_counted_ | 1U << state) >> state & 1) != 0) return;
  if (sender_ && sender_->state() == ImageSender::State::kProving) world_.count("images proved");
  if (sender_ && sender_->state() == ImageSender::State::kStaged)
    world_.count("links whose checkpoints were compared beside a running guest");
  if (receiver_ && receiver_->state() == ImageReceiver::State::kAwaitingAncestor) {
    world_.count("standbys that offered their shadow as they rejoined");
  }
  if (receiver_ && receiver_->state() == ImageReceiver::State::kAwaitingGuest) {
    world_.count("links whose page hashes waited for the backup's guest");
  }
  if (receiver_ && receiver_->state() == ImageReceiver::State::kAwaitingParts) {
    world_.count("links whose deltas waited for a parallel stream");
  }
  if (receiver_ && receiver_->state() == ImageReceiver::State::kAwaitingPages) {
    world_.count("links whose checkpoints waited for missed pages");
  }
}

// It is woken only by what it said that it waits for, so a wait that is missing shows.
void Copier::deliver(Parcel parcel) {
  link_.deliver(std::move(parcel));
  if (link_.is_readable(waits_for_message_)) step_at_ = world_.now();
}

void Copier::on_order() {
  step_at_ = world_.now();
  busy_until_ = world_.now() + world_.random.up_to(world_.scenario.copy_time / 2);
}

void Copier::prepare_cut() {
  sender_.value().prepare_cut();
  on_order();
}

void Copier::capture(uint64_t checkpoint) {
  world_.require(guest_.parked(), "contract: a running guest was captured");
  link_.on_capture();
  sender_.value().capture(checkpoint);
  on_order();
}

void Copier::save() {
  world_.require(guest_.parked(), "contract: a running guest was saved");
  sender_.value().save();
  on_order();
}

void Copier::review() {
  receiver_.value().review();
  step_at_ = world_.now();
}

void Copier::install() {
  world_.require(guest_.parked(), "contract: a checkpoint was installed in a running guest");
  receiver_.value().install();
  on_order();
}

void Copier::keep_aside() {
  if (!guest_.parked()) world_.count("checkpoints that reached a disk beside a running twin");
  receiver_.value().keep_aside();
  on_order();
}

void Copier::rewind() {
  world_.require(guest_.parked(), "contract: a running guest was rewound");
  world_.count("replays that were tried again");
  guest_.change_habits();
  loader_.value().rewind();
  on_order();
}

const GuestMemory* Copier::installing() const {
  bool ordered = receiver_ && receiver_->state() == ImageReceiver::State::kInstalling;
  return ordered ? &tracker_.shadow() : nullptr;
}

// The shares are done in any order, as threads might.
void Copier::run(size_t /*pages*/, const std::function<void(checkpoint::Share)>& job) {
  if (world_.random.percent(80)) return job({});
  const size_t first = world_.random.below(kMaxWorkers);
  for (size_t turn = 0; turn < kMaxWorkers; ++turn)
    job({(first + turn) % kMaxWorkers, kMaxWorkers});
}

bool Copier::take(uint64_t first_page, Bytes pages) {
  proof_.resize(sizeof(GuestMemory));
  copy_bytes(pages, &proof_.at(first_page * checkpoint::kPageBytes));
  return true;
}

void Copier::judge(uint64_t checkpoint, bool is_installed) {
  const Bytes live = is_installed ? tracker_.image().live : tracker_.image().shadow;
  const GuestMemory* at_cut = link_.image_at_cut();
  world_.require(at_cut != nullptr && std::memcmp(live.data(), at_cut, live.size()) == 0,
                 "image: after checkpoint {} the backup is not the primary's twin", checkpoint);
  world_.require(proof_.empty() || std::ranges::equal(live, proof_),
                 "image: the proof of checkpoint {} is not the primary's image", checkpoint);
  proof_.clear();
}

}  // namespace abreast::sim
