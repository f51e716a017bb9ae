#pragma once

#include <optional>

#include "guest/tcp/kept_segment.h"
#include "protocol/wire/tcp_options.h"

namespace abreast::guest::tcp {

// What has come beyond a gap, in order and without overlaps. No byte is ever given up, since the
// peer may have been told of it by SACK. A FIN is not kept. Its owner bounds it, and must clear()
// it.
class ReassemblyQueue {
 public:
  bool empty() const { return first_ == nullptr; }
  size_t size() const;  // in segments
  size_t gaps() const;  // which is what most calls cost
  KeptSegment* first() const { return empty() ? nullptr : first_->first; }
  std::optional<uint32_t> end() const;
  // The runs in which something arrived last (RFC 2018).
  wire::SackBlocks blocks_beyond(uint32_t received_end) const;

  // In order. A segment's `next` leads only to the end of its run.
  void for_each(auto visit) const {
    for (const Run* run = first_; run != nullptr; run = run->next) {
      for (KeptSegment* kept = run->first; kept != nullptr; kept = kept->next) visit(*kept);
    }
  }

  // Adds at most one segment. The payload is not empty, and at most kMostMss long.
  void keep(uint32_t sequence, Bytes payload);
  void drop_first() { drop_first_of(first_); }
  void clear();

 private:
  // Segments with no gap between them.
  struct Run : heap::Allocated {
    uint32_t start() const { return first->sequence; }
    uint32_t end() const { return last->end(); }

    Run* next;
    KeptSegment* first;
    KeptSegment* last;
    size_t segments;
    uint64_t arrival;  // greatest for the run that had the latest
  };

  static void join_next(Run& run);
  static void drop_first_of(Run*& run);

  Run* first_ = nullptr;
};

}  // namespace abreast::guest::tcp
