// Serves one client at a time on port 7000, doing to files what each line says. It answers with the
// result, or the name of the error. Its argument may be "daemon", or "forking" for a fork after
// each connection is accepted.
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <sstream>
#include <string>
#include <thread>

#include "serving.h"

namespace {

int file = -1;
int kept = -1;  // an earlier one
const char* kept_mapping = nullptr;
char* writable_mapping = nullptr;

std::string outcome(long result) { return result < 0 ? strerrorname_np(errno) : "ok"; }

// Writes a letter, `bytes` more, and a last one. Says how many were written.
std::string write_in_parts(size_t bytes) {
  std::string text = "a" + std::string(bytes, 'b') + "c";
  std::array<iovec, 3> parts = {{{text.data(), 1}, {&text[1], bytes}, {&text.back(), 1}}};
  return std::to_string(writev(file, parts.data(), parts.size()));
}

// What its descriptor and its mapping hold, and whether `path` names that file.
std::string view_of_kept(const std::string& path) {
  std::string mapped = kept_mapping;  // first, since a call would bring it up to date
  std::array<char, 32> text{};
  struct stat open {};
  struct stat named {};
  ABREAST_CHECK(pread(kept, text.data(), text.size() - 1, 0) >= 0 && fstat(kept, &open) == 0);
  bool same = stat(path.c_str(), &named) == 0 && named.st_ino == open.st_ino;
  return text.data() + (" " + mapped) + (same ? " same" : " another");
}

// The last letters of the file, by a mapping of all of it.
std::string ending_when_mapped() {
  const off_t bytes = lseek(file, 0, SEEK_END);
  void* mapped = mmap(nullptr, bytes, PROT_READ, MAP_SHARED, file, 0);
  return mapped == MAP_FAILED ? outcome(-1)
                              : std::string(static_cast<char*>(mapped) + bytes - 3, 3);
}

constexpr size_t kBlockBytes = 112 << 20;
char* block = nullptr;

char* map_block(char* at, size_t bytes, int flags) {
  const int fd = (flags & MAP_SHARED) != 0 ? file : -1;
  return static_cast<char*>(mmap(at, bytes, PROT_READ | PROT_WRITE, flags, fd, 0));
}

// It is a mapping of a new file, or else anonymous.
void fill_block(bool of_file) {
  file = open("block", O_RDWR | O_CREAT, 0600);
  ABREAST_CHECK(ftruncate(file, kBlockBytes) == 0);
  // With a page behind it, so that it can't grow in its place.
  block =
      map_block(nullptr, kBlockBytes + 4096, of_file ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS);
  std::memset(block, 'x', kBlockBytes);
}

// It never waits, and ends the server if it finds the block half cleared.
void watch_block() {
  const volatile char* seen = block;
  while (seen[0] != 0) continue;
  ABREAST_CHECK(seen[kBlockBytes - 1] == 0);
}

// Makes a folder of so many files, and counts them while another thread renames that.
std::string count_while_renaming(int files) {
  mkdir("before", 0700);
  while (files-- > 0) close(creat(("before/" + std::to_string(files)).c_str(), 0600));
  const int folder = open("before", O_RDONLY);
  std::thread renamer([] { rename("before", "after"); });
  int names = -2;  // for the dots
  DIR* listing = fdopendir(folder);
  while (readdir(listing) != nullptr) ++names;
  closedir(listing);
  renamer.join();
  return std::to_string(names);
}

// Makes one call on all of the block, and says what is then at its end.
std::string work_on_block(const std::string& call) {
  constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;
  if (call == "read") ABREAST_CHECK(pread(file, block, kBlockBytes, 0) == kBlockBytes);
  if (call == "madvise") madvise(block, kBlockBytes, MADV_DONTNEED);
  if (call == "fixed") map_block(block, kBlockBytes, kAnonymous | MAP_FIXED);
  if (call == "uncommit") {
    ABREAST_CHECK(mmap(block, kBlockBytes, PROT_NONE, kAnonymous | MAP_FIXED, -1, 0) == block);
    mprotect(block, kBlockBytes, PROT_READ);
  }
  if (call == "mprotect") mprotect(block, kBlockBytes, PROT_READ);
  if (call == "alias") block = map_block(nullptr, kBlockBytes, MAP_SHARED);
  if (call == "mremap")
    block = static_cast<char*>(mremap(block, kBlockBytes, 2 * kBlockBytes, MREMAP_MAYMOVE));
  if (call == "mmap" || call == "munmap") munmap(block, kBlockBytes);
  if (call == "mmap") block = map_block(block, kBlockBytes, kAnonymous);
  if (call == "write") ABREAST_CHECK(write(file, block, kBlockBytes) == kBlockBytes);
  const bool is_in_file = call == "write" || call == "munmap";
  char last = is_in_file ? '?' : block[kBlockBytes - 1];
  if (is_in_file) ABREAST_CHECK(pread(file, &last, 1, kBlockBytes - 1) == 1);
  return last == 0 ? "zero" : std::string(1, last);
}

// Says how many bytes one call moved, in its log too.
std::string transfer_for_a_second(int fd, bool sending) {
  const timeval second{1, 0};
  setsockopt(fd, SOL_SOCKET, sending ? SO_SNDTIMEO : SO_RCVTIMEO, &second, sizeof second);
  std::string bytes(4 << 20, 'x');
  const long count = sending ? send(fd, bytes.data(), bytes.size(), 0)
                             : recv(fd, bytes.data(), bytes.size(), MSG_WAITALL);
  std::fprintf(stderr, "moved %ld\n", count);
  return std::to_string(count);
}

std::string answer(int fd, const std::string& line) {
  std::string verb;
  std::string word;
  std::istringstream(line) >> verb >> word;
  if (verb == "open") return outcome(file = open(word.c_str(), O_RDONLY));
  if (verb == "close") return outcome(close(file));
  if (verb == "append")
    return outcome(file = open(word.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644));
  if (verb == "write") return outcome(write(file, word.data(), word.size()));
  if (verb == "writev") return write_in_parts(std::stoul(word));
  if (verb == "resize") return outcome(ftruncate(file, std::stol(word)));
  if (verb == "allocate") return outcome(fallocate(file, 0, 0, std::stol(word)));
  if (verb == "hoard") {
    static std::string hoard;
    hoard.assign(std::stoul(word), 'h');
    return outcome(0);
  }
  if (verb == "seek") return outcome(lseek(file, std::stol(word), SEEK_SET));
  if (verb == "use") return outcome(file = std::stoi(word));
  if (verb == "number") return std::to_string(file);
  if (verb == "shut") return outcome(shutdown(fd, SHUT_RDWR) + pause());
  if (verb == "touch") return outcome(close(open(word.c_str(), O_RDONLY)));
  if (verb == "send") return outcome(sendfile(fd, file, nullptr, std::stoul(word)));
  if (verb == "keep") {
    kept_mapping = static_cast<char*>(mmap(nullptr, 1, PROT_READ, MAP_SHARED, kept = file, 0));
    return outcome(flock(kept, LOCK_EX));
  }
  if (verb == "map") {
    file = open(word.c_str(), O_RDWR);
    writable_mapping = static_cast<char*>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, file, 0));
    return outcome(writable_mapping == MAP_FAILED ? -1 : 0);
  }
  if (verb == "whole") return ending_when_mapped();
  if (verb == "fill")
    return fill_block(word == "munmap" || word == "mprotect" || word == "alias"), outcome(0);
  if (verb == "block") return work_on_block(word);
  if (verb == "store") return outcome(word.copy(writable_mapping, word.size()));
  if (verb == "lock") return outcome(flock(file, LOCK_EX | LOCK_NB));
  if (verb == "kept") return view_of_kept(word);
  if (verb == "user") return std::to_string(geteuid()) + ":" + std::to_string(getegid());
  if (verb == "owner") {
    struct stat status {};
    if (stat(word.c_str(), &status) != 0) return outcome(-1);
    return std::to_string(status.st_uid) + ":" + std::to_string(status.st_gid);
  }
  if (verb == "remove") return outcome(unlink(word.c_str()));
  if (verb == "rename") {
    const size_t arrow = word.find('>');
    return outcome(rename(word.substr(0, arrow).c_str(), word.substr(arrow + 1).c_str()));
  }
  if (verb == "link") {
    const size_t arrow = word.find('>');
    return outcome(link(word.substr(0, arrow).c_str(), word.substr(arrow + 1).c_str()));
  }
  if (verb == "empty") return outcome(truncate(word.c_str(), 0));
  if (verb == "chmod") return outcome(chmod(word.c_str(), 0400));
  if (verb == "utime") return outcome(utimensat(AT_FDCWD, word.c_str(), nullptr, 0));
  if (verb == "writable") return outcome(access(word.c_str(), W_OK));
  if (verb == "rmdir") return outcome(rmdir(word.c_str()));
  if (verb == "describe") {
    struct stat status {};
    if (lstat(word.c_str(), &status) != 0) return outcome(-1);
    std::ostringstream text;
    text << std::oct << status.st_mode << std::dec << " " << status.st_uid << " " << status.st_nlink
         << " " << status.st_mtime;
    return text.str();
  }
  if (verb == "enter") return outcome(chdir(word.c_str()));
  if (verb == "clear") return std::to_string(std::filesystem::remove_all(word));
  if (verb == "make") return outcome(mkdir(word.c_str(), 0700));
  if (verb == "churn") {
    for (int number = std::stoi(word); number > 0; --number) {
      const std::string name = "job" + std::to_string(number);
      if (close(creat(name.c_str(), 0600)) != 0 || unlink(name.c_str()) != 0) return outcome(-1);
    }
    return outcome(0);
  }
  if (verb == "list") {
    std::string names;
    for (const auto& entry : std::filesystem::directory_iterator(word.empty() ? "." : word))
      names += entry.path();
    return names;
  }
  if (verb == "receive" || verb == "flood") return transfer_for_a_second(fd, verb == "flood");
  if (verb == "count")
    return std::to_string(std::ranges::distance(std::filesystem::directory_iterator(word)));
  if (verb == "shuffle") return count_while_renaming(std::stoi(word));
  if (verb == "stamp") {
    struct stat status {};
    fstat(file, &status);
    return std::to_string(status.st_mtime);
  }
  if (verb == "spin") return std::thread(watch_block).detach(), outcome(0);
  if (verb == "thread") return std::thread(pause).detach(), outcome(0);
  if (verb == "reserve") {
    void* reserved = mmap(nullptr, std::stoul(word), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return outcome(reserved == MAP_FAILED ? -1 : 0);
  }
  if (verb == "descriptors") {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    if (word.empty()) return std::to_string(limit.rlim_cur) + " " + std::to_string(limit.rlim_max);
    limit.rlim_cur = std::stoul(word);
    return outcome(setrlimit(RLIMIT_NOFILE, &limit));
  }
  if (verb == "loaded") return dlopen(word.c_str(), RTLD_NOW | RTLD_NOLOAD) ? "yes" : "no";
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
