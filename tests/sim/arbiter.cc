#include "sim/arbiter.h"

#include "sim/faults.h"
#include "sim/history.h"
#include "sim/host.h"
#include "sim/network.h"
#include "sim/oracle.h"

namespace abreast::sim {
namespace {

using replica::ArbiterReply;
using replica::ArbiterRequest;
using replica::Record;

constexpr Duration kLongestDelay = 2500ms;
constexpr Duration kLongestTimeout = 500ms;
constexpr Duration kSureGap = 2s;  // by any machine's clock, longer than a member takes to forget
constexpr uint64_t kInspectionsAtFirst = 1000;

Record record_in(const std::optional<std::string>& text) {
  return replica::decode_record(text.value_or("")).value_or(Record{});
}

// The step at which `request` is asked for, if it changes who is in the pair. The next step in the
// list is its being written.
std::optional<Step> step_of(const ArbiterRequest& request) {
  if (request.next == request.expected) return std::nullopt;
  auto from = replica::decode_record(request.expected);
  auto to = replica::decode_record(request.next);
  if (!from || !to || from->epoch == 0 || from->restoration != to->restoration) return std::nullopt;
  if (!from->names(to->primary)) return Step::kRecoveryAsked;
  if (to->epoch == from->epoch && to->backup == from->backup && to->standby == from->standby)
    return Step::kDisksAsked;
  if (to->backup) return from->backup ? Step::kExchangeAsked : Step::kEnrolmentAsked;
  if (to->standby) return from->standby ? Step::kClaimAsked : Step::kEvictionAsked;
  return to->primary == from->primary ? Step::kAloneAsked : Step::kTakeoverAsked;
}

bool has_gone_on_without(const Host& other, const Host& host) {
  const std::optional<Record> held = host.status().record;
  const std::optional<Record> theirs = other.status().record;
  return held && theirs && other.is(theirs->primary) &&
         (theirs->epoch > held->epoch || held->standby) && theirs->is_later_than(*held) &&
         !host.is_in(*theirs);
}

bool has_seen_later_record(const Host& other, const Host& host) {
  const Record held = host.status().record.value_or(Record{});
  const Record seen = record_in(other.kept_record_text());
  return other.status().role == "spare" && seen.is_later_than(held) && !host.is_in(seen);
}

}  // namespace

Arbiter::Arbiter(World& world) : world_(world) {
  const uint64_t lineage = world.random.next();
  cluster_.states.push_back({encode_record(Record{.lineage = lineage, .primary = {"a"}}), 1});
  lives_.fill({"0", kInspectionsAtFirst});
  // No single fault may cost more for that.
  lacks_member_ = world.scenario.weather != Weather::kOverlapping && lineage % 2 == 0;
}

bool Arbiter::loses(const Host& host) {
  return world_.arbiter_cuts[host.index()] > 0 || world_.now() < down_until_ ||
         (world_.arbiter_troubles > 0 && world_.random.percent(25));
}

Duration Arbiter::delay() {
  Random& random = world_.random;
  bool late = world_.arbiter_troubles > 0 && random.percent(30);
  Duration most = late ? random.one_of<Duration>({150ms, kLongestDelay}) : Duration{};
  return random.up_to(most + world_.scenario.arbiter_delay);
}

void Arbiter::ask(const Host& host, const ArbiterRequest& request, const Answer& answer) {
  if (request.least_version > 0)
    last_seen_.at(host.index()) = {request.expected, request.least_version};
  std::optional<Step> step = step_of(request);
  auto give_up = [this, answer, id = request.id] {
    if (world_.random.percent(10)) return;
    world_.scheduler.after(world_.random.up_to(kLongestTimeout),
                           [=] { answer({.id = id, .members = kMembers}); });
  };
  const Told known = told(host);
  auto arrive = [=, this, &host, restarts = restarts_, cluster = cluster_of(host).number] {
    if (restarts != restarts_ || cluster != cluster_of(host).number) return give_up();
    ArbiterReply reply = apply(host, request, known);
    reply.term = std::to_string(restarts_);
    bool swapped = step && reply.outcome == ArbiterReply::Outcome::kDone;
    if (swapped) world_.reached(static_cast<Step>(static_cast<int>(*step) + 1), host);
    if (!loses(host)) return world_.scheduler.after(delay(), [=] { answer(reply); });
    if (swapped) world_.count("swaps made, with the reply lost");
    give_up();
  };
  if (step) world_.reached(*step, host);
  if (loses(host)) return give_up();
  world_.scheduler.after(delay(), arrive);
}

Arbiter::Progress Arbiter::progress_of(const std::optional<std::string>& text, int64_t version) {
  return {record_in(text).restoration, version};
}

Arbiter::Told& Arbiter::told(const Host& host) {
  Told& told = told_.at(host.index());
  if (told.incarnation != host.incarnation()) told = {.incarnation = host.incarnation()};
  return told;
}

void Arbiter::note_told(const Host& host, const ArbiterReply& reply) {
  Told& known = told(host);
  known.furthest = std::max(known.furthest, progress_of(reply.text, reply.version));
  known.tally = std::max(known.tally, progress_of(reply.text, reply.tally.value_or(0)));
}

void Arbiter::note_told(const Host& host, const replica::Testimony& testimony) {
  const Record theirs = testimony.record.value_or(Record{});
  if (testimony.has_lost_record && testimony.witness == theirs.primary && theirs.backup &&
      host.is(*theirs.backup))
    told(host).lost_restoration = theirs.restoration;
  // It may have come within reach since the last look.
  if (host.is_in(theirs) && theirs.names(testimony.witness)) watch_partners_machine(host);
}

void Arbiter::note_heard(const Host& host, Bytes frame, Time arrived_at) {
  told(host).has_heard_revival |= hides_revival_ && is_eager_announcement(frame) &&
                                  arrived_at > in_touch_at_.at(host.index()) + kRestoringTakes;
}

Arbiter::Cluster& Arbiter::cluster_of(const Host& host) {
  const bool strays = split_ && split_->machine == host.index() && world_.now() < split_->until;
  return strays ? split_->stray : cluster_;
}

void Arbiter::note_contact(const Host& host) {
  Contact& contact = contacts_.at(host.index());
  const Time last = std::max(std::exchange(contact.arbiter_at, world_.now()), contact.partner_at);
  if (last < all_restarted_at_ && world_.now() > last + kSureGap) contact.missed_restart = true;
}

void Arbiter::watch_partners_machine(const Host& host) {
  const std::optional<Record> held = host.status().record;
  const auto is_awaited = [&](const auto& other) {
    return other.get() != &host && !other->answers(host) && held && held->backup &&
           (held->primary.name == other->name() || held->backup->name == other->name());
  };
  if (std::ranges::any_of(world_.hosts, is_awaited) && host.is_in(held.value())) return;
  contacts_.at(host.index()).partner_at = world_.now();
  contacts_.at(host.index()).missed_restart = false;
}

ArbiterReply Arbiter::apply(const Host& host, const ArbiterRequest& request, const Told& known) {
  using Kind = ArbiterRequest::Kind;
  note_contact(host);
  if (request.kind == Kind::kRecall || request.kind == Kind::kInspect ||
      request.kind == Kind::kPing)
    return recall(host, request);
  Cluster& cluster = cluster_of(host);
  State state = cluster.states.back();
  bool done = true;
  if (request.kind == Kind::kRead) {
    if (world_.arbiter_troubles > 0)
      state = cluster.states[world_.random.below(cluster.states.size())];
  } else if (request.kind == Kind::kPostNotice) {
    cluster.notices[host.index()] = request.next;
    if (!replica::decode_testimony(request.next).value().record)
      cluster.states.back().introductions[host.index()] = request.next;
  } else {
    done = request.kind == Kind::kCreate
               ? !state.text
               : state.text == request.expected && state.version >= request.least_version &&
                     state.version <= request.most_version.value_or(state.version);
    done &= state.tallies.at(host.index()) <= request.most_tally.value_or(INT64_MAX);
    done &= !request.most_tally || state.tallies.at(host.index()) >= request.least_tally;
    if (done || host.status().role == "joining") in_touch_at_.at(host.index()) = world_.now();
    if (done) {
      write(host, request, known);
      state = cluster.states.back();
    }
  }
  ArbiterReply reply{
      request.id, done ? ArbiterReply::Outcome::kDone : ArbiterReply::Outcome::kRefused,
      state.text, state.version,
      {},         kMembers};
  if (request.wants_notices) reply.notices = notices_of(cluster);
  if (!request.writer.empty()) reply.tally = state.tallies.at(host.index());
  return reply;
}

// The operator brings a member back only if a note asks for it, and a machine that may have gone on
// has no disk that counts. Any other recovery must do without.
bool Arbiter::is_member_called_for(const Host& host) const {
  const auto says = [](const Host& each, const char* words) {
    return each.status().note.find(words) != std::string::npos;
  };
  return says(host, "Bring back or replace that member") &&
         std::ranges::any_of(world_.hosts, [&](const auto& other) {
           return record_in(latest_).claimants().contains(other->name()) &&
                  says(*other, "can come back only from the disk of");
         });
}

ArbiterReply Arbiter::recall(const Host& host, const ArbiterRequest& request) {
  const Cluster& cluster = cluster_of(host);
  ArbiterReply reply{.id = request.id, .members = kMembers};
  const bool is_last = request.member == kMembers - 1;
  const bool dissents = is_last && dissent_ && world_.now() < dissent_->until;
  if (is_last && lacks_member_ && is_member_called_for(host)) lacks_member_ = false;
  if ((is_last && lacks_member_) || (dissents && !dissent_->answers)) return reply;
  reply.member_id = std::to_string(request.member);
  reply.is_complaint = request.kind == ArbiterRequest::Kind::kPing;
  if (reply.is_complaint) return reply;
  if (request.kind == ArbiterRequest::Kind::kInspect) {
    replica::MemberLife& life = lives_.at(request.member);
    ++life.asked;
    if (&cluster == &cluster_) reply.life = life;
    return reply;
  }
  reply.outcome = ArbiterReply::Outcome::kDone;
  reply.text = dissents ? dissent_->remembered.text : cluster.states.back().text;
  reply.notices = notices_of(cluster);
  return reply;
}

std::vector<std::string> Arbiter::notices_of(const Cluster& cluster) {
  std::vector<std::string> notices;
  for (const auto& [machine, notice] : cluster.notices) notices.push_back(notice);
  for (const std::string& saved : cluster.states.back().saved) {
    if (!saved.empty()) notices.push_back(saved);
  }
  return notices;
}

store::Position Arbiter::position_posted_by(const Host& host) const {
  store::Position furthest;
  for (const std::string& text : cluster_.states.back().saved) {
    const auto notice = replica::decode_saved_notice(text);
    if (notice && notice->machine == host.name()) furthest = std::max(furthest, notice->position);
  }
  return furthest;
}

// `known` is what the writer had been told when it sent this.
void Arbiter::write(const Host& host, const ArbiterRequest& request, const Told& known) {
  std::vector<State>& states = cluster_of(host).states;
  const bool strays = &states != &cluster_.states;
  const bool changed = states.back().text != request.next;
  const Record next = record_in(request.next);
  const Record overwritten = record_in(request.expected);
  const bool restores = next.restoration > overwritten.restoration;
  if (step_of(request) == Step::kRecoveryAsked) {
    judge_recovery(host, request);
  } else if (hides_loss_ && !strays && !restores && request.next != latest_) {
    const State& old = states.back();
    world_.require(known.furthest <= progress_of(old.text, old.version) &&
                       known.tally <= progress_of(old.text, old.tallies.at(host.index())),
                   "P5: {} went on from an old record, though a version knew better", host.name());
    judge_stale_write(host, request);
  } else if (hides_revival_ && !strays && !restores && changed) {
    world_.require(known.lost_restoration < overwritten.restoration && !known.has_heard_revival,
                   "P5: {} went on from an old record, though its primary had warned it",
                   host.name());
    world_.count("takeovers beside a revival at a copy of the arbiter");
    judge_stale_write(host, request);
  }
  states.push_back(State(states.back()));
  states.back().text = request.next;
  ++states.back().version;
  if (std::string& saved = states.back().saved.at(host.index()); request.replaces_saved(saved))
    saved = request.saved;
  if (request.most_tally) ++states.back().tallies.at(host.index());
  if (changed) {
    latest_ = request.next;
    hides_loss_ &= strays;
    hides_revival_ = strays && (hides_revival_ || next.reason == replica::kRevivedReason);
    world_.trace("arbiter: {} writes {}", host.name(), request.next);
    world_.oracle->on_new_record(next, restores);
    if (strays) world_.oracle->on_record_lost();  // no other machine will ever read it
  }
  world_.oracle->on_arbiter_write(host, next, request.next == latest_);
}

// Only the arbiter can say that a disk is too old, so it takes a fault of both to hide that.
void Arbiter::judge_recovery(const Host& host, const ArbiterRequest& request) {
  if (request.expected != latest_) {
    world_.require(!record_in(host.kept_record_text()).is_later_than(record_in(request.expected)),
                   "P5: {} went on from an old record, though its disk knew better", host.name());
    judge_stale_write(host, request);
  } else if (!host.disk().was_intact_when_loaded()) {
    world_.require(may_have_forgotten(), "P7: {} serves from a disk that is too old", host.name());
    excuse("runs in which a disk and the arbiter both forgot, and no evidence was left");
  }
}

void Arbiter::excuse(const char* what) {
  world_.require(world_.faults->may_overlap(), "P5: a single fault brought back an old state");
  // Nothing after this can be judged, but all before it can.
  world_.history->judge(world_.oracle->last_ledger());
  world_.trace("EXCUSED: one of the {}", what);
  world_.count(what);
  world_.no_evidence_was_left = true;
}

// It goes on from a record that is not the latest. That is its fault if anybody could have told it.
void Arbiter::judge_stale_write(const Host& host, const ArbiterRequest& request) {
  const Record latest = record_in(latest_);
  const Record held = record_in(request.expected);
  if (host.is_in(latest) && request.next == request.expected) return;
  // A partner that hasn't heard of the later record has done nothing under it.
  const bool partner_vouches = std::ranges::any_of(world_.hosts, [&](const auto& other) {
    return other.get() != &host && other->is_in(held) &&
           host.is_in(other->status().record.value_or(Record{}));
  });
  // The latest may since have been written to an arbiter that has split off.
  const auto tells_of_later = [&](const State& state) {
    const Record record = record_in(state.text);
    return state.text == latest_ || (record.is_later_than(held) && !host.is_in(record));
  };
  const bool loses_answers = world_.oracle->has_released_after(held.epoch - (held.standby ? 1 : 0));
  const bool is_vouched_for =
      !loses_answers && (partner_vouches || partner_died_unaware(host, held));
  const bool member_remembers = dissent_ && world_.now() < dissent_->until &&
                                (held.backup || held.standby) && !is_vouched_for &&
                                tells_of_later(dissent_->remembered);
  const bool had_witness = world_.now() > unwitnessed_at_.at(host.index()) + kRestoringTakes;
  world_.require(!had_witness && (!member_remembers || host.is_in(latest)),
                 "P5: {} went on from an old record, though a {} knew better", host.name(),
                 had_witness ? "machine" : "member");
  world_.require(world_.now() <= without_notice_at_.at(host.index()) + kRestoringTakes,
                 "P5: {} went on from an old record, though a notice knew better", host.name());
  world_.require(!contacts_.at(host.index()).missed_restart,
                 "P5: {} went on from an old record, though every member had been restarted and "
                 "its partner was silent",
                 host.name());
  excuse(loses_answers ? "runs in which the arbiter forgot answers, and no evidence was left"
                       : "runs in which the arbiter forgot only a swap, and no evidence was left");
}

bool Arbiter::partner_died_unaware(const Host& host, const Record& held) const {
  return partner_has_vouched_.at(host.index()) &&
         std::ranges::none_of(world_.hosts, [&](const auto& other) {
           return other.get() != &host && other->is_in(held);
         });
}

void Arbiter::watch_partner(const Host& host) {
  const Record held = host.status().record.value_or(Record{});
  bool& has_vouched = partner_has_vouched_.at(host.index());
  for (const auto& other : world_.hosts) {
    if (other.get() == &host || !other->is_in(held)) continue;
    has_vouched = host.is_in(other->status().record.value_or(Record{})) &&
                  (has_vouched || (host.is_awake() && other->answers(host)));
  }
}

// A machine that is in its record or was its pair's warm spare, is within its reach, and has gone
// on without it or seen that.
bool Arbiter::has_witness(const Host& host) const {
  const std::optional<Record> held = host.status().record;
  return held && std::ranges::any_of(world_.hosts, [&](const auto& other) {
           const bool is_known = held->primary.name == other->name() ||
                                 (held->backup && held->backup->name == other->name()) ||
                                 (held->standby && held->standby->name == other->name());
           const bool was_spare = warm_spare_of_.at(host.index()) == other.get();
           return (is_known || was_spare) && other->answers(host) &&
                  (has_gone_on_without(*other, host) || has_seen_later_record(*other, host));
         });
}

// Any replica that has gone on without it has said so here, or will once the arbiter is up.
bool Arbiter::could_read_notice(const Host& host) {
  auto reaches = [&](const Host& one) {
    return one.is_awake() && world_.arbiter_cuts[one.index()] == 0 && &cluster_of(one) == &cluster_;
  };
  if (world_.arbiter_troubles > 0 || !reaches(host)) return false;
  return std::ranges::any_of(world_.hosts, [&](const auto& other) {
    return reaches(*other) && has_gone_on_without(*other, host);
  });
}

void Arbiter::watch_witnesses() {
  for (const auto& host : world_.hosts) {
    if (world_.oracle->is_protected() && host->status().role == "spare" &&
        host->status().spare == replica::Warmth::kWarm) {
      for (const Host* each : {world_.oracle->primary(), world_.oracle->backup()})
        warm_spare_of_.at(each->index()) = host.get();
    }
    watch_partners_machine(*host);
    told_.at(host->index()).has_heard_revival &= hides_revival_;
    if (dissent_ && world_.now() < dissent_->until) watch_partner(*host);
    const bool is_cut_off = split_ && !world_.hosts.at(split_->machine)->answers(*host);
    if (host->is_awake() && !is_cut_off) in_touch_at_.at(host->index()) = world_.now();
    const bool may_mislead_disk = world_.scenario.settings.stores && !has_latest_record();
    if (!(hides_loss_ || hides_revival_ || may_mislead_disk) || !has_witness(*host))
      unwitnessed_at_.at(host->index()) = world_.now();
    if (!hides_loss_ || !could_read_notice(*host))
      without_notice_at_.at(host->index()) = world_.now();
  }
}

void Arbiter::wipe() { restart_from({}); }

Arbiter::State Arbiter::choose_snapshot() {
  const std::vector<State>& states = cluster_.states;
  // The worst is the last moment of the record before this one.
  auto worst = std::ranges::find_if(states.rbegin(), states.rend(),
                                    [&](const State& state) { return state.text != latest_; });
  if (worst != states.rend() && world_.random.percent(70)) return *worst;
  return states[world_.random.below(states.size())];
}

std::optional<Arbiter::State> Arbiter::choose_noticeable_snapshot() {
  const std::vector<State>& states = cluster_.states;
  size_t reach = world_.random.one_of<size_t>({3, 12, states.size()});
  size_t index = states.size() - 1 - world_.random.below(std::min(reach, states.size()));
  while (!could_be_noticed(states[index])) {
    if (index-- == 0) return std::nullopt;
  }
  return states[index];
}

void Arbiter::roll_back() {
  const std::optional<State> old = choose_noticeable_snapshot();
  if (!old) return;
  if (old->text != cluster_.states.back().text) world_.count("rollbacks to another record");
  restart_from(*old);
}

void Arbiter::restore_snapshot() {
  const State old = choose_snapshot();
  if (!could_be_noticed(old)) world_.count("rollbacks that no version shows");
  down_until_ = std::max(down_until_, world_.now() + kRestoringTakes);
  restart_from(old);
}

void Arbiter::revert_members() {
  const auto lives = lives_;
  const Time all_restarted_at = all_restarted_at_;
  restore_snapshot();
  lives_ = lives;
  all_restarted_at_ = all_restarted_at;
}

void Arbiter::forget(Duration length) {
  const State remembered = cluster_.states.back();
  revert_members();
  replica::MemberLife& life = lives_[0];
  if (remembered.version % 2 == 0 && life.asked >= kInspectionsAtFirst)
    life.asked = 0;
  else
    life = {std::to_string(restarts_), kInspectionsAtFirst};
  down_until_ = std::max(down_until_, world_.now() + kForgettingTakes);
  dissent_ = {remembered, world_.random.percent(30), down_until_ + length};
}

// A member takes a while to be rebuilt, so the machine has written to the others since the copy.
void Arbiter::split(const Host& host, Duration length) {
  const std::vector<State>& states = cluster_.states;
  State copy = states[world_.random.below(states.size())];
  if (!has_seen_later_than(host, copy) || !could_be_noticed(copy) || world_.random.percent(20))
    copy = {};
  world_.trace("arbiter: {} has version {} of {}", host.name(), copy.version,
               copy.text.value_or("nothing"));
  world_.oracle->on_record_lost();
  split_ = {host.index(), world_.now() + length, {{copy}, {}, ++splits_}};
}

bool Arbiter::has_seen_later_than(const Host& host, const State& old) const {
  const State& seen = last_seen_.at(host.index());
  return progress_of(old.text, old.version) < progress_of(seen.text, seen.version);
}

bool Arbiter::could_be_noticed(const State& old) const {
  if (!old.text || old.text == latest_) return true;
  Record record = record_in(old.text);
  return std::ranges::none_of(world_.hosts, [&](const auto& host) {
    bool named = record.epoch == 0 || host->is_in(record);
    // One whose guest has just died may not know it yet, and can still swap.
    return named && host->running() && host->has_caught_up() && !has_seen_later_than(*host, old);
  });
}

void Arbiter::restart_from(State state) {
  world_.trace("arbiter: now has version {} of {}", state.version, state.text.value_or("nothing"));
  if (state.text != latest_) world_.oracle->on_record_lost();
  hides_loss_ = !could_be_noticed(state);
  cluster_ = {{state}, state.introductions};
  dissent_.reset();
  partner_has_vouched_ = {};
  ++restarts_;
  all_restarted_at_ = world_.now();
  lives_.fill({std::to_string(restarts_), kInspectionsAtFirst});
}

}  // namespace abreast::sim
