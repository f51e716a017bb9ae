#include "io/dirty/populator.h"

#include <sys/resource.h>

#include <algorithm>
#include <system_error>

#include "base/cores.h"

namespace abreast::dirty {
namespace {

constexpr checkpoint::PageNumber kPagesInPiece = 512;
constexpr unsigned kCoresForEachThread = 4;
constexpr unsigned kMaxThreads = 6;
constexpr int kLowestPriority = 19;

}  // namespace

// MADV_POPULATE_WRITE would hold the lock of the whole address space, for as long as a host takes
// to find the memory. Any malloc() or free() could then silence the main loop.
void fault_in(MutableBytes pages) {
  for (size_t offset = 0; offset < pages.size(); offset += checkpoint::kPageBytes) {
    asm volatile("lock orb $0, %0" : "+m"(pages[offset]));
  }
}

Populator::Populator(const Extents& extents, Priority priority,
                     std::function<void(Extent)> populate)
    : populate_(std::move(populate)) {
  for (const Extent& extent : extents) {
    for (checkpoint::PageNumber page = extent.first; page < extent.end; page += kPagesInPiece) {
      pieces_.push_back({page, std::min(page + kPagesInPiece, extent.end)});
    }
  }
  unsigned count = std::min(usable_cores() / kCoresForEachThread, kMaxThreads);
  try {
    while (threads_.size() < count) {
      threads_.emplace_back([this, priority] {
        pthread_setname_np(pthread_self(), "populate");
        if (priority == Priority::kLowest) setpriority(PRIO_PROCESS, 0, kLowestPriority);
        for (size_t index = 0; (index = next_++) < pieces_.size();) populate_(pieces_[index]);
      });
    }
  } catch (const std::system_error&) {  // It only saves time.
  }
}

}  // namespace abreast::dirty
