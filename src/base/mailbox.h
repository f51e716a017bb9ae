#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>

#include "base/doorbell.h"

namespace abreast {

// Hands occasional items from any thread to one that polls. Looking into an empty mailbox costs one
// atomic load. A taker that sleeps clears its doorbell first, then takes until nothing is left.
template <typename T>
class Mailbox {
 public:
  // `doorbell`, if there is one, is rung after each post and must outlive the mailbox.
  explicit Mailbox(size_t max_items, const Doorbell* doorbell = nullptr)
      : max_items_(max_items), doorbell_(doorbell) {}

  // Returns false, and drops the item, if the mailbox is full.
  bool post(T item) {
    {
      std::lock_guard lock(mutex_);
      if (items_.size() >= max_items_) return false;
      items_.push_back(std::move(item));
      occupied_.store(true);
    }
    if (doorbell_ != nullptr) doorbell_->ring();
    return true;
  }

  std::optional<T> take() {
    if (!occupied_.load()) return std::nullopt;
    std::lock_guard lock(mutex_);
    if (items_.empty()) return std::nullopt;
    std::optional<T> item(std::move(items_.front()));
    items_.pop_front();
    occupied_.store(!items_.empty());
    return item;
  }

 private:
  const size_t max_items_;
  const Doorbell* const doorbell_;
  std::atomic<bool> occupied_ = false;
  std::mutex mutex_;
  std::deque<T> items_;
};

}  // namespace abreast
