// A stand-in for a risk model's refresh: a table whose pages are rewritten at a steady rate.
// No I/O: it is handed the time.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <span>
#include <vector>

namespace authorizer {

class Churn {
 public:
  using Page = std::array<uint64_t, 512>;
  struct alignas(sizeof(Page)) AlignedPage : Page {
    bool operator==(const AlignedPage&) const = default;
  };

  static constexpr size_t kTablePages = (1 << 30) / sizeof(Page);
  static constexpr std::chrono::milliseconds kStep{1};
  // Work that is further behind than this is dropped, as after a jump of the clock.
  static constexpr std::chrono::milliseconds kMaxArrears{100};
  // Arrears are worked off a little at a time, so that requests are served in between.
  static constexpr int kMaxStepsAtOnce = 2;

  // `pages` must be a power of two. If `local_seed` is null, a page's bytes depend only on its
  // place and how often it has been rewritten. Otherwise it is called once for each page.
  Churn(size_t pages, double mib_per_second, uint64_t (*local_seed)());

  // Does the work that is due at `now`, or some of it. Returns whether more is due already.
  bool advance(std::chrono::nanoseconds now);

  uint64_t rewrites() const { return rewrites_; }
  std::span<const AlignedPage> table() const { return table_; }

 private:
  void rewrite_next_page();

  std::vector<AlignedPage> table_;
  double pages_per_step_;
  uint64_t (*local_seed_)();
  int64_t last_step_ = -1;
  double pages_owed_ = 0;
  uint64_t rewrites_ = 0;
};

}  // namespace authorizer
