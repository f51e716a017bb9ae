#include "sim/arbiter.h"
#include "sim/host.h"
#include "sim/network.h"
#include "sim/oracle.h"
#include "sim/overload.h"
#include "sim/replays.h"
#include "sim/restarts.h"

namespace abreast::sim {

constexpr Duration kDialTimeout = 300ms;
constexpr Duration kRestartAfterFailing = 200ms;

void Host::start_guest() {
  world_.oracle->before_discarding_state(*this);
  // Until it heard of the kill it took checkpoints, and the primary may yet send what it released.
  if (process_->guest_killed && !settings_.stores) world_.oracle->holders().before_loss(*this);
  replace_guest();
  // A replica draws its incarnation just before it starts a guest.
  process_->incarnation = last_random_;
}

bool Host::start_guest_on_files() {
  const auto books = std::make_unique<Books>(memory().books);
  replace_guest();
  discard_shadow();
  process_->has_state = true;
  process_->guest->memory().books = *books;
  process_->guest->memory().server = world_.restarts->start_server(*this);
  return true;
}

void Host::replace_guest() {
  end_feed();
  process_->copier.reset();
  if (process_->journals) process_->journals->leave_shadow();
  if (process_->tracker && !settings_.stores)
    process_->left_shadow = process_->tracker->leave_shadow();
  process_->journals.reset();
  process_->tracker.reset();
  process_->guest.emplace(world_, *this);
  process_->has_state = process_->is_unchecked = process_->guest_killed = false;
  process_->last_batch = 0;
  process_->before_trial.reset();
  process_->has_heir = false;
  discard_next_guest();
  process_->is_overhearing = process_->owes_word_of_switchover = false;
  world_.replays->on_new_guest(index_);
  process_->is_reverted = false;
  watch_guest();
}

void Host::seed_guest() {
  process_->has_state = true;
  if (has_just_drawn_secret_ && world_.oracle->record().reason == replica::kRestartedReason)
    world_.count("revived states on whose files the server was started anew");
  // A server that is only started anew keeps the secret, and one that is revived draws another.
  if (server() == 0 || has_just_drawn_secret_) world_.oracle->on_founding(last_secret_);
}

void Host::resume_guest() {
  // A slow guest may first park at a cut from before the deploy's own.
  const bool is_at_last_cut = process_->guest->memory().finished_batch == process_->last_batch;
  if (process_->tracker && process_->tracker->is_frozen && !process_->before_trial &&
      is_at_last_cut)
    note_trial();
  process_->guest->resume();
  watch_guest();
}

bool Host::guest_has_room(size_t records, size_t /*bytes*/) {
  return process_->guest->has_room(records);
}

void Host::write_to_guest(std::initializer_list<Bytes> record) {
  process_->guest->write(record);
  if (settings_.shared_mac && record.size() > 1) {
    Buffer packet;
    for (Bytes part : std::span(record).subspan(1)) append(packet, part);
    world_.replays->on_given_to_guest(index_, packet);
  }
  auto batch = Reader(*record.begin()).take<wire::Batch>();
  if (!batch || batch->kind != wire::RecordKind::kBatch) return;
  uint64_t last = std::exchange(process_->last_batch, batch->number);
  if (last != 0 && batch->number > last + 1)
    world_.count("skips of input that a checkpoint covered");
  // A standby only parks its guest. A fault at the cut may end the process, and its role with it.
  const bool owes_word =
      std::exchange(process_->owes_word_of_switchover, false) && status().role != "standby";
  if ((batch->flags & wire::Batch::kCut) != 0) {
    process_->cut_at = world_.now();
    process_->cut_told_of_backup = batch->file_answer.has_backup;
    world_.reached(Step::kCutIssued, *this);
  }
  world_.require((batch->flags & wire::Batch::kMirrored) == 0 || batch->file_answer.has_backup,
                 "contract: a guest was not told of its backup");
  constexpr uint8_t kNewPrimary =
      wire::Batch::kSwitchedOver | wire::Batch::kResend | wire::Batch::kRevived;
  world_.require(!owes_word || (batch->flags & kNewPrimary) != 0,
                 "contract: a guest was not told of a switchover");
  if ((batch->flags & wire::Batch::kRevived) != 0) {
    process_->is_reverted = false;
    world_.oracle->on_revival();
  }
  if ((batch->flags & wire::Batch::kResend) == 0) return;
  bool backup_releases = process_->term == kNoTerm && process_->link;
  world_.oracle->on_resend(backup_releases ? process_->link->backups_term : process_->term);
  world_.reached(Step::kResending, *this);
}

void Host::publish_to_guest() {
  process_->guest->publish();
  watch_guest();
}

void Host::speak_until(Time deadline) {
  bool had_lease = clock() < std::exchange(process_->speaks_until, deadline);
  if (had_lease || clock() >= deadline) return;
  process_->lease_regained_at = world_.now();
  world_.oracle->on_lease_regained(term());
}

// A sample of clients makes too few frames for a pace to act on.
void Host::pace_frames(double per_second) {
  if (per_second < replica::tuning::kLeastFramesPerSecond) world_.reached(Rung::kPaceSlowed);
}

bool Host::has_room_for_frames() {
  bool has_room = !world_.random.percent(3);
  if (!has_room) process_->full_at = world_.now();
  return has_room;
}

void Host::send_frame(Bytes frame, uint32_t /*flow*/) {
  bool releases = !process_->forwarding &&
                  wire::parse_frame(frame).value().type != wire::kEtherTypeArp && !is_ping(frame);
  act([this, bytes = Buffer(frame.begin(), frame.end()), deadline = process_->speaks_until,
       releases, term = term()] {
    if (clock() >= std::min(deadline, process_->speaks_until)) {
      if (!is_ping(bytes)) world_.oracle->on_frames_lost();
      return;
    }
    world_.oracle->on_frame(*this, bytes);
    if (releases) world_.oracle->check_term(*this, term);
    world_.network->from_host(*this, bytes);
  });
}

void Host::send_probe(Bytes frame) {
  act([this, bytes = Buffer(frame.begin(), frame.end())] {
    world_.network->from_host(*this, bytes);
  });
}

void Host::dial(const std::string& address) {
  Host& other = *world_.hosts.at(address.at(0) - 'a');
  act([this, &other, hang_ups = process_->hang_ups] { connect_to(other, hang_ups); });
}

bool Host::answers(const Host& other) const {
  return is_awake() &&
         world_.link_cuts[index_][other.index_] + world_.link_cuts[other.index_][index_] == 0;
}

void Host::ask_machine(uint64_t id, const std::string& address) {
  Host& other = *world_.hosts.at(address.at(0) - 'a');
  auto answer = [this, id, post = mailbox()](const std::optional<std::string>& text) {
    post([this, id, text] { process_->node->on_testimony(id, text); });
  };
  auto arrive = [this, &other, answer] {
    if (!other.answers(*this)) {
      if (!other.running()) world_.scheduler.after(kDialTimeout, [=] { answer(std::nullopt); });
      return;
    }
    world_.scheduler.after(world_.scenario.link_delay,
                           [answer, text = other.process_->node->testimony()] { answer(text); });
  };
  act([this, arrive] { world_.scheduler.after(5 * world_.scenario.link_delay, arrive); });
}

void Host::connect_to(Host& other, uint64_t hang_ups) {
  bool cut = world_.link_cuts[index_][other.index_] + world_.link_cuts[other.index_][index_] > 0;
  std::shared_ptr<Link> link;
  if (!cut && other.running() && &other != this) {
    link = std::make_shared<Link>(world_, index_, other.index_);
  }
  auto dialled = [this, link, hang_ups] {
    if (process_->hang_ups != hang_ups) return link ? link->close(index_) : void();
    if (!link) return process_->node->on_link_down("nobody answered");
    process_->link = link;
    process_->node->on_link_up();
  };
  Duration handshake = cut ? kDialTimeout : 4 * world_.scenario.link_delay;
  world_.scheduler.after(handshake, [post = mailbox(), dialled] { post(dialled); });
  if (!link) return;
  world_.scheduler.after(
      world_.random.up_to(2 * handshake),
      [post = other.mailbox(), &other, link] { post([&other, link] { other.take_call(link); }); });
}

void Host::take_call(const std::shared_ptr<Link>& link) {
  if (process_->node->accepts_feed()) {
    process_->feed_link = link;
    return process_->node->on_feed_up();
  }
  if (!process_->node->accepts_link()) {
    if (!process_->link && status().serving && status().wants_backup)
      world_.reached(Rung::kBackupKeptOut);
    return link->close(index_);
  }
  process_->link = link;
  process_->node->on_link_up();
}

void Host::hang_up() {
  Process& process = *process_;
  // The node gives up an install only together with the guest.
  if (process.copier && process.copier->installing() != nullptr) {
    world_.oracle->before_discarding_state(*this);
    process.has_state = false;
  }
  process.term = world_.oracle->begin_term();
  process.follows_in.reset();
  ++process.hang_ups;
  end_feed();
  end_copier();
  process.link_down = process.control_has_ended = process.is_fed = false;
  if (auto link = std::exchange(process.link, nullptr)) act([this, link] { link->close(index_); });
}

void Host::send(replica::Channel channel, std::initializer_list<Bytes> message) {
  Parcel parcel;
  for (Bytes part : message) append(parcel.bytes, part);
  if (channel == replica::Channel::kFeed) return send_to_spare(Lane::kStream, std::move(parcel));
  const Buffer bytes = parcel.bytes;
  replica::Message decoded = replica::decode_message(bytes).value_or(replica::Message{});
  const replica::Body& body = decoded.body;
  parcel.confirms = std::holds_alternative<replica::Confirm>(body);
  const auto* progress = std::get_if<replica::Progress>(&body);
  parcel.asks_for_checkpoint = progress != nullptr && progress->needs_checkpoint != 0;
  parcel.detours = std::holds_alternative<replica::Detour>(body);
  send_parcel(channel == replica::Channel::kControl ? Lane::kControl : Lane::kStream,
              std::move(parcel));

  if (running() && process_->link) note_sent(decoded);
  if (std::holds_alternative<replica::Welcome>(body)) world_.reached(Step::kWelcomeSent, *this);
  if (std::holds_alternative<replica::Hello>(body)) world_.reached(Step::kHelloSent, *this);
  if (std::holds_alternative<replica::Confirm>(body)) world_.reached(Step::kConfirmSent, *this);
  if (std::holds_alternative<replica::Withdraw>(body)) world_.reached(Step::kWithdrawn, *this);
  if (std::holds_alternative<replica::Demoted>(body)) world_.reached(Step::kDemoted, *this);
  if (const auto* relay = std::get_if<replica::Relay>(&body)) {
    world_.replays->on_relayed(relay->packet);
    world_.reached(Step::kRelayed, *this);
  }
  const auto* cut = std::get_if<replica::Cut>(&body);
  if (cut != nullptr && cut->last != 0) world_.reached(Step::kLastCutSent, *this);
}

// A kernel acknowledges every fourth heartbeat, or after 40 ms.
uint64_t Host::control_acknowledged() {
  const std::shared_ptr<Link>& link = process_->link;
  if (link && peer().running() && peer().process_->link == link &&
      world_.now() >= peer().process_->kernel_paused_until &&
      link->passes(peer().index_, Lane::kControl) && world_.link_cuts[peer().index_][index_] == 0) {
    process_->acknowledged =
        world_.now().time_since_epoch() / std::min<Duration>(4 * settings_.heartbeat, 40ms);
  }
  return process_->acknowledged;
}

// Who may release is read from the messages, which is all that the other replica has to go by.
void Host::note_sent(const replica::Message& message) {
  Process& process = *process_;
  Oracle& oracle = *world_.oracle;
  const replica::Body& body = message.body;
  if (std::holds_alternative<replica::HeartbeatAck>(body)) {
    oracle.on_ack(peer().index());
    process.follows_in = message.epoch;
    process.term = kNoTerm;
  } else if (const auto* heartbeat = std::get_if<replica::Heartbeat>(&body)) {
    if (heartbeat->lease_ms != 0) oracle.on_grant(index_, peer().index());
    oracle.on_timeout(index_, Duration(heartbeat->timeout_ns));
  } else if (std::holds_alternative<replica::Promoted>(body) ||
             (std::holds_alternative<replica::Cut>(body) && message.checkpoint == 1)) {
    // What lacked room, a lease or a sync is sent again, but perhaps behind the next few batches'.
    bool joins = std::holds_alternative<replica::Cut>(body);
    const bool awaits_sync = joins && (settings_.stores || !status().keeper.empty());
    if (joins && (awaits_sync || process.full_at == world_.now() || !status().serving ||
                  process.lease_regained_at >= process.cut_at)) {
      oracle.on_bytes_put_off();
    }
    process.follows_in.reset();
    process.term = kNoTerm;
    process.link->backups_term = oracle.begin_term();
  } else if (const auto* demoted = std::get_if<replica::Demoted>(&body)) {
    oracle.on_demoted(Duration(demoted->timeout_ns));
  } else if (std::holds_alternative<replica::Withdraw>(body)) {
    process.link->backups_term = kNoTerm;
  } else if (const auto* detour = std::get_if<replica::Detour>(&body)) {
    world_.count("segments sent by way of the primary");
    oracle.on_detour(*this, detour->packet);
  }
}

void Host::send_parcel(Lane lane, Parcel parcel) {
  world_.require(process_->link != nullptr, "contract: {} sent a message with no link", name());
  if (!process_->link) return;
  act([this, link = process_->link, lane, parcel = std::move(parcel)]() mutable {
    link->send(index_, lane, std::move(parcel));
  });
}

Tracker& Host::tracker() {
  Process& process = *process_;
  if (process.tracker) return *process.tracker;
  Tracker& made = process.tracker.emplace(world_, *process.guest, std::move(process.left_shadow));
  process.journals.emplace(keeping_.real(), made);
  return made;
}

void Host::discard_shadow() {
  keeping_.real().forget_left_shadow();
  process_->left_shadow.reset();
}

void Host::end_copier() {
  const checkpoint::ImageSender* sender = process_->copier ? process_->copier->sender() : nullptr;
  if (sender != nullptr && sender->owes_commit())
    world_.count("links that ended between a capture and its commit");
  if (process_->copier) process_->copier->hand_over();
  process_->copier.reset();
}

void Host::start_copier(Copier::Role role, uint64_t epoch) {
  end_copier();
  process_->copier.emplace(world_, *process_->guest, tracker(), role, epoch,
                           [this](Parcel parcel) { send_parcel(Lane::kImage, std::move(parcel)); });
}

void Host::start_sending_image(uint64_t epoch) { start_copier(Copier::Role::kSender, epoch); }

void Host::throttle_resync(checkpoint::Throttle throttle) {
  process_->copier->sender()->throttle(throttle);
  if (throttle != checkpoint::Throttle::kNone && !world_.oracle->record().backup)
    world_.reached(Rung::kResyncThrottled);
}

uint64_t Host::delivered_image_bytes() {
  return process_->link->image_bytes_taken.at(peer().index()) + world_.overload->bulk_bytes();
}

checkpoint::Effort Host::image_effort() {
  return process_->copier ? process_->copier->effort() : checkpoint::Effort{};
}

// A guest spins when it is idle. One that crawls alone is starved, and twins that both do have
// work.
std::optional<Duration> Host::guest_processor_time() {
  const Duration elapsed = world_.now() - std::exchange(process_->guest_ran_until, world_.now());
  const bool is_starved = world_.slow_guests.at(index_) > 0 || world_.overload->starves(*this);
  if (!is_stopped()) process_->guest_ran += is_starved ? elapsed / 10 : elapsed;
  return process_->guest_ran;
}

bool Host::copier_has_work() {
  return process_->copier && process_->copier->next_step() <= world_.now();
}

Duration Host::copier_processor_time() {
  const Duration elapsed = world_.now() - std::exchange(process_->copier_ran_until, world_.now());
  return process_->copier_ran += copier_is_starved() ? Duration{} : elapsed;
}

uint64_t Host::guest_faults() { return world_.overload->write_faults(); }

void Host::prepare_cut() {
  Duration usual_rest = std::max(settings_.checkpoint_spacing, process_->last_checkpoint_took);
  if (world_.now() - usual_rest - kClearlyPutOff > process_->checkpoint_asked_at)
    world_.reached(Rung::kCheckpointSpaced);
  process_->copier->prepare_cut();
  world_.reached(Step::kPreparing, *this);
}

// A commit takes the last description, so the stores would have the older image under this one.
void Host::describe_checkpoint(const store::Manifest& manifest) {
  const checkpoint::ImageSender* sender = process_->copier ? process_->copier->sender() : nullptr;
  world_.require(sender == nullptr || !sender->owes_commit(),
                 "contract: a checkpoint was described before the last was committed");
  keeping_.describe(manifest);
}

void Host::capture_image(uint64_t checkpoint) {
  world_.require(process_->cut_told_of_backup, "contract: a guest was not told of its backup");
  process_->copier->capture(checkpoint);
  keeping_.note_image(process_->guest->memory());
  world_.reached(Step::kCapturing, *this);
}

void Host::start_receiving_image(uint64_t epoch) {
  process_->is_fed = process_->link->is_feed;
  start_copier(Copier::Role::kReceiver, epoch);
}

void Host::start_receiving_beside_guest(uint64_t epoch) {
  process_->tracker->guest_has_state() = true;
  world_.replays->on_new_guest(index_);  // what it has heard so far, a checkpoint will cover
  start_receiving_image(epoch);
}

void Host::set_twin_rests(bool rests) {
  process_->copier->set_twin_rests(rests);
  world_.count(rests ? "twins that rested" : "twins that woke");
}

void Host::install_image() {
  process_->copier->install();
  keeping_.note_image(process_->tracker->shadow());
  process_->is_unchecked = !process_->has_state;
  process_->has_state = true;
  world_.reached(Step::kInstalling, *this);
}

void Host::keep_image_aside() {
  process_->copier->keep_aside();
  keeping_.note_image(process_->tracker->shadow());
  world_.count("checkpoints kept aside for the disk");
  world_.reached(Step::kInstalling, *this);
}

void Host::reverse_image(uint64_t epoch) {
  end_feed();
  if (process_->copier->sender() != nullptr) process_->follows_in = epoch;
  process_->copier->switch_over(epoch);
  process_->owes_word_of_switchover = true;
  world_.reached(Step::kImageReversed, *this);
}

size_t Host::stale_image_bytes() {
  return process_->copier->stale_bytes() * world_.scenario.drift_magnified;
}

void Host::start_feeding(uint64_t epoch) {
  process_->feed_link->is_feed = true;
  process_->feeder.emplace(
      world_, *process_->guest, process_->tracker.value(), epoch,
      [this](Parcel parcel) { send_to_spare(Lane::kImage, std::move(parcel)); });
  world_.reached(Step::kFeedOffered, *this);
}

void Host::pace_feed(checkpoint::FeedPace pace) {
  if (!process_->feeder) return;
  process_->feeder->sender().set_pace(pace);
  if (pace == checkpoint::FeedPace::kStopped) world_.reached(Rung::kFeedStopped);
}

replica::Warmth Host::fed_spare() {
  using enum replica::Warmth;
  if (!process_->feeder) return kNone;
  return process_->feeder->sender().spare_is_warm(world_.now()) ? kWarm : kWarming;
}

void Host::send_to_spare(Lane lane, Parcel parcel) {
  if (!process_->feed_link) return;
  act([this, link = process_->feed_link, lane, parcel = std::move(parcel)]() mutable {
    link->send(index_, lane, std::move(parcel));
  });
}

void Host::end_feed() {
  process_->feeder.reset();
  if (auto link = std::exchange(process_->feed_link, nullptr))
    act([this, link] { link->close(index_); });
}

void Host::keep_saving_image() {
  if (!process_->copier || process_->copier->sender() == nullptr)
    start_copier(Copier::Role::kSaver, 0);
}

void Host::save_image() {
  process_->copier->save();
  keeping_.note_image(process_->guest->memory());
  world_.reached(Step::kCapturing, *this);
}

void Host::start_loading(const std::optional<store::LoadPlan>& plan) {
  end_copier();
  Tracker& made = tracker();
  process_->has_state = false;
  process_->plan = plan;
  process_->planned_image.reset();
  process_->copier.emplace(world_, *process_->guest, made, *process_->journals, plan);
  if (plan) {
    Keeping& keeper =
        world_.hosts.at(plan->tail_keeper.value_or(plan->base_keeper).at(0) - 'a')->keeping();
    if (keeper.holding().last() == plan->holding.last()) process_->planned_image = keeper.image();
  }
  world_.reached(Step::kLoading, *this);
}

void Host::on_loaded() {
  Process& process = *process_;
  const Bytes live = process.tracker->image().live;
  if (!process.plan) disk_.check_loaded(live);
  for (const auto& host : world_.hosts) {
    if (!disk_.is_forked_from(host->kept_holding()) || !host->answers(*this)) continue;
    world_.require(process.plan.has_value() || world_.oracle->record().seats.empty(),
                   "P8: {} loaded commits that it made after a revert, beside {}'s", name(),
                   host->name());
    world_.count("loads beside a disk's forked commits");
  }
  if (process.planned_image) {
    world_.require(std::memcmp(live.data(), process.planned_image.get(), live.size()) == 0,
                   "P8: {} loaded something else than the keeper's last commit", name());
    constexpr std::array kBases{"disk", "shadow", "keeper's whole log"};
    world_.count(fmt::format("loads from a {}{}",
                             kBases.at(static_cast<size_t>(process.plan.value().base)),
                             process.plan->tail_keeper ? " and a tail" : ""));
  }
  process.has_state = true;
  process.term = world_.oracle->begin_term();
}

void Host::ask_arbiter(const replica::ArbiterRequest& request) {
  auto answer = [this, post = mailbox()](const replica::ArbiterReply& reply) {
    post([this, reply] { process_->node->on_arbiter_reply(reply); });
  };
  watch_oath();
  act([this, request, answer] { world_.arbiter->ask(*this, request, answer); });
}

void Host::random_bytes(MutableBytes out) {
  for (uint8_t& byte : out) byte = static_cast<uint8_t>(world_.random.next());
  has_just_drawn_secret_ = out.size() == sizeof last_secret_;
  last_secret_ = Reader(out).take<replica::Secret>().value_or(last_secret_);
  last_random_ = Reader(out).take<uint64_t>().value_or(0);
}

uint32_t Host::keyed_hash(const replica::Secret& secret, uint64_t value) {
  return world_.oracle->wire_initial(secret, value).value;
}

int64_t Host::wall_clock_ns() { return (clock().time_since_epoch() + wall_.lead).count(); }

void Host::log(const std::string& sentence) {
  world_.trace("{}: {}", name(), sentence);
  // Dropping the backup would hide a mistake in the protocol. But a primary that has given up on a
  // switchover, which then succeeds, is right to refuse the next epoch's messages.
  bool refused = sentence.ends_with("the backup was lost: it sent a message that made no sense.");
  world_.require(!refused || world_.oracle->switchovers() > 0,
                 "contract: {} refused a message of its backup's", name());
}

void Host::report_own_bug(const std::string& sentence) {
  world_.require(false, "assertion: {}: {}", name(), sentence);
}

void Host::fail(const std::string& sentence) {
  log(sentence);
  world_.oracle->before_discarding_state(*this);
  crash(true);
  world_.scheduler.after(kRestartAfterFailing, [this] { start(); });
}

}  // namespace abreast::sim
