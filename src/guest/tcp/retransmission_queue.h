#pragma once

#include "guest/tcp/kept_segment.h"

namespace abreast::guest::tcp {

// The segments that a connection has cut and its peer has not wholly acknowledged, in order and
// without gaps. A repeat keeps a segment's bounds, since the host passes it on as it comes, and
// many clients take one read for one message.
//
// Each is in flight, or is due: waiting to be sent, perhaps again. Those that are due are a tail of
// the queue, and perhaps the oldest besides. Its owner must clear() it.
class RetransmissionQueue {
 public:
  int size() const { return size_; }
  bool empty() const { return oldest_ == nullptr; }
  // These give null if there is none.
  KeptSegment* oldest() const { return oldest_; }
  KeptSegment* next_due() const { return repeats_oldest_ ? oldest_ : due_tail_; }
  KeptSegment* due_tail() const { return due_tail_; }
  KeptSegment* newest_if_due() const { return due_tail_ != nullptr ? newest_ : nullptr; }
  bool has_any_in_flight() const { return oldest_ != due_tail_; }

  // It is due.
  void append(KeptSegment& segment);
  // next_due() has left.
  void mark_sent();
  // False if it was due already, or there is none.
  bool make_oldest_due();
  void make_all_due();
  // The oldest must be due, and keeps so many of its bytes. Then all are due.
  void split_oldest(size_t first_bytes);
  void drop_acknowledged(uint32_t acknowledged_end);
  void clear();

 private:
  KeptSegment* oldest_ = nullptr;
  KeptSegment* newest_ = nullptr;  // stale when the queue is empty
  KeptSegment* due_tail_ = nullptr;
  uint16_t size_ = 0;
  bool repeats_oldest_ = false;  // only while the second oldest is in flight
};

}  // namespace abreast::guest::tcp
