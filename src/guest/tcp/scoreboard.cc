#include "guest/tcp/scoreboard.h"

#include <algorithm>

#include "protocol/wire/big_endian.h"

namespace abreast::guest::tcp {
namespace {

constexpr size_t kBlockBytes = 8;
// A segment that more than so many have overtaken is lost.
constexpr uint32_t kReorderedSegments = 2;

// All that one ACK says has arrived. A block of bytes that were never sent says nothing.
class Arrived {
 public:
  Arrived(uint32_t acknowledgement, uint32_t sent_end, Bytes edges)
      : acknowledgement_(acknowledgement), end_(acknowledgement) {
    for (; edges.size() >= kBlockBytes && count_ < blocks_.size();
         edges = edges.subspan(kBlockBytes)) {
      const Block block{wire::load32(edges.data()), wire::load32(&edges[4])};
      if (block.end - acknowledgement > sent_end - acknowledgement) continue;
      blocks_[count_++] = block;
      if (precedes(end_, block.end)) end_ = block.end;
    }
  }

  bool reaches(const KeptSegment& segment) const { return !precedes(end_, segment.end()); }
  bool covers(const KeptSegment& segment) const {
    return !precedes(acknowledgement_, segment.end()) ||
           std::any_of(blocks_.begin(), blocks_.begin() + count_, [&](Block block) {
             return !precedes(segment.sequence, block.start) && !precedes(block.end, segment.end());
           });
  }

 private:
  struct Block {
    uint32_t start;
    uint32_t end;
  };

  uint32_t acknowledgement_;
  uint32_t end_;
  std::array<Block, 4> blocks_{};
  size_t count_ = 0;
};

}  // namespace

uint32_t Scoreboard::take_ack(const RetransmissionQueue& queue, uint32_t acknowledgement,
                              uint32_t sent_end, Bytes sack_edges) {
  const Arrived arrived(acknowledgement, sent_end, sack_edges);
  uint32_t arrived_bytes = 0;
  uint32_t latest_repeat = 0;
  std::erase_if(holes_, [&](const Hole& hole) {
    if (!arrived.covers(*hole.segment)) return false;
    arrived_bytes += hole.segment->bytes;
    if (hole.repeat != 0) repeated_bytes_ -= hole.segment->bytes;
    latest_repeat = std::max(latest_repeat, hole.repeat);
    return true;
  });

  for (KeptSegment* next = last_passed_ != nullptr ? last_passed_->next : queue.oldest();
       next != nullptr && arrived.reaches(*next); next = next->next) {
    last_passed_ = next;
    passed_bytes_ += next->bytes;
    if (arrived.covers(*next)) {
      arrived_bytes += next->bytes;
    } else {
      holes_.push_back({next});
    }
  }

  // A repeat is lost too if something that left after it has arrived, as in RACK (RFC 8985).
  for (Hole& hole : holes_) {
    if (hole.repeat == 0) continue;
    if (hole.repeat + kReorderedSegments < latest_repeat ||
        precedes(hole.sent_end + kReorderedSegments * kMostMss, last_passed_->end())) {
      hole.repeat = 0;
      repeated_bytes_ -= hole.segment->bytes;
    }
  }

  for (const KeptSegment* old = queue.oldest();
       old != nullptr && !precedes(acknowledgement, old->end()); old = old->next) {
    passed_bytes_ -= old->bytes;
    if (old == last_passed_) clear();
  }
  return arrived_bytes;
}

KeptSegment* Scoreboard::take_lost(uint32_t sent_end, uint32_t mss) {
  const auto hole = std::ranges::find(holes_, 0U, &Hole::repeat);
  if (hole == holes_.end()) return nullptr;
  const uint32_t frontier = last_passed_->end();
  if (frontier != sent_end && frontier - hole->segment->end() <= kReorderedSegments * mss)
    return nullptr;
  hole->repeat = ++repeats_;
  hole->sent_end = sent_end;
  repeated_bytes_ += hole->segment->bytes;
  return hole->segment;
}

}  // namespace abreast::guest::tcp
