// Tells whether anything but the guest itself has reached into the guest's memory.
//
// /proc/PID/mem, process_vm_writev and ptrace all take the lock of the address space, and Linux has
// a tracepoint for that. A ring for each processor records it, filtered by the kernel for these
// spaces. To look at the rings takes no system call. journal/a-watch-on-the-address-spaces-lock.md
#pragma once

#include <sys/types.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/descriptor.h"

namespace abreast::dirty {

// One address space that maps the image, and the process of one thread that runs in it.
struct Space {
  pid_t pid = 0;
  Descriptor userfault;  // after UFFDIO_API
};

// Returns once all who hold that space's lock have let go of it.
void await_lock_holders(const Descriptor& userfault);

// While it exists, the locks that its thread takes disturb no watch.
class OwnLocks {
 public:
  OwnLocks();
  ~OwnLocks();
  OwnLocks(const OwnLocks&) = delete;
  OwnLocks& operator=(const OwnLocks&) = delete;

 private:
  std::array<char, 16> threads_name_{};
};

// A thread of its own sets it up, tests it and takes it down, which can take 150 ms. No call waits
// for that.
class LockWatch {
 public:
  enum class Sight {
    kUnwatched,  // it is not set up yet, or can't be
    // Since the last look, or else this is the first. Whoever that was may still hold the lock, and
    // won't be seen again: call await_lock_holders() before reading the page tables.
    kDisturbed,
    kUndisturbed,
  };

  explicit LockWatch(std::vector<Space> spaces);
  ~LockWatch();
  LockWatch(const LockWatch&) = delete;
  LockWatch& operator=(const LockWatch&) = delete;

  Sight look();
  // Why it can't be set up, or nothing.
  std::string trouble() const;

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace abreast::dirty
