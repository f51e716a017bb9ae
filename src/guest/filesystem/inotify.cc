#include "guest/filesystem/inotify.h"

#include <unistd.h>

#include <climits>

#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/access.h"

namespace abreast::guest {
namespace {

// Linux's defaults, but for the last, which there follows the machine's memory.
constexpr size_t kMaxInstances = 128;
constexpr size_t kMaxQueuedEvents = 16384;
constexpr size_t kMaxWatches = 1 << 18;

size_t instance_count = 0;
size_t watch_count = 0;
uint32_t last_cookie = 0;

// inotify_event, without its flexible array.
struct Header {
  int watch = 0;
  uint32_t mask = 0;
  uint32_t cookie = 0;
  uint32_t name_bytes = 0;  // with its padding
};

struct Event {
  Event() = default;
  Event(const Header& given, std::string_view text) : header(given) {
    text.copy(name.data(), NAME_MAX);
    if (!text.empty()) header.name_bytes = (text.size() / sizeof header + 1) * sizeof header;
  }
  Bytes bytes() const { return bytes_of(*this).first(sizeof header + header.name_bytes); }

  Header header;
  std::array<char, NAME_MAX + 1> name{};
};

}  // namespace

class Inotify final : public File {
 public:
  static constexpr Kind kKind = Kind::kInotify;

  Inotify() : File(kKind, O_RDONLY) { ++instance_count; }
  ~Inotify() override {
    while (!marks_.empty()) remove(marks_.front());
    unread_.clear();
    --instance_count;
  }

  long watch(Node& node, uint32_t mask) {
    Mark* mark = node.marks.find([&](const Mark& each) { return each.owner == this; });
    if (mark != nullptr && (mask & IN_MASK_CREATE) != 0) return -EEXIST;
    if (mark == nullptr) {
      if (watch_count == kMaxWatches || last_number_ == INT_MAX)
        return refuse("inotify_add_watch", "a guest may have 262,144 watches", ENOSPC);
      mark = new Mark{.owner = this, .number = ++last_number_};
      node.marks.push_back(*mark);
      marks_.push_back(*mark);
      ++watch_count;
    }
    mark->mask = mask | ((mask & IN_MASK_ADD) != 0 ? mark->mask : 0);
    return mark->number;
  }

  long unwatch(int number) {
    Mark* mark = marks_.find([&](const Mark& each) { return each.number == number; });
    return mark == nullptr ? -EINVAL : (end(*mark), 0);
  }

  void take(Mark& mark, uint32_t event, std::string_view name) {
    const bool is_wanted = (mark.mask & event & IN_ALL_EVENTS) != 0;
    if (is_wanted) add({{mark.number, event, (event & IN_MOVE) != 0 ? last_cookie : 0}, name});
    if (event == IN_DELETE_SELF || (is_wanted && (mark.mask & IN_ONESHOT) != 0)) end(mark);
  }

  long read(Buffers& buffers, int) override {
    if (unread_.empty()) return -EAGAIN;
    size_t bytes = 0;
    size_t events = 0;
    for (Header header; bytes < unread_.size();
         bytes += sizeof header + header.name_bytes, ++events) {
      unread_.peek({reinterpret_cast<uint8_t*>(&header), sizeof header}, bytes);
      if (bytes + sizeof header + header.name_bytes > buffers.remaining()) break;
    }
    unread_.drop(buffers.fill_from(unread_, 0, bytes));
    queued_events_ -= events;
    return events == 0 ? -EINVAL : static_cast<long>(bytes);
  }
  uint32_t readiness() override { return unread_.empty() ? 0 : uint32_t{EPOLLIN}; }
  size_t unread_bytes() const override { return unread_.size(); }

 private:
  // As in Linux, one that is like the last unread is merged with that.
  void add(Event event) {
    if (queued_events_ >= kMaxQueuedEvents) event = {{-1, IN_Q_OVERFLOW}, {}};
    if (!unread_.empty() && std::ranges::equal(event.bytes(), last_.bytes())) return;
    last_ = event;
    unread_.append(event.bytes());
    ++queued_events_;
    notify(EPOLLIN);
  }

  void end(Mark& mark) {
    add({{mark.number, IN_IGNORED}, {}});
    remove(mark);
  }

  static void remove(Mark& mark) {
    --watch_count;
    delete &mark;
  }

  List<Mark, &Mark::owners_link> marks_;
  int last_number_ = 0;
  ChunkQueue unread_;
  size_t queued_events_ = 0;
  Event last_;
};

namespace inotify {
namespace {

void tell_marks(Node& watched, uint32_t event, bool is_folder, std::string_view name) {
  watched.marks.visit_while([&](Mark& mark) {
    mark.owner->take(mark, event | (is_folder ? IN_ISDIR : 0), name);
    return true;
  });
}

}  // namespace

void tell(Node& node, uint32_t event) {
  // A symbolic link is written only as it is made.
  if (watch_count == 0 || (event == IN_MODIFY && S_ISLNK(node.attributes().st_mode))) return;
  node.names.visit_while([&](Entry& entry) {
    tell_marks(entry.folder, event, node.is_folder(), entry.name.view());
    return true;
  });
  tell_marks(node, event, node.is_folder(), {});
}

void tell_own(Node& node, uint32_t event) { tell_marks(node, event, false, {}); }

void tell_of_name(Node& folder, std::string_view name, bool is_folder, uint32_t event) {
  if (event == IN_MOVED_FROM) ++last_cookie;
  tell_marks(folder, event, is_folder, name);
}

}  // namespace inotify

long sys_inotify_init() { return sys_inotify_init1(0); }

long sys_inotify_init1(int flags) {
  if (!has_only_descriptor_flags(flags)) return -EINVAL;
  if (instance_count == kMaxInstances)
    return refuse("inotify_init", "a guest may have 128 instances, as on Linux", EMFILE);
  return install(new Inotify, flags);
}

long sys_inotify_add_watch(int fd, const char* path, uint32_t mask) {
  constexpr uint32_t kOneOf = IN_MASK_ADD | IN_MASK_CREATE;
  auto* inotify = find_file_of<Inotify>(fd);
  if (inotify == nullptr) return wrong_file(fd, EINVAL);
  if (mask == 0 || (mask & kOneOf) == kOneOf) return -EINVAL;
  Place place;
  const LastLink last = last_link((mask & IN_DONT_FOLLOW) != 0);
  if (long failure = find_existing(AT_FDCWD, path, last, place)) return failure;
  if ((mask & IN_ONLYDIR) != 0 && !place.is_folder()) return -ENOTDIR;
  if (place.holder != Place::kImage)
    return refuse_watch(place.is_folder() ? place.path.view() : folder_of(place.path.view()));
  if (long failure = check_mode(place.status, R_OK)) return failure;
  return inotify->watch(*place.node, mask);
}

long sys_inotify_rm_watch(int fd, int number) {
  auto* inotify = find_file_of<Inotify>(fd);
  return inotify == nullptr ? wrong_file(fd, EINVAL) : inotify->unwatch(number);
}

}  // namespace abreast::guest
