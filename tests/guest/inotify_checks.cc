// What Linux promises of inotify, in the working folder. It passes on bare Linux too.
#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <array>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

#include "checking.h"

namespace abreast {
namespace {

using Events = std::vector<std::tuple<int, uint32_t, std::string>>;

constexpr int kFolder = 1;
constexpr int kFile = 2;
std::vector<uint32_t> cookies;

bool tells(int fd, const Events& expected) {
  Events events;
  alignas(inotify_event) std::array<char, 4096> room;
  const long bytes = read(fd, room.data(), room.size());
  for (long at = 0; at < bytes;) {
    const auto& event = *reinterpret_cast<inotify_event*>(&room[at]);
    events.emplace_back(event.wd, event.mask, event.len == 0 ? "" : event.name);
    if (event.cookie != 0) cookies.push_back(event.cookie);
    at += sizeof event + event.len;
  }
  for (const auto& [watch, mask, name] : events == expected ? Events{} : events)
    std::fprintf(stderr, "told %d %x %s\n", watch, mask, name.c_str());
  return events == expected;
}

void a_files_life_is_told() {
  const int fd = inotify_init1(IN_NONBLOCK);
  ABREAST_CHECK(mkdir("in", 0700) == 0 && inotify_add_watch(fd, "in", IN_ALL_EVENTS) == kFolder);
  const int file = open("in/a", O_RDWR | O_CREAT | O_TRUNC, 0600);
  ABREAST_CHECK(tells(fd, {{kFolder, IN_CREATE, "a"}, {kFolder, IN_OPEN, "a"}}));
  char letter = 0;
  ABREAST_CHECK(write(file, "x", 1) == 1 && write(file, "y", 1) == 1 &&
                pread(file, &letter, 1, 0) == 1);
  ABREAST_CHECK(fails(read(fd, &letter, 1), EINVAL));
  ABREAST_CHECK(tells(fd, {{kFolder, IN_MODIFY, "a"}, {kFolder, IN_ACCESS, "a"}}));

  ABREAST_CHECK(fails(inotify_add_watch(fd, "in/a", IN_MODIFY | IN_ONLYDIR), ENOTDIR));
  ABREAST_CHECK(inotify_add_watch(fd, "in/a", IN_ALL_EVENTS) == kFile);
  ABREAST_CHECK(fchmod(file, 0644) == 0 && close(file) == 0);
  ABREAST_CHECK(tells(fd, {{kFolder, IN_ATTRIB, "a"},
                           {kFile, IN_ATTRIB, ""},
                           {kFolder, IN_CLOSE_WRITE, "a"},
                           {kFile, IN_CLOSE_WRITE, ""}}));
  ABREAST_CHECK(rename("in/a", "in/sixteen-letters.") == 0);
  ABREAST_CHECK(tells(fd, {{kFolder, IN_MOVED_FROM, "a"},
                           {kFolder, IN_MOVED_TO, "sixteen-letters."},
                           {kFile, IN_MOVE_SELF, ""}}));
  ABREAST_CHECK(cookies.size() == 2 && cookies[0] == cookies[1]);

  // As a certificate is renewed.
  ABREAST_CHECK(close(creat("new", 0600)) == 0 && rename("new", "in/sixteen-letters.") == 0);
  ABREAST_CHECK(tells(fd, {{kFolder, IN_MOVED_TO, "sixteen-letters."},
                           {kFile, IN_ATTRIB, ""},
                           {kFile, IN_DELETE_SELF, ""},
                           {kFile, IN_IGNORED, ""}}));
  ABREAST_CHECK(fails(inotify_rm_watch(fd, kFile), EINVAL));

  ABREAST_CHECK(symlink("a", "in/link") == 0 && unlink("in/link") == 0);
  ABREAST_CHECK(tells(fd, {{kFolder, IN_CREATE, "link"}, {kFolder, IN_DELETE, "link"}}));
  ABREAST_CHECK(mkdir("in/d", 0700) == 0 && rmdir("in/d") == 0);
  ABREAST_CHECK(
      tells(fd, {{kFolder, IN_CREATE | IN_ISDIR, "d"}, {kFolder, IN_DELETE | IN_ISDIR, "d"}}));
  ABREAST_CHECK(unlink("in/sixteen-letters.") == 0 && rmdir("in") == 0);
  ABREAST_CHECK(tells(fd, {{kFolder, IN_DELETE, "sixteen-letters."},
                           {kFolder, IN_DELETE_SELF, ""},
                           {kFolder, IN_IGNORED, ""}}));
  ABREAST_CHECK(fails(read(fd, &letter, 1), EAGAIN) && close(fd) == 0);
}

void a_reader_is_woken_and_a_watch_may_be_for_once() {
  const int fd = inotify_init();
  ABREAST_CHECK(inotify_add_watch(fd, ".", IN_CREATE | IN_ONESHOT) == kFolder);
  std::jthread reader([&] {
    std::array<char, 2 * sizeof(inotify_event)> one;
    ABREAST_CHECK(read(fd, one.data(), one.size()) == std::ssize(one));
    ABREAST_CHECK(tells(fd, {{kFolder, IN_IGNORED, ""}}));
  });
  usleep(1000);
  ABREAST_CHECK(mkdir("once", 0700) == 0 && rmdir("once") == 0);
}

void a_full_queue_says_so() {
  const int fd = inotify_init1(IN_NONBLOCK);
  const int file = creat("busy", 0600);
  ABREAST_CHECK(inotify_add_watch(fd, "busy", IN_MODIFY) == 1);
  ABREAST_CHECK(inotify_add_watch(fd, "busy", IN_ATTRIB | IN_MASK_ADD) == 1);
  for (int left = 10'000; left > 0; --left)
    ABREAST_CHECK(pwrite(file, "x", 1, 0) == 1 && fchmod(file, 0600) == 0);
  inotify_event last{};
  int count = 0;
  while (read(fd, &last, sizeof last) > 0) ++count;
  // A machine's queue may have been made longer.
  ABREAST_CHECK(count == 20'000 ? getpid() != 2 : last.mask == IN_Q_OVERFLOW && last.wd == -1);
  ABREAST_CHECK(inotify_rm_watch(fd, 1) == 0 && tells(fd, {{1, IN_IGNORED, ""}}) &&
                unlink("busy") == 0);
}

}  // namespace
}  // namespace abreast

int main(int count, char** arguments) {
  using namespace abreast;
  if (count > 1)
    return fails(inotify_add_watch(inotify_init(), arguments[1], IN_MODIFY), EOPNOTSUPP) ? 0 : 1;
  return run_checks(count, arguments,
                    {{"life", a_files_life_is_told},
                     {"once", a_reader_is_woken_and_a_watch_may_be_for_once},
                     {"full", a_full_queue_says_so}});
}
