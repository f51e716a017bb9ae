#include "guest/tcp/reassembly_queue.h"

#include <utility>

#include "guest/core/noted.h"

namespace abreast::guest::tcp {

size_t ReassemblyQueue::size() const {
  size_t count = 0;
  for (const KeptSegment* kept = first_; kept != nullptr; kept = kept->next) ++count;
  return count;
}

std::optional<uint32_t> ReassemblyQueue::end() const {
  if (empty()) return std::nullopt;
  const KeptSegment* last = first_;
  while (last->next != nullptr) last = last->next;
  return last->end();
}

wire::SackBlocks ReassemblyQueue::blocks_beyond(uint32_t received_end) const {
  wire::SackBlocks blocks;
  for (const KeptSegment* kept = first_; kept != nullptr; kept = kept->next)
    blocks.add(kept->sequence - received_end, kept->end() - received_end);
  return blocks;
}

void ReassemblyQueue::keep(uint32_t sequence, Bytes payload) {
  uint32_t start = sequence;
  uint32_t end = sequence + payload.size();
  KeptSegment** place = &first_;
  for (; *place != nullptr && precedes((*place)->sequence, sequence); place = &(*place)->next) {
    if (precedes(start, (*place)->end())) start = (*place)->end();
  }
  // Those that it covers make way, so that repeats merge small segments and never multiply them.
  KeptSegment* next = *place;
  while (next != nullptr && !precedes(end, next->end())) std::exchange(next, next->next)->release();
  if (next != nullptr && precedes(next->sequence, end)) end = next->sequence;
  if (!precedes(start, end)) return;  // then it covered none
  KeptSegment& added = KeptSegment::make(start, end - start, 0);
  copy_bytes(payload.subspan(start - sequence, added.bytes), added.payload().data());
  added.next = next;
  noted(*place) = &added;
}

void ReassemblyQueue::drop_first() { std::exchange(first_, first_->next)->release(); }

void ReassemblyQueue::clear() {
  while (!empty()) drop_first();
}

}  // namespace abreast::guest::tcp
