#include "guest/tcp/reassembly_queue.h"

#include <algorithm>
#include <utility>

#include "guest/core/noted.h"

namespace abreast::guest::tcp {

size_t ReassemblyQueue::size() const {
  size_t count = 0;
  for (const Run* run = first_; run != nullptr; run = run->next) count += run->segments;
  return count;
}

size_t ReassemblyQueue::gaps() const {
  size_t count = 0;
  for (const Run* run = first_; run != nullptr; run = run->next) ++count;
  return count;
}

std::optional<uint32_t> ReassemblyQueue::end() const {
  if (empty()) return std::nullopt;
  const Run* last = first_;
  while (last->next != nullptr) last = last->next;
  return last->end();
}

wire::SackBlocks ReassemblyQueue::blocks_beyond(uint32_t received_end) const {
  std::array<uint64_t, wire::SackBlocks::kMost> latest{};
  for (const Run* run = first_; run != nullptr; run = run->next) {
    uint64_t& earliest = *std::ranges::min_element(latest);
    earliest = std::max(earliest, run->arrival);
  }
  wire::SackBlocks blocks;
  for (const Run* run = first_; run != nullptr; run = run->next) {
    if (run->arrival >= std::ranges::min(latest))
      blocks.add(run->start() - received_end, run->end() - received_end);
  }
  return blocks;
}

void ReassemblyQueue::keep(uint32_t sequence, Bytes payload) {
  uint64_t arrival = 1;
  for (const Run* run = first_; run != nullptr; run = run->next)
    arrival = std::max(arrival, run->arrival + 1);

  uint32_t start = sequence;
  uint32_t end = sequence + payload.size();
  Run* before = nullptr;
  Run** place = &first_;
  for (; *place != nullptr && !precedes(sequence, (*place)->start()); place = &before->next)
    before = *place;
  if (before != nullptr && precedes(start, before->end())) {
    start = before->end();
    before->arrival = arrival;  // the peer may never have heard of it
    if (!precedes(start, end)) return;
  }
  // Those that it covers make way, so that repeats merge small segments and never multiply them.
  while (*place != nullptr && !precedes(end, (*place)->first->end())) drop_first_of(*place);
  if (*place != nullptr && precedes((*place)->start(), end)) end = (*place)->start();

  KeptSegment& added = KeptSegment::make(start, end - start, 0);
  copy_bytes(payload.subspan(start - sequence, added.bytes), added.payload().data());
  Run* run = new Run{{}, *place, &added, &added, 1, arrival};
  noted(*place) = run;
  join_next(*run);
  if (before != nullptr) join_next(*before);
}

void ReassemblyQueue::join_next(Run& run) {
  const Run* next = run.next;
  if (next == nullptr || next->start() != run.end()) return;
  noted(*run.last).next = next->first;
  run.last = next->last;
  run.segments += next->segments;
  run.arrival = std::max(run.arrival, next->arrival);
  run.next = next->next;
  delete next;
}

void ReassemblyQueue::drop_first_of(Run*& run) {
  std::exchange(run->first, run->first->next)->release();
  if (--run->segments == 0) delete std::exchange(noted(run), run->next);
}

void ReassemblyQueue::clear() {
  while (!empty()) drop_first();
}

}  // namespace abreast::guest::tcp
