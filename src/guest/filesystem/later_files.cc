#include "guest/filesystem/later_files.h"

#include "guest/core/immortal.h"
#include "guest/core/timer.h"
#include "guest/threads/scheduler.h"

namespace abreast::guest::later_files {
namespace {

constexpr int64_t kLookEveryNs = kSecond;
// A look ends at either of these, so it takes a few milliseconds at most.
constexpr int kMaxNamesInLook = 64;
constexpr int64_t kMaxBytesInLook = 2 << 20;

using Entries = List<Entry, &Entry::watch_link>;

class Watcher final : public Timer {
 public:
  void add(Entry& entry) {
    watched_.push_front(entry);
    keep_looking();
  }

  void before_cut() {
    if (!std::exchange(has_started_, true)) look();
    show_found();
    keep_looking();
  }

 private:
  // Twins have the same timers whatever their disks have.
  void keep_looking() {
    if (has_started_ && !is_linked() && !(watched_.empty() && found_.empty()))
      set(after(kLookEveryNs));
  }

  bool keeps_house() const override { return true; }
  void fire(uint64_t) override {
    if (found_.empty()) look();
    if (!found_.empty()) control().wants_checkpoint = 1;  // which only a primary heeds
    if (!twin_runs_batch()) show_found();
    keep_looking();
  }

  // Takes them in turn.
  void look() {
    const Entry* first_kept = nullptr;
    int64_t bytes_read = 0;
    for (int left = kMaxNamesInLook; left > 0 && bytes_read < kMaxBytesInLook; --left) {
      if (watched_.empty() || &watched_.front() == first_kept) return;
      Entry& entry = watched_.front();
      watched_.pop_front();
      const bool is_found = tree::has_given_way(entry, bytes_read);
      (is_found ? found_ : watched_).push_back(entry);
      if (!is_found && first_kept == nullptr) first_kept = &entry;
    }
  }

  void show_found() {
    while (!found_.empty()) {
      Entry& entry = found_.front();
      found_.pop_front();
      watched_.push_back(entry);
      if (Path path; path.append(entry.path.view())) tree::show(path);
    }
  }

  Entries watched_;
  // These wait for a cut while a twin runs, since what only the backup finds must not count.
  Entries found_;
  // A server that has set no timer may take its time to start: see patience_ticks().
  bool has_started_ = false;
};

Immortal<Watcher> watcher;

}  // namespace

void watch(Entry& entry) { watcher->add(entry); }

void before_cut() { watcher->before_cut(); }

}  // namespace abreast::guest::later_files
