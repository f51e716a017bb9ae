#include "guest/core/scavenger.h"

#include <fcntl.h>

#include <algorithm>

#include "guest/core/cores.h"
#include "guest/core/immortal.h"
#include "guest/core/machine.h"
#include "guest/core/stretches.h"
#include "guest/core/timer.h"
#include "guest/core/tracking.h"
#include "guest/core/window.h"

namespace abreast::guest::scavenger {
namespace {

constexpr int64_t kRestBetweenRoundsNs = kSecond;
// About a tenth of the guest's time while a round lasts.
constexpr int64_t kStepEveryNs = kMillisecond;
constexpr size_t kPagesInStep = 64;
// Each page is looked at twice, and the scavenger must gain on the server.
constexpr size_t kAssistedPagesForEachFreed = 4;
constexpr size_t kMaxAssistedPages = 4096;
// Under a tenth of a second, so that no call looks like a hang.
constexpr size_t kMaxPagesInCall = 65536;
// A page that is alone in its page table takes this much longer, or a sparse server would stall.
constexpr size_t kPagesLikeAPageTable = 32;
constexpr size_t kUnlimited = SIZE_MAX;

// Work ends when either is used up.
struct Budget {
  bool is_spent() const { return pages_to_look_at == 0 || pages_to_free == 0; }

  size_t pages_to_look_at = kUnlimited;
  size_t pages_to_free = kUnlimited;
};

// Reading a hole fills it again, and the host reads each page that has changed. So each hole has a
// second visit in the next round. The host may fill one later still, as it does in a resync. That
// is found by a search of all that the server has ever let go of, and has not been seen to use
// again.
class Scavenger final : public Timer {
 public:
  void add(Stretch stretch) {
    first_.waiting += stretch;
    unused_ += stretch;
    if (!is_linked()) set(next_round_ns_ = after(kRestBetweenRoundsNs));
  }

  void work(Budget budget) {
    if (in_round()) next_round_ns_ = after(kRestBetweenRoundsNs);
    work_off(first_.due, budget, true);
    work_off(second_.due, budget, false);
    while (searched_to_ != kEnd && !budget.is_spent()) {
      --budget.pages_to_look_at;  // even if the stretch has none
      searched_to_ = visit_next(unused_, searched_to_, budget);
    }
  }

  void hurry(Budget& budget) {
    work_off(first_.due, budget, true);
    work_off(first_.waiting, budget, true);
    // These keep their second visit, which is of use only once the host has had its time.
    visit_all(second_.due, budget);
    visit_all(second_.waiting, budget);
  }

  void search_now(Budget& budget) {
    visit_all(unused_, budget);
    if (budget.pages_to_look_at == 0) start_search();
  }

 private:
  static constexpr uintptr_t kEnd = UINTPTR_MAX;

  struct Visits {
    Stretches due;  // in this round
    Stretches waiting;
  };

  bool in_round() const { return !first_.due.empty() || !second_.due.empty(); }

  bool keeps_house() const override { return true; }
  void fire(uint64_t) override {
    if (!in_round() && now_ns() >= next_round_ns_) start_round();
    work({.pages_to_look_at = kPagesInStep});
    if (in_round() || searched_to_ != kEnd) {
      set(after(kStepEveryNs));
    } else if (!first_.waiting.empty() || !second_.waiting.empty()) {
      set(next_round_ns_);
    }
  }

  void start_round() {
    first_.due.swap(first_.waiting);
    second_.due.swap(second_.waiting);
    // So searches cost only a few looks for each page that was freed.
    if (bytes_since_search_ > window::resident_bytes() / 4) start_search();
  }

  void start_search() {
    if (searched_to_ != kEnd) return;
    bytes_since_search_ = 0;
    searched_to_ = 0;
    set(after(kStepEveryNs));
  }

  // Takes out of `stretches` what it has visited.
  void work_off(Stretches& stretches, Budget& budget, bool is_first_visit) {
    while (!stretches.empty() && !budget.is_spent()) {
      Stretch stretch = *stretches.begin();
      --budget.pages_to_look_at;
      stretches -= Stretch(stretch.lower(), visit(stretch, budget, is_first_visit));
    }
  }

  void visit_all(const Stretches& stretches, Budget& budget) {
    for (uintptr_t from = 0; from != kEnd && !budget.is_spent();) {
      from = visit_next(stretches, from, budget);
    }
  }

  // Visits the first of `stretches` from an address on, and returns the address to go on from.
  uintptr_t visit_next(const Stretches& stretches, uintptr_t from, Budget& budget) {
    auto next = stretches.lower_bound(Stretch(from, from + 1));
    if (next == stretches.end()) return kEnd;
    return visit({std::max(from, next->lower()), next->upper()}, budget, false);
  }

  // Returns how far it came, which is at least one page.
  uintptr_t visit(Stretch stretch, Budget& budget, bool is_first_visit) {
    uintptr_t begin = stretch.lower();  // of a run of pages that are all garbage, or all in use
    uintptr_t end = begin;
    bool run_is_garbage = false;
    auto end_run = [&] {
      run_is_garbage ? punch(begin, end, budget, is_first_visit)
                     : void(unused_ -= Stretch(begin, end));
    };
    uintptr_t page = window::next_existing(begin, stretch.upper());
    while (page < stretch.upper()) {
      bool is_garbage = window::is_unused(page) || (!is_about_to_be_stack(page) && is_zeros(page));
      if (page != end || is_garbage != run_is_garbage || end - begin == HoleQueue::kMaxHoleBytes) {
        end_run();
        begin = page;
        run_is_garbage = is_garbage;
      }
      end = page + kPageBytes;
      page = window::next_existing(end, stretch.upper());
      if (is_garbage) --budget.pages_to_free;
      if (budget.pages_to_look_at > 0) --budget.pages_to_look_at;
      if (budget.is_spent()) break;
    }
    end_run();
    return page;
  }

  // A thread's call stack may be memory that was freed before. It can grow into a page of zeros
  // between the look at that page and its punch.
  static bool is_about_to_be_stack(uintptr_t page) {
    constexpr uintptr_t kReachBytes = 2 * kPageBytes;
    const auto frame = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
    return page <= frame && frame - page < kReachBytes;
  }

  // Not through the mapping, which may be protected.
  static bool is_zeros(uintptr_t page) {
    static constexpr std::array<uint8_t, kPageBytes> kZeros{};
    cores::stop_others();  // or a thread could write to the page before it is punched out
    auto& copy = machine().scavenged_page;
    return kernel(SYS_pread64, kImageFd, copy.data(), kPageBytes, window::offset_of(page)) ==
               kPageBytes &&
           copy == kZeros;
  }

  static void release_empty_page_tables(uintptr_t begin, uintptr_t end, Budget& budget) {
    for (uintptr_t table = begin & -kHugePageBytes; table < end; table += kHugePageBytes) {
      if (!release_page_table(table)) continue;
      cores::note_released_page_table(table);
      budget.pages_to_look_at -= std::min(budget.pages_to_look_at, kPagesLikeAPageTable);
    }
  }

  void punch(uintptr_t begin, uintptr_t end, Budget& budget, bool is_first_visit) {
    HoleQueue& queue = control().holes;
    uint64_t offset = window::offset_of(begin);
    if (queue.has_room() &&
        kernel(SYS_fallocate, kImageFd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
               end - begin) == 0) {
      queue.push({offset, end - begin});
      release_empty_page_tables(begin, end, budget);
    }
    if (!is_first_visit) return;
    second_.waiting += Stretch(begin, end);
    bytes_since_search_ += end - begin;
  }

  Visits first_;
  Visits second_;
  Stretches unused_;
  uintptr_t searched_to_ = kEnd;
  size_t bytes_since_search_ = 0;
  int64_t next_round_ns_ = 0;
};

Immortal<Scavenger> scavenger;

}  // namespace

void add(uintptr_t address, size_t bytes) { scavenger->add({address, address + bytes}); }

void assist(size_t bytes) {
  scavenger->work({.pages_to_look_at = std::min(bytes / kPageBytes * kAssistedPagesForEachFreed,
                                                kMaxAssistedPages)});
}

void hurry(size_t bytes) {
  Budget budget{kMaxPagesInCall, window::whole_pages(bytes) / kPageBytes};
  scavenger->hurry(budget);
}

// The host fills holes meanwhile, so a page can be freed twice. Only a new measure shows the gain.
bool reclaim(const std::function<size_t()>& excess_bytes) {
  Budget budget{.pages_to_look_at = kMaxPagesInCall};
  while (budget.pages_to_look_at > 0) {
    budget.pages_to_free = window::whole_pages(excess_bytes()) / kPageBytes;
    if (budget.pages_to_free == 0) break;
    scavenger->hurry(budget);
    scavenger->search_now(budget);
    if (!budget.is_spent()) return false;
  }
  return true;
}

}  // namespace abreast::guest::scavenger
