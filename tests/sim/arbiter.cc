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
  if (!from || !to || from->epoch == 0 || from->restoration != to->restoration) return std::nullopt;
  if (to->backup) return from->backup ? Step::kExchangeAsked : Step::kEnrolmentAsked;
  return to->primary == from->primary ? Step::kAloneAsked : Step::kTakeoverAsked;
}

}  // namespace

Arbiter::Arbiter(World& world) : world_(world) {
  states_.push_back({encode_record(Record{.lineage = world.random.next(), .primary = {"a"}}), 1});
}

bool Arbiter::loses(const Host& host) {
  return world_.arbiter_cuts[host.index()] > 0 ||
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
    world_.scheduler.after(world_.random.up_to(kLongestTimeout), [=] { answer({.id = id}); });
  };
  auto arrive = [=, this, &host, restarts = restarts_] {
    if (restarts != restarts_) return give_up();
    ArbiterReply reply = apply(host, request);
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

ArbiterReply Arbiter::apply(const Host& host, const ArbiterRequest& request) {
  State state = states_.back();
  bool done = true;
  if (request.kind == ArbiterRequest::Kind::kRead) {
    if (world_.arbiter_troubles > 0) state = states_[world_.random.below(states_.size())];
  } else {
    done = request.kind == ArbiterRequest::Kind::kCreate
               ? !state.text
               : state.text == request.expected && state.version >= request.least_version;
    if (done) {
      bool changed = state.text != request.next;
      state = states_.emplace_back(State{request.next, state.version + 1});
      if (changed) {
        latest_ = request.next;
        world_.trace("arbiter: {} writes {}", host.name(), request.next);
        Record next = replica::decode_record(request.next).value_or(Record{});
        Record overwritten = replica::decode_record(request.expected).value_or(Record{});
        world_.oracle->on_new_record(next, next.restoration > overwritten.restoration);
      }
      world_.oracle->on_arbiter_write(host, request.next == latest_);
    }
  }
  return {request.id, done ? ArbiterReply::Outcome::kDone : ArbiterReply::Outcome::kRefused,
          state.text, state.version};
}

void Arbiter::wipe() { restart_from({}); }

void Arbiter::roll_back() {
  size_t reach = world_.random.one_of<size_t>({3, 12, states_.size()});
  size_t index = states_.size() - 1 - world_.random.below(std::min(reach, states_.size()));
  while (!could_be_noticed(states_[index])) {
    if (index-- == 0) return;
  }
  if (states_[index].text != states_.back().text) world_.count("rollbacks to another record");
  restart_from(states_[index]);
}

bool Arbiter::could_be_noticed(const State& old) const {
  if (!old.text || old.text == latest_) return true;
  Record record = replica::decode_record(*old.text).value_or(Record{});
  return std::ranges::none_of(world_.hosts, [&](const auto& host) {
    bool named = record.epoch == 0 || host->is(record.primary) ||
                 (record.backup && host->is(*record.backup));
    const State& seen = last_seen_.at(host->index());
    uint64_t restoration =
        replica::decode_record(seen.text.value_or("")).value_or(Record{}).restoration;
    // One whose guest has just died may not know it yet, and can still swap.
    return named && host->running() && host->has_caught_up() &&
           std::pair(restoration, seen.version) <= std::pair(record.restoration, old.version);
  });
}

void Arbiter::restart_from(State state) {
  world_.trace("arbiter: now has version {} of {}", state.version, state.text.value_or("nothing"));
  if (state.text != latest_) world_.oracle->on_record_lost();
  states_ = {std::move(state)};
  ++restarts_;
}

}  // namespace abreast::sim
