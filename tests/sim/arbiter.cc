#include "sim/arbiter.h"

#include "sim/host.h"
#include "sim/oracle.h"

namespace abreast::sim {
namespace {

using replica::ArbiterReply;
using replica::ArbiterRequest;
using replica::Record;

constexpr Duration kLongestDelay = 2500ms;
constexpr Duration kLongestTimeout = 500ms;

// The step at which `request` is asked for, if it changes who is in the pair. The next step in the
// list is its being written.
std::optional<Step> step_of(const ArbiterRequest& request) {
  if (request.next == request.expected) return std::nullopt;
  auto from = replica::decode_record(request.expected);
  auto to = replica::decode_record(request.next);
  if (!from || !to || from->epoch == 0 || from->restoration != to->restoration ||
      !to->is_later_than(*from))
    return std::nullopt;
  if (!from->names(to->primary)) return Step::kRecoveryAsked;
  if (to->epoch == from->epoch && to->backup == from->backup && to->standby == from->standby)
    return Step::kDisksAsked;
  if (to->backup) return from->backup ? Step::kExchangeAsked : Step::kEnrolmentAsked;
  if (to->standby) return from->standby ? Step::kClaimAsked : Step::kEvictionAsked;
  return to->primary == from->primary ? Step::kAloneAsked : Step::kTakeoverAsked;
}

}  // namespace

Arbiter::Arbiter(World& world)
    : world_(world), latest_{.lineage = world.random.next(), .primary = {"a", "a"}} {
  cluster_.states.push_back({encode_record(latest_), 1});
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
  std::optional<Step> step = step_of(request);
  auto give_up = [this, answer, id = request.id] {
    if (world_.random.percent(10)) return;
    world_.scheduler.after(world_.random.up_to(kLongestTimeout), [=] { answer({.id = id}); });
  };
  auto arrive = [=, this, &host, restarts = restarts_, cluster = cluster_of(host).number] {
    if (restarts != restarts_ || cluster != cluster_of(host).number) return give_up();
    const ArbiterReply reply = apply(host, request);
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

void Arbiter::note_promise(const Host& host, const replica::Ballot& ballot) {
  promises_[ballot.term()][ballot.claimant].insert(host.index());
}

Arbiter::Cluster& Arbiter::cluster_of(const Host& host) {
  const bool strays = split_ && split_->machine == host.index() && world_.now() < split_->until;
  return strays ? split_->stray : cluster_;
}

ArbiterReply Arbiter::apply(const Host& host, const ArbiterRequest& request) {
  using Kind = ArbiterRequest::Kind;
  const std::vector<State>& states = cluster_of(host).states;
  const bool writes = request.kind == Kind::kCreate
                          ? !states.back().text
                          : request.kind == Kind::kSwap && states.back().text == request.expected;
  if (writes) write(host, request);
  const bool is_stale = request.kind == Kind::kRead && world_.arbiter_troubles > 0;
  const State& state = is_stale ? states[world_.random.below(states.size())] : states.back();
  const bool is_done = writes || request.kind == Kind::kRead;
  return {request.id, is_done ? ArbiterReply::Outcome::kDone : ArbiterReply::Outcome::kRefused,
          state.text, state.version};
}

void Arbiter::write(const Host& host, const ArbiterRequest& request) {
  std::vector<State>& states = cluster_of(host).states;
  const Record next = replica::decode_record(request.next).value();
  if (states.back().text != request.next) {
    world_.trace("arbiter: {} writes {}", host.name(), request.next);
    const std::optional<Record> old = replica::decode_record(request.expected);
    world_.require(!old || next.is_later_than(*old), "P5: {} wrote over a later record",
                   host.name());
    if (!notice_fork(host, next) && (!old || next.term() != old->term())) heed_limits(host, next);
    judge_new_epoch(host, next);
    if (!next.is_later_than(latest_)) world_.count("records that were written back");
  }
  states.push_back({request.next, states.back().version + 1});
  if (next.is_later_than(latest_)) {
    const bool revives = next.restoration > std::exchange(latest_, next).restoration;
    world_.oracle->on_new_record(next, revives);
  }
  world_.oracle->on_arbiter_write(host, next == latest_);
}

// A revival and another epoch may begin side by side, in either order, at the two arbiters.
bool Arbiter::notice_fork(const Host& host, const Record& next) {
  GivenUp& given_up = world_.oracle->given_up();
  if (next.restoration > latest_.restoration) {
    was_revived_in_split_ = split_ && world_.now() < split_->until;
    const Host* primary = world_.oracle->primary();
    if (was_revived_in_split_ && primary != nullptr && primary != &host &&
        latest_.backup != next.primary)
      given_up.on_record(latest_);
    return false;
  }
  if (next.restoration == latest_.restoration || !was_revived_in_split_) return false;
  given_up.on_record(next);
  return true;
}

// The ways in which a stale state can begin an epoch, and nothing can tell.
void Arbiter::heed_limits(const Host& host, const Record& next) {
  const Holders& holders = world_.oracle->holders();
  const std::optional<replica::Word> claim = host.last_word();
  if (!claim || claim->stance.claim.epoch != next.epoch) return;
  const bool has_forgetful_voter = std::ranges::any_of(
      promises_[{next.restoration, next.epoch}][claim->stance.claim.claimant],
      [&](size_t voter) { return voter != host.index() && holders.is_put_back(voter); });
  const bool has_missed_epoch = claim->stance.record.epoch < latest_.epoch;
  // To those that are up, that is the same as a power cut at that moment.
  const bool looks_like_power_cut =
      is_as_last_written_ && std::ranges::any_of(next.seats, [&](const replica::Seat& seat) {
        return !world_.hosts.at(seat.name.at(0) - 'a')->answers(host);
      });
  if (next.restoration < latest_.restoration) {
    world_.count("limit: the arbiter forgot a revival, of which two seats had not heard");
    world_.no_evidence_was_left = true;
  } else if (has_missed_epoch && has_forgetful_voter &&
             (claim->stance.is_replica() || looks_like_power_cut)) {
    world_.count("limit: a voter's disk and the arbiter went back together");
    world_.no_evidence_was_left = true;
  } else if (!claim->stance.is_replica() &&
             holders.nothing_is_beyond(host, claim->stance.claimed_state)) {
    world_.count("limit: two machines were robbed, and no other knew of a later state");
    world_.no_evidence_was_left = true;
  }
}

// An epoch with one seat is a founder's or an operator's. Without storage, seats that have all been
// restarted are done without.
void Arbiter::judge_new_epoch(const Host& host, const Record& next) {
  const Epoch epoch{next.restoration, next.epoch};
  const auto [winner, is_new] = winners_.try_emplace(epoch, next.primary);
  if (next.seats.size() < 2) {
    winner->second = next.primary;
    return;
  }
  world_.require(winner->second == next.primary, "P5: epoch {} has two winners", next.epoch);
  const bool has_two = std::ranges::any_of(promises_[epoch], [&](const auto& each) {
    return each.second.size() > 1 && each.second.contains(host.index());
  });
  const bool others_are_gone = std::ranges::all_of(next.seats, [&](const replica::Seat& seat) {
    return seat.name == host.name() || !world_.hosts.at(seat.name.at(0) - 'a')->has_seat(seat);
  });
  world_.require(!is_new || has_two || others_are_gone,
                 "rule 9: {} began epoch {} without the promises of two seats", host.name(),
                 next.epoch);
}

bool Arbiter::has_latest_record() const {
  return cluster_.states.back().text == encode_record(latest_);
}

// The worst is the last moment of the record before this one.
Arbiter::State Arbiter::choose_snapshot() {
  const std::vector<State>& states = cluster_.states;
  auto worst = std::ranges::find_if(states.rbegin(), states.rend(), [&](const State& state) {
    return state.text != states.back().text;
  });
  if (worst != states.rend() && world_.random.percent(70)) return *worst;
  return states[world_.random.below(states.size())];
}

void Arbiter::roll_back() {
  const State old = choose_snapshot();
  is_as_last_written_ = std::ranges::none_of(cluster_.states, [&](const State& state) {
    return state.text == old.text && state.version > old.version;
  });
  if (old.text != cluster_.states.back().text) world_.count("rollbacks to another record");
  restart_from(old);
}

void Arbiter::restore_snapshot() {
  down_until_ = std::max(down_until_, world_.now() + kRestoringTakes);
  roll_back();
}

void Arbiter::split(const Host& host, Duration length) {
  const State copy = world_.random.percent(20) ? State{} : choose_snapshot();
  world_.trace("arbiter: {} has version {} of {}", host.name(), copy.version,
               copy.text.value_or("nothing"));
  split_ = {host.index(), world_.now() + length, {{copy}, ++splits_}};
}

void Arbiter::begin_with(const Record& record) {
  latest_ = record;
  restart_from({encode_record(record), cluster_.states.back().version});
}

void Arbiter::restart_from(State state) {
  world_.trace("arbiter: now has version {} of {}", state.version, state.text.value_or("nothing"));
  cluster_ = {{std::move(state)}};
  ++restarts_;
}

}  // namespace abreast::sim
