#include "guest/files/epoll.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "guest/core/gauges.h"
#include "guest/core/machine.h"
#include "guest/core/surroundings.h"
#include "guest/files/descriptors.h"
#include "guest/files/waiting.h"
#include "guest/signals/signals.h"
#include "guest/threads/bad_pointers.h"
#include "guest/threads/leases.h"

namespace abreast::guest {
namespace {

// As on Linux. Each level of nesting takes some of the call stack.
constexpr int kLongestChain = 5;

uint32_t pending_events(const Watch& watch) {
  leases::recall(watch.fd);
  return with_synonyms(watch.file->readiness()) & watch.events;
}

// The inline head of a file's watches is never unlinked, only marked unused.
template <typename Predicate>
void remove_watches_if(File& file, Predicate unwanted) {
  for (Watch* before = &file.watches; before->next != nullptr;) {
    if (unwanted(*before->next)) {
      delete std::exchange(before->next, before->next->next);
      --gauge(Limit::kEpollWatches).used;
    } else {
      before = before->next;
    }
  }
  if (file.watches.epoll != nullptr && unwanted(file.watches)) {
    file.watches.ready_link.unlink();
    file.watches.epoll = nullptr;
    file.watches.events = 0;
    --gauge(Limit::kEpollWatches).used;
  }
}

}  // namespace

class Epoll final : public File {
 public:
  static constexpr Kind kKind = Kind::kEpoll;

  Epoll() : File(kKind) {}
  ~Epoll() override {
    for_each_process([&](Process& process) {
      const ActingAs owner(process);
      for (int fd = 0; fd < descriptor_ceiling(); ++fd) {
        if (File* file = find_file(fd)) remove_watches(*file, this);
      }
    });
    kept_open->visit_while([&](KeptOpen& kept) {
      remove_watches(noted(kept.file), this);
      return true;
    });
  }

  uint32_t readiness() override {
    return candidates_.find(pending_events) != nullptr ? uint32_t{EPOLLIN} : 0;
  }

  void consider(Watch& watch) {
    if (!watch.ready_link.is_linked()) candidates_.push_back(watch);
    notify(EPOLLIN);
  }

  long change(int operation, int fd, File& file, const epoll_event* event) {
    Watch* watch = &file.watches;
    while (watch != nullptr && (watch->epoll != this || watch->fd != fd)) watch = watch->next;
    if (operation == EPOLL_CTL_ADD) {
      if (watch != nullptr) return -EEXIST;
      if (file.kind == kKind && !may_hold(static_cast<Epoll&>(file))) return -ELOOP;
      watch = &add_watch(fd, file);
    } else if (watch == nullptr) {
      return -ENOENT;
    } else if (operation == EPOLL_CTL_DEL) {
      remove_watches_if(file, [&](const Watch& other) { return &other == watch; });
      return 0;
    }
    watch->events = event->events | EPOLLERR | EPOLLHUP;
    watch->data = event->data.u64;
    if (pending_events(*watch) != 0) consider(*watch);
    return 0;
  }

  long collect(std::span<epoll_event> events) {
    const Watch* first_kept = nullptr;
    size_t count = 0;
    if (cores::are_several()) leases::expect_nothing();
    while (count < events.size() && !candidates_.empty() && &candidates_.front() != first_kept) {
      Watch& watch = candidates_.front();
      uint32_t pending = pending_events(watch);
      if (pending != 0) events[count++] = {.events = pending, .data = {.u64 = watch.data}};
      std::atomic_signal_fence(std::memory_order_seq_cst);  // that store may fault
      candidates_.pop_front();
      if (pending == 0) continue;
      if (cores::are_several() && (pending & EPOLLIN) != 0) leases::expect_read(watch.fd);
      if ((watch.events & EPOLLONESHOT) != 0) {
        watch.events = 0;
      } else if ((watch.events & EPOLLET) == 0) {
        candidates_.push_back(watch);
        if (first_kept == nullptr) first_kept = &watch;
      }
    }
    if (cores::are_several()) note_poll(count < events.size());
    for (size_t left = injecting(Inject::kAll) ? count : 0; left > 1; --left) {
      std::swap(events[left - 1], events[injected_below(left)]);
    }
    return count;
  }

 private:
  using Candidates = List<Watch, &Watch::ready_link>;

  // The longest chain of holders from this epoll up to `top`, or to any if that is null. It counts
  // both ends, and is 0 if there is none.
  int chain_to(const Epoll* top) const {
    int longest = top == nullptr || top == this ? 1 : 0;
    for (const Watch* watch = &watches; watch != nullptr; watch = watch->next) {
      int above = watch->epoll != nullptr ? watch->epoll->chain_to(top) : 0;
      if (above > 0) longest = std::max(longest, above + 1);
    }
    return longest;
  }

  bool may_hold(const Epoll& inner) const {
    const int room = kLongestChain - chain_to(nullptr);
    auto too_deep = [&](const Epoll& lowest) { return lowest.chain_to(&inner) > room; };
    return chain_to(&inner) == 0 && room > 0 && nested().find(too_deep) == nullptr;
  }

  Watch& add_watch(int fd, File& file) {
    Watch* watch = &file.watches;
    if (watch->epoll != nullptr) {
      watch = new Watch;
      watch->next = std::exchange(file.watches.next, watch);
    }
    ++gauge(Limit::kEpollWatches).used;
    watch->epoll = this;
    watch->file = &file;
    watch->fd = fd;
    if (file.kind == kKind && !static_cast<Epoll&>(file).nested_link_.is_linked()) {
      nested().push_back(static_cast<Epoll&>(file));
    }
    return *watch;
  }

  Candidates candidates_;  // those that may be ready, in the order in which they became so
  ListLink nested_link_;

  // Those that another has ever held.
  static List<Epoll, &Epoll::nested_link_>& nested() {
    static Immortal<List<Epoll, &Epoll::nested_link_>> all;
    return *all;
  }
};

void File::notify(uint32_t events) {
  if (awaited) {
    wake_interested(this, with_synonyms(events));
    noted(*this).awaited = anyone_is_interested(this);
  }
  for (Watch* watch = &watches; watch != nullptr; watch = watch->next) {
    if ((watch->events & with_synonyms(events)) != 0) watch->epoll->consider(*watch);
  }
}

void remove_watches(File& file, const Epoll* only) {
  remove_watches_if(file,
                    [&](const Watch& watch) { return only == nullptr || watch.epoll == only; });
}

void move_watches(File& from, File& to) {
  for (const Watch* watch = &from.watches; watch != nullptr; watch = watch->next) {
    epoll_event event{.events = watch->events, .data = {.u64 = watch->data}};
    if (watch->epoll != nullptr) watch->epoll->change(EPOLL_CTL_ADD, watch->fd, to, &event);
  }
  remove_watches(from);
}

namespace {

long wait_for_events(int epoll_fd, epoll_event* events, int capacity, int64_t deadline_ns) {
  if (capacity <= 0) return -EINVAL;
  Epoll* epoll = nullptr;
  auto collect = [&] {
    epoll = find_file_of<Epoll>(epoll_fd);
    return epoll != nullptr ? epoll->collect(std::span(events, capacity))
                            : wrong_file(epoll_fd, EINVAL);
  };
  return poll_until(deadline_ns, collect, [&](Interests& all) { await(all, *epoll, EPOLLIN); });
}

}  // namespace

long sys_epoll_create(int size) { return size <= 0 ? -EINVAL : sys_epoll_create1(0); }

long sys_epoll_create1(int flags) {
  return (flags & ~EPOLL_CLOEXEC) != 0 ? -EINVAL : install(new Epoll, flags);
}

long sys_epoll_ctl(int epoll_fd, int operation, int fd, const epoll_event* event) {
  auto* epoll = find_file_of<Epoll>(epoll_fd);
  File* file = find_file(fd);
  if (file == nullptr) return -EBADF;
  if (epoll == nullptr || epoll == file) return wrong_file(epoll_fd, EINVAL);
  if (operation < EPOLL_CTL_ADD || operation > EPOLL_CTL_MOD) return -EINVAL;
  if (file->kind == File::Kind::kStored || !file->can_be_watched()) return -EPERM;
  if (operation != EPOLL_CTL_DEL) {
    touch_for_reading({reinterpret_cast<const uint8_t*>(event), sizeof *event});
  }
  if (operation == EPOLL_CTL_ADD && !gauge(Limit::kEpollWatches).has_room()) {
    return refuse_at(Limit::kEpollWatches, "epoll_ctl", ENOSPC);
  }
  return epoll->change(operation, fd, *file, event);
}

long sys_epoll_wait(int epoll_fd, epoll_event* events, int capacity, int timeout_ms) {
  return wait_for_events(epoll_fd, events, capacity, deadline_of(timeout_ms));
}

long sys_epoll_pwait(int epoll_fd, epoll_event* events, int capacity, int timeout_ms,
                     const uint64_t* signal_mask) {
  block_signals_for_call(signal_mask);
  return sys_epoll_wait(epoll_fd, events, capacity, timeout_ms);
}

long sys_epoll_pwait2(int epoll_fd, epoll_event* events, int capacity, const timespec* timeout,
                      const uint64_t* signal_mask) {
  block_signals_for_call(signal_mask);
  return wait_for_events(epoll_fd, events, capacity, deadline_of(timeout));
}

}  // namespace abreast::guest
