#include "sim/link.h"

#include "sim/host.h"
#include "sim/overload.h"

namespace abreast::sim {

constexpr Duration kSlowDelay = 150ms;
// TCP mends most losses at once, and the rest when its timer runs out.
constexpr Duration kFastRepeat = 10ms;
constexpr Duration kTimedRepeat = 200ms;

Time arrival(World& world, size_t from, size_t to, Duration delay) {
  if (world.slow_links > 0 && world.random.percent(20)) delay = kSlowDelay;
  Time due = world.now() + world.random.between(delay / 4, delay);
  if (const uint32_t loss = world.loss_percent.at(from) + world.loss_percent.at(to);
      loss > 0 && world.random.percent(loss)) {
    due += world.random.percent(loss / 4) ? kTimedRepeat : kFastRepeat;
  }
  return due;
}

Link::Link(World& world, size_t one, size_t other) : world_(world), ends_{one, other} {
  for (Duration& delay : delays_)
    delay = world.scenario.link_delay * world.random.one_of({1, 1, 4});
}

size_t Link::index(size_t to, Lane lane) const {
  return (to == ends_[0] ? 0 : kLanes.size()) + static_cast<size_t>(lane);
}

void Link::send(size_t from, Lane lane, Parcel parcel) {
  size_t to = peer_of(from);
  parcel.due = arrival(world_, from, to, delays_[index(to, lane)]);
  Overload& overload = *world_.overload;
  for (size_t end : ends_) {
    if (!world_.scenario.link_has_own_network)
      parcel.due += overload.network_of(end).pass_parcel(parcel.bytes.size());
  }
  auto rate = overload.link_rate();
  for (size_t end : ends_) {
    if (world_.bit_errors.at(end) + world_.slow_cards.at(end) > 0) rate = kBadCardsBytesPerSecond;
  }
  if (rate && lane != Lane::kControl) {
    Time& busy_until = busy_until_[index(to, lane)];
    parcel.due = busy_until = std::max(busy_until, parcel.due) +
                              duration_cast<Duration>(1s * parcel.bytes.size() / *rate);
  }
  world_.digest(parcel.bytes.size());
  world_.hosts[to]->wake_by(parcel.due);
  queues_[index(to, lane)].push_back(std::move(parcel));
}

void Link::close(size_t from) {
  for (Lane lane : kLanes) send(from, lane, {.ends_link = true});
}

void Link::lose_in_flight(size_t from) {
  for (Lane lane : kLanes) {
    std::deque<Parcel>& queue = queues_[index(peer_of(from), lane)];
    auto in_flight = [&](const Parcel& parcel) { return parcel.due > world_.now(); };
    queue.erase(std::ranges::find_if(queue, in_flight), queue.end());
  }
}

bool Link::is_cut(size_t to, Lane lane) const {
  const size_t from = peer_of(to);
  return world_.link_cuts[from][to] + world_.blocked_lanes[from][static_cast<size_t>(lane)] > 0;
}

Time Link::next_due(size_t to, Lane lane) const {
  const std::deque<Parcel>& queue = queues_[index(to, lane)];
  return queue.empty() || is_cut(to, lane) ? kNever : queue.front().due;
}

bool Link::passes(size_t to, Lane lane) const {
  const Time usual = world_.now() + delays_[index(to, lane)];
  auto is_late = [&](const Parcel& parcel) { return parcel.due > usual; };
  return !is_cut(to, lane) && std::ranges::none_of(queues_[index(to, lane)], is_late);
}

Parcel Link::take(size_t to, Lane lane) {
  std::deque<Parcel>& queue = queues_[index(to, lane)];
  Parcel parcel = std::move(queue.front());
  queue.pop_front();
  if (lane == Lane::kImage) image_bytes_taken.at(to) += parcel.bytes.size();
  return parcel;
}

}  // namespace abreast::sim
