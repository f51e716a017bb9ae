// Changes files that it has open or mapped already, and exits with 0 if every view of each agrees,
// as on Linux, where it passes too. Its argument names one check. The working folder must hold
// "old" (two pages of 'o'), "other", "first" and its hard link "second", and shelf/book.
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <csetjmp>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "checking.h"

namespace abreast {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;

struct stat status_of(int fd) {
  struct stat status {};
  ABREAST_CHECK(fstat(fd, &status) == 0);
  return status;
}

struct stat status_of(const char* path) {
  struct stat status {};
  ABREAST_CHECK(stat(path, &status) == 0);
  return status;
}

bool same_file(const struct stat& first, const struct stat& second) {
  return first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

std::string text_at(int fd, off_t offset, size_t bytes) {
  std::string text(bytes, 0);
  text.resize(pread(fd, text.data(), bytes, offset));
  return text;
}

void put_at(int fd, off_t offset, std::string_view text) {
  ABREAST_CHECK(pwrite(fd, text.data(), text.size(), offset) == std::ssize(text));
}

char* map(int fd, size_t pages, int protection, int flags, size_t first_page = 0) {
  void* address = mmap(nullptr, pages * kPage, protection, flags, fd, first_page * kPage);
  ABREAST_CHECK(address != MAP_FAILED);
  return static_cast<char*>(address);
}

void check_descriptors() {
  int reader = open("old", O_RDONLY);
  struct stat before = status_of(reader);
  ABREAST_CHECK(lseek(reader, 2 * kPage - 1, SEEK_SET) > 0);
  int writer = open("old", O_WRONLY | O_APPEND);
  put_at(writer, 0, "new");  // Linux appends even this
  int unread = 0;
  ABREAST_CHECK(ioctl(reader, FIONREAD, &unread) == 0 && unread == 4);
  std::array<char, 8> tail{};
  ABREAST_CHECK(read(reader, tail.data(), 7) == 4 && tail.data() == std::string("onew"));
  for (const struct stat& now : {status_of(reader), status_of(writer), status_of("old")}) {
    ABREAST_CHECK(same_file(now, before) && now.st_size == 2 * kPage + 3 && now.st_nlink == 1);
    ABREAST_CHECK(now.st_uid == before.st_uid && now.st_mode == before.st_mode);
  }
}

void check_truncation() {
  int reader = open("old", O_RDONLY);
  char* shared = map(reader, 2, PROT_READ, MAP_SHARED);
  ABREAST_CHECK(truncate("old", 3) == 0 && text_at(reader, 0, 9) == "ooo");
  ABREAST_CHECK(shared == std::string("ooo"));

  reader = open("other", O_RDONLY);
  shared = map(reader, 1, PROT_READ, MAP_SHARED);
  put_at(creat("other", 0600), 0, "x");
  ABREAST_CHECK(text_at(reader, 0, 9) == "x" && shared == std::string("x"));
  ABREAST_CHECK(open("other", O_RDONLY | O_TRUNC) >= 0 && status_of(reader).st_size == 0);
}

void check_mappings() {
  int reader = open("old", O_RDONLY);
  char* shared = map(reader, 3, PROT_READ, MAP_SHARED);
  char* again = map(reader, 1, PROT_READ, MAP_SHARED, 1);
  char* constant = map(reader, 2, PROT_READ, MAP_PRIVATE);
  char* own = map(reader, 2, kReadWrite, MAP_PRIVATE);
  ABREAST_CHECK(close(reader) == 0 && fails(mprotect(shared, kPage, kReadWrite), EACCES));
  own[0] = 'p';

  int writer = open("old", O_RDWR);
  put_at(writer, kPage - 1, "ab");
  put_at(writer, 2 * kPage, "grown");
  ABREAST_CHECK(shared[kPage - 1] == 'a' && again[0] == 'b' && constant[kPage] == 'b');
  ABREAST_CHECK(shared + 2 * kPage == std::string("grown"));
  ABREAST_CHECK(own[kPage - 1] == 'o' && own[kPage] == 'b');  // its first page is its own
  ABREAST_CHECK(madvise(own, kPage, MADV_DONTNEED) == 0 && own[0] == 'o' && own[kPage - 1] == 'a');
}

// A string goes through the same changes as a file that is mapped in changing parts.
void check_parts_of_mappings() {
  constexpr size_t kPages = 8;
  std::mt19937 random(1);
  int reader = open("old", O_RDONLY);
  int writer = open("old", O_RDWR);
  std::string model(2 * kPage, 'o');
  model.resize(kPages * kPage);
  ABREAST_CHECK(ftruncate(writer, model.size()) == 0);
  char* memory = map(writer, kPages, kReadWrite, MAP_SHARED);
  std::vector<int> protections(kPages, kReadWrite);  // or -1 if it doesn't map the file
  for (int step = 0; step < 3000; ++step) {
    size_t page = random() % kPages;
    size_t at = page * kPage + random() % kPage;
    char letter = 'a' + step % 26;
    int protection = std::array{PROT_NONE, PROT_READ, kReadWrite}[random() % 3];
    int choice = random() % 4;
    if (choice == 0) {
      std::string text(std::min<size_t>(random() % (3 * kPage), model.size() - at), letter);
      put_at(writer, at, text);
      model.replace(at, text.size(), text);
    } else if (choice == 1 && protections[page] == kReadWrite) {
      model[at] = memory[at] = letter;
    } else if (choice == 2 && protections[page] >= 0) {
      ABREAST_CHECK(mprotect(memory + page * kPage, kPage, protections[page] = protection) == 0);
    } else if (choice == 3) {
      bool maps_file = protections[page] < 0;
      int flags = MAP_FIXED | (maps_file ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS);
      ABREAST_CHECK(mmap(memory + page * kPage, kPage, protection, flags, maps_file ? writer : -1,
                         page * kPage) != MAP_FAILED);
      protections[page] = maps_file ? protection : -1;
    }
    ABREAST_CHECK(text_at(reader, 0, 2 * model.size()) == model);
    for (size_t each = 0; each < kPages; ++each) {
      ABREAST_CHECK(protections[each] <= PROT_NONE ||
                    std::memcmp(memory + each * kPage, &model[each * kPage], kPage) == 0);
    }
  }
  ABREAST_CHECK(munmap(memory, model.size()) == 0 && text_at(reader, 0, model.size()) == model);
}

void check_two_mappings() {
  int reader = open("old", O_RDONLY);
  volatile char* earlier = map(reader, 2, PROT_READ, MAP_SHARED);
  int writer = open("old", O_RDWR);
  char* later = map(writer, 2, kReadWrite, MAP_SHARED);
  for (char letter : {'a', 'b'}) {
    *static_cast<volatile char*>(later) = letter;
    ABREAST_CHECK(*earlier == letter && text_at(reader, 0, 1)[0] == letter);
  }
  // The kernel, and the runtime, reach such memory too.
  ABREAST_CHECK(pread(open("other", O_RDONLY), later + kPage - 2, 5, 0) == 5);
  ABREAST_CHECK(write(creat("copy", 0600), const_cast<char*>(earlier) + kPage - 2, 5) == 5);
  ABREAST_CHECK(text_at(open("copy", O_RDONLY), 0, 9) == "other");

  static sigjmp_buf escape;
  std::signal(SIGSEGV, [](int) { siglongjmp(escape, 1); });
  if (sigsetjmp(escape, 1) == 0) {
    *earlier = 'x';
    std::abort();
  }
  ABREAST_CHECK(*earlier == 'b');
}

// One page, twice in a row: single instructions use both.
void check_ring_buffer() {
  int fd = memfd_create("ring", 0);
  ABREAST_CHECK(ftruncate(fd, kPage) == 0);
  char* ring = map(-1, 2, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS);
  for (char* half : {ring, ring + kPage}) {
    ABREAST_CHECK(mmap(half, kPage, kReadWrite, MAP_SHARED | MAP_FIXED, fd, 0) == half);
  }
  asm volatile("movq %1, (%0)" : : "r"(ring + kPage - 3), "r"(0x6867'6665'6463'6261) : "memory");
  ABREAST_CHECK(std::string(ring + kPage - 3, 8) == "abcdefgh" && ring == std::string("defgh"));
  char* from = ring;
  char* to = ring + kPage + 5;
  size_t count = 5;
  asm volatile("rep movsb" : "+S"(from), "+D"(to), "+c"(count) : : "memory");
  ABREAST_CHECK(text_at(fd, 0, 10) == "defghdefgh");
}

// A string goes through the same changes as a file with many mappings, which come and go.
void check_many_mappings() {
  constexpr size_t kPages = 300;
  struct View {
    volatile char* memory = nullptr;
    size_t first = 0;
    size_t pages = 0;
    bool writable = false;
  };
  std::mt19937 random(1);
  int fd = open("new", O_RDWR | O_CREAT, 0600);
  std::string model(kPages * kPage, 0);
  ABREAST_CHECK(ftruncate(fd, model.size()) == 0);
  std::array<View, 4> views;
  for (int step = 0; step < 20'000; ++step) {
    View& view = views[random() % views.size()];
    char* memory = const_cast<char*>(view.memory);
    int choice = random() % 1000;
    if (memory == nullptr || choice < 2) {
      ABREAST_CHECK(memory == nullptr || munmap(memory, view.pages * kPage) == 0);
      view.first = random() % kPages / (1 + random() % 8);
      view.pages = std::min<size_t>(kPages - view.first, 1 + random() % (2 * kPages));
      view.memory = map(fd, view.pages, kReadWrite, MAP_SHARED, view.first);
      view.writable = true;
      continue;
    }
    size_t at = random() % view.pages * kPage + random() % 4;  // so that bytes are met again
    char& expected = model[view.first * kPage + at];
    if (choice < 5) {
      view.writable = !view.writable;
      ABREAST_CHECK(mprotect(memory, view.pages * kPage, view.writable ? kReadWrite : PROT_READ) ==
                    0);
    } else if (choice < 7) {
      put_at(fd, view.first * kPage + at, {&(expected = step), 1});
    } else if (choice < 9) {
      ABREAST_CHECK(text_at(fd, 0, model.size()) == model);
    } else if (choice < 700 && view.writable) {
      view.memory[at] = expected = step;
    } else {
      ABREAST_CHECK(view.memory[at] == expected);
    }
  }
}

void check_growing_mappings() {
  int fd = open("old", O_RDWR);
  char* small = map(fd, 1, kReadWrite, MAP_SHARED);
  small[0] = 's';
  ABREAST_CHECK(ftruncate(fd, 3 * kPage) == 0);
  auto* large = static_cast<char*>(mremap(small, kPage, 3 * kPage, MREMAP_MAYMOVE));
  ABREAST_CHECK(large != MAP_FAILED && large[0] == 's' && large[kPage] == 'o');
  large[2 * kPage] = 'l';
  ABREAST_CHECK(text_at(fd, 2 * kPage, 1) == "l");
}

void check_names() {
  int moved = open("old", O_RDONLY);
  int replaced = open("other", O_RDONLY);
  ABREAST_CHECK(rename("old", "other") == 0 && same_file(status_of(moved), status_of("other")));
  put_at(open("other", O_WRONLY), 0, "n");
  ABREAST_CHECK(text_at(moved, 0, 2) == "no" && text_at(replaced, 0, 9) == "other");
  ABREAST_CHECK(status_of(moved).st_nlink == 1 && status_of(replaced).st_nlink == 0);

  int removed = open("shelf/book", O_RDONLY);
  ABREAST_CHECK(link("shelf/book", "copy") == 0 && status_of(removed).st_nlink == 2);
  put_at(open("copy", O_WRONLY), 0, "c");
  ABREAST_CHECK(unlink("shelf/book") == 0 && unlink("copy") == 0);
  put_at(creat("shelf/book", 0600), 0, "another");
  ABREAST_CHECK(text_at(removed, 0, 9) == "cook" && status_of(removed).st_nlink == 0);

  int nameless = open(".", O_TMPFILE | O_RDWR, 0600);
  put_at(nameless, 0, "named");
  std::string by_number = "/proc/self/fd/" + std::to_string(nameless);
  ABREAST_CHECK(linkat(AT_FDCWD, by_number.c_str(), AT_FDCWD, "late", AT_SYMLINK_FOLLOW) == 0);
  ABREAST_CHECK(text_at(open("late", O_RDONLY), 0, 9) == "named");
}

void check_endings_of_paths() {
  auto gives = [](int error, long result) { return result == -1 && errno == error; };
  ABREAST_CHECK(mkdir("empty/", 0700) == 0 && symlink("empty", "link") == 0);
  ABREAST_CHECK(symlink("nowhere", "dangling") == 0);
  ABREAST_CHECK(gives(ENOTDIR, rename("old", "missing/")) && gives(ENOTDIR, rename("old/", "new")));
  ABREAST_CHECK(gives(ENOTDIR, rename("link/", "new")) && gives(ENOTDIR, rename("empty", "link/")));
  ABREAST_CHECK(gives(EBUSY, rename("empty/.", "new")) && gives(EBUSY, rename("old", "empty/.")));
  ABREAST_CHECK(gives(ENOTDIR, rmdir("link/")) && gives(EINVAL, rmdir("empty/./")));
  ABREAST_CHECK(gives(ENOTEMPTY, rmdir("empty/..")) && gives(ENOENT, rmdir("missing/.")));
  ABREAST_CHECK(gives(ENOTDIR, unlink("link/")) && gives(ENOTDIR, unlink("old/")));
  ABREAST_CHECK(gives(EISDIR, unlink("empty/")) && gives(EISDIR, unlink("empty/.")));
  ABREAST_CHECK(gives(ENOENT, link("old", "missing/")) &&
                gives(ENOENT, symlink("old", "missing/")));
  ABREAST_CHECK(gives(EEXIST, mkdir("dangling/", 0700)) && gives(EEXIST, mkdir("old/", 0700)));
  for (const char* path : {"old/", "missing/", "dangling/"}) {
    ABREAST_CHECK(gives(EISDIR, creat(path, 0600)));
    ABREAST_CHECK(gives(EISDIR, open(path, O_WRONLY | O_CREAT | O_EXCL, 0600)));
  }
  ABREAST_CHECK(gives(EBUSY, rename("missing", "shelf/.")));
  ABREAST_CHECK(gives(ENOTEMPTY, rename("shelf/book", "shelf")));
  ABREAST_CHECK(rename("empty//", "moved/") == 0 && rmdir("moved/") == 0);
  const int appended = open("other", O_WRONLY | O_APPEND);
  ABREAST_CHECK(gives(EINVAL, sendfile(appended, open("old", O_RDONLY), nullptr, 1)));
}

void check_hard_links() {
  int second = open("second", O_RDONLY);
  ABREAST_CHECK(rename("first", "second") == 0 && status_of("first").st_nlink == 2);
  int first = open("first", O_WRONLY);
  put_at(first, 0, "L");
  ABREAST_CHECK(text_at(second, 0, 9) == "Linked" && close(first) == 0 && close(second) == 0);
  ABREAST_CHECK(unlink("first") == 0 && status_of("second").st_nlink == 1);
  ABREAST_CHECK(rename("second", "third") == 0 && status_of("third").st_nlink == 1);
  ABREAST_CHECK(text_at(open("third", O_RDONLY), 0, 9) == "Linked");
}

void check_unopened_hard_links() {
  ABREAST_CHECK(unlink("first") == 0 && status_of("second").st_nlink == 1);
  int second = open("second", O_RDONLY);
  ABREAST_CHECK(text_at(second, 0, 9) == "linked" && close(second) == 0);
  ABREAST_CHECK(status_of("second").st_nlink == 1 && (second = open("second", O_RDONLY)) >= 0);
  ABREAST_CHECK(unlink("second") == 0 && status_of(second).st_nlink == 0);
}

void check_attributes() {
  int reader = open("old", O_RDONLY);
  std::array<timespec, 2> times = {{{1000, 1}, {2000, 2}}};
  ABREAST_CHECK(fchmod(reader, 0640) == 0 && (status_of("old").st_mode & ALLPERMS) == 0640);
  ABREAST_CHECK(utimensat(AT_FDCWD, "old", times.data(), 0) == 0);
  ABREAST_CHECK(status_of(reader).st_atime == 1000 && status_of(reader).st_mtim.tv_nsec == 2);
  ABREAST_CHECK(fails(chown("old", getuid() + 1, -1), EPERM) && fchown(reader, -1, getgid()) == 0);
  put_at(open("old", O_WRONLY), 0, "x");
  ABREAST_CHECK(status_of(reader).st_mtime > 2000);

  int shelf = open("shelf", O_RDONLY);
  ABREAST_CHECK(chmod("shelf", 0750) == 0 && (status_of(shelf).st_mode & ALLPERMS) == 0750);
  ABREAST_CHECK(futimens(shelf, times.data()) == 0 && close(creat("shelf/new", 0600)) == 0);
  ABREAST_CHECK(status_of("shelf").st_mtime > 2000 && status_of("shelf/book").st_size == 4);
  ABREAST_CHECK(symlink("nowhere", "dangling") == 0 && fails(access("dangling", F_OK), ENOENT));
  ABREAST_CHECK(faccessat(AT_FDCWD, "dangling", F_OK, AT_SYMLINK_NOFOLLOW) == 0);
}

void check_open_folders() {
  std::filesystem::path start = std::filesystem::current_path();
  std::filesystem::create_directories("a/b");
  int inner = open("a/b", O_RDONLY | O_DIRECTORY);
  ABREAST_CHECK(chdir("a") == 0 && rename("../a", "../moved") == 0 && mkdir("../a", 0700) == 0);
  ABREAST_CHECK(std::filesystem::current_path() == start / "moved");
  ABREAST_CHECK(close(openat(inner, "file", O_CREAT | O_WRONLY, 0600)) == 0);
  ABREAST_CHECK(unlink("b/file") == 0 && rmdir("b") == 0 && mkdir("b", 0700) == 0);
  ABREAST_CHECK(fails(openat(inner, "file", O_CREAT | O_WRONLY, 0600), ENOENT));

  ABREAST_CHECK(chdir("..") == 0);
  int shelf = open("shelf", O_RDONLY | O_DIRECTORY);
  ABREAST_CHECK(unlinkat(shelf, "book", 0) == 0 && rmdir("shelf") == 0);
  ABREAST_CHECK(status_of(shelf).st_nlink == 0 && fails(mkdirat(shelf, "new", 0700), ENOENT));
}

void check_flags() {
  int path = open("old", O_PATH);
  char letter = 0;
  ABREAST_CHECK(status_of(path).st_size == 2 * kPage && fails(read(path, &letter, 1), EBADF));
  ABREAST_CHECK(openat(open("shelf", O_PATH), "book", O_RDONLY) >= 0);
  ABREAST_CHECK(fails(open("shelf", O_RDONLY | O_CREAT, 0600), EISDIR));
  int synced = open("old", O_RDWR | O_SYNC);
  ABREAST_CHECK((fcntl(synced, F_GETFL) & (O_SYNC | O_ACCMODE)) == (O_SYNC | O_RDWR));
  ABREAST_CHECK(close_range(synced, synced, CLOSE_RANGE_CLOEXEC) == 0);
  ABREAST_CHECK(fcntl(synced, F_GETFD) == FD_CLOEXEC);
  std::array<int, 2> ends{};
  ABREAST_CHECK(pipe(ends.data()) == 0 && fails(fsync(ends[1]), EINVAL));
  ABREAST_CHECK(posix_fadvise(ends[0], 0, 0, POSIX_FADV_NORMAL) == ESPIPE);
  ABREAST_CHECK(fails(recv(synced, &letter, 1, MSG_PEEK), ENOTSOCK));
  ABREAST_CHECK(fails(send(ends[1], "x", 1, 0), ENOTSOCK));
  ABREAST_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
  ABREAST_CHECK(shutdown(ends[0], SHUT_RD) == 0 && recv(ends[0], &letter, 1, MSG_DONTWAIT) == 0);
  ABREAST_CHECK(fails(send(ends[1], "x", 1, MSG_NOSIGNAL), EPIPE));
  ABREAST_CHECK(lseek(open("/dev/null", O_WRONLY), 5, SEEK_SET) == 0);
  ABREAST_CHECK(fails(dup3(synced, 100, O_APPEND), EINVAL));
  ABREAST_CHECK(fails(open("missing/", O_WRONLY | O_CREAT, 0600), EISDIR));
  int appending = open("other", O_WRONLY | O_APPEND);
  ABREAST_CHECK(write(appending, "", 0) == 0 && lseek(appending, 0, SEEK_CUR) == 0);
  // MariaDB asks for this to learn whether its log is in persistent memory.
  ABREAST_CHECK(mmap(nullptr, kPage, kReadWrite, MAP_SHARED_VALIDATE | MAP_SYNC,
                     memfd_create("log", 0), 0) == MAP_FAILED);
}

// The file is far larger than the guest's memory and files may be.
void check_holes() {
  constexpr size_t kPages = 16 << 20;
  constexpr off_t kMiddle = kPages / 2 * kPage;
  int fd = memfd_create("sparse", 0);
  ABREAST_CHECK(ftruncate(fd, kPages * kPage) == 0 && status_of(fd).st_blocks == 0);
  char* first = map(fd, kPages, kReadWrite, MAP_SHARED);
  first[kMiddle] = 'b';
  ABREAST_CHECK(status_of(fd).st_blocks > 0 && munmap(first, kPages * kPage) == 0);
  put_at(fd, kMiddle - 1, "ab");
  first = map(fd, kPages, kReadWrite, MAP_SHARED);
  ABREAST_CHECK(first[kMiddle - 1] == 'a' && first[kMiddle] == 'b' && first[kMiddle / 2] == 0);
  first[5 * kPage] = 'c';
  first[kMiddle - 1] = 0;
  char* own = map(fd, kPages, PROT_READ, MAP_PRIVATE);
  ABREAST_CHECK(own[5 * kPage] == 'c' && own[kMiddle - 1] == 0 && own[kMiddle] == 'b');
  ABREAST_CHECK(munmap(own, kPages * kPage) == 0);
  char* second = map(fd, kPages, kReadWrite, MAP_SHARED);
  second[9 * kPage] = 'd';
  ABREAST_CHECK(first[9 * kPage] == 'd' && second[5 * kPage] == 'c');
  ABREAST_CHECK(munmap(first, kPages * kPage) == 0 && munmap(second, kPages * kPage) == 0);
  ABREAST_CHECK(text_at(fd, 5 * kPage - 1, 3) == std::string("\0c\0", 3));
  ABREAST_CHECK(text_at(fd, 9 * kPage, 1) == "d" && status_of(fd).st_blocks < 1 << 16);
  ABREAST_CHECK(ftruncate(fd, kMiddle) == 0 && ftruncate(fd, 5 * kPage + 1) == 0);
  ABREAST_CHECK(ftruncate(fd, kPages * kPage) == 0);
  for (off_t gone : {off_t{9 * kPage}, kMiddle}) ABREAST_CHECK(text_at(fd, gone, 1)[0] == 0);
  ABREAST_CHECK(text_at(fd, 5 * kPage, 1) == "c");
}

// More pages lie apart than the runtime keeps writable, and several threads store to them.
void check_equal_stores() {
  constexpr size_t kPages = 6000;
  const int fd = open("old", O_RDWR);
  ABREAST_CHECK(ftruncate(fd, 0) == 0 && ftruncate(fd, kPages * kPage) == 0);
  void* mapped = mmap(nullptr, kPages * kPage, kReadWrite, MAP_PRIVATE, fd, 0);
  auto* bytes = static_cast<volatile char*>(mapped);
  auto store = [&] {
    for (size_t page = 0; page < kPages; page += 2) bytes[page * kPage] = 0;
  };
  std::thread other(store);
  store();
  other.join();
  ABREAST_CHECK(pread(fd, static_cast<char*>(mapped) + kPage, 1, 0) == 1);
  ABREAST_CHECK(mprotect(mapped, kPages * kPage, PROT_READ) == 0);
  ABREAST_CHECK(mprotect(mapped, kPages * kPage, kReadWrite) == 0);
  put_at(fd, 0, std::string(kPages * kPage, 'n'));
  for (size_t page = 0; page < kPages; ++page) {
    ABREAST_CHECK(bytes[page * kPage] == (page % 2 == 0 || page == 1 ? 0 : 'n'));
  }

  ABREAST_CHECK(madvise(mapped, kPage, MADV_DONTNEED) == 0 && ftruncate(fd, 2 * kPage) == 0);
  put_at(fd, 0, std::string(3 * kPage, 'p'));
  ABREAST_CHECK(bytes[0] == 'p' && bytes[kPage] == 0 && bytes[2 * kPage] == 'p');

  // A store that is the server's own mistake still reaches its handler.
  std::signal(SIGSEGV, [](int) { _exit(0); });
  ABREAST_CHECK(mprotect(mapped, kPage, PROT_READ) == 0);
  std::thread spinning([] {
    for (volatile bool ever = true; ever;) continue;
  });
  for (volatile int left = 10'000'000; left > 0;) left = left - 1;
  bytes[0] = 1;
  _exit(1);
}

sigjmp_buf after_fault;

bool is_unmapped(char* byte) {
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int, siginfo_t* details, void*) {
    ABREAST_CHECK(details->si_code == SEGV_MAPERR);
    siglongjmp(after_fault, 1);
  };
  sigaction(SIGSEGV, &action, nullptr);
  if (sigsetjmp(after_fault, 1) != 0) return true;
  *static_cast<volatile char*>(byte) = 1;
  return false;
}

void check_last_of_many_gaps() {
  constexpr size_t kPages = 10'000;
  auto* first = static_cast<char*>(
      mmap(nullptr, kPages * kPage, kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  for (size_t page = 0; page < kPages; page += 2)
    ABREAST_CHECK(munmap(first + page * kPage, kPage) == 0);
  if (!is_unmapped(first + (kPages - 2) * kPage)) _exit(3);
}

// More gaps than the runtime has ranges for must at least cost the server nothing.
void check_unmapped() {
  constexpr size_t kPages = 12'000;
  auto map = [](char* at, size_t pages) {
    const int flags = MAP_PRIVATE | MAP_ANONYMOUS | (at != nullptr ? MAP_FIXED : 0);
    void* mapped = mmap(at, pages * kPage, kReadWrite, flags, -1, 0);
    ABREAST_CHECK(mapped != MAP_FAILED);
    return static_cast<char*>(mapped);
  };
  char* const first = map(nullptr, kPages);
  auto page = [&](size_t number) { return first + number * kPage; };
  ABREAST_CHECK(munmap(page(1), 5 * kPage) == 0 && is_unmapped(page(1)) && is_unmapped(page(5)));
  ABREAST_CHECK(!is_unmapped(page(0)) && !is_unmapped(page(6)));
  ABREAST_CHECK(read(open("old", O_RDONLY), page(2), 1) == -1 && errno == EFAULT);
  for (size_t number = 7; number < kPages; number += 2) {
    ABREAST_CHECK(munmap(page(number), kPage) == 0);
  }
  ABREAST_CHECK(is_unmapped(page(4001)) && !is_unmapped(map(page(3), 1)));
  ABREAST_CHECK(mprotect(page(8), kPage, PROT_NONE) == 0);
  map(page(0), kPages);
  for (size_t number = 0; number < kPages; ++number) ABREAST_CHECK(*page(number) == 0);
  ABREAST_CHECK(munmap(first, kPages * kPage) == 0 && is_unmapped(page(kPages - 1)));
}

}  // namespace
}  // namespace abreast

int main(int count, char** arguments) {
  using namespace abreast;
  ABREAST_CHECK(count == 2);  // each needs the folder as it was
  return run_checks(count, arguments,
                    {{"descriptors", check_descriptors},
                     {"truncation", check_truncation},
                     {"mappings", check_mappings},
                     {"parts_of_mappings", check_parts_of_mappings},
                     {"two_mappings", check_two_mappings},
                     {"ring_buffer", check_ring_buffer},
                     {"many_mappings", check_many_mappings},
                     {"growing_mappings", check_growing_mappings},
                     {"names", check_names},
                     {"endings_of_paths", check_endings_of_paths},
                     {"hard_links", check_hard_links},
                     {"unopened_hard_links", check_unopened_hard_links},
                     {"attributes", check_attributes},
                     {"open_folders", check_open_folders},
                     {"flags", check_flags},
                     {"holes", check_holes},
                     {"equal_stores", check_equal_stores},
                     {"many_gaps", check_last_of_many_gaps},
                     {"unmapped", check_unmapped}});
}
