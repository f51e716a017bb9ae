#include "protocol/roles/recovery.h"

#include <fmt/format.h>

#include "protocol/seats/voting.h"

namespace abreast::replica {
namespace {

using store::Condition;

constexpr Duration kLeastSilence = 600ms;
constexpr int kTouchesMissed = 2;
// A disk that gives errors, or doesn't count, is done without soon. One that counts may only be
// slow, and nothing else may show that the other is old.
constexpr Duration kDiskAnswersWithin = 2s;
constexpr Duration kDiskThatCountsAnswersWithin = 20s;
constexpr uint64_t kTriesBeforeMakingWay = 2;
constexpr Duration kRollCallEndsWithin = 10s;
constexpr Duration kClaimAgainAfter = 100ms;
constexpr Duration kClaimEndsWithin = 2s;
// A replica saves a checkpoint each second, and speaks by its clock in between. The clock must come
// back later than that, whatever this machine takes the time of day to be.
constexpr Duration kShortestOutage = 3s;
constexpr Duration kLongestOutage = 24h * 365;
constexpr const char* kHasGoneOn = "Another machine has gone on with the service.";

bool is_same_plan(const store::LoadPlan& one, const store::LoadPlan& other) {
  return std::tie(one.base, one.base_keeper, one.tail_keeper, one.holding) ==
         std::tie(other.base, other.base_keeper, other.tail_keeper, other.holding);
}

// Of machines that offer the same state, the least goes first. Only the last primary and the one
// that it replaced can have the trial of whatever crashed the server.
auto precedence(const Record& record, const std::string& name) {
  return std::tuple(name != record.primary.name, !record.standby || name != record.standby->name,
                    name);
}

}  // namespace

// Without storage a pair's answers are in its guests alone, and the floor then lies beyond each
// commit.
bool Recovery::service_is_down() const {
  if (!record_ || record_->epoch == 0 || version_ < 0) return false;
  if (is_urgent_) return true;
  const Table table = seats_.table();
  const bool may_be_stored = replica_.settings.stores || !record_->disks.empty() ||
                             (source_ && (!record_->backup || source_->position >= table.floor()));
  return may_be_stored && (seats_have_lost_primary() || record_is_abandoned());
}

// The vote is the guard, so it is no matter who writes to the arbiter. But if no machine could
// serve, the only way on is to go on trying to join that primary. And one that has lost the
// arbiter together with this machine must not be fenced.
bool Recovery::seats_have_lost_primary() const {
  const Table table = seats_.table();
  const auto offers = [&](const Seat& seat) {
    const Word* word = table.is_own(seat) ? &table.own : table.sitting_in(seat);
    return word != nullptr && word->stock.offer != store::Position{};
  };
  return arbiter_heard_at_ > primary_known_at_ + kSeatIsSilentAfter &&
         std::ranges::any_of(table.record.seats, offers);
}

// For a machine that hears no second seat, or has none.
bool Recovery::record_is_abandoned() const {
  const Duration silence =
      std::max(kLeastSilence, kTouchesMissed * replica_.settings.touch_interval);
  return read_at_ > written_at_ + silence && seats_.table().holder_of(Place::kPrimary) == nullptr &&
         seats_.table().holder_of(Place::kBackup) == nullptr;
}

void Recovery::on_reply(const ArbiterReply& reply) {
  if (reply.outcome == ArbiterReply::Outcome::kUnknown) return;
  if (arbiter_is_silent()) arbiter_back_at_ = clocks_.awake;
  arbiter_heard_at_ = clocks_.awake;
  read_at_ = clocks_.now;
  if (reply.text != shown_ || reply.version != version_) written_at_ = clocks_.now;
  shown_ = reply.text;
  version_ = reply.version;
  follow_record();
}

void Recovery::follow_record() {
  const std::optional<Record>& latest = seats_.record();
  if (!latest || step_ >= Step::kWon || (record_ && Stamp::of(*record_) == Stamp::of(*latest)))
    return;
  if (latest == won_) return win();
  if (is_under_way()) return fail(kHasGoneOn);
  const bool is_new = !record_ || record_->lineage != latest->lineage;
  record_ = latest;
  primary_known_at_ = clocks_.awake;
  if (!is_new) return;
  found_.reset();
  source_.reset();
  opened_at_ = clocks_.awake;
  if (!replica_.settings.stores) return;
  std::vector<uint64_t> ended;
  ended.reserve(latest->predecessors.size());
  for (const Predecessor& each : latest->predecessors) ended.push_back(each.lineage);
  replica_.environment.open_store(latest->lineage, ended);
}

void Recovery::stand(Standing& standing) const {
  // It offers nothing until it has read its oath, and an older disk must not go ahead meanwhile.
  const bool awaits_seat = has_checkpoint() && seats_.own_word().stance.is_seated == 0 &&
                           clocks_.awake < opened_at_ + kDiskAnswersWithin;
  standing.is_undecided = is_looking_at_disk() || awaits_seat;
  standing.has_given_up_disk = replica_.settings.stores && !found_ && !is_looking_at_disk();
  if (has_checkpoint()) standing.log = sure_through();
  standing.offer = offer();
}

void Recovery::testify(Testimony& testimony) const {
  testimony.is_undecided = is_looking_at_disk();
  testimony.is_recovering = step_ >= Step::kReady && offer() != store::Position{};
  if (source_ && !cannot_load())
    testimony.recoverable = {source_->position, Duration(source_->mark.unix_ns) / 1ms};
}

void Recovery::advance() {
  follow_record();
  if (!seats_.primary_is_lost() || !seats_.hears_second()) primary_known_at_ = clocks_.awake;
  if (step_ <= Step::kReady) watch();
  watch_load();
  if (RollForward* under_way = replay()) {
    under_way->advance();
    note_ = under_way->is_done() ? "" : under_way->note();
    if (under_way->is_done()) claim_or_restart();
  }
  if (step_ == Step::kCallingRoll) watch_roll_call();
  if (step_ == Step::kRestarting && replica_.guest) claim_or_restart();
  if (step_ == Step::kClaiming) pursue_claim();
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
  own_service_ = decode_description(found->description);
}

// This process has been one of the record's replicas, so it needs no disk to show that one is old.
bool Recovery::knows_floor() const { return replica_.was_replica_in == record_.value().term(); }

bool Recovery::needs_operators_word() const {
  return record_.value().serves_alone && !knows_floor();
}

// It goes on looking after that, and a disk that answers late is heeded from then on.
bool Recovery::is_looking_at_disk() const {
  if (!replica_.settings.stores || found_) return false;
  if (!record_) return true;
  const bool may_count = record_->holders().contains(replica_.settings.name) && !knows_floor();
  const bool is_failing = !replica_.environment.store_status().trouble.empty();
  const Duration patience =
      may_count && !is_failing ? kDiskThatCountsAnswersWithin : kDiskAnswersWithin;
  return clocks_.awake < opened_at_ + patience;
}

bool Recovery::has_checkpoint() const {
  return found_ && found_->condition == Condition::kWhole && own_service_;
}

// A replay stops at the last batch that told a client anything, and a floor may lie beyond that.
store::Position Recovery::logs_end() const {
  store::Position end = replay_.value().position();
  end.batch = std::max(end.batch, logged_batch_);
  return end;
}

// A replica that is put back with its memory makes commits until it finds out. They have the
// positions of others, which clients may have been told of.
store::Position Recovery::sure_through() const {
  if (seats_.sure_through().leads_to(logs_end())) return seats_.sure_through();
  const store::Descent& descent = found_.value().descent;
  const bool is_refuted = std::ranges::any_of(keepers(), [&](const Word* keeper) {
    const store::Holding& tail = keeper->stock.tail;
    return descent.lacks(tail.last(), tail.last_stamp_ns) ||
           (!tail.is_whole && descent.lacks(tail.anchor(), tail.reach.first_stamp_ns));
  });
  return is_refuted ? descent.cleared() : logs_end();
}

// This machine too.
std::vector<const Word*> Recovery::keepers() const {
  const Table table = seats_.table();
  std::vector<const Word*> all{&table.own};
  for (const auto& [address, each] : table.acquaintances.all()) all.push_back(table.in_step(&each));
  std::erase_if(all, [&](const Word* word) {
    return word == nullptr || word->stock.tail.is_empty() ||
           (word->stance.is_seated == 0 && word->stance.former_id == 0 &&
            !table.record.seats.empty());
  });
  return all;
}

// A log that has come beyond a tail's anchor has kept its way back.
std::optional<store::LoadPlan> Recovery::plan_for(const Word& keeper) const {
  using Base = store::LoadPlan::Base;
  const store::Holding& holding = keeper.stock.tail;
  if (holding.is_whole) return {{Base::kKeeper, keeper.address, std::nullopt, holding}};
  store::LoadPlan own{Base::kOwnShadow, "", keeper.address, holding};
  const store::Position& sure = seats_.sure_through();
  if (sure.leads_to(holding.last()) || (log_may_be_forked() && sure == sure_through()))
    own.own_through = sure;
  if (replica_.guest && replica_.environment.shadow_fits({.reach = own.own_bases()})) return own;
  own.base = Base::kOwnDisk;
  const bool may_have_base =
      has_checkpoint() && !found_->descent.lacks(holding.anchor(), holding.reach.first_stamp_ns) &&
      replica_.environment.store_status().unfit_tail != holding.last() &&
      std::min(found_->mark.position, own.own_through.value_or(holding.last())) >= holding.anchor();
  // Only a load shows whether it has, so the two ways take turns.
  if (may_have_base && replica_.disk.tries_to_load() % 2 == 0) return own;
  for (const Word* other : keepers()) {
    if (other->stock.tail.is_whole && holding.reach.has(other->stock.tail.last()))
      return {{Base::kKeeper, other->address, keeper.address, holding}};
  }
  return may_have_base ? std::optional(own) : std::nullopt;
}

void Recovery::choose_source() {
  std::optional<store::LoadPlan> best;
  store::Position position = has_checkpoint() ? logs_end() : store::Position{};
  for (const Word* keeper : keepers()) {
    const store::Position last = keeper->stock.tail.last();
    if (log_may_be_forked() && !best ? last < sure_through() : last <= position) continue;
    if (std::optional<store::LoadPlan> plan = plan_for(*keeper)) {
      position = plan->holding.last();
      best = std::move(plan);
    }
  }
  if (source_ && (best ? source_->plan && is_same_plan(*source_->plan, *best)
                       : !source_->plan && has_checkpoint()))
    return;
  source_.reset();
  keepers_flaw_.reset();
  if (best) {
    source_ = {position, std::move(best)};
  } else if (has_checkpoint()) {
    source_ = {position, std::nullopt, found_->mark, own_service_};
  }
}

void Recovery::survey_source() {
  if (!source_ || !source_->plan || source_->service) return;
  const store::LoadPlan& plan = *source_->plan;
  replica_.environment.survey_keeper(plan.tail_keeper.value_or(plan.base_keeper), plan.holding);
  const std::optional<store::Found> found = replica_.environment.keeper_found();
  if (!found) return;
  if (found->condition != Condition::kWhole) {
    keepers_flaw_ = "A keeper's commits cannot be read: " + found->detail;
  } else if (found->mark.position == source_->position) {
    keepers_flaw_.reset();
    source_->mark = found->mark;
    source_->service = decode_description(found->description);
  }
}

bool Recovery::needs_shadow() const {
  return source_ && source_->plan && source_->plan->base == store::LoadPlan::Base::kOwnShadow;
}

StoredState Recovery::stored_state() const {
  const Source& source = source_.value();
  return {source.plan ? replica_.settings.name : service().machine, source.position,
          source.service && source.service->is_archive};
}

void Recovery::watch_load() {
  const uint64_t bytes = step_ == Step::kLoading ? replica_.environment.resynced_bytes() : 0;
  const bool is_due = step_ == Step::kReady || step_ == Step::kLoading;
  if (std::exchange(loaded_bytes_, bytes) != bytes || !is_due) load_moved_at_ = clocks_.awake;
}

bool Recovery::claim_stands_still() const {
  return step_ == Step::kClaiming && clocks_.awake > claimed_at_ + kClaimEndsWithin;
}

std::string Recovery::note_on_claim() const {
  const std::string& trouble = replica_.environment.keeper_status().trouble;
  switch (seats_.claim()) {
    case Seats::Claim::kAsking:
      return lack_of_second().value_or(
          "The service is down. This machine has loaded it, and waits for a second seat's vote.");
    case Seats::Claim::kPromising:
      return note_on(trouble.empty() ? "This machine's does not answer."
                                     : "This machine's is failing: " + trouble);
    default:
      return "The service is down. This machine has loaded it, and waits for etcd.";
  }
}

// It goes on trying, and the first machine to claim the service has it.
bool Recovery::cannot_load() const {
  return refusal_ || !replica_.environment.keeper_status().trouble.empty() ||
         replica_.disk.tries_to_load() > kTriesBeforeMakingWay ||
         clocks_.awake > load_moved_at_ + kDiskThatCountsAnswersWithin;
}

bool Recovery::arbiter_is_silent() const {
  return clocks_.awake > arbiter_heard_at_ + kClaimEndsWithin;
}

// Its disk hangs on the promise, or the arbiter is out of its reach.
bool Recovery::cannot_claim() const {
  return (claim_stands_still() && seats_.claim() == Seats::Claim::kPromising) ||
         arbiter_is_silent();
}

store::Position Recovery::offer() const {
  if (!record_ || own_flaw() || needs_operators_word() || cannot_load() || cannot_claim())
    return {};
  const bool is_in_doubt = !source_->plan && replay_.value().is_in_doubt() && !is_revival();
  return is_in_doubt ? store::Position{} : source_->position;
}

void Recovery::watch() {
  step_ = Step::kWatching;
  note_.clear();
  if (!record_) return;
  if (!found_ && replica_.settings.stores) look_at_disk();
  if (found_ && found_->condition >= Condition::kWrongKey) {
    return replica_.environment.fail(fmt::format(
        "The store in storage.folder cannot be opened, and has been left as it is: {} {}",
        found_->detail,
        found_->condition == Condition::kWrongKey ? "Give this machine the service's key."
                                                  : "Run that release."));
  }
  choose_source();
  if (!service_is_down()) return;
  // A replica whose disk lacks a cleared commit may have lost later ones that it had confirmed too.
  // So it may have no part in electing less than another machine has offered. One for which a
  // keeper stood in has only been slow.
  const std::string& name = replica_.settings.name;
  const Table table = seats_.table();
  const bool was_stood_in_for = source_ && source_->position >= table.floor() &&
                                std::ranges::any_of(record_->seats, &Seat::keeps);
  if (record_->disk_of(name) != nullptr && has_checkpoint() && logs_end() < table.floor() &&
      !was_stood_in_for) {
    for (const Seat& seat : record_->seats) {
      if (const Word* word = table.sitting_in(seat)) replica_.seats.note_cleared(word->stock.offer);
    }
  }
  survey_source();
  if (is_looking_at_disk()) {
    note_ = "The service is down. Looking at this machine's disk.";
  } else if (const std::optional<std::string> flaw = own_flaw()) {
    note_ = note_on(*flaw);
    if (found_ && found_->condition == Condition::kWhole) replica_.environment.preload_shadow();
  } else if (refusal_) {
    note_ = note_on(*refusal_);
  } else {
    note_ = reason_to_wait().value_or("");
    if (note_.empty()) step_ = Step::kReady;
  }
}

std::string Recovery::note_on(const std::string& flaw) const {
  std::vector<std::string> names;
  for (const auto& [name, address] : record_.value().holders()) names.push_back(name);
  if (!replica_.settings.stores && record_->disks.empty()) {
    return fmt::format(
        "The service is down, and this machine can't bring its last state back. If {} can't "
        "either, {}`abreast create --discard-state` starts it empty.",
        fmt::join(names, " or "),
        source_ ? "`abreast restore-record --revive` serves an older one, and " : "only ");
  }
  return fmt::format(
      "The service is down, and can come back only from the disk of {}. {} If no such disk is "
      "left, {}",
      fmt::join(names, " or "), flaw,
      source_ ? "`abreast restore-record --revive` serves an older one."
              : "start any machine that has an older one, or give `abreast restore` an archive.");
}

std::string Recovery::why_no_checkpoint() const {
  if (!replica_.settings.stores) return "This machine has no storage.";
  if (!found_) {
    const std::string& trouble = replica_.environment.store_status().trouble;
    return trouble.empty() ? "This machine's does not answer."
                           : "This machine's is failing: " + trouble;
  }
  if (found_->condition == Condition::kDamaged)
    return "This machine's is damaged: " + found_->detail;
  if (found_->condition == Condition::kForeign) return "This machine's is another service's.";
  return "This machine's has no checkpoint.";
}

// Why this machine may not serve by itself.
std::optional<std::string> Recovery::own_flaw() const {
  if (!source_) return why_no_checkpoint();
  if (keepers_flaw_) return keepers_flaw_;
  const Record& record = record_.value();
  if (const auto flaw =
          flaw_of(stored_state(), replica_.settings.name, record, seats_.own_word().stock.floor))
    return "This machine's " + *flaw;
  if (!source_->plan && !replay_.value().damage().empty() && !is_revival())
    return "This machine's is damaged: " + replay_->damage();
  if (!source_->plan && log_may_be_forked() && !is_revival())
    return "This machine has been put back to an earlier moment.";
  if (!record.seats.empty() && seats_.own_word().stance.is_seated == 0)
    return "This machine has no seat.";
  return std::nullopt;
}

std::optional<std::string> Recovery::reason_to_wait() const {
  const Table table = seats_.table();
  const Record& record = record_.value();
  const store::Position& own = source_.value().position;
  const std::optional<Record> shown = decode_record(shown_.value_or(""));
  // The others may have offered nothing for the same reason.
  if (arbiter_is_silent() || clocks_.awake < arbiter_back_at_ + kLeastSilence)
    return "The service is down. Waiting for etcd.";
  if (needs_operators_word()) {
    return "The service is down. It was answering alone, so no other machine could tell if this "
           "disk had been put back. `abreast restore-record --revive` serves what it has.";
  }
  if (shown_ && !shown) return "The service is down, and etcd's record cannot be read.";
  if (record.seats.empty() && (shown != record || own > record.end_of_epoch())) {
    return "The service is down, and etcd has been rolled back. Start every machine, and run "
           "`abreast restore-record` on any of them.";
  }
  if (const std::optional<std::string> name = silent_holder()) {
    return fmt::format(
        "The service is down. Waiting to hear what {0} has, which may be later. {1}If {0} is gone "
        "for good, `abreast restore-record --revive` serves without it.",
        *name, advice_on_new_name(*name));
  }
  for (const auto& [address, each] : table.acquaintances.all()) {
    const Word* word = table.in_step(&each);
    const Word* heard = table.acquaintances.heard(each);
    if (word == nullptr && heard != nullptr && record.holders().contains(heard->name) &&
        (heard->stance.record.lineage == record.lineage || heard->stance.record.lineage == 0))
      return fmt::format("The service is down. Waiting for {} to read the record.", heard->name);
    if (word == nullptr || (word->stance.is_seated == 0 && !record.holders().contains(word->name)))
      continue;
    if (word->stance.is_undecided != 0 &&
        !(knows_floor() && clocks_.awake > opened_at_ + kDiskAnswersWithin))
      return fmt::format("The service is down. Waiting for {} to look at its disk.", word->name);
    if (word->stock.guest >= std::max(own, table.floor()))
      return fmt::format("{} has the service's state, but is not writing to etcd.", word->name);
    const bool goes_first = precedence(record, word->name) < precedence(record, table.own.name);
    if (word->stock.offer > own || (word->stock.offer == own && goes_first)) {
      if (replica_.settings.stores && !needs_shadow()) replica_.environment.preload_shadow();
      return fmt::format("The service is down. {} is bringing it back from its disk.", word->name);
    }
  }
  if (std::optional<std::string> lack = lack_of_second()) return lack;
  if (!source_->service) return "The service is down. Asking a keeper for its commits.";
  if (clocks_.now < replica_.crash_trial.may_recover_at() && !is_restart_ordered()) {
    return "The server crashed again soon after it had come back. Waiting to try once more. "
           "`abreast restart` starts it anew on its files.";
  }
  return std::nullopt;
}

// Any of them may show that this disk has been put back. Without seats there is no vote, so each
// must be heard now.
std::optional<std::string> Recovery::silent_holder() const {
  const Table table = seats_.table();
  const Record& record = record_.value();
  const auto is_unheard = [&](const std::string& name) {
    const Acquaintance* one = table.acquaintances.named(name);
    return name != table.own.name && table.in_step(one) == nullptr &&
           (record.seats.empty() || !table.has_heard(name));
  };
  for (const auto& [name, address] : record.holders()) {
    if (is_unheard(name)) return name;
  }
  const Seat* later = table.may_have_more_than(source_.value().position);
  if (later != nullptr && table.sitting_in(*later) == nullptr) return later->name;
  return std::nullopt;
}

std::string Recovery::advice_on_new_name(const std::string& name) const {
  const Acquaintance* one = seats_.acquaintances().at(record_.value().machines()[name]);
  const Word* word = one != nullptr ? seats_.acquaintances().heard(*one) : nullptr;
  if (word == nullptr || word->name == name) return "";
  return fmt::format(
      "If {} is {} under a new name, put the old one back until the service has returned. ",
      word->name, name);
}

std::optional<std::string> Recovery::lack_of_second() const {
  const Table table = seats_.table();
  if (!needs_vote(table)) return std::nullopt;
  std::vector<std::string> names;
  bool awaits_third = false;
  for (const Seat& seat : record_.value().seats) {
    if (table.is_own(seat)) continue;
    const Word* word = table.sitting_in(seat);
    if (word != nullptr && word->stock.furthest() <= source_.value().position) {
      if (table.own.stance.may_vote() && word->stance.may_vote()) return std::nullopt;
      awaits_third = true;
    } else {
      names.push_back(seat.name);
    }
  }
  if (names.empty()) return "The service is down. Waiting for the seats to hear each other.";
  if (awaits_third && replicas_are_outrun(table)) {
    return fmt::format(
        "The service is down, and etcd shows that it went on beyond these disks, as if they had "
        "been put back. Waiting to hear {0}, which is silent. Start {0}. Failing that, `abreast "
        "restore-record --revive` serves this older state.",
        names.front());
  }
  if (awaits_third) {
    return fmt::format(
        "The service is down, and etcd has forgotten its last moments. Waiting to hear {0}, which "
        "is silent, and may know that it went on. Start {0}. Failing that, `abreast restore-record "
        "--without-silent` serves without it.",
        names.front());
  }
  return fmt::format(
      "The service is down. It takes the word of {}, with its disk, that nothing is later than "
      "what "
      "this machine has. Failing that, `abreast restore-record --revive` serves without it.",
      fmt::join(names, " or "));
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
  const Source& source = source_.value();
  if (!source.plan) {
    note_ = "Loading the service from this machine's disk.";
    return replica_.environment.load_image();
  }
  note_ = "Loading the service with the commits that a keeper holds.";
  replay_.emplace(replica_, source.mark, store::LoggedInput{});
  logged_batch_ = 0;  // an earlier epoch's
  replica_.environment.load_image_with(*source.plan);
}

bool Recovery::is_restart_ordered() const {
  return replica_.restart_order && replica_.restart_order->applies_to(record_.value());
}

void Recovery::on_loaded() {
  replica_.disk.note_loaded();
  if (replay_.value().is_empty()) return claim_or_restart();
  step_ = Step::kReplaying;
  take_up_checkpoint();
  replica_.disk.restore_connections(source_.value().mark, replica_.primary_heard_at,
                                    replica_.guest.value());
  replay_->begin(/*must_match=*/!is_revival());
}

// The disk keeps the old state until it has a whole one of the new server's.
void Recovery::claim_or_restart() {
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
  claim();
}

// The server doesn't run in such a batch.
void Recovery::call_roll() {
  Guest& guest = replica_.guest.value();
  step_ = Step::kCallingRoll;
  roll_called_at_ = clocks_.awake;
  if (replay_.value().is_empty()) {
    take_up_checkpoint();
    replica_.disk.restore_connections(source_.value().mark, replica_.primary_heard_at, guest);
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

Record Recovery::claimed() const {
  Record next = record_.value();
  next.primary = replica_.self;
  next.backup.reset();
  next.standby.reset();
  next.reason = is_revival() ? kRevivedReason : kRecoveredReason;
  if (is_revival()) next.revived_in = next.restoration;
  if (is_revival() && next.seats.empty())
    next.fork = {.incarnation = next.primary.incarnation, .least_commit = source_.value().position};
  if (is_restart_) next.reason = kRestartedReason;
  next.restarts += is_restart_ || gives_up_restart_ ? 1 : 0;
  return seats_.claimed(std::move(next));
}

// A revival has given up whatever this machine holds beyond the state.
void Recovery::claim() {
  step_ = Step::kClaiming;
  claimed_at_ = clocks_.awake;
  const Record& record = record_.value();
  seats_.claim(record.seats.empty() ? record.end_of_epoch() : source_.value().position);
}

void Recovery::pursue_claim() {
  if (seats_.claim() == Seats::Claim::kStale) return fail("A keeper has a later commit by now.");
  if (seats_.claim() == Seats::Claim::kNone) return fail(kHasGoneOn);
  if (claim_stands_still()) note_ = note_on_claim();
  if (seats_.claim() != Seats::Claim::kWon || clocks_.now < asked_at_ + kClaimAgainAfter) return;
  if (!won_) won_ = claimed();
  const std::optional<Record> shown = decode_record(shown_.value_or(""));
  const bool is_behind = !shown_ || (shown && record_.value().is_later_than(*shown));
  if (shown != record_ && !(is_behind && seats_.may_restore_record())) return;
  asked_at_ = clocks_.now;
  replica_.environment.ask_arbiter(
      {.id = ++replica_.last_request_id,
       .kind = shown_ ? ArbiterRequest::Kind::kSwap : ArbiterRequest::Kind::kCreate,
       .expected = shown_.value_or(""),
       .next = encode_record(*won_)});
}

void Recovery::take_up_checkpoint() {
  Environment& environment = replica_.environment;
  const store::Mark& mark = source_.value().mark;
  replica_.secret = service().secret;
  replica_.history = service().history;
  const Duration outage = std::clamp(Duration(environment.wall_clock_ns() - mark.unix_ns),
                                     kShortestOutage, kLongestOutage);
  const int64_t least_ns = replay_.value().stamp_ns() + kShortestOutage.count();
  replica_.service_clock = {};
  replica_.service_clock.follow(std::max(mark.stamp_ns + outage.count(), least_ns), clocks_.now);
  replica_.primary_heard_at = clocks_.now - outage;
}

void Recovery::win() {
  Environment& environment = replica_.environment;
  const store::Mark& mark = source_.value().mark;
  take_up_checkpoint();
  if (is_restart_) {
    // The new server needs none of the rest that a Primary does for a revival.
    if (is_revival()) environment.random_bytes(replica_.secret);
    environment.seed_guest();
    replica_.crash_trial.dismiss();
  } else if (replay_.value().is_empty()) {
    replica_.disk.restore_connections(mark, replica_.primary_heard_at, replica_.guest.value());
  }
  replica_.session.emplace(environment, seats_, clocks_, replica_.last_request_id, replica_.self,
                           won_.value(), version_);
  replica_.crash_trial.acquit_through(replay_.value().position().batch);
  replica_.crash_trial.on_recovered();
  step_ = Step::kWon;
}

}  // namespace abreast::replica
