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
  KeptSegment* first() const { return first_; }
  std::optional<uint32_t> end() const;
  wire::SackBlocks blocks_beyond(uint32_t received_end) const;

  // Adds at most one segment. The payload is not empty, and at most kMostMss long.
  void keep(uint32_t sequence, Bytes payload);
  void drop_first();
  void clear();

 private:
  KeptSegment* first_ = nullptr;
};

}  // namespace abreast::guest::tcp
