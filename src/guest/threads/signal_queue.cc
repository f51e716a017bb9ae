#include "guest/threads/signal_queue.h"

#include <bit>

namespace abreast::guest {
namespace {

constexpr int kFirstRealTimeSignal = 32;

size_t queued_count = 0;

}  // namespace

const siginfo_t* SignalQueue::add(const siginfo_t& details) {
  bool ordinary = details.si_signo < kFirstRealTimeSignal;
  auto same_timer = [&](const siginfo_t& other) {
    return details.si_code == SI_TIMER && other.si_code == SI_TIMER &&
           details.si_timerid == other.si_timerid;
  };
  Entry* entry = entries_.find([&](const Entry& old) {
    return old.details.si_signo == details.si_signo &&
           (details.si_code == SI_TIMER ? same_timer(old.details) : ordinary);
  });
  if (entry != nullptr) {
    if (same_timer(entry->details)) entry->details.si_overrun += 1 + details.si_overrun;
    return &entry->details;
  }
  if (!ordinary && details.si_code != SI_TIMER && queued_count >= kMaxQueuedSignals) return nullptr;
  entry = new Entry;
  entry->details = details;
  entries_.push_back(*entry);
  signals_ |= bit_of_signal(details.si_signo);
  ++queued_count;
  return &entry->details;
}

std::optional<siginfo_t> SignalQueue::take(uint64_t wanted) {
  if ((signals_ & wanted) == 0) return std::nullopt;
  int signal = std::countr_zero(signals_ & wanted) + 1;
  auto is_that = [&](const Entry& entry) { return entry.details.si_signo == signal; };
  Entry* entry = entries_.find(is_that);
  siginfo_t details = entry->details;
  delete entry;
  --queued_count;
  if (entries_.find(is_that) == nullptr) signals_ &= ~bit_of_signal(signal);
  return details;
}

void SignalQueue::discard(uint64_t unwanted) {
  while (take(unwanted)) {
  }
}

}  // namespace abreast::guest
