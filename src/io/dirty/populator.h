// Has the kernel find memory for whole stretches at once, on several threads.
//
// In a virtual machine the first touch of a page can cost ten times as much as copying it. Left to
// the thread that copies, that is most of the time that a resync takes.
#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "io/dirty/existing_extents.h"

namespace abreast::dirty {

// Gives memory to each page, and changes no byte, even of pages that others are writing. No other
// thread has to wait for it to map or unmap anything.
void fault_in(MutableBytes pages);

// Works through the stretches in order, in the background, until it is done or destroyed.
class Populator {
 public:
  // The lowest is only for work that takes no lock which another thread may need: on a busy machine
  // such a thread may not run for a second.
  enum class Priority : uint8_t { kLowest, kUsual };

  // Calls `populate`, on any of its threads, for each small piece of `extents`.
  Populator(const Extents& extents, Priority priority, std::function<void(Extent)> populate);
  ~Populator() { stop(); }

  // No further piece is begun. Unlike destruction it doesn't wait for those under way.
  void stop() { next_ = pieces_.size(); }

 private:
  std::function<void(Extent)> populate_;
  Extents pieces_;
  std::atomic<size_t> next_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace abreast::dirty
