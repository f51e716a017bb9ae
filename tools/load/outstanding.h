// A worker's unfinished exchanges, both in the order of their start and as a queue for each
// connection. No I/O.
#pragma once

#include <deque>

#include "base/check.h"
#include "load/exchange.h"

namespace abreast::load {

class Outstanding {
 public:
  // Counted from the oldest that is unfinished. At the limit, the caller must give that one up.
  static constexpr size_t kMaxEntries = 8 << 20;

  struct Queue {
    uint64_t first = 0;
    uint64_t last = 0;
    uint32_t size = 0;
  };

  // A promise that no exchange that is pushed from now on was due before `time`.
  void raise_floor(Time time) { floor_ = std::max(floor_, time); }
  // Every exchange that was due before this has been popped.
  Time horizon() const { return entries_.empty() ? floor_ : entries_.front().floor; }

  size_t size() const { return size_; }
  bool full() const { return entries_.size() >= kMaxEntries; }
  const Exchange* oldest() const { return size_ == 0 ? nullptr : &entries_.front().exchange; }
  Exchange* front(const Queue& queue) {
    return queue.size == 0 ? nullptr : &entry(queue.first).exchange;
  }

  void push(Queue& queue, const Exchange& exchange) {
    ABREAST_CHECK(exchange.intended >= floor_);
    uint64_t id = first_id_ + entries_.size();
    entries_.push_back({exchange, floor_});
    (queue.size == 0 ? queue.first : entry(queue.last).next) = id;
    queue.last = id;
    ++queue.size;
    ++size_;
  }

  Exchange pop(Queue& queue) {
    ABREAST_CHECK(queue.size > 0);
    Entry& popped = entry(queue.first);
    Exchange exchange = popped.exchange;
    popped.finished = true;
    queue.first = popped.next;
    --queue.size;
    --size_;
    for (; !entries_.empty() && entries_.front().finished; ++first_id_) entries_.pop_front();
    return exchange;
  }

 private:
  struct Entry {
    Exchange exchange;
    Time floor;
    uint64_t next = 0;
    bool finished = false;
  };

  Entry& entry(uint64_t id) { return entries_[id - first_id_]; }

  std::deque<Entry> entries_;
  uint64_t first_id_ = 0;
  size_t size_ = 0;
  Time floor_;
};

}  // namespace abreast::load
