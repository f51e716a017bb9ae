#include "mirror/populator.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>

namespace abreast::mirror {
namespace {

constexpr memory::PageNumber kPagesInPiece = 512;
constexpr unsigned kCoresForEachThread = 4;
constexpr unsigned kMaxThreads = 6;
constexpr int kLowestPriority = 19;

}  // namespace

Populator::Populator(const Extents& extents, std::initializer_list<MutableBytes> mappings) {
  for (const Extent& extent : extents) {
    for (memory::PageNumber page = extent.first; page < extent.end; page += kPagesInPiece) {
      Extent piece{page, std::min(page + kPagesInPiece, extent.end)};
      for (MutableBytes mapping : mappings) pieces_.push_back(piece.in(mapping));
    }
  }
  unsigned count = std::min(std::thread::hardware_concurrency() / kCoresForEachThread, kMaxThreads);
  while (threads_.size() < count) {
    threads_.emplace_back([this] {
      setpriority(PRIO_PROCESS, 0, kLowestPriority);
      // Where this fails, the copy populates the memory as it goes.
      for (size_t index = 0; (index = next_++) < pieces_.size();) {
        madvise(pieces_[index].data(), pieces_[index].size(), MADV_POPULATE_WRITE);
      }
    });
  }
}

}  // namespace abreast::mirror
