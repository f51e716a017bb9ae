// What waiting threads are waiting for. Futexes, files and signals are all known by an address.
#pragma once

#include <utility>

#include "guest/threads/turns.h"

namespace abreast::guest {

// The running thread wants to be woken by any of `events` at `key`. That lasts until it happens, or
// until this object is destroyed. The key is never followed, so it may outlive what it points to.
struct Interest : heap::Allocated {
  ~Interest();
  void start(const void* at, uint32_t any_of);
  bool has_happened() const { return !link.is_linked(); }

  ListLink link;
  const void* key = nullptr;
  uintptr_t first_key = 0;  // before any move
  uint32_t events = 0;
  Thread* thread = nullptr;
  Interest* next = nullptr;  // for Interests
};

// As many as a poll needs.
class Interests {
 public:
  ~Interests() {
    while (first_.next != nullptr) delete std::exchange(first_.next, first_.next->next);
  }
  void add(const void* key, uint32_t events);
  bool empty() const { return first_.key == nullptr; }

 private:
  Interest first_;
};

// Returns when the key has been woken, or perhaps sooner. Signals wait until the call's end.
void wait_in_spite_of_signals(const void* key);

// Both take those that have waited longest, and return how many.
size_t wake_interested(const void* key, uint32_t events, size_t most = SIZE_MAX);
size_t move_interests(const void* key, const void* new_key, size_t most);
bool anyone_is_interested(const void* key);
// For the other cores, once core 0 has used the table. It may be true although nobody is.
bool anyone_may_be_interested(const void* key);

}  // namespace abreast::guest
