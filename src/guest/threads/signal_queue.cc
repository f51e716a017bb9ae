#include "guest/threads/signal_queue.h"

#include <bit>
#include <cerrno>

#include "guest/core/gauges.h"
#include "guest/core/resource_limits.h"

namespace abreast::guest {
namespace {

constexpr int kFirstRealTimeSignal = 32;

}  // namespace

const siginfo_t* SignalQueue::add(const siginfo_t& details, bool for_process) {
  bool ordinary = details.si_signo < kFirstRealTimeSignal;
  auto same_timer = [&](const siginfo_t& other) {
    return details.si_code == SI_TIMER && other.si_code == SI_TIMER &&
           details.si_timerid == other.si_timerid;
  };
  Entry* entry = entries_.find([&](const Entry& old) {
    return old.details.si_signo == details.si_signo && old.for_process == for_process &&
           (details.si_code == SI_TIMER ? same_timer(old.details) : ordinary);
  });
  if (entry != nullptr) {
    if (same_timer(entry->details)) entry->details.si_overrun += 1 + details.si_overrun;
    return &entry->details;
  }
  bool limited = !ordinary && details.si_code != SI_TIMER;
  if (limited && gauge(Limit::kQueuedSignals).used >= soft_limit(RLIMIT_SIGPENDING)) return nullptr;
  if (limited && !gauge(Limit::kQueuedSignals).has_room()) {
    refuse_at(Limit::kQueuedSignals, "sigqueue", EAGAIN);
    return nullptr;
  }
  entry = new Entry;
  entry->details = details;
  entry->for_process = for_process;
  entries_.push_back(*entry);
  signals_ |= bit_of_signal(details.si_signo);
  ++gauge(Limit::kQueuedSignals).used;
  return &entry->details;
}

std::optional<siginfo_t> SignalQueue::take(uint64_t wanted) {
  if ((signals_ & wanted) == 0) return std::nullopt;
  int signal = std::countr_zero(signals_ & wanted) + 1;
  return remove(
      entries_.find([&](const Entry& entry) { return entry.details.si_signo == signal; }));
}

std::optional<siginfo_t> SignalQueue::take_for_process(uint64_t wanted) {
  if ((signals_ & wanted) == 0) return std::nullopt;
  Entry* found = entries_.find([&](const Entry& entry) {
    return entry.for_process && (bit_of_signal(entry.details.si_signo) & wanted) != 0;
  });
  return found == nullptr ? std::nullopt : std::optional(remove(found));
}

siginfo_t SignalQueue::remove(Entry* entry) {
  const siginfo_t details = entry->details;
  delete entry;
  --gauge(Limit::kQueuedSignals).used;
  auto is_alike = [&](const Entry& other) { return other.details.si_signo == details.si_signo; };
  if (entries_.find(is_alike) == nullptr) signals_ &= ~bit_of_signal(details.si_signo);
  return details;
}

void SignalQueue::discard(uint64_t unwanted) {
  while (take(unwanted)) {
  }
}

}  // namespace abreast::guest
