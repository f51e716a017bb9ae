// The order in which connections release their output, once the outlet is short of room.
//
// Each waits its turn, and meanwhile its answers merge. But a connection that has filled a segment
// gains nothing by waiting, and a busy one would get only a window's worth through in each turn. So
// those have a second queue. The two share the outlet evenly, so downloads can't starve answers.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "base/time.h"

namespace abreast::lockstep {

// An entry's memory of which queues it is in.
struct ReleasePlaces {
  bool in_turn = false;
  bool in_full = false;
  bool in_syn_acks = false;  // which is the Comparator's

  bool any() const { return in_turn || in_full || in_syn_acks; }
};

// An `Entry` has `ReleasePlaces places`, and must stay where it is while it has any.
template <typename Entry>
class ReleaseQueue {
 public:
  bool empty() const { return turns_.empty() && full_.empty(); }

  void add(Entry& entry) {
    if (!std::exchange(entry.places.in_turn, true)) turns_.push_back({&entry, served_at_});
  }
  // It keeps its turn too, for whatever it has by then.
  void hasten(Entry& entry) {
    if (!std::exchange(entry.places.in_full, true)) full_.push_back(&entry);
  }

  // How many turns have been given out, and how many of those have come.
  uint64_t turns_given() const { return turns_served_ + turns_.size(); }
  uint64_t turns_served() const { return turns_served_; }

  // Calls `release` with one entry after another, which says how many frames that took.
  template <typename HasRoom, typename Release>
  void serve(Time now, HasRoom has_room, Release release) {
    if (std::exchange(served_at_, now) == Time{}) {
      for (Turn& turn : turns_) turn.since = now;
    }
    while (!empty() && has_room()) {
      if (!full_.empty() && (full_lead_ == 0 || turns_.empty())) {
        Entry& entry = *take_first(full_);
        entry.places.in_full = false;
        full_lead_ = release(entry);
      } else {
        Entry& entry = *take_first(turns_).entry;
        entry.places.in_turn = false;
        ++turns_served_;
        full_lead_ -= std::min<size_t>(full_lead_, release(entry));
      }
    }
    is_backed_up_ = !empty();
  }

  // The last serve() ran out of room.
  bool is_backed_up() const { return is_backed_up_; }
  // For how long the entry that is next had been waiting then.
  Duration wait() const { return turns_.empty() ? Duration{} : served_at_ - turns_.front().since; }

 private:
  struct Turn {
    Entry* entry;
    Time since;  // the last serve() before it was added
  };

  template <typename Item>
  static Item take_first(std::deque<Item>& queue) {
    Item first = queue.front();
    queue.pop_front();
    return first;
  }

  std::deque<Turn> turns_;
  std::deque<Entry*> full_;
  size_t full_lead_ = 0;  // the frames that the turns are owed
  uint64_t turns_served_ = 0;
  Time served_at_{};
  bool is_backed_up_ = false;
};

}  // namespace abreast::lockstep
