#include "protocol/roles/spare.h"

#include <fmt/core.h>

#include "protocol/flow/tuning.h"
#include "protocol/seats/seating.h"

namespace abreast::replica {
namespace {

constexpr Duration kReadEvery = 100ms;
// A warm spare is the last to hear that its source has died.
constexpr Duration kWarmSpareReadsEvery = 40ms;
constexpr Duration kCopyReadsEvery = 1s;  // its agent watches for places
constexpr Duration kArbiterIsLostAfter = 3 * kCopyReadsEvery;
// Living replicas keep writing their record.
constexpr int kTouchesMissedByTheDead = 3;
constexpr Duration kLeastSilenceOfTheDead = 2s;
constexpr Duration kWelcomeWithin = 4s;
// A backup that refuses is feeding another spare, most likely for good.
constexpr Duration kAskForFeedEvery = 1s;
constexpr Duration kRefusalComesWithin = 100ms;
constexpr Duration kAskAgainIfUnlike = 10s;
// What is known of another spare's feed is believed for this long.
constexpr Duration kOtherSpareIsWarmFor = 3s;
// After a power cut, the other machine whose disk counted has read it, and has little to be sent.
// A primary that has just come back may turn everyone away at first.
constexpr Duration kOtherDiskJoinsWithin = 2s;
constexpr Duration kCopyOutlastsJoinsFor = 10s;

}  // namespace

bool end_unless_keeping(Replica& replica, const std::string& sentence) {
  const Word& own = replica.seats.own_word();
  const std::optional<Record>& record = replica.seats.record();
  const Seat* seat = record ? record->seat_with(own.stance.seat_id) : nullptr;
  if (seat == nullptr || (!seat->keeps && own.stock.tail.is_empty())) {
    replica.environment.fail(sentence);
    return true;
  }
  replica.join_failed_at = replica.clocks.now + kAskAgainIfUnlike;
  replica.environment.log(sentence + " It goes on for as long as it keeps commits.");
  return false;
}

// All but the guest's process, and the member that this machine is.
static void give_up_place(Replica& replica) {
  replica.egress.silence();
  replica.egress.forget_clock();
  replica.health.gateway_probe.forget();
  replica.environment.hang_up();
  replica.switchover.fail("this replica lost its place in the pair");
  if (replica.session && replica.session->is_replica() && !replica.session->has_gone_back())
    replica.was_replica_in = replica.session->record().term();
  replica.session.reset();
  replica.seats.drop_claim();
  replica.guest.reset();
  replica.kept_guest.reset();
  replica.forget_spare();
  replica.outflow.discard();
  replica.comparator.reset();
  replica.recent_resets = {};
  replica.secret = {};
  replica.service_clock = {};
  replica.disk.start_over();
  replica.deploy.output.clear();
  replica.follower.forget();
}

Spare::Spare(Replica& replica)
    : Role(replica),
      is_standby_(std::exchange(replica.guest_is_at_rest, false)),
      first_request_id_(replica.last_request_id + 1) {
  if (is_standby_) return;
  give_up_place(replica);
  replica.self = {replica.settings.name, replica.settings.link_address,
                  random_number(replica.environment), replica.settings.host};
  replica.environment.start_guest();
}

// Joins that keep failing may be the guest's fault, so in the end there is a new one.
bool Spare::may_resume() const {
  return replica_.clocks.now < copy_advanced_at_ + kCopyOutlastsJoinsFor;
}

bool Spare::resume() {
  if (!may_resume()) return false;
  give_up_place(replica_);
  replica_.guest.emplace(replica_.environment, replica_.environment, replica_.secret,
                         replica_.settings.max_connections);
  stay();
  first_request_id_ = replica_.last_request_id + 1;
  arbiter_heard_at_ = replica_.clocks.awake;
  read_at_ = Time::min();
  record_.reset();
  call_.reset();
  return true;
}

Time Spare::advance() {
  Time now = replica_.clocks.now;
  if (call_ && now > call_->heard_at + std::max(kWelcomeWithin, checkpoint::kFeedSilenceLimit))
    on_link_down(call_->stage == Call::Stage::kFed ? "it was silent" : "it did not answer");
  if (is_being_fed() && replica_.environment.certificate_has_expired())
    on_link_down("this machine's certificate has expired, and so it could not join");
  const Duration read_every = this->read_every();
  if (now >= read_at_ + read_every) read_record();
  if (is_fed_without_arbiter() && now >= next_question_) {
    next_question_ = now + kAskForFeedEvery;
    replica_.environment.ask_machine(++replica_.last_request_id, call_->source->address);
  }
  answer_release_offer();
  recover();
  if (replica_.health.triage.is_fit_to_join()) return read_at_ + read_every;
  // It goes on measuring, and a pause shows only in a round that comes late.
  return std::min(replica_.health.gateway_probe.probe(), now + kDefaultHeartbeat);
}

// Without storage, what another seat's tail builds on may be nowhere but in this process.
bool Spare::may_end() const {
  if (came_with_state_ || replica_.seats.is_relied_on()) return false;
  if (replica_.settings.stores) return true;
  return !recovery_.is_under_way() && !recovery_.needs_shadow() && !shadow_is_base();
}

// Of a tail that has all that was cleared. That may be so though the record has a backup, if that
// has given its guest up before it saw the record.
bool Spare::shadow_is_base() const {
  if (!replica_.seats.record()) return false;
  const Table table = replica_.seats.table();
  const auto builds_on_it = [&](const store::Holding& tail) {
    return !tail.is_empty() && !tail.is_whole && tail.last() >= table.floor() &&
           replica_.environment.shadow_fits(tail);
  };
  return builds_on_it(table.own.stock.tail) ||
         std::ranges::any_of(replica_.seats.others(), builds_on_it, &OtherSeat::tail);
}

bool Spare::is_fed_without_arbiter() const {
  return is_being_fed() && replica_.clocks.awake > arbiter_heard_at_ + kArbiterIsLostAfter;
}

// A spare learns of a place only from the arbiter. If its source hears that and it doesn't, the
// pair must not count on it. Its copy stays, and the arbiter's next answer has it fed again.
void Spare::on_testimony(const Testimony& testimony) {
  if (is_fed_without_arbiter() && testimony.witness == call_->source && testimony.is_protected)
    on_link_down("this machine can't reach etcd, and so could not join");
}

void Spare::recover() {
  recovery_.advance();
  show_note();
  if (recovery_.step() == Recovery::Step::kWon) {
    return become(RoleName::kPrimary, fmt::format("Serving from this machine's disk, in epoch {}.",
                                                  replica_.session->record().epoch));
  }
  if (recovery_.step() == Recovery::Step::kFailed)
    return become(RoleName::kSpare, "Starting another guest.");
  if (is_standby_ && !replica_.seats.primary_is_lost())
    return become(RoleName::kStandby, "A primary is heard again.");
  if (recovery_.step() == Recovery::Step::kReady && replica_.guest) load();
}

// The server was started anew after an update that this machine has not had.
static bool lacks_files(const Fingerprint& ours, const Fingerprint& theirs) {
  return ours.hashes != theirs.hashes && names_other_files(ours, theirs);
}

void Spare::load() {
  const ServiceDescription& service = recovery_.service();
  const bool keeps_guest =
      recovery_.needs_shadow() &&
      replica_.environment.guest_release().can_stand_for(service.fingerprint.release);
  if (keeps_guest && std::exchange(is_standby_, false)) {
    give_up_place(replica_);
    replica_.guest.emplace(replica_.environment, replica_.environment, replica_.secret,
                           replica_.settings.max_connections);
  }
  if (!keeps_guest) {
    if (guest_is_overwritten_ || is_standby_)
      return become(RoleName::kSpare, "Throwing away the copy, to load the service from the disk.");
    // The next spare's guest is of that release from its start.
    if (!takes_up_release(service.fingerprint, "") || guest_is_overwritten_) return;
    if (starts_guest_like(service.fingerprint, replica_.settings.mode)) return;
    if (lacks_files(replica_.environment.guest_fingerprint(), service.fingerprint))
      return void(takes_up_files(service.fingerprint, ""));
  }
  if (auto obstacle = obstacle_to_twin(service.fingerprint, replica_.settings.mode))
    return recovery_.refuse(
        fmt::format("This machine cannot run what it has stored: {}.", *obstacle));
  hang_up();
  recovery_.load();
}

Duration Spare::read_every() const {
  if (replica_.only_keeps_copy) return kCopyReadsEvery;
  return warmth() == Warmth::kWarm ? kWarmSpareReadsEvery : kReadEvery;
}

void Spare::read_record() {
  read_at_ = replica_.clocks.now;
  const uint64_t id = ++replica_.last_request_id;
  const std::optional<uint64_t> permit = replica_.environment.permit();
  if (std::exchange(permit_, permit) != permit) first_read_with_permit_ = id;
  replica_.environment.ask_arbiter({.id = id});
}

void Spare::on_arbiter_reply(const ArbiterReply& reply) {
  if (reply.id < first_request_id_) return;
  note_on_loss_.clear();
  if (reply.outcome == ArbiterReply::Outcome::kUnknown) return set_note("The arbiter is silent.");
  arbiter_heard_at_ = replica_.clocks.awake;
  const std::optional<Record> found = decode_record(reply.text.value_or(""));
  if (found) is_standby_ ? replica_.seats.learn(*found) : replica_.seats.follow(*found);
  recovery_.on_reply(reply);
  if (recovery_.step() >= Recovery::Step::kWon) return recover();
  record_ = replica_.seats.record();
  if (!record_) {
    return set_note(
        "The arbiter has no record of this pair. If it has a primary, that will put the record "
        "back. For a new service, run `abreast create`.");
  }
  if (found && has_forked(*found, *record_, replica_.settings.name)) {
    return set_note(fmt::format(
        "This machine has answered alone, and {} has gone on without those answers. Its disk keeps "
        "them. To let it join, stop it, move its storage.folder aside, and start it again.",
        found->primary.name));
  }
  if (permit_ && reply.id >= first_read_with_permit_) forget_void_permit(*record_);
  if (std::exchange(version_, reply.version) != reply.version) written_at_ = replica_.clocks.now;
  if (is_being_fed() && call_->source != record_->backup) hang_up();
  if (call_ && !call_->source && call_->epoch < record_->epoch) hang_up();
  if (record_->backup) {
    place_open_since_.reset();
  } else if (!place_open_since_) {
    place_open_since_ = replica_.clocks.now;
  }
  if (recovery_.service_is_down() && record_->disks.size() > 1 &&
      record_->disk_of(replica_.settings.name) == nullptr && copy_advanced_at_ == Time::min())
    defers_to_disk_until_ = replica_.clocks.now + kOtherDiskJoinsWithin;
  if (recovery_.service_is_down() || recovery_.is_under_way() || is_standby_) return;
  if (found != record_ && (!found || record_->epoch == 0)) {
    return set_note(
        "The arbiter no longer has the record of this pair. Its primary puts that back. If no "
        "machine is one, see the runbook.");
  }
  note_on_loss_ = note_on_loss(*record_);
  if (awaits_release()) return;
  if (replica_.guest && (!call_ || is_being_fed())) look_for_place(*record_, reply.version);
}

bool Spare::hears_other_history(const Record& record) const {
  const Acquaintances& acquaintances = replica_.seats.acquaintances();
  return std::ranges::any_of(acquaintances.all(), [&](const auto& each) {
    const Word* word = acquaintances.heard(each.second);
    return word != nullptr && word->stance.is_replica() &&
           word->stance.record.lineage != record.lineage &&
           !record.replaces({word->stance.record.lineage, word->stance.record.restoration});
  });
}

// A rollback of the arbiter could bring back the record that the permit was given for.
void Spare::forget_void_permit(const Record& record) {
  const bool is_awaited =
      record.lineage == permit_ && record.epoch == 0 && !hears_other_history(record);
  if (is_awaited || replica_.environment.permit() != permit_) return;
  replica_.environment.started_empty();
  replica_.environment.log("This machine is no longer to start the service empty: it has gone on.");
}

void Spare::look_for_place(const Record& record, int64_t version) {
  bool names_us = record.primary.name == replica_.settings.name;
  if (record.epoch == 0 && names_us && !replica_.only_keeps_copy &&
      replica_.environment.may_start_empty(record.lineage)) {
    start_empty(record, version);
  } else if (record.epoch == 0 && names_us) {
    set_note(
        "This machine has no permit to start the service empty. If etcd has been rolled back, "
        "start "
        "the other machines. If none has the state, `abreast create --discard-state` gives a new "
        "permit.");
  } else if (names_us && record.standby) {
    set_note(fmt::format("Waiting for {} to take over.", record.standby->name));
  } else if (names_us && !record.backup) {
    set_note("This machine was the last primary. Waiting to see whether the service is down.");
  } else if (record.epoch == 0) {
    set_note(fmt::format("Waiting for {} to start the service.", record.primary.name));
  } else if (record.backup) {
    look_for_feed(record);
  } else if (record.primary.shares_host_with(replica_.self)) {
    set_note(fmt::format("The primary is on this host too, {}.", replica_.self.host));
  } else if (replica_.join_epoch.value_or(record.epoch) != record.epoch) {
    set_note("Waiting for a claim to the empty place.");
  } else if (!replica_.health.triage.is_fit_to_join()) {
    set_note("Waiting to join, since this machine is losing frames or keeps standing still.");
  } else if (replica_.clocks.now < defers_to_disk_until_) {
    set_note("Waiting to join, since another machine has the state on its disk.");
  } else if (replica_.settings.mode != Mode::kSolo && !defers_to_warm_spare() &&
             replica_.clocks.now >= replica_.join_failed_at + tuning::kFailedJoinerDefersFor) {
    dial(record.primary.address, std::nullopt);
  }
}

void Spare::look_for_feed(const Record& record) {
  const Member& backup = record.backup.value();
  if (call_ && call_->stage == Call::Stage::kFed) {
    return set_note(fmt::format("Keeping a copy of the image, fed by {}.", backup.name));
  }
  set_note(unlike_pair_.value_or(
      fmt::format("Standing by for {} and {}.", record.primary.name, backup.name)));
  // A record that names this machine is about to change.
  const std::string& name = replica_.settings.name;
  const bool may_be_fed =
      replica_.join_epoch ? replica_.only_keeps_copy : replica_.settings.warm_spare;
  if (call_ || record.primary.name == name || backup.name == name) return;
  if (may_be_fed && replica_.clocks.now >= next_feed_dial_) dial(backup.address, backup);
  // It kept what it had as a replica, to take its place again sooner. Now another has that.
  if (!replica_.settings.warm_spare && !shadow_is_base() &&
      !std::exchange(shadow_is_discarded_, true))
    replica_.environment.discard_shadow();
}

// Empty unless no replica gives a sign of life. A recovery has its own notes.
std::string Spare::note_on_loss(const Record& record) const {
  const Duration patience =
      std::max(kLeastSilenceOfTheDead, kTouchesMissedByTheDead * replica_.settings.touch_interval);
  if (record.epoch == 0 || replica_.clocks.now < written_at_ + patience) return "";
  if (record.backup) {
    return fmt::format(
        "The record names {} and {}, but neither is writing to it. If both have lost their state, "
        "only `abreast create --discard-state` starts the service again, empty.",
        record.primary.name, record.backup->name);
  }
  if (replica_.seats.table().holder_of(Place::kPrimary) != nullptr) return "";
  return fmt::format(
      "The record names {}, which is not writing to it, and no other machine has taken over. {}If "
      "no machine has the state, `abreast create --discard-state` starts the service again, empty.",
      record.primary.name,
      record.standby
          ? fmt::format("See the note of {}, which may have an older state. ", record.standby->name)
          : "");
}

bool Spare::defers_to_warm_spare() const {
  if (replica_.join_epoch) return false;  // a fleet's claims have settled that
  const Time opened_at = place_open_since_.value_or(Time{});
  // It may be the warm one itself, and have been turned away by a backup that was about to leave.
  if (opened_at < copy_advanced_at_ + kOtherSpareIsWarmFor) return false;
  return opened_at < replica_.other_spare_fed_at + kOtherSpareIsWarmFor &&
         replica_.clocks.now < opened_at + tuning::kWarmSpareJoinsWithin;
}

void Spare::dial(const std::string& address, std::optional<Member> source) {
  call_ = Call{
      .source = std::move(source), .heard_at = replica_.clocks.now, .epoch = record_.value().epoch};
  replica_.environment.dial(address);
}

void Spare::hang_up() {
  replica_.environment.hang_up();
  call_.reset();
}

void Spare::start_empty(const Record& record, int64_t version) {
  Environment& environment = replica_.environment;
  if (guest_is_overwritten_) {
    return become(RoleName::kSpare, "Throwing away the copy of a service that has ended.");
  }
  const bool was_deployed = environment.forget_release();
  if (environment.choose_guest_files("") || was_deployed) {
    return become(RoleName::kSpare, "Starting a guest from the files that are on the disk now.");
  }
  environment.random_bytes(replica_.secret);
  environment.seed_guest();
  replica_.history.clear();
  replica_.service_clock.start(environment, replica_.clocks.now);
  replica_.session.emplace(environment, replica_.seats, replica_.clocks, replica_.last_request_id,
                           replica_.self, record, version);
  become(RoleName::kPrimary, "Starting the service empty, as the operator has allowed.");
}

void Spare::on_link_up() {
  if (!call_) return;
  call_->heard_at = replica_.clocks.now;
  call_->stage = Call::Stage::kConnected;
}

void Spare::on_link_down(const std::string& reason) {
  if (recovery_.is_under_way()) return recovery_.fail("Cannot load the service: " + reason);
  const std::optional<Call> call = call_;
  const Time now = replica_.clocks.now;
  hang_up();
  // One that is turned away hears so at once. This one has held the primary's link.
  if (call && !call->source && call->stage == Call::Stage::kConnected &&
      now > call->heard_at + kRefusalComesWithin)
    replica_.join_failed_at = now;
  if (!call || !call->source) return set_note(fmt::format("Cannot join the primary: {}.", reason));
  if (call->stage == Call::Stage::kFed) {
    replica_.environment.log(
        fmt::format("The feed from {} has ended: {}.", call->source->name, reason));
    read_at_ = Time::min();  // the source may have taken over
    return;
  }
  next_feed_dial_ = now + kAskForFeedEvery;
  if (call->stage == Call::Stage::kConnected) replica_.other_spare_fed_at = now;
}

bool Spare::on_message(const Message& message) {
  if (!call_ || !record_) return false;
  if (call_->stage == Call::Stage::kFed) {
    const auto* offer = std::get_if<ReleaseOffer>(&message.body);
    if (offer != nullptr) on_release_offer(*offer);
    return offer != nullptr;
  }
  // Where we dialled may be stale, and another service may be there now.
  if (const auto* offer = std::get_if<FeedOffer>(&message.body))
    return call_->source && offer->record.lineage == record_->lineage &&
           on_feed_offer(*offer, message.epoch);
  const auto* welcome = std::get_if<Welcome>(&message.body);
  return welcome != nullptr && !call_->source && welcome->record.lineage == record_->lineage &&
         on_welcome(*welcome, message.epoch);
}

std::optional<std::string> Spare::obstacle_to_twin(const Fingerprint& theirs, Mode mode) const {
  if (mode != replica_.settings.mode) return "the two guests' modes differ";
  return obstacle_to_joining(replica_.environment.guest_fingerprint(), theirs);
}

// This machine has had only another release of Abreast than the one that started the service.
static bool lacks_runtime(Environment& environment, const Fingerprint& theirs) {
  const Fingerprint ours = environment.guest_fingerprint();
  return runtimes_differ(ours, theirs) && ours.interfaces_offered.contains(theirs.interface_used) &&
         !environment.keeps_other_guest_files(theirs.files);
}

// The service has been deployed since this machine's guest was started, or has a runtime that this
// machine must be sent. A warm copy stays warm.
bool Spare::takes_up_release(const Fingerprint& theirs, const std::string& source) {
  if (replica_.environment.guest_release().can_stand_for(theirs.release) &&
      (source.empty() || !lacks_runtime(replica_.environment, theirs)))
    return true;
  return takes_up_files(theirs, source);
}

// With no `source`, the machine that ran them may be lost. It has given them to some other seat,
// which a revived record doesn't name.
bool Spare::takes_up_files(const Fingerprint& theirs, const std::string& source) {
  if (!replica_.follower.is_ready_for(theirs.release.id)) {
    if (!awaits_release()) {
      std::vector<std::string> seats;
      const Acquaintances& acquaintances = replica_.seats.acquaintances();
      for (const auto& [address, each] : acquaintances.all()) {
        if (source.empty() && acquaintances.heard(each) != nullptr) seats.push_back(address);
      }
      replica_.follower.want(theirs, source, std::move(seats));
      release_failed_at_ = Time::min();
    }
    release_wanted_in_ = record_ ? record_->epoch : 0;
    if (call_) hang_up();
    return false;
  }
  replica_.follower.take_up();
  guest_is_overwritten_ = true;
  replica_.environment.log("This machine has taken up the service's release.");
  return true;
}

// The service still runs the present release, so neither a feed nor a join waits for this one.
void Spare::on_release_offer(const ReleaseOffer& offer) {
  call_.value().offered_release = offer.fingerprint.release.id;
  release_wanted_in_ = 0;
  offer.fingerprint.release.id == 0
      ? replica_.follower.forget()
      : replica_.follower.want(offer.fingerprint, record_.value().primary.address);
}

void Spare::answer_release_offer() {
  if (!call_ || call_->offered_release == 0 || !replica_.follower.wants_any()) return;
  const Work work = replica_.follower.progress();
  if (work.state == Work::kUnderWay) return;
  send_message(
      replica_.environment,
      {call_->epoch, 0, ReleaseAnswer{std::exchange(call_->offered_release, 0), work.failure}});
}

// In a new epoch it asks again at once, since its source may have died.
bool Spare::awaits_release() {
  if (record_ && release_wanted_in_ != record_->epoch) return false;
  const Work work =
      replica_.follower.wants_any() ? replica_.follower.progress() : Work{Work::kDone};
  if (work.state == Work::kFailed) {
    set_note("This machine cannot run the service's release. " + work.failure);
    recovery_.on_guest_unavailable();
    replica_.follower.forget();
    release_failed_at_ = replica_.clocks.now;
  }
  return work.state == Work::kUnderWay ||
         replica_.clocks.now < release_failed_at_ + kAskForFeedEvery;
}

// The service may be older than an update of this machine's files. The next spare dials again.
// Files that would make a twin may still differ in what the server can read of them.
bool Spare::starts_guest_like(const Fingerprint& theirs, Mode mode) {
  Environment& environment = replica_.environment;
  const bool wants_others =
      obstacle_to_twin(theirs, mode) || environment.keeps_other_guest_files(theirs.files);
  if (!wants_others || !environment.choose_guest_files(theirs.files)) return false;
  become(RoleName::kSpare,
         "The service runs other files than this machine's guest, so another is started.");
  return true;
}

// A restart takes its files from one machine's disk, as a deploy does. If the others refused to
// join, no answer could leave.
static bool missed_update(Environment& environment, const Fingerprint& theirs,
                          const Record& record) {
  return record.restarts > 0 && lacks_files(environment.guest_fingerprint(), theirs);
}

bool Spare::on_welcome(const Welcome& welcome, uint64_t epoch) {
  Environment& environment = replica_.environment;
  const std::string& primary = welcome.record.primary.name;
  if (!takes_up_release(welcome.fingerprint, welcome.record.primary.address)) return true;
  if (starts_guest_like(welcome.fingerprint, welcome.mode)) return true;
  if (missed_update(replica_.environment, welcome.fingerprint, welcome.record) &&
      !takes_up_files(welcome.fingerprint, welcome.record.primary.address))
    return true;
  if (auto obstacle = obstacle_to_twin(welcome.fingerprint, welcome.mode)) {
    unlike_pair_ = fmt::format("This machine cannot be the twin of {}: {}.", primary, *obstacle);
    if (end_unless_keeping(replica_, *unlike_pair_)) return true;
    set_note(*unlike_pair_);
    hang_up();
    return true;
  }
  replica_.other_spare_fed_at = Time::min();
  replica_.secret = welcome.secret;
  replica_.history = welcome.history;
  replica_.meet_partner(welcome.terms);
  replica_.session.emplace(environment, replica_.seats, replica_.clocks, replica_.last_request_id,
                           replica_.self, welcome.record, welcome.version);
  become(RoleName::kBackup, fmt::format("Joining {} in epoch {}.", primary, epoch));
  return true;
}

// A spare that is unlike the pair may be the first machine of an upgrade, so it only says so.
bool Spare::on_feed_offer(const FeedOffer& offer, uint64_t epoch) {
  if (!takes_up_release(offer.fingerprint, call_->source->address)) return true;
  const std::string& source = call_->source->name;
  if (starts_guest_like(offer.fingerprint, offer.mode)) return true;
  if (missed_update(replica_.environment, offer.fingerprint, offer.record) &&
      !takes_up_files(offer.fingerprint, call_->source->address))
    return true;
  if (auto obstacle = obstacle_to_twin(offer.fingerprint, offer.mode)) {
    unlike_pair_ = fmt::format("This machine cannot be the twin of {}: {}.", source, *obstacle);
    next_feed_dial_ = replica_.clocks.now + kAskAgainIfUnlike;
    hang_up();
    return true;
  }
  unlike_pair_.reset();
  guest_is_overwritten_ = true;
  replica_.other_spare_fed_at = Time::min();
  call_->stage = Call::Stage::kFed;
  call_->heard_at = replica_.clocks.now;
  replica_.environment.log(fmt::format("Being fed by {}.", source));
  replica_.environment.start_receiving_image(epoch);
  return true;
}

void Spare::on_image(ImageEvent event, uint64_t /*checkpoint*/) {
  if (event == ImageEvent::kGuestStopped) return on_guest_lost("was stopped");
  if (event == ImageEvent::kInstalled && recovery_.step() == Recovery::Step::kLoading)
    return recovery_.on_loaded();
  if (RollForward* replay = recovery_.replay()) return replay->on_rewound();
  if (call_) call_->heard_at = replica_.clocks.now;
  if (event != ImageEvent::kCopyAdvanced) return;
  if (std::exchange(copy_advanced_at_, replica_.clocks.now) == Time::min())
    replica_.environment.log("This spare is warm.");
}

Warmth Spare::warmth() const {
  if (replica_.clocks.now < copy_advanced_at_ + checkpoint::kWarmWithin) return Warmth::kWarm;
  return call_ && call_->stage == Call::Stage::kFed ? Warmth::kWarming : Warmth::kNone;
}

void Spare::on_guest_lost(const std::string& how) {
  if (!replica_.guest && !replica_.environment.fall_back_on_kept_files() &&
      end_unless_keeping(replica_, fmt::format("The guest {} before it could start.", how)))
    return;
  become(RoleName::kSpare, fmt::format("The waiting guest {}; starting another.", how));
}

// While the service is down, nothing else that a spare could say matters.
void Spare::show_note() {
  const std::string& note = !recovery_.note().empty() ? recovery_.note()
                            : note_on_loss_.empty()   ? note_
                                                      : note_on_loss_;
  if (note == shown_note_) return;
  shown_note_ = note;
  if (!note.empty()) replica_.environment.log(note);
}

void Spare::set_note(const std::string& note) {
  note_ = note;
  show_note();
}

void Spare::describe(Status& status) const {
  status.role = "spare";
  status.record = record_;
  status.note = shown_note_;
  status.spare = warmth();
}

}  // namespace abreast::replica
