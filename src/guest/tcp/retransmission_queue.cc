#include "guest/tcp/retransmission_queue.h"

#include <utility>

#include "guest/core/noted.h"

namespace abreast::guest::tcp {

void RetransmissionQueue::append(KeptSegment& segment) {
  (empty() ? oldest_ : noted(*newest_).next) = &segment;
  newest_ = &segment;
  if (due_tail_ == nullptr) due_tail_ = &segment;
  ++size_;
}

void RetransmissionQueue::mark_sent() {
  if (!std::exchange(repeats_oldest_, false)) due_tail_ = due_tail_->next;
}

bool RetransmissionQueue::make_oldest_due() {
  if (next_due() == oldest_) return false;
  if (oldest_->next == due_tail_) {
    due_tail_ = oldest_;
  } else {
    repeats_oldest_ = true;
  }
  return true;
}

void RetransmissionQueue::make_all_due() {
  due_tail_ = oldest_;
  repeats_oldest_ = false;
}

void RetransmissionQueue::split_oldest(size_t first_bytes) {
  KeptSegment& first = noted(*oldest_);
  const Bytes rest = first.payload().subspan(first_bytes);
  KeptSegment& second = KeptSegment::make(first.sequence + first_bytes, rest.size(), first.flags);
  copy_bytes(rest, second.payload().data());
  first.bytes = first_bytes;
  first.flags &= ~wire::kFin;
  second.next = std::exchange(first.next, &second);
  if (newest_ == &first) newest_ = &second;
  ++size_;
  make_all_due();
}

void RetransmissionQueue::drop_acknowledged(uint32_t acknowledged_end) {
  while (!empty() && !precedes(acknowledged_end, oldest_->end())) {
    if (due_tail_ == oldest_) due_tail_ = oldest_->next;
    repeats_oldest_ = false;
    std::exchange(oldest_, oldest_->next)->release();
    --size_;
  }
}

void RetransmissionQueue::clear() {
  if (!empty()) drop_acknowledged(newest_->end());
}

}  // namespace abreast::guest::tcp
