// All that Linux keeps for one process. A guest has only one so far.
//
// The runtime's state has three owners:
// - `Machine` has what is not in the image.
// - `Process` has what a fork would copy, or start afresh.
// - Every other global is the whole guest's, as a kernel's are. That is the clock, entropy, the
//   heap, TCP, the tree of files, open files, the queues of turns, the operator's limits, the user,
//   and the hand-over to another build.
//
// A part whose type belongs to a later folder is made by the file that is named beside it.
// journal/a-process-object.md lists what must change before there can be a second.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <array>
#include <climits>

#include "base/digest.h"
#include "guest/core/immortal.h"

namespace abreast::guest {

inline constexpr int kFirstProcessId = 2;          // and so the first thread's
inline constexpr int kFirstRevivedId = 4'000'000;  // beyond most threads', and within Linux's range

class Node;
class SignalQueue;
struct Alarms;
struct DescriptorTable;
struct ProcessThreads;
struct SignalActions;

using ResourceLimits = std::array<rlimit, RLIM_NLIMITS>;
ResourceLimits first_resource_limits();

// Its memory is an AddressSpace, which is apart since a child of vfork borrows its parent's.
struct Process {
  // That happens when a stale state is revived. It is how OpenSSL and its like notice a fork, after
  // which their generators draw a fresh seed.
  void change_id() { id = id < kFirstRevivedId ? kFirstRevivedId : id + 1; }
  // The server may have kept an earlier ID.
  bool has_had_id(long other) const {
    return other == kFirstProcessId || (other >= kFirstRevivedId && other <= id);
  }

  int id = kFirstProcessId;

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

  // These are only remembered. The real process never dumps core, and its parent never ends.
  int dumpable = 1;
  int parent_death_signal = 0;
  bool huge_pages_disabled = false;
  bool leads_session = false;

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

inline constinit Immortal<Process> first_process;

// The one whose thread is running.
inline Process& this_process() { return *first_process; }

}  // namespace abreast::guest
