// A server on port 7000 that makes whatever calls it is told to, on three files. Descriptors 100
// and 101 are of files in the working folder, and 102 is of a memfd in systemd's store. Each line
// has a word and numbers, and is answered with a number, or a negated errno.
#include <fcntl.h>
#include <sys/mman.h>
#include <systemd/sd-daemon.h>

#include <array>
#include <sstream>

#include "serving.h"

namespace {

long obey(const std::string& word, const std::array<long, 7>& given) {
  if (word == "load") return *reinterpret_cast<long*>(given[0]);
  if (word == "store") return *reinterpret_cast<long*>(given[0]) = given[1];
  if (word == "write") return pwrite(given[0], &given[2], sizeof(long), given[1]);
  if (long value = 0; word == "read")
    return pread(given[0], &value, sizeof value, given[1]) < 0 ? -1 : value;
  ABREAST_CHECK(word == "call");
  return syscall(given[0], given[1], given[2], given[3], given[4], given[5], given[6]);
}

int stored_memfd() {
  if (sd_listen_fds(0) > 0) return SD_LISTEN_FDS_START;
  const int fd = memfd_create("state", 0);
  ABREAST_CHECK(sd_pid_notify_with_fds(0, 0, "FDSTORE=1", &fd, 1) > 0);
  return fd;
}

}  // namespace

int main() {
  dup2(stored_memfd(), 102);
  dup2(open("first", O_RDWR | O_CREAT, 0600), 100);
  dup2(open("second", O_RDWR | O_CREAT, 0600), 101);
  for (const int listener = abreast::listen_on_port_7000();;) {
    abreast::answer_lines(accept(listener, nullptr, nullptr), [](const std::string& line) {
      std::istringstream words(line);
      std::string word;
      std::array<long, 7> given{};
      words >> word;
      for (long& number : given) words >> number;
      const long result = obey(word, given);
      return std::to_string(result == -1 ? -errno : result) + "\n";
    });
  }
}
