#include "protocol/roles/node.h"

#include <fmt/core.h>

#include "base/process_end.h"
#include "protocol/link/own_versions.h"
#include "protocol/roles/backup.h"
#include "protocol/roles/keeper.h"
#include "protocol/roles/primary.h"
#include "protocol/roles/spare.h"
#include "protocol/roles/standby.h"

namespace abreast::replica {

// A driver comes round at least every other heartbeat, unless it was kept from running.
constexpr int kHeartbeatsInLongestStep = 2;
constexpr Duration kSwitchoverBeginsWithin = 2s;
constexpr const char* kWaitingToLeave =
    "Asked to stop, but the service can't do without this machine yet: it will end once two others "
    "have the state. SIGKILL ends it at once, with whatever state only it has.";
constexpr const char* kTwoSeatsAreDown =
    "No answer can leave, since no second seat could hold it. Start either of the other machines, "
    "or give its disk room. `abreast serve-alone` answers without them, and this machine's loss "
    "would "
    "then lose those answers.";

// A backup may not know yet that its disk counts. If it doesn't, the primary decides.
static bool may_go_back_to_disks(const Replica& replica) {
  if (!replica.session) return false;
  const Record& record = replica.session->record();
  return record.primary != replica.self || record.disk_of(replica.settings.name) != nullptr;
}

// A swap that is under way may be putting that backup out.
static bool is_primary_with_backup(const Replica& replica) {
  return replica.session && replica.session->record().primary == replica.self &&
         replica.session->record().backup && !replica.session->swapping();
}

static bool third_seat_lacks_storage(const Replica& replica) {
  const Record& record = replica.session.value().record();
  return record.disks.size() > 1 &&
         !std::ranges::all_of(replica.seats.others(), &OtherSeat::stores);
}

Node::Node(Environment& environment, Settings settings, Time now)
    : replica_(environment, std::move(settings)) {
  replica_.clocks = {now, now};
  if (replica_.settings.runs_guest) {
    role_ = std::make_unique<Spare>(replica_);
  } else {
    role_ = std::make_unique<Keeper>(replica_);
  }
}

void Node::set_time(Time now, Duration worked) {
  const Duration late = now - std::clamp(due_, std::min(replica_.clocks.now, now), now);
  // A keeper or a spare chooses to sleep for longer, and has not stood still meanwhile.
  const Duration heartbeat = replica_.settings.heartbeat;
  const Duration slept = std::min(now - late - replica_.clocks.now, kWordEvery);
  replica_.clocks.advance_to(now,
                             std::max(heartbeat * kHeartbeatsInLongestStep,
                                      replica_.session ? Duration{} : slept + heartbeat),
                             guest_is_busy());
  replica_.health.on_round(late, worked, guest_is_busy(),
                           replica_.session && replica_.session->record().backup);
}

Time Node::advance() {
  keep_seat();
  due_ = replica_.settings.runs_guest ? advance_role() : role_->advance();
  // The role has made a claim, or changed the record.
  if (replica_.seats.has_news()) due_ = replica_.clocks.now;
  return due_ = std::min(due_, replica_.seats.next_word());
}

// Without storage a guest that has gone back may still be the best that an operator can revive.
void Node::keep_seat() {
  Seats& seats = replica_.seats;
  if (!seats.is_due()) return;
  std::optional<ArbiterSession>& session = replica_.session;
  const auto heed_going_back = [&] {
    if (seats.take_gone_back() && session) session->note_gone_back();
  };
  heed_going_back();
  seats.advance(standing());
  heed_going_back();
  if (!session) return;
  session->follow_seats();
  note_history();
  const bool is_replica = session->is_replica();
  const auto may_be_best = [&] {
    return !replica_.settings.stores && is_replica &&
           seats.table().holder_of(Place::kPrimary) == nullptr;
  };
  if ((session->is_stale() && is_replica) ||
      (session->has_gone_back() && !session->is_reviving() && !may_be_best())) {
    role_->end_as_stale();
    change_role();
  }
}

Standing Node::standing() const {
  Standing standing{.is_leaving = replica_.leaving};
  const std::optional<ArbiterSession>& session = replica_.session;
  standing.has_state = session && session->record().epoch > 0;
  if (session && !session->rival() && !session->has_gone_back()) {
    const Record& record = session->record();
    standing.place = record.primary == replica_.self  ? Place::kPrimary
                     : record.backup == replica_.self ? Place::kBackup
                     : follows_                       ? Place::kJoiner
                                                      : Place::kStandby;
    standing.log = replica_.disk.saved().position;
    standing.log.batch = std::max(standing.log.batch, replica_.disk.logged_batch());
    const bool releases_only_commits =
        standing.place == Place::kPrimary && !record.backup && replica_.seats.needs_second();
    if (!releases_only_commits && !session->is_stale()) standing.guest = session->state();
  }
  role_->stand(standing);
  return standing;
}

Time Node::advance_role() {
  if (!replica_.input_queue.empty()) take_queued_input();
  if (replica_.leaving || replica_.switchover.asked()) keep_switchover();
  uint64_t segments = replica_.comparator ? replica_.comparator->new_segments() : 0;
  if (auto pace = replica_.pacer.frames_per_second(replica_.clocks.now, segments))
    replica_.environment.pace_frames(*pace);
  replica_.environment.expect_warm_joiner(replica_.clocks.now < replica_.other_spare_fed_at +
                                                                    tuning::kWarmJoinerComesWithin);
  replica_.disk.advance();
  if (replica_.session) replica_.file_copies.note_pair(replica_.session->record(), replica_.self);
  replica_.crash_trial.on_saved(replica_.disk.saved().position.batch);
  Time next = role_->advance();
  if (!replica_.input_queue.empty() && role_->wants_packets()) next = replica_.clocks.now;
  if (!role_->successor()) {
    log_obstacle();
    return next;
  }
  change_role();
  return replica_.clocks.now;
}

void Node::change_role() {
  std::optional<RoleName> successor = role_->successor();
  if (!successor) return;
  note_history();
  std::unique_ptr<Role> before_join = std::exchange(
      before_join_,
      *successor == RoleName::kBackup && role_->may_resume() ? std::move(role_) : nullptr);
  role_.reset();
  follows_ = *successor == RoleName::kBackup;
  replica_.input_queue.part_at(replica_.clocks.now);
  replica_.outflow.gate() = {};
  replica_.routing = replica_.settings;
  if (*successor == RoleName::kBackup && replica_.has_unlike_partner)
    route_by(replica_.partners_terms, replica_.routing);
  replica_.health.on_partner_gone();
  switch (*successor) {
    case RoleName::kSpare:
      role_ =
          std::exchange(replica_.guest_has_never_run, false) && before_join && before_join->resume()
              ? std::move(before_join)
              : std::make_unique<Spare>(replica_);
      break;
    case RoleName::kStandby:
      role_ = std::make_unique<Standby>(replica_);
      break;
    case RoleName::kBackup:
      role_ = std::make_unique<Backup>(replica_);
      break;
    case RoleName::kPrimary:
      role_ = std::make_unique<Primary>(replica_);
      break;
  }
  replica_.inherited_link.reset();
  replica_.health.shared_mac.note_role(*successor == RoleName::kPrimary);
  replica_.environment.hear_shared_mac(*successor != RoleName::kSpare);
  replica_.hands_on_table = false;
}

void Node::note_history() {
  if (!replica_.session) return;
  note_record(replica_.history, replica_.session->record(), unix_ms(replica_.environment));
}

// Unlike settings come last, since they alone would let a takeover or a switchover work.
Obstacle Node::obstacle() const {
  const Obstacle found = role_->obstacle();
  if (found != Obstacle::kNone || !role_->is_in_step()) return found;
  if (!replica_.seats.is_complete()) return Obstacle::kSeatAway;
  if (third_seat_lacks_storage(replica_)) return Obstacle::kSeatWithoutStorage;
  return replica_.has_unlike_partner ? Obstacle::kUnlikeSettings : found;
}

std::string Node::note_on(Obstacle obstacle) const {
  const char* sentence = words_for(obstacle).sentence;
  if (auto cause = role_->cause_of_trial(); cause && obstacle == Obstacle::kBackupOnTrial)
    return fmt::format("{} The last one went because {}.", sentence, describe(*cause));
  if (obstacle != Obstacle::kUnlikeSettings) return sentence;
  return fmt::format("{} They differ in {}.", sentence,
                     differences(terms_, replica_.partners_terms));
}

void Node::log_obstacle() {
  const Obstacle obstacle = this->obstacle();
  const bool soon_passes =
      obstacle == Obstacle::kBackupUntested || obstacle == Obstacle::kDiskCatchingUp;
  if (obstacle == logged_obstacle_ || soon_passes) return;
  logged_obstacle_ = obstacle;
  if (obstacle != Obstacle::kNone) {
    replica_.environment.log(fmt::format("Not protected. {}", note_on(obstacle)));
  } else if (status().is_protected) {
    replica_.environment.log("Protected again.");
  }
}

void Node::take_queued_input() {
  if (replica_.comparator) replica_.input_queue.make_room_for(replica_.comparator->connections());
  while (!replica_.input_queue.empty() && role_->wants_packets()) {
    auto [next_hop, bytes, arrived_at, merged] = replica_.input_queue.take();
    auto packet = wire::parse_packet(bytes);
    if (packet && packet->segment.destination == replica_.settings.service_address) {
      packet->merged = merged;
      role_->on_packet(next_hop, *packet, replica_.clocks.now - arrived_at);
    }
  }
}

void Node::keep_switchover() {
  Switchover& switchover = replica_.switchover;
  if (switchover.asked() &&
      switchover.in_state_for(replica_.clocks.now) > kSwitchoverBeginsWithin) {
    switchover.fail(
        "the backup was not ready: it must be hearing from the arbiter, and from the gateway");
  }
  const Record* record = replica_.session ? &replica_.session->record() : nullptr;
  primarys_parting_.advance(
      replica_.leaving && record != nullptr && record->primary == replica_.self && record->backup,
      replica_.clocks.awake, replica_.health.echo_probe.backup_passed_at(), role_->lagged_at());
  // The backup's settings would apply all the same, once this machine had been switched off.
  if (primarys_parting_.is_safe() && !switchover.under_way())
    request_switchover(/*confirmed=*/true);
}

std::optional<std::string> Node::request_switchover(bool confirmed) {
  if (replica_.switchover.under_way()) return "A switchover is under way already.";
  Status now = status();
  // Handing over is the cure for a primary that has lost the arbiter, or that can't keep a backup.
  const bool is_allowed =
      now.obstacle == Obstacle::kBackupOnTrial ||
      now.obstacle == Obstacle::kPrimaryWithoutArbiter || now.obstacle == Obstacle::kDiskStruck ||
      now.obstacle == Obstacle::kReplicaWithoutStorage || now.obstacle == Obstacle::kSeatAway ||
      now.obstacle == Obstacle::kSeatWithoutStorage || now.obstacle == Obstacle::kUnlikeSettings ||
      now.obstacle == Obstacle::kCertificateExpired;
  if (is_allowed && replica_.has_unlike_partner && !confirmed)
    return note_on(Obstacle::kUnlikeSettings);
  if (now.is_protected || is_allowed) {
    replica_.switchover.ask(replica_.clocks.now);
    return std::nullopt;
  }
  if (now.role == "spare" || now.role == "standby") return "This machine is not in the pair.";
  bool has_backup = now.record && now.record->backup;
  return fmt::format("The pair is not protected{}.{}{}", has_backup ? "" : ": it has no backup",
                     now.note.empty() ? "" : " ", now.note);
}

bool Node::is_dispensable() const {
  const std::optional<ArbiterSession>& session = replica_.session;
  if (role_->may_end()) return true;
  // A later record that the arbiter lacks may have outlived its state, and then this is the last.
  const std::optional<Record> found = session && session->rival() ? session->found() : std::nullopt;
  return found && found->is_later_than(session->record());
}

void Node::leave() {
  if (std::exchange(replica_.leaving, true)) return;
  bool at_once = is_dispensable() || status().is_protected;
  replica_.environment.log(at_once ? "Asked to stop." : kWaitingToLeave);
}

// Only where the disks have all that has been released.
void Node::on_restart_order(const std::optional<RestartOrder>& order) {
  replica_.restart_order = order;
  if (!order || !replica_.session || role_->successor()) return;
  const Record& record = replica_.session->record();
  if (!order->applies_to(record) || record.disks.empty() || !replica_.settings.stores) return;
  role_->end_for_restart();
  change_role();
}

void Node::on_frame(Bytes bytes, bool checksum_trusted, Duration waited) {
  auto frame = wire::parse_frame(bytes);
  const bool is_shared = frame && frame->destination == replica_.settings.shared_mac;
  if (is_shared) replica_.health.shared_mac.on_frame();
  if (frame && frame->type == wire::kEtherTypeArp) {
    if (auto arp = wire::parse_arp(frame->payload)) {
      replica_.health.on_arp(*arp, is_shared, replica_.egress.holds_address(), waited);
      return replica_.egress.on_arp(*arp);
    }
  } else if (frame && frame->type == wire::kEtherTypeIpv4) {
    if (replica_.health.takes_packet(frame->payload, is_shared, replica_.egress.has_lease()))
      return;
    auto packet = ingress_.take(frame->payload, checksum_trusted, replica_.clocks.now);
    if (!packet) return replica_.egress.answer_ping(frame->source, ingress_.echo_reply());
    replica_.health.gateway_probe.on_client_packet({frame->source, packet->segment.source});
    if (is_shared && packet->segment.is_datagram() &&
        !replica_.health.shared_mac.takes_datagram(packet->segment, waited))
      return;
    has_backlog_ = waited > tuning::kMergeInputAt || (has_backlog_ && !wants_frames());
    if (!wants_frames()) [[unlikely]]
      return replica_.input_queue.merge(frame->source, *packet, replica_.clocks.now - waited);
    return is_shared ? role_->on_shared_packet(frame->source, *packet, waited)
                     : role_->on_packet(frame->source, *packet, waited);
  }
  ++malformed_frames_;
}

void Node::on_mount_packet(const wire::Packet& packet) {
  if (packet.segment.destination != replica_.settings.service_address) return;
  // Any hop but zeros, which would pass for a connection that the guest has dialled.
  const wire::MacAddress& hop = wire::kBroadcastMac;
  if (wire::is_sign_of_life(packet.segment) || wants_frames())
    return role_->on_packet(hop, packet, {});
  replica_.input_queue.push(hop, packet.bytes, replica_.clocks.now);
}

void Node::on_guest_record(Bytes record) {
  if (!replica_.guest) {
    if (record.empty() || record[0] != static_cast<uint8_t>(wire::RecordKind::kParked)) {
      return on_guest_lost("wrote nonsense");
    }
    replica_.guest.emplace(replica_.environment, replica_.environment, replica_.secret,
                           replica_.settings.max_connections);
    return;
  }
  if (replica_.deploy.trial) [[unlikely]]
    return replica_.deploy.trial->on_record(record);
  if (!replica_.deploy.output.empty()) [[unlikely]] {
    for (const Buffer& earlier : std::exchange(replica_.deploy.output, {})) take_record(earlier);
  }
  take_record(record);
}

void Node::take_record(Bytes record) {
  if (!replica_.guest) return;
  Guest::Event event = replica_.guest->on_record(record);
  if (const auto* output = std::get_if<Output>(&event)) {
    role_->on_guest_output(*output);
  } else if (const auto* consumed = std::get_if<wire::Consumed>(&event)) {
    if (replica_.crash_trial.has_just_deadlocked(*consumed) && may_go_back_to_disks(replica_))
      return on_guest_lost("has deadlocked", Death::kCrash);
    if (consumed->ending != wire::Consumed::Ending::kNone) {
      // The backup's twin may be sound. If not, it is kept, as any last copy is.
      const std::string how =
          describe_end(consumed->ending == wire::Consumed::Ending::kExit, consumed->ending_number);
      if (is_primary_with_backup(replica_)) return on_guest_lost(how, Death::kCrash);
      replica_.environment.log(fmt::format("The server {}. Its files are kept.", how));
    }
    replica_.health.triage.on_guest_progress();
    role_->on_guest_consumed(*consumed);
  } else if (std::holds_alternative<wire::Parked>(event)) {
    role_->on_guest_parked();
  } else if (std::holds_alternative<Guest::Broken>(event)) {
    on_guest_lost("wrote nonsense", Death::kCrash);
  }
}

void Node::on_guest_lost(const std::string& how, Death death) {
  if (replica_.deploy.trial) return replica_.deploy.trial->on_guest_lost(how);
  const bool was_replaying = !replica_.session && guest_is_busy();
  if (was_replaying && death == Death::kCrash) replica_.replay_tries.has_crashed = true;
  if (replica_.settings.stores && (replica_.session || was_replaying))
    replica_.crash_trial.on_guest_lost(death);
  role_->on_guest_lost(how);
  change_role();
}

void Node::on_link_up() { role_->on_link_up(); }

void Node::on_link_down(const std::string& reason) { role_->on_link_down(reason); }

void Node::on_message(Bytes bytes) {
  auto message = decode_message(bytes);
  if (!message && is_optional(bytes)) return;
  if (const auto* relay = message ? std::get_if<Relay>(&message->body) : nullptr) {
    // This machine may have heard it too: see SharedMac::takes_datagram().
    const auto packet = wire::parse_packet(relay->packet);
    if (replica_.settings.shared_mac && packet && packet->segment.is_datagram()) return;
    replica_.input_queue.push(relay->next_hop, relay->packet, replica_.clocks.now);
    return;
  }
  if (const auto* told = message ? std::get_if<Convictions>(&message->body) : nullptr) {
    for (const Conviction& each : told->convictions) replica_.crash_trial.offenders().add(each);
    return;
  }
  if (message && std::holds_alternative<Knock>(message->body)) return;
  if (const auto* welcome = message ? std::get_if<Welcome>(&message->body) : nullptr;
      welcome != nullptr && replica_.seats.is_fenced(welcome->record))
    return role_->on_link_down("its epoch is over");
  if (!message || !role_->on_message(*message)) {
    std::optional<std::string> mismatch = version_mismatch(bytes);
    // Only a replica without state may give up: any other is better off just dropping the link.
    if (mismatch && !replica_.session && !role_->is_being_fed() &&
        end_unless_keeping(replica_,
                           fmt::format("This machine cannot join the primary: {}.", *mismatch)))
      return;
    role_->on_link_down(mismatch.value_or("it sent a message that made no sense"));
  }
  change_role();
}

void Node::on_image(ImageEvent event, uint64_t checkpoint) { role_->on_image(event, checkpoint); }

void Node::on_arbiter_reply(const ArbiterReply& reply) {
  arbiter_trouble_.on_reply(replica_.environment, reply, replica_.clocks.now);
  role_->on_arbiter_reply(reply);
  replica_.seats.on_arbiter_reply(reply);
  note_history();
  change_role();
}

Testimony Node::testify() const {
  const Seats& seats = replica_.seats;
  Testimony own{.witness = replica_.self,
                .service_address = replica_.settings.service_address.value,
                .floor = seats.own_word().stock.floor,
                .last_commit = seats.own_word().stock.last_commit(),
                .versions = own_versions()};
  for (const auto& [address, each] : seats.acquaintances().all())
    own.acquaintances.push_back(address);
  if (!replica_.session || !replica_.session->record().names(replica_.self)) {
    own.latest_seen = seats.record();
    role_->testify(own);
    return own;
  }
  own.record = replica_.session->record();
  own.versions = own_versions(replica_.environment.guest_fingerprint().interface_used);
  own.serves = replica_.egress.has_lease();
  role_->testify(own);
  const Status now = status();
  own.is_protected = now.is_protected;
  own.answers = now.serving;
  own.restarted_in = epoch_of_restart(replica_.history, own.record->reason == kRestartedReason
                                                            ? replica_.disk.saved().position.epoch
                                                            : UINT64_MAX);
  return own;
}

void Node::on_testimony(uint64_t /*id*/, const std::optional<std::string>& text) {
  const std::optional<Testimony> testimony = text ? decode_testimony(*text) : std::nullopt;
  if (testimony) role_->on_testimony(*testimony);
}

Restoration Node::restore_record(bool confirmed) {
  std::optional<ArbiterSession>& session = replica_.session;
  if (!session || session->record().epoch == 0) return Restoration::kNotNeeded;
  if (session->is_reviving()) return Restoration::kUnderWay;
  const bool is_sound = session->trust() == ArbiterSession::Trust::kSound;
  // An arbiter may show the very record of a replica that no second seat will ever back.
  const bool lacks_second = replica_.seats.needs_second() && !replica_.seats.hears_second();
  const bool is_stuck =
      session->is_stale() || (lacks_second && (session->swapping() || !session->record().backup));
  if (is_sound && !is_stuck) return Restoration::kNotNeeded;
  if (!is_sound && session->overrule()) return Restoration::kUnderWay;
  if (!confirmed) return Restoration::kNeedsConfirmation;
  if (!role_->prepare_to_revive()) return Restoration::kNoState;
  session->revive();
  return Restoration::kUnderWay;
}

bool Node::lacks_second_seat() const {
  const std::optional<ArbiterSession>& session = replica_.session;
  return session && session->is_replica() && session->record().epoch > 0 &&
         replica_.seats.needs_second() && !role_->is_in_step() &&
         std::ranges::none_of(replica_.seats.others(), [](const OtherSeat& seat) {
           return seat.counts && seat.is_heard && seat.can_keep;
         });
}

// A standby can't know what a silent keeper holds.
std::optional<std::string> Node::serve_alone() {
  std::optional<ArbiterSession>& session = replica_.session;
  if (!session || !session->is_replica() || session->record().epoch == 0) {
    return "Only the primary or the backup is sure to have all that clients were told. If neither "
           "is left, see `abreast restore-record --revive`.";
  }
  if (!replica_.seats.needs_second()) return std::nullopt;
  if (!lacks_second_seat()) return "A second seat is there, so no answer needs to leave alone.";
  if (session->trust() == ArbiterSession::Trust::kForeign) return note_on_lost_record();
  if (role_->prepare_to_revive()) session->serve_alone();
  return std::nullopt;
}

Status Node::status() const {
  Status status{.malformed_packets = malformed_frames_ + ingress_.malformed()};
  if (replica_.guest) status.offsets = replica_.guest->offsets();
  status.crash_recoveries = replica_.crash_trial.recoveries();
  status.crashing_connections = replica_.crash_trial.connections_reset();
  status.replayed_segments = replica_.replayed_segments;
  status.released_alone_bytes = replica_.outflow.released_alone_bytes();
  status.resets_sent = replica_.egress.resets_sent();
  if (replica_.session) status.record = replica_.session->record();
  if (replica_.session) status.arbiter_silent_for = replica_.session->silent_for();
  status.seats = replica_.seats.others();
  status.storage = replica_.disk.status(status.record);
  role_->describe(status);
  status.obstacle = obstacle();
  if (status.obstacle != Obstacle::kNone) {
    status.is_protected = false;
    status.note = note_on(status.obstacle);
  }
  if (status.serving && replica_.crash_trial.is_under_way()) {
    status.serving = status.is_protected = false;
    status.note = "The server has died. Clients wait while its last input is tried again.";
  }
  if (status.serving && status.obstacle == Obstacle::kNone &&
      replica_.crash_trial.offenders().keep_coming()) {
    status.note =
        "Requests keep crashing the server, so their clients are reset, and then barred. If sound "
        "requests do that, its state is spoilt: `abreast restart` starts it anew on its files.";
  }
  if (lacks_second_seat()) {
    status.serving = false;
    status.note = kTwoSeatsAreDown;
  }
  if (replica_.leaving && !status.is_protected) {
    status.note = lacks_second_seat() ? fmt::format("{} {}", kWaitingToLeave, kTwoSeatsAreDown)
                                      : kWaitingToLeave;
  }
  if (replica_.session && replica_.session->trust() != ArbiterSession::Trust::kSound) {
    status.is_protected = false;
    status.record_lost = true;
    status.note = note_on_lost_record();
    if (replica_.leaving) status.note += fmt::format(" {}", kWaitingToLeave);
  }
  return status;
}

std::string Node::note_on_lost_record() const {
  const ArbiterSession& session = *replica_.session;
  if (session.has_gone_back()) {
    return "This machine has been put back to an earlier moment, so its replica stays silent. If "
           "no "
           "other has the state, `abreast restore-record --revive` serves this one's.";
  }
  if (session.rival()) {
    return fmt::format(
        "The service has gone on at {0}, from another state, so this replica stays silent and "
        "keeps its own. If {0} has lost its record, run `abreast restore-record` there. Once the "
        "service is served, restart this replica, which discards what it has.",
        session.rival()->primary.name);
  }
  if (session.trust() == ArbiterSession::Trust::kForeign) {
    return "The arbiter's record can't follow from this replica's, so it stays silent and keeps "
           "its state. Another may be serving. See the runbook before `abreast restore-record`.";
  }
  return "The arbiter no longer has this pair's record. It is put back as soon as a second seat is "
         "heard. If none is left, `abreast restore-record --revive` serves this replica's state.";
}

}  // namespace abreast::replica
