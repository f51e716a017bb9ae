#pragma once

#include <functional>

#include "protocol/checkpoint/page.h"

namespace abreast::checkpoint {

// One worker's part of a job. A page always falls to the same worker, however often it is named.
struct Share {
  size_t worker = 0;
  size_t workers = 1;

  bool has(size_t page) const { return page % workers == worker; }
};

// Does jobs on many pages. This one works alone; src/io/dirty has one with threads.
class WorkerPool {
 public:
  static constexpr size_t kMaxWorkers = 4;

  virtual ~WorkerPool() = default;
  // Calls `job` for each share, perhaps all at once, and returns when they are done.
  virtual void run(size_t /*pages*/, const std::function<void(Share)>& job) { job({}); }

  static WorkerPool& alone() {
    static WorkerPool pool;
    return pool;
  }
};

// Calls `visit(index, lines)` for each page of `writes` in `share`, with those of its written lines
// in which guest and shadow differ.
template <typename Visit>
void compare_pages(const Image& image, Writes writes, Share share, Visit visit) {
  const Pages pages = writes.pages;
  const size_t ahead = 3 * share.workers;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (index + ahead < pages.size() && share.has(pages[index + ahead]))
      image.prefetch(pages[index + ahead], writes.lines_at(index + ahead));
    const PageNumber page = pages[index];
    if (!share.has(page)) continue;
    visit(index,
          differing_lines(image.live_page(page), image.shadow_page(page), writes.lines_at(index)));
  }
}

}  // namespace abreast::checkpoint
