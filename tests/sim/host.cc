#include "sim/host.h"

#include "protocol/wire/ethernet.h"
#include "sim/arbiter.h"
#include "sim/oracle.h"
#include "sim/replays.h"

namespace abreast::sim {

constexpr size_t kHalfOfPort = 24;  // frames: few, so that some have to wait in the node
constexpr size_t kMaxUnreadFrames = 256;
constexpr Duration kLongestWakeUp = 40us;
constexpr Duration kSlowestBatch = 20ms;
constexpr Duration kStopIsNoticedAfter = 600ms;

static bool is_for_shared_mac(Bytes frame) {
  return wire::parse_frame(frame).value_or(wire::Frame{}).destination == kSharedMac;
}

Host::Host(World& world, size_t index)
    : world_(world),
      index_(index),
      settings_(world.scenario.settings),
      alarm_(world.scheduler.add_alarm([this] { go_round(); })),
      guest_alarm_(world.scheduler.add_alarm([this] { step_guest(); })),
      may_start_empty_(index == 0) {
  settings_.name = settings_.link_address = std::string(1, static_cast<char>('a' + index));
  settings_.mac = {2, 0, 0, 0, 0, static_cast<uint8_t>(index)};
  settings_.runs_guest = index < world.scenario.machines;
  if (world.scenario.has_keeper && settings_.runs_guest)
    settings_.seat_addresses = {std::string(1, static_cast<char>('a' + world.scenario.machines))};
}

bool Host::is(const replica::Member& member) const {
  return running() && member.name == name() && member.incarnation == process_->incarnation;
}

bool Host::is_in(const replica::Record& record) const {
  return is(record.primary) || (record.backup && is(*record.backup)) ||
         (record.standby && is(record.standby.value()));
}

const GuestMemory* Host::state() const {
  if (!running() || !process_->has_state || (process_->guest_killed && !process_->has_heir))
    return nullptr;
  return &memory();
}

const GuestMemory* Host::believed_state() const {
  return running() && process_->has_state ? &memory() : nullptr;
}

const GuestMemory& Host::memory() const {
  if (process_->before_trial) return *process_->before_trial;
  const GuestMemory* coming = process_->copier ? process_->copier->installing() : nullptr;
  return coming != nullptr ? *coming : process_->guest->memory();
}

bool Host::has_connection(wire::Incarnation incarnation) const {
  return state() != nullptr && std::ranges::count(state()->connections, incarnation,
                                                  &GuestMemory::Connection::incarnation) != 0;
}

Time Host::clock() const {
  auto elapsed = world_.now().time_since_epoch() * clock_rate_;
  return Time(clock_offset_ + std::chrono::duration_cast<Duration>(elapsed));
}

Time Host::when_clock_shows(Time time) const {
  auto wait = (std::max(time, clock()) - clock()) / clock_rate_;
  return world_.now() + std::chrono::duration_cast<Duration>(wait);
}

void Host::start() {
  if (running()) return;
  world_.trace("{} starts", name());
  Random& random = world_.random;
  clock_offset_ = random.up_to(random.one_of<Duration>({1s, 1000h}));
  clock_rate_ = 1 + random.one_of({-1.0, -0.01, 0.0, 0.01, 1.0}) * kMaxDriftPercent / 100;
  set_wall_clock();
  guest_paused_until_ = {};
  last_word_.clear();
  process_ = std::make_shared<Process>();
  if (settings_.stores) disk_.start();
  keeping_.start();
  process_->node.emplace(*this, settings_, clock());
  wake_by(world_.now());
}

// Each machine is wrong in its own way.
void Host::set_wall_clock() {
  Random& random = world_.random;
  Duration error = random.up_to(random.one_of<Duration>({100ms, 2h, 24h}));
  wall_.lead = 500'000h + world_.now().time_since_epoch() + error - clock().time_since_epoch();
}

void Host::crash(bool closes_connections) {
  if (!settings_.stores && running()) world_.oracle->holders().before_loss(*this);
  world_.twin_mended_at.at(index_) = {};  // its next process has yet to meet a request
  if (!closes_connections) disk_.lose_power();
  if (!running()) return;
  process_->dead = true;
  disk_.stop();
  keeping_.stop();
  for (const std::shared_ptr<Link>& link : {process_->link, process_->feed_link}) {
    if (!link) continue;
    if (!closes_connections || world_.random.percent(50)) link->lose_in_flight(index_);
    if (closes_connections) link->close(index_);
  }
}

void Host::wipe_disk() {
  if (settings_.stores) world_.oracle->holders().before_loss(*this);
  // Two machines that lose their disks may take a build with them.
  if (world_.oracle->holders().machines_robbed() <= 1) kept_releases_.clear();
  disk_.wipe();
}

void Host::put_disk_back() {
  if (!disk_.has_copy()) return;
  world_.oracle->holders().before_putting_back(*this);
  disk_.roll_back();
}

void Host::pause(Duration length, bool with_guest) {
  if (!running()) return;
  process_->paused_until = std::max(process_->paused_until, world_.now() + length);
  if (with_guest) guest_paused_until_ = process_->paused_until;
  if (with_guest && length.count() % 2 == 0) process_->kernel_paused_until = process_->paused_until;
  wake_by(process_->paused_until);
}

void Host::kill_guest(replica::Death death) {
  if (!running() || !runs_guest() || process_->guest_killed) return;
  if (!settings_.stores) world_.oracle->holders().before_loss(*this);
  process_->guest_killed = true;
  // The news takes a moment, during which the replica goes on as if it had a guest.
  auto tell = [this, death, post = mailbox(), incarnation = process_->incarnation] {
    post([this, death, incarnation] {
      if (process_->incarnation == incarnation && process_->guest_killed)
        process_->node->on_guest_lost("was killed", death);
    });
  };
  world_.scheduler.after(world_.random.up_to(3ms), tell);
}

void Host::hang_guest_until(Time time) {
  if (!running() || !runs_guest() || !process_->guest->has_started()) return;
  process_->guest->hang_until(time);
  watch_guest();
  // A backup's image thread finds such a guest stopped.
  if (time < world_.now() + kStopIsNoticedAfter) return;
  auto tell = [this, post = mailbox(), incarnation = process_->incarnation] {
    post([this, incarnation] {
      if (process_->incarnation == incarnation && follows())
        process_->node->on_image(replica::ImageEvent::kGuestStopped, 0);
    });
  };
  world_.scheduler.after(kStopIsNoticedAfter, tell);
}

// As when something on the path resets the connections: the other end may hear of it much later.
void Host::reset_link() {
  if (!running() || !process_->link) return;
  size_t peer = process_->link->peer_of(index_);
  process_->link->lose_in_flight(peer);
  process_->link->close(peer);
}

void Host::restore_record(bool confirmed) {
  if (running()) mailbox()([this, confirmed] { process_->node->restore_record(confirmed); });
}

void Host::ask_for_switchover() {
  if (!running()) return;
  mailbox()([this] {
    if (!process_->node->request_switchover()) world_.reached(Step::kSwitchoverAsked, *this);
  });
}

void Host::stop() {
  if (!running()) return;
  process_->stopping = true;
  mailbox()([this] { process_->node->leave(); });
}

void Host::deliver(Buffer frame) {
  if (!running() || !runs_guest() || process_->frames.size() >= kMaxUnreadFrames) return;
  if (!process_->hears_shared_mac && is_for_shared_mac(frame)) return;
  process_->frames.emplace_back(std::move(frame), clock());
  wake_by(world_.now() + world_.random.up_to(kLongestWakeUp));
}

std::function<void(Scheduler::Action)> Host::mailbox() {
  return [this, weak = std::weak_ptr(process_)](Scheduler::Action event) {
    if (auto process = weak.lock()) process->news.push_back(std::move(event));
    wake_by(world_.now());
  };
}

void Host::act(Scheduler::Action action) {
  if (!running()) return;
  if (process_->paused_until > world_.now()) return process_->put_off.push_back(std::move(action));
  action();
}

void Host::step_guest() {
  if (!running() || process_->guest_killed) return;
  Time due = std::max(process_->guest->next_step(), guest_paused_until_);
  if (due > world_.now()) return guest_alarm_.ring_by(due);
  process_->guest->step();
  if (settings_.logs_input && running() && !follows() && process_->link)
    disk_.log().note_image(process_->guest->memory());
  if (world_.slow_guests.at(index_) > 0) {
    guest_paused_until_ = world_.now() + world_.random.up_to(kSlowestBatch);
  }
  watch_guest();
  wake_by(world_.now() + world_.random.up_to(kLongestWakeUp));
}

void Host::go_round() {
  if (!running()) return;
  Process& process = *process_;
  if (process.paused_until > world_.now()) return wake_by(process.paused_until);
  for (Scheduler::Action& action : std::exchange(process.put_off, {})) act(std::move(action));

  replica::Node& node = *process.node;
  node.set_time(clock());
  while (!process.news.empty() && running()) {
    Scheduler::Action event = std::move(process.news.front());
    process.news.pop_front();
    event();
  }
  bool guest_first = world_.random.percent(50);
  if (guest_first) read_guest();
  read_link();
  if (!guest_first) read_guest();
  run_copier();
  run_feeder();
  read_frames();
  if (!running()) return;
  if (node.may_end()) {
    world_.oracle->before_stopping(*this);
    return fail("Stopped.");
  }
  Time next = when_clock_shows(node.advance());
  if (running()) watch_deploy();
  if (process.is_overhearing && process.changed_role) notice_takeover();
  if (!process.frames.empty() && node.reads_frames()) next = world_.now();
  next = std::min(next, next_work());
  wake_by(std::max(next, world_.now()) + world_.random.between(1us, kLongestWakeUp));
}

void Host::notice_takeover() {
  process_->changed_role = false;
  const replica::Status now = status();
  if (now.role != "primary") return;
  process_->is_overhearing = false;
  uint64_t before = std::exchange(process_->replayed, now.replayed_segments);
  world_.replays->on_takeover(index_, now.replayed_segments - before);
}

void Host::read_frames() {
  Process& process = *process_;
  replica::Node& node = *process.node;
  auto must_read = [&] { return node.reads_frames() || process.frames.size() > kHalfOfPort; };
  for (; !process.frames.empty() && running() && must_read(); process.frames.pop_front()) {
    const auto& [frame, arrived_at] = process.frames.front();
    process.forwarding = !follows();  // segments that waited for an answer to ARP
    if (is_for_shared_mac(frame) && status().role != "primary") {
      process.is_overhearing = true;
      world_.replays->on_heard(
          index_, frame, world_.now() - (clock() - arrived_at),
          process.has_state && !(world_.oracle->standby() == this && status().role == "joining"));
    }
    process.reads_frame = true;
    node.on_frame(frame, false, clock() - arrived_at);
    process.forwarding = process.reads_frame = false;
  }
  // No load here comes near the bounds on input in flight.
  bool left_unread =
      !process.frames.empty() && clock() > process.frames.front().second + kClearlyPutOff;
  if (left_unread && status().is_protected) world_.reached(Rung::kInputPushedBack);
}

void Host::read_guest() {
  // Sometimes it is caught in the middle of a batch.
  while (running() && runs_guest() && !process_->guest->output().empty() &&
         !world_.random.percent(3)) {
    Buffer record = std::move(process_->guest->output().front());
    process_->guest->output().pop_front();
    process_->node->on_guest_record(record);
  }
}

bool Host::control_has_ended() const { return !process_->link || process_->control_has_ended; }

Time Host::next_due(Lane lane) const {
  const Process& process = *process_;
  if (!running() || control_has_ended() || (process.link_down && lane != Lane::kControl))
    return kNever;
  if (lane == Lane::kImage && !(process.copier && process.copier->has_link())) return kNever;
  return process.link->next_due(index_, lane);
}

Time Host::next_work() const {
  if (runs_guest() && !process_->guest->output().empty()) return world_.now();
  Time next = process_->copier && !copier_is_starved() ? process_->copier->next_step() : kNever;
  for (Lane lane : kLanes) next = std::min(next, next_due(lane));
  if (!process_->feeder) return next;
  next = std::min(
      {next, process_->feeder->next_step(), process_->feed_link->next_due(index_, Lane::kImage)});
  return next;
}

void Host::read_link() {
  Process& process = *process_;
  size_t first = world_.random.below(kLanes.size());
  for (size_t turn = 0; turn < kLanes.size(); ++turn) {
    Lane lane = kLanes.at((first + turn) % kLanes.size());
    while (next_due(lane) <= world_.now()) {
      Parcel parcel = process.link->take(index_, lane);
      if (parcel.ends_link) {
        process.control_has_ended = lane == Lane::kControl;
        if (std::exchange(process.link_down, true)) continue;
        process.link->closed_on_primary |= !follows();
        process.node->on_link_down("it was closed");
      } else if (lane == Lane::kImage) {
        if (process.copier->sender() == nullptr)
          world_.reached(process.is_fed ? Step::kFeedApplied : Step::kDeltaApplied, *this);
        process.copier->deliver(std::move(parcel));
      } else {
        if (parcel.asks_for_checkpoint)
          process.checkpoint_asked_at = std::min(process.checkpoint_asked_at, world_.now());
        if (parcel.confirms) {
          process.last_checkpoint_took = world_.now() - process.cut_at;
          process.checkpoint_asked_at = kNever;
          world_.reached(Step::kConfirmHeard, *this);
        }
        process.forwarding = parcel.detours;
        process.node->on_message(parcel.bytes);
        process.forwarding = false;
      }
    }
  }
}

bool Host::copier_is_starved() const { return world_.starved_copiers.at(index_) > 0; }

void Host::run_copier() {
  std::optional<Copier>& copier = process_->copier;
  while (running() && copier && !copier_is_starved() && copier->next_step() <= world_.now()) {
    copier->step();
    while (auto news = copier ? copier->take_news() : std::nullopt) report(*news);
  }
}

void Host::run_feeder() {
  Process& process = *process_;
  while (running() && process.feeder &&
         process.feed_link->next_due(index_, Lane::kImage) <= world_.now()) {
    Parcel parcel = process.feed_link->take(index_, Lane::kImage);
    parcel.ends_link ? end_feed() : process.feeder->deliver(std::move(parcel));
  }
  while (running() && process.feeder && process.feeder->next_step() <= world_.now()) {
    const std::optional<std::string> failure = process.feeder->step();
    if (!failure) continue;
    world_.require(*failure == "it was silent", "contract: {}'s spare: {}", name(), *failure);
    end_feed();
  }
}

void Host::report(const checkpoint::ImageNews& news) {
  if (news.failure && process_->copier->loads() && process_->plan) {
    world_.count("loads from a keeper that failed");
    return process_->node->on_link_down(*news.failure);
  }
  // No fault here garbles a message, so a refusal is a mistake in the protocol.
  if (news.failure) return world_.require(false, "contract: {}'s peer: {}", name(), *news.failure);
  using replica::ImageEvent;
  if (process_->copier->loads()) on_loaded();
  if (news.event == ImageEvent::kReadyToCut) world_.reached(Step::kReadyToCut, *this);
  if (news.event == ImageEvent::kCaptured) world_.reached(Step::kCaptured, *this);
  if (news.event == ImageEvent::kArrived) world_.reached(Step::kArrived, *this);
  if (news.event == ImageEvent::kInstalled) process_->is_unchecked = false;
  if (news.event == ImageEvent::kInstalled) world_.reached(Step::kInstalled, *this);
  if (news.event == ImageEvent::kCopyAdvanced) world_.reached(Step::kCopyAdvanced, *this);
  if (news.event == ImageEvent::kJoinerIsWarm)
    world_.count(peer().has_caught_up() ? "resyncs of a warm standby" : "resyncs of a warm spare");
  process_->node->on_image(news.event, news.checkpoint);
}

}  // namespace abreast::sim
