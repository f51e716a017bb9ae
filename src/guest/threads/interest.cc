#include "guest/threads/interest.h"

#include "guest/core/immortal.h"
#include "guest/threads/inner_waits.h"

namespace abreast::guest {
namespace {

using Bucket = List<Interest, &Interest::link>;

constexpr int kBucketBits = 10;

Immortal<std::array<Bucket, 1 << kBucketBits>> buckets;
// A waiter that is being moved is in no bucket for a moment.
std::atomic<bool> has_moved_any = false;

Bucket& bucket_of(const void* key) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  return (*buckets)[reinterpret_cast<uintptr_t>(key) * kGoldenRatio >> (64 - kBucketBits)];
}

// Takes up to `most` of those that match out of the table, and gives each to `act`.
template <typename Act>
size_t take_interests(const void* key, uint32_t events, size_t most, Act act) {
  size_t count = 0;
  bucket_of(key).visit_while([&](Interest& interest) {
    if (count < most && interest.key == key && (interest.events & events) != 0) {
      interest.link.unlink();
      act(interest);
      ++count;
    }
    return count < most;
  });
  return count;
}

}  // namespace

Interest::~Interest() { inner_waits::sum_of_awaited_keys -= first_key; }

void Interest::start(const void* at, uint32_t any_of) {
  const auto number = reinterpret_cast<uintptr_t>(at);
  inner_waits::sum_of_awaited_keys += number - std::exchange(first_key, number);
  key = at;
  events = any_of;
  thread = running_thread;
  bucket_of(key).push_back(*this);
}

void Interests::add(const void* key, uint32_t events) {
  Interest* interest = &first_;
  if (first_.key != nullptr) {
    interest = new Interest;
    interest->next = std::exchange(first_.next, interest);
  }
  interest->start(key, events);
}

void wait_in_spite_of_signals(const void* key) {
  Interest interest;
  interest.start(key, UINT32_MAX);
  running_thread->signals.need_attention = false;
  suspend_until(kNever);
  running_thread->signals.need_attention = true;
}

size_t wake_interested(const void* key, uint32_t events, size_t most) {
  return take_interests(key, events, most,
                        [](Interest& interest) { wake_thread(*interest.thread, Woken::kByEvent); });
}

size_t move_interests(const void* key, const void* new_key, size_t most) {
  if (key == new_key) return 0;
  if (!has_moved_any) has_moved_any = true;
  return take_interests(key, UINT32_MAX, most, [&](Interest& interest) {
    interest.key = new_key;
    bucket_of(new_key).push_back(interest);
  });
}

bool anyone_is_interested(const void* key) {
  return bucket_of(key).find([&](Interest& interest) { return interest.key == key; }) != nullptr;
}

bool anyone_may_be_interested(const void* key) {
  std::atomic_thread_fence(std::memory_order_seq_cst);  // after whatever the waiter tests
  const bool is_empty = bucket_of(key).empty();
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return !is_empty || has_moved_any;
}

}  // namespace abreast::guest
