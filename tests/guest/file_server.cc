// Serves one client at a time on port 7000, doing to files what each line says. It answers with the
// result, or the name of the error. Its argument may be "daemon", or "forking" for a fork after
// each connection is accepted.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <sstream>
#include <string>

#include "serving.h"

namespace {

int file = -1;

std::string outcome(long result) { return result < 0 ? strerrorname_np(errno) : "ok"; }

// Writes a letter, `bytes` more, and a last one. Says how many were written.
std::string write_in_parts(size_t bytes) {
  std::string text = "a" + std::string(bytes, 'b') + "c";
  std::array<iovec, 3> parts = {{{text.data(), 1}, {&text[1], bytes}, {&text.back(), 1}}};
  return std::to_string(writev(file, parts.data(), parts.size()));
}

std::string answer(int fd, const std::string& line) {
  std::string verb;
  std::string word;
  std::istringstream(line) >> verb >> word;
  if (verb == "open") return outcome(file = open(word.c_str(), O_RDONLY));
  if (verb == "append")
    return outcome(file = open(word.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644));
  if (verb == "write") return outcome(write(file, word.data(), word.size()));
  if (verb == "writev") return write_in_parts(std::stoul(word));
  if (verb == "resize") return outcome(ftruncate(file, std::stol(word)));
  if (verb == "touch") return outcome(close(open(word.c_str(), O_RDONLY)));
  if (verb == "send") return outcome(sendfile(fd, file, nullptr, std::stoul(word)));
  if (verb == "fork") return outcome(fork());
  if (verb == "crc") {
    static void* function = dlsym(dlopen("libz.so.1", RTLD_NOW), "crc32");
    auto* crc = reinterpret_cast<long (*)(long, const char*, size_t)>(function);
    return std::to_string(crc(0, word.data(), word.size()));
  }
  ABREAST_CHECK(verb == "read");
  std::string bytes(std::stoul(word), 0);
  ssize_t count = read(file, bytes.data(), bytes.size());
  return count < 0 ? outcome(count) : bytes.substr(0, count);
}

}  // namespace

int main(int count, char** arguments) {
  std::string habit = count > 1 ? arguments[1] : "";
  int listener = abreast::listen_on_port_7000();
  // Like many servers, it would carry on without the fork.
  if (habit == "daemon" && fork() > 0) return 0;
  while (true) {
    int fd = accept(listener, nullptr, nullptr);
    if (habit != "forking" || fork() == 0) {
      abreast::answer_lines(fd, [&](const std::string& line) { return answer(fd, line) + "\n"; });
    }
    close(fd);
  }
}
