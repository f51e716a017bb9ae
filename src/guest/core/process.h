// All that Linux keeps for one process.
//
// The runtime's state has three owners:
// - `Machine` has what is not in the image.
// - `Process` has what a fork would copy, or start afresh.
// - Every other global is the whole guest's, as a kernel's are. That is the clock, entropy, the
//   heap, TCP, the tree of files, open files, the queues of turns, the operator's limits, the user,
//   and the hand-over to another build.
//
// A part whose type belongs to a later folder is made by the file that is named beside it.
// calls/processes/fork.cc copies a Process whole, and then says which parts a child starts afresh.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <array>
#include <climits>
#include <span>
#include <utility>

#include "base/digest.h"
#include "guest/core/immortal.h"

namespace abreast::guest {

inline constexpr int kManagersId = 1;              // the parent of the first, and of orphans
inline constexpr int kFirstProcessId = 2;          // and so the first thread's
inline constexpr int kFirstRevivedId = 4'000'000;  // beyond most threads', and within Linux's range

class Node;
class SignalQueue;
struct AddressSpace;
struct Alarms;
struct DescriptorTable;
struct ProcessThreads;
struct SignalActions;
struct Thread;

using ResourceLimits = std::array<rlimit, RLIM_NLIMITS>;
ResourceLimits first_resource_limits();

// Its memory is an AddressSpace, which is apart since a child of vfork borrows its parent's.
struct Process {
  // In the order in which it goes through them. As it ends, its threads leave their calls.
  enum class State : uint8_t { kFree, kAlive, kEnding, kZombie };

  // The server may have kept an earlier ID: see change_process_ids().
  bool has_had_id(long other) const {
    return other == first_id || other == id ||
           (slot == 0 && other >= kFirstRevivedId && other <= id);
  }
  bool has_threads() const { return state == State::kAlive || state == State::kEnding; }

  size_t slot = 0;  // its place in the table, for good
  State state = State::kFree;
  int id = kFirstProcessId;
  int first_id = kFirstProcessId;  // by which its parent knows it
  Process* parent = nullptr;       // null for the manager
  int parents_id = kManagersId;    // as that one's was at the fork
  int group = kManagersId;
  int session = kManagersId;
  bool has_executed = false;  // since its fork
  int wait_status = 0;        // from kEnding on

  AddressSpace* space = nullptr;  // its slot's, unless it is borrowed
  Thread* lender = nullptr;       // which waits in vfork() for as long as that is so

  ProcessThreads* threads = nullptr;        // threads/thread.cc
  SignalQueue* pending_signals = nullptr;   // likewise. Every thread was blocking these
  SignalActions* signal_actions = nullptr;  // signals/signals.cc
  Alarms* alarms = nullptr;                 // signals/alarms.cc, at their first use

  struct Descriptors {
    DescriptorTable* table = nullptr;  // files/descriptors.cc
    int all_open_below = 0;
    int ceiling = 0;
  } descriptors;
  Node* working_folder = nullptr;
  mode_t creation_mask = 022;

  ResourceLimits limits = first_resource_limits();
  // What the server has lowered RLIMIT_NOFILE to.
  rlimit own_descriptor_limit = {RLIM_INFINITY, RLIM_INFINITY};

  int parent_death_signal = 0;
  // These two are only remembered. The real process never dumps core.
  int dumpable = 1;
  bool huge_pages_disabled = false;

  // These two are calls/fork.cc's.
  struct RefusedFork {
    int64_t at_ns = 0;
    long long stack_pointer = 0;  // tells one caller from another
    uint64_t file_names = 0;
  } last_refused_fork;
  bool has_pretended_child = false;

  Digest programs_start{};  // of its first page
  std::array<char, PATH_MAX> programs_path{};
};

// Call first of all.
void start_processes();

inline Process* running_process = nullptr;
// The one that an operator's signals go to, and whose end is the server's. It is the first, until
// that leaves a daemon behind.
inline Process* main_process = nullptr;

// The one whose thread is running. In a batch's own work, it is the main one.
inline Process& this_process() { return *running_process; }

// While this lasts, this_process() is that one. Its memory is not at hand for that.
class ActingAs {
 public:
  explicit ActingAs(Process& process) : before_(running_process) { become(&process); }
  ActingAs(const ActingAs&) = delete;
  ActingAs& operator=(const ActingAs&) = delete;
  ~ActingAs() { become(before_); }

 private:
  // A store each time would dirty the page.
  static void become(Process* process) {
    if (running_process != process) running_process = process;
  }

  Process* before_;
};

// By slot, as far as any has been used. A free entry keeps its parts for the next process.
std::span<Process* const> process_table();
Process& add_to_process_table();

// These three include zombies.
template <typename Predicate>
Process* find_process_if(Predicate wanted) {
  for (Process* process : process_table()) {
    if (process->state != Process::State::kFree && wanted(*process)) return process;
  }
  return nullptr;
}
template <typename Visit>
void for_each_process(Visit visit) {
  find_process_if([&](Process& process) { return visit(process), false; });
}
Process* find_process(long id);

// For a stale state that is revived. It is how OpenSSL and its like notice a fork, after which
// their generators draw a fresh seed.
void change_process_ids();

}  // namespace abreast::guest
