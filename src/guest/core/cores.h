// The cores on which the server's threads run at once, when `guest.cores` is over 1.
//
// Each is a process of its own that maps the one image, so that tracking one core's writes
// interrupts no other. Core 0 is the process that the host launched. It alone runs the runtime,
// which therefore needs no locks. Cores 1 and up run the server's own code, and the calls of
// calls/local.h: core 0 lends them a suspended thread, and they give it back at any other call.
//
// A core that holds no thread writes nothing to the image, and keeps nothing of it.
#pragma once

#include <csignal>

#include "guest/core/frame.h"
#include "guest/core/machine.h"

namespace abreast::guest::cores {

inline constexpr int kInterruptSignal = SIGURG;

// How many processors the server has. If that is one, it is core 0, and there is no other.
inline size_t count() { return machine().server_cores; }
inline bool are_several() { return count() > 1; }

// Forks the other cores, and returns once each has run `prepare`.
void start(void (*prepare)());

// Points the FS segment of the calling core at a thread's storage.
void load_local_storage(uintptr_t base);

// Ends its sleep, if it is asleep.
void wake(size_t core);

// For core 0.

struct Loan {
  SuspendedStack* stack;
  uintptr_t local_storage;
  const void* thread;  // for the handlers of real signals
};
void lend(size_t core, const Loan& loan);
// Takes back a loan that the core has yet to begin. The core is then absent until it next runs.
bool withdraw(size_t core);
bool is_absent(size_t core);
// The thread's stack if it has come back, or null.
SuspendedStack* take_back(size_t core);
// Has the thread enter the runtime soon. A thread that is just leaving the runtime misses that, so
// call this until the thread is back. It sends a signal only now and then.
void interrupt(size_t core);
// Whether the host wants the core to protect pages before it does anything else.
bool owes_protection(size_t core);
// The processor time that the core has used.
int64_t time_used_ns(size_t core);
// Returns when no other core runs the server's code. None does again before the next lend().
void stop_others();
// The other cores call apply_protections() before they next run a thread.
void note_changed_protections();
// They call release_page_table() too, when they have no thread.
void note_released_page_table(uintptr_t address);

// For a loop in which core 0 waits for the others.
class Patience {
 public:
  void restart() { *this = {}; }
  // About how long it is since restart().
  int64_t waited_ns() const { return waited_ns_; }
  // Returns at once for a while. After that it sleeps until a thread is given back or there is
  // other work, but not for long, and returns true.
  bool wait(bool (*has_other_work)() = nullptr);

 private:
  uint32_t polls_ = 0;
  int64_t began_ns_ = 0;
  int64_t waited_ns_ = 0;
  uint64_t given_back_ = 0;  // a bit for each core
};

// For the other cores.

// What this core was lent.
const Loan& loan();
// Whether a signal from this sender is an interrupt().
bool is_interrupt(int sender);
// Suspends the calling thread, and gives it back. Returns on core 0.
void give_back_thread();

}  // namespace abreast::guest::cores
