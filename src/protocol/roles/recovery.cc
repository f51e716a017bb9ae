#include "protocol/roles/recovery.h"

#include <fmt/format.h>

namespace abreast::replica {
namespace {

using store::Condition;

constexpr Duration kLeastSilence = 600ms;
constexpr int kTouchesMissed = 2;
constexpr int kTouchesForgotten = 3;
constexpr Duration kAskEvery = 200ms;
constexpr Duration kSpareAnswersWithin = 500ms;
// A spare renews its introduction a few times in this. One that has not has gone for good.
constexpr Duration kIntroductionLasts = 60s;
constexpr size_t kMaxSparesAsked = 8;
constexpr Duration kTestimonyLasts = 1s;
// A disk that gives errors, or doesn't count, is done without soon. One that counts may only be
// slow, and nothing else may show that the other is old.
constexpr Duration kDiskAnswersWithin = 2s;
constexpr Duration kDiskThatCountsAnswersWithin = 20s;
constexpr uint64_t kTriesBeforeMakingWay = 2;
constexpr Duration kRollCallEndsWithin = 10s;
constexpr Duration kClaimAgainAfter = 100ms;
constexpr size_t kMaxClaims = 32;  // whose answers are awaited
// A replica saves a checkpoint each second, and speaks by its clock in between. The clock must come
// back later than that, whatever this machine takes the time of day to be.
constexpr Duration kShortestOutage = 3s;
constexpr Duration kLongestOutage = 24h * 365;
constexpr const char* kRolledBack =
    "The service is down, and etcd has been rolled back. Start every machine, and run "
    "`abreast restore-record` on any of them.";

}  // namespace

bool Recovery::service_is_down() const {
  const Duration silence =
      std::max(kLeastSilence, kTouchesMissed * replica_.settings.touch_interval);
  return record_ && !record_->disks.empty() && read_at_ > written_at_ + silence;
}

void Recovery::on_record(const Record& record, const ArbiterReply& reply, bool has_notices) {
  if (step_ >= Step::kClaiming) return;
  if (!record_ || record_->lineage != record.lineage) open_store(record);
  read_at_ = clocks_.now;
  if (record != record_ || reply.version != version_) {
    if (is_under_way() && !lets_guest_be_kept(record))
      return fail("Another machine has gone on with the service.");
    record_ = record;
    version_ = reply.version;
    written_at_ = clocks_.now;
    has_notices_ = false;
    latest_.emplace(record, replica_.settings.name);
    witnesses_.clear();
    new_names_.clear();
    spares_.clear();
    a_spare_remembers_ = false;
  }
  has_notices_ |= has_notices;
  for (const std::string& text : reply.notices) {
    latest_.value().read_notice(text);
    const std::optional<Testimony> notice = decode_testimony(text);
    if (notice && !notice->record && notice->witness.address != replica_.settings.link_address &&
        spares_.size() < kMaxSparesAsked) {
      const int64_t recent = version_ - 2 * (kIntroductionLasts / replica_.settings.touch_interval);
      const auto& read = notice->last_read;
      spares_.try_emplace(notice->witness.address,
                          IntroducedSpare{notice->witness.name,
                                          read && read->first == record.lineage &&
                                              read->second >= recent && read->second <= version_});
    }
  }
}

void Recovery::open_store(const Record& record) {
  found_.reset();
  opened_lineage_ = record.lineage;
  opened_at_ = clocks_.awake;
  if (!replica_.settings.stores) return;
  std::vector<uint64_t> ended;
  ended.reserve(record.predecessors.size());
  for (const Predecessor& each : record.predecessors) ended.push_back(each.lineage);
  replica_.environment.open_store(record.lineage, ended);
}

void Recovery::on_testimony(const Testimony& testimony) {
  if (!record_ || testimony.service_address != replica_.settings.service_address.value) return;
  latest_.value().hear(testimony);
  if (const auto spare = spares_.find(testimony.witness.address); spare != spares_.end())
    spare->second.has_answered = true;
  a_spare_remembers_ |= !record_->claimants().contains(testimony.witness.name) &&
                        testimony.latest_seen == record_ && !testimony.is_newcomer &&
                        !testimony.is_undecided;
  for (const auto& [name, address] : others()) {
    if (name == testimony.witness.name) {
      witnesses_[name] = {clocks_.now, testimony};
      new_names_.erase(name);
    } else if (address == testimony.witness.address) {
      new_names_[name] = testimony.witness.name;
    }
  }
}

void Recovery::testify(Testimony& testimony) const {
  testimony.is_hearsay = replica_.canvass.is_hearsay();
  testimony.is_newcomer = replica_.canvass.is_newcomer();
  testimony.had_spare = replica_.canvass.had_spare();
  if (!replica_.settings.stores || (found_ && found_->condition == Condition::kEmpty)) {
    testimony.cannot_revive = 0;
  } else if (!is_looking_at_disk() && (!has_checkpoint() || cannot_load())) {
    testimony.cannot_revive = opened_lineage_ != 0 || !found_ ? opened_lineage_ : std::nullopt;
  }
  if (!replica_.settings.stores) return;
  const std::optional<Record>& seen = replica_.canvass.latest_seen();
  if (has_checkpoint() && seen && seen->lineage == opened_lineage_) {
    testimony.checkpoint = stored_state().checkpoint;
    testimony.checkpoint_unix_ms = Duration(found_.value().mark.unix_ns) / 1ms;
  }
  testimony.is_undecided = is_looking_at_disk() || !has_notices_;
  if (testimony.is_undecided) return;
  testimony.disk_is_ahead = disk_is_ahead();
  if (own_flaw()) return;
  testimony.makes_way = cannot_load() || (replay_.value().is_in_doubt() && !is_revival());
  if (!testimony.makes_way) testimony.stored = replay_.value().position();
}

void Recovery::advance() {
  if (step_ <= Step::kReady) watch();
  if (step_ == Step::kReady && keeps_loaded_guest_) {
    step_ = Step::kClaiming;
    claim();
  }
  watch_load();
  if (is_under_way() && step_ < Step::kClaiming) ask_witnesses();
  if (RollForward* under_way = replay()) {
    under_way->advance();
    note_ = under_way->is_done() ? "" : under_way->note();
    if (under_way->is_done()) claim_or_restart();
  }
  if (step_ == Step::kCallingRoll) watch_roll_call();
  if (step_ == Step::kRestarting && replica_.guest) claim_or_restart();
  if (step_ == Step::kClaiming && clocks_.now >= asked_at_ + kClaimAgainAfter) claim();
}

void Recovery::look_at_disk() {
  const std::optional<store::Found>& found = replica_.environment.store_status().found;
  if (!found) return;
  if (found->condition == Condition::kWhole) {
    auto input = replica_.environment.take_logged_input(found->mark.position);
    if (!input) return;
    logged_batch_ = input->last_batch;
    replay_.emplace(replica_, found->mark, std::move(*input));
  }
  found_ = found;
  service_ = decode_description(found->description);
}

// It goes on looking after that, and a disk that answers late is heeded from then on.
bool Recovery::is_looking_at_disk() const {
  if (!replica_.settings.stores || found_) return false;
  const bool may_count = !record_ || record_->disk_of(replica_.settings.name) != nullptr;
  const bool is_failing = !replica_.environment.store_status().trouble.empty();
  const Duration patience =
      may_count && !is_failing ? kDiskThatCountsAnswersWithin : kDiskAnswersWithin;
  return !opened_lineage_ || clocks_.awake < opened_at_ + patience;
}

bool Recovery::has_checkpoint() const {
  return found_ && found_->condition == Condition::kWhole && service_;
}

StoredState Recovery::stored_state() const {
  return {service().machine, found_.value().mark.position, logged_batch_, service().is_archive};
}

void Recovery::watch_load() {
  const uint64_t bytes = step_ == Step::kLoading ? replica_.environment.resynced_bytes() : 0;
  const bool is_due = step_ == Step::kReady || step_ == Step::kLoading;
  if (std::exchange(loaded_bytes_, bytes) != bytes || !is_due) load_moved_at_ = clocks_.awake;
}

// It goes on trying, and the first machine to claim the service has it.
bool Recovery::cannot_load() const {
  return refusal_ || replica_.disk.tries_to_load() > kTriesBeforeMakingWay ||
         clocks_.awake > load_moved_at_ + kDiskThatCountsAnswersWithin;
}

void Recovery::watch() {
  step_ = Step::kWatching;
  note_.clear();
  if (opened_lineage_ && !found_ && replica_.settings.stores) look_at_disk();
  if (record_ && found_ && found_->condition >= Condition::kWrongKey) {
    return replica_.environment.fail(fmt::format(
        "The store in storage.folder cannot be opened, and has been left as it is: {} {}",
        found_->detail,
        found_->condition == Condition::kWrongKey ? "Give this machine the service's key."
                                                  : "Run that release."));
  }
  if (!knows_later_record()) later_since_ = clocks_.now;
  if (keeps_loaded_guest_ && version_ != 0 && record_.value().disks.empty()) note_ = kRolledBack;
  replica_.canvass.offer_disk(service_is_down() && has_checkpoint());
  if (!service_is_down()) return;
  if (is_looking_at_disk() || (replica_.settings.stores && !has_notices_)) {
    note_ = "The service is down. Looking at this machine's disk.";
  } else if (knows_later_record() && read_at_ < later_since_ + kLeastSilence) {
    note_ = "Another machine knows of a later record. Looking for it in etcd.";
  } else if (const std::optional<std::string> flaw = own_flaw()) {
    note_ = note_on(*flaw);
    if (found_ && found_->condition == Condition::kWhole) replica_.environment.preload_shadow();
  } else if (refusal_) {
    note_ = note_on(*refusal_);
  } else {
    ask_witnesses();
    note_ = reason_to_wait().value_or("");
    if (note_.empty()) step_ = Step::kReady;
  }
}

std::string Recovery::note_on(const std::string& flaw) const {
  if (arbiter_is_behind()) return flaw;
  std::vector<std::string> names;
  for (const Disk& disk : record_.value().disks) names.push_back(disk.machine);
  return fmt::format(
      "The service is down, and can come back only from the disk of {}. {} If no such disk is "
      "left, {}",
      fmt::join(names, " or "), flaw,
      has_checkpoint() ? "`abreast restore-record --revive` serves an older one."
                       : "start any machine that has an older one, for `abreast restore-record "
                         "--revive`, or give `abreast restore` an archive.");
}

// Of the latest record that this machine knows, which is the one that it testifies to.
bool Recovery::disk_is_ahead() const {
  const std::optional<Record>& seen = replica_.canvass.latest_seen();
  const Record& record = seen && seen->is_later_than(record_.value()) ? *seen : record_.value();
  return found_ && found_->condition == Condition::kWhole &&
         is_ahead_of(found_->mark.position, record);
}

bool Recovery::arbiter_is_behind() const {
  const std::optional<Record>& seen = replica_.canvass.latest_seen();
  return latest_.value().arbiter_is_behind() || (seen && seen->is_later_than(record_.value())) ||
         disk_is_ahead();
}

bool Recovery::is_revival() const { return latest_.value().is_revival(stored_state()); }

std::map<std::string, std::string> Recovery::others() const {
  std::map<std::string, std::string> all = record_.value().claimants();
  all.erase(replica_.settings.name);
  return all;
}

void Recovery::ask_witnesses() {
  if (clocks_.now < asked_at_ + kAskEvery) return;
  asked_at_ = clocks_.now;
  members_.ask(replica_.environment, replica_.last_request_id, clocks_.now);
  std::set<std::string> addresses;
  for (const auto& [name, address] : others()) addresses.insert(address);
  for (const std::string& address : replica_.canvass.acquaintances()) addresses.insert(address);
  for (auto& [address, spare] : spares_) {
    addresses.insert(address);
    spare.answers_by = std::min(spare.answers_by, clocks_.now + kSpareAnswersWithin);
  }
  for (const std::string& address : addresses)
    replica_.environment.ask_machine(++replica_.last_request_id, address);
}

// Why this disk may not serve by itself.
std::optional<std::string> Recovery::own_flaw() const {
  if (arbiter_is_behind()) return kRolledBack;
  if (!replica_.settings.stores) return "This machine has no storage.";
  if (!found_) {
    const std::string& trouble = replica_.environment.store_status().trouble;
    return trouble.empty() ? "This machine's does not answer."
                           : "This machine's is failing: " + trouble;
  }
  if (found_->condition == Condition::kDamaged)
    return "This machine's is damaged: " + found_->detail;
  if (found_->condition == Condition::kForeign) return "This machine's is another service's.";
  if (!has_checkpoint()) return "This machine's has no checkpoint.";
  if (const auto flaw = latest_.value().flaw_of(stored_state())) return "This machine's " + *flaw;
  if (const std::string& damage = replay_.value().damage(); !damage.empty() && !is_revival())
    return "This machine's is damaged: " + damage;
  return std::nullopt;
}

bool Recovery::has_waited_enough() const {
  return read_at_ - written_at_ >= replica_.settings.wait_for_other_disk;
}

std::optional<std::string> Recovery::reason_to_wait() const {
  const store::Position& own = replay_.value().position();
  for (const auto& [name, address] : others()) {
    const auto found = witnesses_.find(name);
    const bool is_heard =
        found != witnesses_.end() && clocks_.now < found->second.heard_at + kTestimonyLasts;
    if (!is_heard || found->second.testimony.is_undecided) {
      if (has_waited_enough()) continue;
      const std::string advice =
          new_names_.contains(name)
              ? fmt::format(
                    "If {} is {} under a new name, put the old one back until the service "
                    "has returned. ",
                    new_names_.at(name), name)
              : "";
      return fmt::format(
          "The service is down. Waiting to hear what {0} has, which may be later. {1}If {0} is "
          "gone "
          "for good, `abreast restore-record --revive` serves without it.",
          name, advice);
    }
    const Testimony& theirs = found->second.testimony;
    if (theirs.record && record_.value().names(theirs.witness))
      return fmt::format("{} has the service's state, but is not writing to etcd.", name);
    if (theirs.record && record_.value().disk_of(name) != nullptr)
      return fmt::format("The service is down. Waiting for {} to look at its disk.", name);
    if (theirs.stored > own || (theirs.stored == own && name < replica_.settings.name)) {
      replica_.environment.preload_shadow();
      return fmt::format("The service is down. {} is bringing it back from its disk.", name);
    }
  }
  if (std::optional<std::string> reason = reason_to_wait_for_bystanders()) return reason;
  if (clocks_.now < replica_.crash_trial.may_recover_at() && !is_restart_ordered()) {
    return "The server crashed again soon after it had come back. Waiting to try once more. "
           "`abreast restart` starts it anew on its files.";
  }
  return std::nullopt;
}

// The disk was written for long after the arbiter's last notice of it, so that was away, or has
// forgotten something.
bool Recovery::arbiter_lacks_last_moments() const {
  return latest_.value().unnoted_for(found_.value().mark.unix_ns) >
             kTouchesForgotten * replica_.settings.touch_interval &&
         !is_revival() && !has_waited_enough();
}

// By the replicas' kept records, since the arbiter may have forgotten the spare too. A record that
// names a third machine is about to give the spare a place, and that machine has been heard.
bool Recovery::pair_had_spare() const {
  const Record& record = record_.value();
  if (!record.backup || record.claimants().size() > 2) return false;
  return (replica_.canvass.had_spare() && replica_.canvass.latest_seen() == record) ||
         std::ranges::any_of(witnesses_, [&](const auto& each) {
           return each.second.testimony.had_spare && each.second.testimony.latest_seen == record;
         });
}

// A spare, or a member of the arbiter, may remember a later record. One that is silent is done
// without if each other machine shows by its disk that it has not gone on. But a replica whose disk
// has failed can go on with the spare's, so that takes an arbiter which has plainly forgotten
// nothing.
std::optional<std::string> Recovery::reason_to_wait_for_bystanders() const {
  std::optional<std::string> silent;
  for (const auto& [address, spare] : spares_) {
    if (spare.has_answered) continue;
    if (clocks_.now < spare.answers_by)
      return "The service is down. Asking the spares whether they know of a later record.";
    if (!spare.stood_by_lately) continue;
    if (arbiter_lacks_last_moments()) {
      return fmt::format(
          "The service is down. etcd lacks its last moments, and the spare {0}, which is silent, "
          "may have a later state. Start {0}. Failing that, stop the other replica's machine, and "
          "`abreast restore-record --revive` serves without both.",
          spare.name);
    }
    silent = fmt::format("the spare {0}, which is silent, may know that it went on. Start {0}",
                         spare.name);
  }
  if (arbiter_lacks_last_moments() && pair_had_spare() && !a_spare_remembers_) {
    return "The service is down. etcd lacks its last moments, and the pair's spare, which is "
           "silent or has lost its disk, may have had a later state. Start the spare. "
           "Failing that, stop the other replica's machine, and `abreast restore-record --revive` "
           "serves without both.";
  }
  if (!members_.has_heard_enough(clocks_.now)) {
    if (!members_.rest_are_silent(clocks_.now))
      return "The service is down. Asking the members of etcd whether they know of a later record.";
    silent =
        "a member of etcd that is silent may know that it went on. Bring back or replace that "
        "member";
  }
  if (!silent && service().is_unwitnessed && record_.value().disks.size() > 1 &&
      !latest_.value().arbiter_has_heard_of(stored_state())) {
    silent =
        "etcd was away as this one was last written, so nothing shows that it is whole. Bring back "
        "that disk";
  }
  if (!silent || is_revival() || has_waited_enough()) return std::nullopt;
  for (const auto& [name, address] : others()) {
    const auto found = witnesses_.find(name);
    // If its disk didn't count, a record that it has really kept is as good as a spare's.
    const bool remembers = found != witnesses_.end() && !found->second.testimony.is_hearsay;
    if (remembers && record_.value().disk_of(name) == nullptr &&
        members_.has_heard_enough(clocks_.now))
      continue;
    if (found != witnesses_.end() &&
        (found->second.testimony.stored || found->second.testimony.makes_way))
      continue;
    return fmt::format(
        "The service is down. {0} shows no disk that counts, and {1}. Failing that, stop {0}, and "
        "`abreast restore-record --revive` serves without it.",
        name, *silent);
  }
  return std::nullopt;
}

void Recovery::refuse(const std::string& sentence) {
  refusal_ = sentence;
  step_ = Step::kWatching;
}

void Recovery::on_guest_unavailable() {
  if (step_ == Step::kReady) replica_.disk.note_try_to_load();
}

void Recovery::load() {
  replica_.disk.note_try_to_load();
  step_ = Step::kLoading;
  is_restart_ = replica_.settings.restarts_server && replica_.crash_trial.state_cannot_go_on();
  note_ = "Loading the service from this machine's disk.";
  replica_.environment.load_image();
}

bool Recovery::is_restart_ordered() const {
  return replica_.restart_order && replica_.restart_order->applies_to(record_.value());
}

void Recovery::on_loaded() {
  replica_.disk.note_loaded();
  if (replay_.value().is_empty()) return claim_or_restart();
  step_ = Step::kReplaying;
  take_up_checkpoint();
  replica_.disk.restore_connections(found_.value().mark, replica_.primary_heard_at,
                                    replica_.guest.value());
  replay_->begin(/*must_match=*/!is_revival());
}

// The disk keeps the old state until it has a whole one of the new server's.
void Recovery::claim_or_restart() {
  if (knows_later_record()) return fail("Another machine has gone on with the service.");
  const bool is_wanted = step_ != Step::kRestarting && (is_restart_ || is_restart_ordered());
  const bool has_tried =
      std::exchange(replica_.restart_tried_in, std::nullopt) == record_.value().epoch;
  if (is_wanted && has_tried) {
    replica_.environment.log("The server could not be started anew, so the old one goes on.");
    is_restart_ = false;
    gives_up_restart_ = true;
  } else if (is_wanted) {
    is_restart_ = true;
    note_ = "Starting the server anew on its files.";
    const uint64_t epoch = record_.value().epoch;
    return std::exchange(replica_.roll_called_in, epoch) == epoch ? restart() : call_roll();
  }
  step_ = Step::kClaiming;
  claim();
}

// The server doesn't run in such a batch.
void Recovery::call_roll() {
  Guest& guest = replica_.guest.value();
  step_ = Step::kCallingRoll;
  roll_called_at_ = clocks_.awake;
  if (replay_.value().is_empty()) {
    take_up_checkpoint();
    replica_.disk.restore_connections(found_.value().mark, replica_.primary_heard_at, guest);
  }
  guest.resume();
  guest.feed(bytes_of(wire::Batch{.flags = wire::Batch::kCut | wire::Batch::kResend,
                                  .number = guest.last_fed() + 1,
                                  .stamp_ns = replay_.value().stamp_ns()}));
}

// A mount finds out by its signs of life.
void Recovery::on_guest_output(const Output& output) {
  if (RollForward* under_way = replay()) return under_way->on_guest_output(output);
  lockstep::Report report = output.report;
  if (step_ != Step::kCallingRoll || report.kind != lockstep::Report::Kind::kQuiet ||
      wire::is_mount(report.tuple.client))
    return;
  report.kind = lockstep::Report::Kind::kSegment;
  report.flags = wire::kRst | wire::kAck;
  last_servers_resets_.push_back(report);
}

void Recovery::watch_roll_call() {
  if (replica_.guest.value().parked()) return restart();
  if (clocks_.awake > roll_called_at_ + kRollCallEndsWithin)
    fail("The old server's connections cannot be listed, so a restart will reset none.");
}

void Recovery::restart() {
  replica_.restart_tried_in = record_.value().epoch;
  step_ = Step::kRestarting;
  replica_.guest.reset();
  replica_.recent_resets = {};
  replica_.recent_resets.owe(std::move(last_servers_resets_));
  replica_.environment.hang_up();
  if (!replica_.environment.start_guest_on_files()) fail("The new server cannot be loaded.");
}

void Recovery::fail(const std::string& sentence) {
  step_ = Step::kFailed;
  note_ = sentence;
}

// The other disks stay in the list until this one has a checkpoint of the new epoch.
Record Recovery::claimed() const {
  Record next = record_.value();
  ++next.epoch;
  next.primary = replica_.self;
  next.backup.reset();
  next.standby.reset();
  next.reason = is_revival() ? kRevivedReason : kRecoveredReason;
  if (is_restart_) next.reason = kRestartedReason;
  next.restarts += is_restart_ || gives_up_restart_ ? 1 : 0;
  return next;
}

// Only while nobody has written the record. So one refusal settles all that were sent.
void Recovery::claim() {
  asked_at_ = clocks_.now;
  claims_.push_back(++replica_.last_request_id);
  if (claims_.size() > kMaxClaims) claims_.pop_front();
  replica_.environment.ask_arbiter({.id = claims_.back(),
                                    .kind = ArbiterRequest::Kind::kSwap,
                                    .expected = encode_record(record_.value()),
                                    .least_version = version_,
                                    .next = encode_record(claimed()),
                                    .most_version = version_});
}

// Another machine may have served under a record that the arbiter has forgotten, so none of the
// evidence holds. The guest is still what this disk has, unless a revival let its replay differ.
void Recovery::ask_anew() {
  const char* why =
      "etcd no longer has the record that this machine was claiming, so all must be asked anew.";
  if (is_revival()) return fail(why);
  replica_.environment.log(why);
  step_ = Step::kWatching;
  keeps_loaded_guest_ = true;
  claims_.clear();
  version_ = 0;
  written_at_ = read_at_;
  has_notices_ = false;
}

// The first that is read after that, or one that an operator has put back. Any other has a writer.
bool Recovery::lets_guest_be_kept(const Record& record) const {
  return keeps_loaded_guest_ && record.lineage == record_.value().lineage &&
         (version_ == 0 || record.restoration > record_.value().restoration);
}

bool Recovery::on_reply(const ArbiterReply& reply) {
  if (members_.on_reply(reply, clocks_.now)) {
    latest_.value().hear_of(decode_record(reply.text.value_or("")));
    return true;
  }
  // The arbiter has no record, and an operator's command will ask what this disk has.
  if (reply.outcome != ArbiterReply::Outcome::kUnknown && !reply.text) {
    replica_.canvass.miss_record();
    written_at_ = read_at_;  // so nothing is loaded or said for a record that is gone
    if (!opened_lineage_)
      open_store({.lineage = replica_.canvass.latest_seen().value_or(Record{}).lineage});
  }
  if (step_ != Step::kClaiming) return step_ > Step::kClaiming;
  // A read may show the old record though a claim is about to land.
  if (std::ranges::count(claims_, reply.id) == 0 ||
      reply.outcome == ArbiterReply::Outcome::kUnknown)
    return true;
  if (reply.text == encode_record(claimed())) {
    win(reply.version);
  } else if (!reply.text || reply.version < version_) {
    ask_anew();
  } else {
    fail("Another machine has gone on with the service.");
  }
  return true;
}

void Recovery::take_up_checkpoint() {
  Environment& environment = replica_.environment;
  const store::Mark& mark = found_.value().mark;
  replica_.secret = service().secret;
  replica_.history = service().history;
  const Duration outage = std::clamp(Duration(environment.wall_clock_ns() - mark.unix_ns),
                                     kShortestOutage, kLongestOutage);
  const int64_t least_ns = replay_.value().stamp_ns() + kShortestOutage.count();
  replica_.service_clock = {};
  replica_.service_clock.follow(std::max(mark.stamp_ns + outage.count(), least_ns), clocks_.now);
  replica_.primary_heard_at = clocks_.now - outage;
}

void Recovery::win(int64_t version) {
  Environment& environment = replica_.environment;
  const store::Mark& mark = found_.value().mark;
  take_up_checkpoint();
  if (is_restart_) {
    environment.seed_guest();
    replica_.crash_trial.dismiss();
  } else if (replay_.value().is_empty()) {
    replica_.disk.restore_connections(mark, replica_.primary_heard_at, replica_.guest.value());
  }
  replica_.session.emplace(environment, environment, clocks_, replica_.last_request_id,
                           replica_.self, claimed(), version);
  replica_.crash_trial.acquit_through(replay_.value().position().batch);
  replica_.crash_trial.on_recovered();
  step_ = Step::kWon;
}

}  // namespace abreast::replica
