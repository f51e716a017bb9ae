// Bytes of one connection that have been released before, and wait to leave again.
//
// After a fault a guest sends again all that is unacknowledged, each answer as the segment that it
// first was. While they wait for their connection's turn they merge, as new answers do, and one
// that is asked for twice leaves once. A segment is never parted, since it may be a small write.
#pragma once

#include <utility>
#include <vector>

#include "base/bytes.h"
#include "protocol/wire/sequence.h"

namespace abreast::lockstep {

class WaitingRepeats {
 public:
  struct Segment {
    wire::Position start = 0;
    Buffer payload;
    bool fin = false;
  };

  // A guest begins with its first unacknowledged byte. So bytes that don't join on to those which
  // wait take their place, and there is never more than its send buffer's worth.
  void add(wire::Position start, Bytes payload, bool fin, size_t mss) {
    if (!empty() && (start < segments_.front().start || start > end())) take();
    if (empty()) segments_.push_back({start});
    if (start + payload.size() < end()) return;
    const Bytes fresh = payload.subspan(end() - start);
    const size_t last_bytes = segments_.back().payload.size();
    if (!fresh.empty() && last_bytes != 0 && last_bytes + fresh.size() > mss)
      segments_.push_back({end()});
    append(segments_.back().payload, fresh);
    segments_.back().fin |= fin;
  }

  // Whether so many bytes from `start` on would join the last segment. Only if there is one.
  bool has_room_at(wire::Position start, size_t bytes, size_t mss) const {
    const Segment& last = segments_.back();
    return start == end() && !last.fin && last.payload.size() + bytes <= mss;
  }

  std::vector<Segment> take() { return std::exchange(segments_, {}); }
  bool empty() const { return segments_.empty(); }
  size_t bytes() const { return empty() ? 0 : end() - segments_.front().start; }

 private:
  wire::Position end() const { return segments_.back().start + segments_.back().payload.size(); }

  std::vector<Segment> segments_;  // without gaps
};

}  // namespace abreast::lockstep
