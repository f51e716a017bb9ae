#include "io/dirty/lock_watch.h"

#include <fmt/core.h>
#include <linux/perf_event.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "base/error.h"
#include "base/time.h"
#include "io/dirty/fault_events.h"
#include "io/dirty/stand_in.h"
#include "protocol/checkpoint/page.h"

namespace abreast::dirty {
namespace {

using checkpoint::kPageBytes;

constexpr const char* kOwnName = "abreast-search";
constexpr uint64_t kUnmappedAddress = 1 << 20;
constexpr ino_t kFirstPidNamespace = 0xEFFFFFFC;
// A first failure may only mean that the guest is ending, or that a processor is starting.
constexpr Duration kFirstRetryAfter = 1s;
constexpr Duration kRetryEvery = 30s;
constexpr const char* kAction =
    "open Linux's tracepoints, which needs tracefs and CAP_PERFMON, or on Debian CAP_SYS_ADMIN";

// The records of one event. It is mapped only for reading, so the kernel overwrites the oldest,
// and no record can come without the head moving. The mapping keeps the event open.
class TraceRing {
 public:
  TraceRing(const Descriptor& event, const std::string& filter) {
    if (!filter.empty())
      or_throw(ioctl(event.get(), PERF_EVENT_IOC_SET_FILTER, filter.c_str()), kAction);
    void* start = mmap(nullptr, kBytes, PROT_READ, MAP_SHARED, event.get(), 0);
    or_throw(start == MAP_FAILED ? -1 : 0,
             "lock memory for a tracepoint's records, which needs a higher LimitMEMLOCK");
    control_.reset(static_cast<perf_event_mmap_page*>(start));
    or_throw(ioctl(event.get(), PERF_EVENT_IOC_ENABLE, 0), kAction);
  }

  uint64_t head() const { return std::atomic_ref(control_->data_head).load(); }
  // Since the last call.
  bool has_grown() {
    const uint64_t before = std::exchange(seen_, head());
    return seen_ != before;
  }

  // Of the records since the head was `at`: the first of their tracepoint's own fields. Nothing,
  // once the ring has come round.
  std::set<uint64_t> first_fields(uint64_t at) const {
    constexpr size_t kFieldOffset = sizeof(perf_event_header) + sizeof(uint32_t) + 8;
    const uint8_t* records = reinterpret_cast<const uint8_t*>(control_.get()) + kPageBytes;
    std::set<uint64_t> fields;
    for (const uint64_t end = head(); at < end && end <= kPageBytes;) {
      perf_event_header header{};
      std::memcpy(&header, records + at, sizeof header);
      uint64_t field = 0;
      if (header.size < kFieldOffset + sizeof field) return {};
      std::memcpy(&field, records + at + kFieldOffset, sizeof field);
      fields.insert(field);
      at += header.size;
    }
    return fields;
  }

 private:
  static constexpr size_t kBytes = 2 * kPageBytes;
  struct Unmap {
    void operator()(perf_event_mmap_page* start) const { munmap(start, kBytes); }
  };

  std::unique_ptr<perf_event_mmap_page, Unmap> control_;
  uint64_t seen_ = 0;
};

// A tracepoint on every processor, since the writer may run on any.
class TraceRings {
 public:
  TraceRings(Trace trace, const std::string& filter) {
    for (int processor = 0;; ++processor) {
      const Descriptor event(open_trace_event(trace, processor));
      if (!event && errno == ENODEV) continue;  // it is offline
      if (!event && errno == EINVAL && processor > 0) break;
      or_throw(event.get(), kAction);
      rings_.emplace_back(event, filter);
    }
    if (std::ssize(rings_) != get_nprocs())
      throw Error("Linux's tracepoints can't be opened on all of its processors.");
  }

  bool have_grown() {
    bool any = false;
    for (TraceRing& ring : rings_) any |= ring.has_grown();
    return any;
  }

 private:
  std::vector<TraceRing> rings_;
};

// The space whose lock `act` takes, as the tracepoint names it. The name may go to another once
// nothing refers to that space.
uint64_t space_locked_by(const std::function<void()>& act, const std::string& filter) {
  const Descriptor event(or_throw(open_trace_event(Trace::kLocksOfThread, gettid()), kAction));
  TraceRing ring(event, filter);
  // A page fault of this thread's may lock its own space too, above all the first time.
  act();
  for (int tries = 0; tries < 4; ++tries) {
    const uint64_t first = ring.head();
    act();
    if (const std::set<uint64_t> spaces = ring.first_fields(first); spaces.size() == 1)
      return *spaces.begin();
  }
  throw Error("Linux's tracepoint doesn't show an address space's lock.");
}

void require_machines_own_pids() {
  struct stat pids {};
  if (stat("/proc/self/ns/pid", &pids) != 0 || pids.st_ino != kFirstPidNamespace)
    throw Error("Linux's tracepoints don't know the process numbers of a container.");
}

// A watch that has been seen to work.
class TestedWatch {
 public:
  explicit TestedWatch(const std::vector<Space>& spaces) {
    // What such a program refuses, no event gets, and nothing tells when it is attached. `changes_`
    // shows any that is loaded from now on.
    if (has_tracepoint_program())
      throw Error("A BPF program for tracepoints is loaded, and could hide a debugger's write.");
    locks_.emplace(Trace::kLocks, filter_for(spaces));
    expect_seen("a write to /proc/PID/mem", [&] { stand_in_.write_by_file(); });
    expect_seen("process_vm_writev", [&] { stand_in_.write_by_call(); });
    expect_seen("a write by ptrace", [&] { stand_in_.write_by_ptrace(); });
    stand_in_.end();
    for (const Space& space : spaces)
      expect_seen("the guest's lock", [&] { await_lock_holders(space.userfault); });
  }

  // An event ends for good when its processor goes offline, and a new processor has none. A new BPF
  // program may be one that hides records.
  bool is_outdated() { return changes_.have_grown(); }
  bool is_disturbed() {
    const bool has_grown = locks_.value().have_grown();
    return std::exchange(is_new_, false) || has_grown;
  }

 private:
  std::string filter_for(const std::vector<Space>& spaces) {
    std::string places =
        fmt::format("mm == {:#x}", space_locked_by([&] { stand_in_.read_pagemap(); }, ""));
    std::string strangers = fmt::format("comm != \"{}\"", kOwnName);
    for (const Space& space : spaces) {
      // That also shows that the call takes the lock for writing, and so waits for all others.
      auto lock = [&] { await_lock_holders(space.userfault); };
      places += fmt::format(" || mm == {:#x}", space_locked_by(lock, "write == 1"));
      strangers += fmt::format(" && common_pid != {}", space.pid);
    }
    return fmt::format("({}) && {}", places, strangers);
  }

  void expect_seen(const char* what, const std::function<void()>& act) {
    locks_.value().have_grown();
    act();
    if (!locks_.value().have_grown())
      throw Error(fmt::format("Linux's tracepoint doesn't show {}.", what));
  }

  TraceRings changes_{Trace::kChanges, ""};
  StandIn stand_in_;
  std::optional<TraceRings> locks_;
  bool is_new_ = true;
};

}  // namespace

// Linux takes the lock for writing before it finds that there is nothing to register.
void await_lock_holders(const Descriptor& userfault) {
  uffdio_register nothing{.range = {kUnmappedAddress, kPageBytes}, .mode = UFFDIO_REGISTER_MODE_WP};
  ioctl(userfault.get(), UFFDIO_REGISTER, &nothing);
}

OwnLocks::OwnLocks() {
  prctl(PR_GET_NAME, threads_name_.data());
  prctl(PR_SET_NAME, kOwnName);
}

OwnLocks::~OwnLocks() { prctl(PR_SET_NAME, threads_name_.data()); }

struct LockWatch::Shared {
  void keep_watch(const std::vector<Space>& spaces) {
    for (bool has_failed = false;;) {
      std::optional<TestedWatch> tested;
      std::string failure;
      try {
        require_machines_own_pids();
        tested.emplace(spaces);
      } catch (const std::exception& error) {
        failure = error.what();
      }
      std::unique_lock lock(mutex);
      if (tested) {
        trouble.clear();
        watch = &*tested;
        changed.wait(lock, [&] { return is_over || watch == nullptr; });
      } else {
        if (has_failed) trouble = failure;
        changed.wait_for(lock, has_failed ? kRetryEvery : kFirstRetryAfter,
                         [&] { return is_over; });
      }
      watch = nullptr;
      has_failed = !tested;
      if (is_over) return;
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  TestedWatch* watch = nullptr;  // the thread's
  std::string trouble;
  bool is_over = false;
};

LockWatch::LockWatch(std::vector<Space> spaces) : shared_(std::make_shared<Shared>()) {
  try {
    std::thread([shared = shared_, spaces = std::move(spaces)] {
      prctl(PR_SET_NAME, "lock-watch");
      shared->keep_watch(spaces);
    }).detach();
  } catch (const std::system_error& error) {  // This may be the only replica, and must go on.
    shared_->trouble = fmt::format("Cannot start a thread: {}.", error.what());
  }
}

LockWatch::~LockWatch() {
  const std::lock_guard lock(shared_->mutex);
  shared_->is_over = true;
  shared_->changed.notify_one();
}

LockWatch::Sight LockWatch::look() {
  const std::lock_guard lock(shared_->mutex);
  if (shared_->watch != nullptr && shared_->watch->is_outdated()) {
    shared_->watch = nullptr;
    shared_->changed.notify_one();
  }
  if (shared_->watch == nullptr) return Sight::kUnwatched;
  return shared_->watch->is_disturbed() ? Sight::kDisturbed : Sight::kUndisturbed;
}

std::string LockWatch::trouble() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->trouble;
}

}  // namespace abreast::dirty
