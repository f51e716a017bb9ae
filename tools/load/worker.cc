#include "load/worker.h"

namespace abreast::load {
namespace {

constexpr Duration kTick = 1ms;
// Even a worker that is behind must read its answers.
constexpr int kMaxSendsBetweenPolls = 8;
constexpr int kMaxConnectionDraws = 16;

// Before and after the load, work is paced, and held back while too much is outstanding.
constexpr size_t kMaxPacedOutstanding = 4096;
constexpr double kInquiriesPerSecond = 200'000;
constexpr size_t kInquiringConnections = 4;

}  // namespace

Worker::Metronome::Metronome(Time start, double per_second) {
  if (per_second <= 0) return;
  interval = from_seconds(std::min(1 / per_second, 1e8));
  next = start;
}

bool Worker::Metronome::take_beat(Time now) {
  if (now < next) return false;
  next += interval;
  return true;
}

Worker::Worker(const Options& options, uint32_t number, const Shared& shared)
    : options_(options),
      number_(number),
      shared_(shared),
      outbox_(shared.channels[number]),
      workload_(options, number),
      connections_(options, number, outbox_) {}

void Worker::run() {
  take_step(Step::kConnect, &Worker::connect);
  take_step(Step::kOpen, &Worker::open);
  take_step(Step::kLoad, &Worker::put_on_load);
  take_step(Step::kClose, &Worker::close);
  outbox_.publish(Time::max());
}

void Worker::take_step(Step step, void (Worker::*work)()) {
  // The load's first request is due at a time that we don't know yet, so no floor is promised.
  Time floor = step == Step::kLoad ? Time::min() : Time::max();
  while (shared_.orders.step < step) connections_.poll(Clock::now() + kTick, floor);
  timeouts_before_step_ = connections_.timeouts();
  (this->*work)();
  await_answers();
  outbox_.finish(step);
}

void Worker::connect() {
  at_pace(options_.connects_per_second, [&] {
    if (connections_.count() == workload_.connections() || told_to_stop()) return false;
    connections_.add();
    return true;
  });
}

void Worker::open() {
  if (options_.opening_inquiries) inquire_of_cards(false);
}

void Worker::put_on_load() {
  if (connections_.count() < workload_.connections()) return;
  Time from = shared_.orders.load_from;
  Time measured_from = from + options_.warm_up;
  std::vector<uint32_t> redialers;
  for (uint32_t index = 0; index < connections_.count(); ++index) {
    if (workload_.draw_chance(options_.redial_share)) redialers.push_back(index);
  }
  Metronome redials(from, redialers.size() / to_seconds(options_.redial_period));
  size_t redials_due = 0;
  Metronome trickles(from, options_.trickle_per_second / options_.workers);
  trickles.next += trickles.interval * number_ / options_.workers;

  Time due = from + workload_.draw_gap();
  Workload::Write write = workload_.draw_write();
  while (!connections_.all_failed()) {
    Time now = Clock::now();
    Time until = shared_.orders.load_until;
    if (now >= until && due >= until) return;
    bool stuck = false;
    for (int i = 0; i < kMaxSendsBetweenPolls && due <= now && due < until; ++i) {
      stuck = !send(write, due, measured_from);
      if (stuck) break;
      for (int each = 0; each < write.requests; ++each)
        due += workload_.draw_gap(due - measured_from);
      write = workload_.draw_write();
    }

    connections_.set_phase(now < measured_from ? Phase::kWarmUp : Phase::kMeasured);
    if (trickles.take_beat(now)) trickle();
    if (redials.take_beat(now)) {
      uint32_t index = redialers[redials_due++ % redialers.size()];
      bool by_reset = workload_.draw_chance(options_.redial_reset_share);
      if (connections_.is_open(index)) connections_.redial(index, by_reset);
    }
    Time wake = stuck ? Time::max() : due - options_.spin;
    connections_.poll(std::min({wake, trickles.next, redials.next, now + kTick}), due);
  }
}

void Worker::close() {
  connections_.set_phase(Phase::kClosing);
  inquire_of_cards(true);
  for_each_open_connection([&](uint32_t index) {
    connections_.queue(index, {.kind = Kind::kEcho}, Clock::now());
    connections_.flush(index);
  });
  // The server's FIN proves that the stream holds nothing more.
  for_each_open_connection([&](uint32_t index) { connections_.hang_up(index); });
}

bool Worker::send(const Workload::Write& write, Time intended, Time measured_from) {
  for (int draws = 0; draws < kMaxConnectionDraws; ++draws) {
    uint32_t index = workload_.draw_connection();
    if (!connections_.is_open(index)) continue;
    connections_.set_phase(intended < measured_from ? Phase::kWarmUp : Phase::kMeasured);
    for (int each = 0; each < write.requests; ++each) {
      Exchange request = workload_.draw_request(intended - measured_from);
      connections_.queue(index, request, intended);
      mark_touched(request);
    }
    connections_.flush(index, write.cut_at);
    return true;
  }
  // The request waits for a connection, on the clock, but not for ever.
  if (Clock::now() - intended < options_.patience) return false;
  outbox_.add({Failure::kUnanswered, "no connection was open for a request"});
  return true;
}

void Worker::trickle() {
  if (connections_.count() >= options_.max_connections_per_worker) return;
  connections_.add();
  Exchange purchase = workload_.draw_extra_purchase();
  connections_.queue(connections_.count() - 1, purchase, Clock::now());
  mark_touched(purchase);
}

void Worker::mark_touched(const Exchange& request) {
  if (!request.reaches_card()) return;
  shared_.touched_cards[request.card - options_.first_card].store(true, std::memory_order_relaxed);
}

void Worker::inquire_of_cards(bool only_touched) {
  std::vector<uint32_t> indexes;
  for (uint32_t i = 0; i < connections_.count() && indexes.size() < kInquiringConnections; ++i) {
    if (connections_.is_open(i)) indexes.push_back(i);
  }
  uint64_t card = uint64_t{options_.cards} * number_ / options_.workers;
  uint64_t end = uint64_t{options_.cards} * (number_ + 1) / options_.workers;
  auto inquire_of_next = [&] {
    while (only_touched && card < end && !shared_.touched_cards[card]) ++card;
    std::erase_if(indexes, [&](uint32_t index) { return !connections_.is_open(index); });
    if (card == end || indexes.empty() || (!only_touched && told_to_stop())) return false;
    Exchange inquiry{.card = options_.first_card + card++, .kind = Kind::kInquiry};
    connections_.queue(indexes[card % indexes.size()], inquiry, Clock::now());
    return true;
  };
  at_pace(kInquiriesPerSecond, inquire_of_next, [&] {
    for (uint32_t index : indexes) connections_.flush(index);
  });
}

void Worker::for_each_open_connection(const std::function<void(uint32_t)>& action) {
  uint32_t index = 0;
  at_pace(options_.connects_per_second, [&] {
    while (index < connections_.count() && !connections_.is_open(index)) ++index;
    if (index == connections_.count()) return false;
    action(index++);
    return true;
  });
}

// Calls `start_one` until it returns false, and waits for the answers. A timeout, which has already
// failed the run, ends the step, or a dead server would cost one `patience` after another.
void Worker::at_pace(double total_per_second, const std::function<bool()>& start_one,
                     const std::function<void()>& flush) {
  Metronome pace(Clock::now(), total_per_second / options_.workers);
  for (bool more = true; more && connections_.timeouts() == timeouts_before_step_;) {
    Time now = Clock::now();
    pace.next = std::max(pace.next, now - 2 * kTick);
    while (more && connections_.outstanding() < kMaxPacedOutstanding && pace.take_beat(now)) {
      more = start_one();
    }
    if (flush) flush();
    while (Clock::now() < now + kTick) connections_.poll(now + kTick);
  }
  await_answers();
}

void Worker::await_answers() {
  while (connections_.outstanding() > 0) connections_.poll(Clock::now() + kTick);
}

}  // namespace abreast::load
