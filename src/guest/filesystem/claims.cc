#include "guest/filesystem/claims.h"

#include <sys/stat.h>

#include <boost/intrusive/set.hpp>
#include <optional>

#include "guest/core/immortal.h"
#include "guest/core/list.h"
#include "guest/core/machine.h"
#include "guest/core/timer.h"
#include "guest/filesystem/access.h"
#include "guest/threads/scheduler.h"

namespace abreast::guest::claims {
namespace {

// A server may go through names without end. Beyond so many, the oldest is the machine's again.
constexpr size_t kMaxReleased = 16384;
// The primary looks at its disk unasked, so that a contest outlasts a failover.
constexpr int64_t kLookEveryNs = kSecond;
constexpr int kMaxClaimsInLook = 256;

// One guest, between two takeovers. It has had one disk all that time.
using Era = std::pair<int64_t, uint64_t>;
Era this_era() { return {machine().started_at_ns, takeovers().count}; }

struct Claim : boost::intrusive::set_base_hook<>, heap::Allocated {
  explicit Claim(std::string_view text) : path(text) {}

  // Nothing if this disk has nothing there. Else whether that has come since the path was last seen
  // to be free here, or was changed after `since_ns`.
  std::optional<bool> has_come(int64_t since_ns) {
    struct stat status {};
    if (kernel(SYS_lstat, path.for_kernel(), &status) == 0)
      return free_in == this_era() || to_nanoseconds(status.st_ctim) > since_ns;
    if (free_in != this_era()) free_in = this_era();  // a store each time would dirty the page
    return std::nullopt;
  }

  // Only the primary's disk counts. What a backup's has is ignored if it takes over.
  bool look_for_contest() {
    if (runs_as_backup()) return is_contested;
    // But no primary was there to see what was deployed while the service was down.
    const int64_t took_over_at_ns = control().is_from_store != 0 ? 0 : takeovers().last_at_ns;
    const std::optional<bool> is_later = has_come(std::max(changed_at_ns, took_over_at_ns));
    if ((is_later && (*is_later || is_contested)) != is_contested) {
      is_contested = !is_contested;
      control().wants_checkpoint = 1;
    }
    return is_contested;
  }

  KeptPath path;
  ListLink link;  // among the held or the released
  Era free_in = this_era();
  int64_t changed_at_ns = time_of_day_ns();  // when it was last taken or released
  bool is_released = false;
  bool is_contested = false;
};

struct PathOfClaim {
  using type = std::string_view;
  std::string_view operator()(const Claim& claim) const { return claim.path.view(); }
};

Immortal<boost::intrusive::set<Claim, boost::intrusive::key_of_value<PathOfClaim>>> all;
Immortal<List<Claim, &Claim::link>> held;
Immortal<List<Claim, &Claim::link>> released;  // the oldest first
size_t released_count = 0;

Claim* find(std::string_view path) {
  auto found = all->find(path);
  return found == all->end() ? nullptr : &*found;
}

void set_released(Claim& claim, bool is_released) {
  released_count += int{is_released} - int{claim.is_released};
  claim.is_released = is_released;
  claim.changed_at_ns = time_of_day_ns();
  claim.link.unlink();
  (is_released ? released : held)->push_back(claim);
}

void forget_released(Claim& claim) {
  --released_count;
  all->erase(all->iterator_to(claim));
  delete &claim;
}

class Watcher final : public Timer {
 public:
  // Not before the first cut, since a server that has set no timer may take its time to start.
  void keep_looking() {
    if (has_started && !is_linked() && !held->empty()) set(after(kLookEveryNs));
  }

  bool has_started = false;

 private:
  bool keeps_house() const override { return true; }
  void fire(uint64_t) override {
    for (int left = std::min<size_t>(kMaxClaimsInLook, all->size() - released_count); left-- > 0;) {
      Claim& claim = held->front();
      held->pop_front();
      held->push_back(claim);
      // The server may have it open, and never ask for the path again.
      if (!claim.is_contested && claim.look_for_contest())
        refuse_contested(folder_of(claim.path.view()));
    }
    keep_looking();
  }
};

Immortal<Watcher> watcher;

}  // namespace

void take(std::string_view path) {
  Claim* claim = find(path);
  if (claim == nullptr) claim = &*all->insert(*new Claim(path)).first;
  set_released(*claim, false);
  watcher->keep_looking();
}

void release(std::string_view path) {
  Claim* claim = find(path);
  if (claim == nullptr || claim->is_released) return;
  set_released(*claim, true);
  if (released_count > kMaxReleased) forget_released(released->front());
}

int64_t held_since(std::string_view path) {
  const Claim* claim = find(path);
  return claim == nullptr || claim->is_contested ? 0 : claim->changed_at_ns;
}

void inherit(std::string_view path, int64_t since_ns) {
  take(path);
  Claim& claim = *find(path);
  claim.free_in = {};
  claim.changed_at_ns = since_ns;
}

bool is_contested(std::string_view path) {
  Claim* claim = find(path);
  return claim != nullptr && claim->look_for_contest();
}

bool hides(std::string_view path) {
  Claim* claim = find(path);
  if (claim == nullptr || !claim->is_released) return false;
  if (claim->has_come(claim->changed_at_ns) != true) return true;
  forget_released(*claim);
  return false;
}

void before_cut() {
  if (!watcher->has_started) watcher->has_started = true;
  watcher->keep_looking();
}

}  // namespace abreast::guest::claims
