#include "protocol/lockstep/datagrams.h"

namespace abreast::lockstep {

void Datagrams::take(Side side, uint64_t batch, const wire::Tuple& tuple, Bytes payload) {
  const bool has_twin = match(other(side), tuple, payload);
  const size_t bytes = sizeof(Datagram) + payload.size();
  if ((side == kPrimary || !has_twin) && held_bytes_[side] + bytes <= kMostHeldBytes) {
    queues_[side].push_back({batch, tuple, {payload.begin(), payload.end()}, has_twin});
    held_bytes_[side] += bytes;
  }
  while (holding() && queues_[kPrimary][agreed_].has_twin) ++agreed_;
  while (!queues_[kBackup].empty() && queues_[kBackup].front().has_twin) pop(kBackup);
}

bool Datagrams::match(Side side, const wire::Tuple& tuple, Bytes payload) {
  std::deque<Datagram>& queue = queues_[side];
  const size_t first = side == kPrimary ? agreed_ : 0;
  for (size_t place = first; place < std::min(queue.size(), first + kFurthestSearch); ++place) {
    Datagram& each = queue[place];
    if (each.has_twin || each.tuple != tuple || !std::ranges::equal(each.payload, payload))
      continue;
    each.has_twin = true;
    return true;
  }
  return false;
}

// One that only the backup has made holds nothing up. To that guest, the network has lost it.
std::optional<wire::Tuple> Datagrams::expire(uint64_t batch) {
  while (!queues_[kBackup].empty() && queues_[kBackup].front().batch <= batch) pop(kBackup);
  if (differ_ || !holding() || queues_[kPrimary][agreed_].batch > batch) return std::nullopt;
  differ_ = true;
  return queues_[kPrimary][agreed_].tuple;
}

void Datagrams::follow_primary() {
  agreed_ = queues_[kPrimary].size();
  queues_[kBackup].clear();
  held_bytes_[kBackup] = 0;
  differ_ = false;
}

void Datagrams::release_one(Outlet& outlet) {
  const Datagram& first = queues_[kPrimary].front();
  wire::Segment segment = segment_to(first.tuple);
  segment.flags = wire::kDatagramFlags;
  segment.payload = first.payload;
  outlet.release({}, segment);
  pop(kPrimary);
  --agreed_;
}

void Datagrams::pop(Side side) {
  held_bytes_[side] -= sizeof(Datagram) + queues_[side].front().payload.size();
  queues_[side].pop_front();
}

}  // namespace abreast::lockstep
