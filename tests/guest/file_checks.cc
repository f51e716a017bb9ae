// Changes the files in its working folder, and exits with 0 if they behave as on Linux, where it
// passes too. The folder must hold old.txt ("old"), shelf/book ("book") and a link to the shelf.
#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <random>
#include <set>
#include <sstream>
#include <thread>

#include "checking.h"

namespace {

namespace fs = std::filesystem;
using Names = std::set<std::string>;
using abreast::fails;
using abreast::kPage;

std::string text_of(const fs::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

Names names_in(const fs::path& folder) {
  Names names;
  for (const auto& entry : fs::directory_iterator(folder)) {
    ABREAST_CHECK(names.insert(entry.path().filename()).second);
  }
  return names;
}

// A string goes through the same changes as the file.
void check_contents() {
  std::mt19937 random(1);
  std::string model;
  int fd = open("data", O_RDWR | O_CREAT | O_EXCL, 0600);
  for (int step = 0; step < 2000; ++step) {
    size_t offset = random() % (1 << random() % 19);
    std::string bytes(1 + random() % 20'000, 'a' + step % 26);
    if (int choice = random() % 8; choice == 0) {
      ABREAST_CHECK(ftruncate(fd, offset) == 0);
      model.resize(offset);
    } else if (choice < 4) {
      ABREAST_CHECK(pwrite(fd, bytes.data(), bytes.size(), offset) == std::ssize(bytes));
      model.resize(std::max(model.size(), offset + bytes.size()));
      model.replace(offset, bytes.size(), bytes);
    } else {
      bytes.resize(pread(fd, bytes.data(), bytes.size(), offset));
      ABREAST_CHECK(bytes == model.substr(std::min(offset, model.size()), bytes.size()));
    }
    ABREAST_CHECK(lseek(fd, 0, SEEK_END) == std::ssize(model));
  }
  ABREAST_CHECK(fsync(fd) == 0 && text_of("data") == model);
  ABREAST_CHECK(fails(open("data", O_RDWR | O_CREAT | O_EXCL, 0600), EEXIST));
  std::string kept(model.size(), 0);
  ABREAST_CHECK(unlink("data") == 0 && !fs::exists("data"));
  ABREAST_CHECK(pread(fd, kept.data(), kept.size(), 0) == std::ssize(kept) && kept == model);
  close(fd);
}

void check_changes_to_what_was_there() {
  std::ofstream("old.txt", std::ios::app) << "er";
  ABREAST_CHECK(text_of("old.txt") == "older" && fs::file_size("link/../old.txt") == 5);
  std::ofstream("link/new") << "new";
  ABREAST_CHECK(text_of("shelf/new") == "new" && names_in("shelf") == Names({"book", "new"}));
  fs::rename("shelf/book", "shelf/new");
  ABREAST_CHECK(text_of("link/new") == "book" && names_in("link") == Names({"new"}));
  ABREAST_CHECK(fails(rmdir("shelf"), ENOTEMPTY) && fails(unlink("shelf"), EISDIR));
  fs::remove_all("shelf");
  ABREAST_CHECK(!fs::exists("link") && fs::is_symlink("link"));
  ABREAST_CHECK(fails(open("shelf/book", O_WRONLY | O_CREAT, 0600), ENOENT));
  fs::create_directory("shelf");
  ABREAST_CHECK(names_in("link").empty() && !fs::exists("shelf/book"));
}

void check_folders() {
  fs::create_directories("a/b/c");
  Names many;
  for (int number = 0; number < 3000; ++number) {
    std::ofstream("a/b/c/" + *many.insert("file-" + std::to_string(number)).first) << number;
  }
  std::ofstream("a-sibling") << "x";
  ABREAST_CHECK(fails(rename("a", "a/b/d"), EINVAL) && fails(rename("a", "old.txt"), ENOTDIR));
  fs::rename("a", "shelf");
  ABREAST_CHECK(names_in("shelf/b/c") == many && text_of("shelf/b/c/file-7") == "7");
  ABREAST_CHECK(names_in(".") == Names({"a-sibling", "link", "old.txt", "shelf"}));
  ABREAST_CHECK(fails(mkdir("shelf", 0700), EEXIST) && fails(chdir("old.txt"), ENOTDIR));

  fs::path start = fs::current_path();
  fs::current_path("link/b");
  ABREAST_CHECK(fs::current_path() == start / "shelf/b");
  fs::create_symlink("c/file-8", "eight");
  fs::create_hard_link("c/file-8", "same");
  std::ofstream("same") << "eight";
  ABREAST_CHECK(text_of("eight") == "eight" && fs::hard_link_count("eight") == 2);
  fs::create_symlink("loop", "loop");
  ABREAST_CHECK(fails(open("loop", O_RDONLY), ELOOP));
  fs::permissions("same", fs::perms::owner_read);
  ABREAST_CHECK(fs::status("eight").permissions() == fs::perms::owner_read);
  fs::current_path("../..");
  ABREAST_CHECK(fs::remove_all("shelf") == 3006);
}

void check_mappings() {
  int fd = memfd_create("shared", 0);
  ABREAST_CHECK(ftruncate(fd, 3 * kPage) == 0 && pwrite(fd, "ab", 2, kPage - 1) == 2);
  auto map = [&](int flags) {
    return static_cast<char*>(mmap(nullptr, kPage, PROT_READ | PROT_WRITE, flags, fd, kPage));
  };
  char* shared = map(MAP_SHARED);
  shared[1] = 'c';
  ABREAST_CHECK(pwrite(fd, "d", 1, kPage + 2) == 1 && shared == std::string("bcd"));
  map(MAP_PRIVATE)[0] = 'x';
  for (int round = 0; round < 2; ++round) {
    std::array<char, 5> seen{};
    ABREAST_CHECK(pread(fd, seen.data(), 4, kPage - 1) == 4 && seen.data() == std::string("abcd"));
    ABREAST_CHECK(munmap(shared, kPage) == 0);
  }
}

// Only what is private and anonymous is lost when a server says that it doesn't need it now.
void check_advice() {
  std::ofstream("table") << std::string(2 * kPage, 't');
  int fd = open("table", O_RDONLY);
  auto map = [](void* at, size_t pages, int flags, int file) {
    int protection = PROT_READ | (file < 0 ? PROT_WRITE : 0);
    flags |= (at != nullptr ? MAP_FIXED : 0) | (file < 0 ? MAP_ANONYMOUS : 0);
    return static_cast<char*>(mmap(at, pages * kPage, protection, flags, file, 0));
  };
  char* pages = map(nullptr, 4, MAP_PRIVATE, -1);
  map(pages + kPage, 2, MAP_PRIVATE, fd);
  map(pages + 2 * kPage, 1, MAP_PRIVATE, -1);
  map(pages + 3 * kPage, 1, MAP_SHARED, -1);
  pages[0] = pages[2 * kPage] = pages[3 * kPage] = 's';
  ABREAST_CHECK(madvise(pages, 4 * kPage, MADV_DONTNEED) == 0);
  ABREAST_CHECK(pages[0] == 0 && pages[2 * kPage] == 0);
  ABREAST_CHECK(pages[kPage] == 't' && pages[3 * kPage] == 's');
}

void check_unix_sockets() {
  sockaddr_un name{.sun_family = AF_UNIX, .sun_path = "socket"};
  auto* address = reinterpret_cast<sockaddr*>(&name);
  int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  int client = socket(AF_UNIX, SOCK_STREAM, 0);
  ABREAST_CHECK(fails(connect(client, address, sizeof name), ENOENT));
  ABREAST_CHECK(bind(listener, address, sizeof name) == 0 && fs::is_socket("socket"));
  ABREAST_CHECK(fails(connect(client, address, sizeof name), ECONNREFUSED));
  ABREAST_CHECK(listen(listener, 1) == 0 && connect(client, address, sizeof name) == 0);
  ABREAST_CHECK(write(client, "hi", 2) == 2 && shutdown(client, SHUT_WR) == 0);
  pollfd waiting{listener, POLLIN};
  ABREAST_CHECK(poll(&waiting, 1, 0) == 1);
  int served = accept(listener, nullptr, nullptr);
  std::array<char, 4> heard{};
  ABREAST_CHECK(read(served, heard.data(), 4) == 2 && read(served, heard.data(), 4) == 0);
  ABREAST_CHECK(write(served, "bye", 3) == 3 && read(client, heard.data(), 4) == 3);
  ABREAST_CHECK(fails(bind(socket(AF_UNIX, SOCK_STREAM, 0), address, sizeof name), EADDRINUSE));
}

void check_shutdown_of_unix_listeners() {
  sockaddr_un name{.sun_family = AF_UNIX, .sun_path = "shut"};
  auto* address = reinterpret_cast<sockaddr*>(&name);
  auto listen_anew = [&] {
    unlink("shut");
    int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    ABREAST_CHECK(bind(listener, address, sizeof name) == 0 && listen(listener, 4) == 0);
    return listener;
  };
  auto dial = [&] { return connect(socket(AF_UNIX, SOCK_STREAM, 0), address, sizeof name); };
  auto events_of = [](int fd) {
    pollfd entry{fd, POLLIN | POLLRDHUP};
    poll(&entry, 1, 0);
    return entry.revents;
  };
  int listener = listen_anew();
  std::jthread waiter([&] { ABREAST_CHECK(fails(accept(listener, nullptr, nullptr), EINVAL)); });
  usleep(20'000);
  ABREAST_CHECK(shutdown(listener, SHUT_RDWR) == 0);
  waiter.join();
  ABREAST_CHECK(events_of(listener) == (POLLIN | POLLRDHUP | POLLHUP));

  listener = listen_anew();
  ABREAST_CHECK(shutdown(listener, SHUT_WR) == 0 && events_of(listener) == 0 && dial() == 0);
  ABREAST_CHECK(shutdown(listener, SHUT_RD) == 0 && fails(dial(), ECONNREFUSED));
  ABREAST_CHECK(accept(listener, nullptr, nullptr) >= 0);
  ABREAST_CHECK(fails(accept(listener, nullptr, nullptr), EINVAL));
  ABREAST_CHECK(fcntl(listener, F_SETFL, O_NONBLOCK) == 0);
  ABREAST_CHECK(fails(accept(listener, nullptr, nullptr), EAGAIN));

  listen_anew();
  int early = socket(AF_UNIX, SOCK_STREAM, 0);
  ABREAST_CHECK(shutdown(early, SHUT_WR) == 0 && connect(early, address, sizeof name) == 0);
  ABREAST_CHECK(fails(send(early, "x", 1, MSG_NOSIGNAL), EPIPE));
}

template <typename Value = int>
Value option_of(int fd, int name) {
  Value value{};
  socklen_t length = sizeof value;
  ABREAST_CHECK(getsockopt(fd, SOL_SOCKET, name, &value, &length) == 0 && length == sizeof value);
  return value;
}

void check_any_socket(sa_family_t family, socklen_t address_bytes) {
  int fd = socket(family, SOCK_STREAM, 0);
  sockaddr_storage storage{.ss_family = family};  // any port, or an abstract name
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  if (family == AF_UNIX) std::snprintf(&address->sa_data[1], 8, "%d", getpid());
  ABREAST_CHECK(option_of(fd, SO_DOMAIN) == family && option_of(fd, SO_TYPE) == SOCK_STREAM);
  ABREAST_CHECK(option_of(fd, SO_ACCEPTCONN) == 0 && option_of(fd, SO_ERROR) == 0);
  ABREAST_CHECK(fails(accept(fd, nullptr, nullptr), EINVAL));
  ABREAST_CHECK(bind(fd, address, address_bytes) == 0 && listen(fd, 1) == 0);
  ABREAST_CHECK(option_of(fd, SO_ACCEPTCONN) == 1);
  socklen_t length = sizeof(sa_family_t);
  ABREAST_CHECK(getsockname(fd, address, &length) == 0 && length == address_bytes);
  ABREAST_CHECK(fails(getpeername(fd, address, &length), ENOTCONN));
  timeval brief = {0, 20'000};
  ABREAST_CHECK(setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &brief, sizeof brief) == 0);
  ABREAST_CHECK(option_of<timeval>(fd, SO_RCVTIMEO).tv_usec == brief.tv_usec);
  ABREAST_CHECK(fails(accept(fd, nullptr, nullptr), EAGAIN));
  ABREAST_CHECK(fails(listen(memfd_create("file", 0), 1), ENOTSOCK));
}

void check_loading_code() {
  for (int round = 0; round < 3; ++round) {
    void* library = dlopen("libz.so.1", RTLD_NOW);
    ABREAST_CHECK(library != nullptr);
    auto* crc = reinterpret_cast<long (*)(long, const char*, int)>(dlsym(library, "crc32"));
    ABREAST_CHECK(crc(0, "123456789", 9) == 0xcbf43926 && dlclose(library) == 0);
  }
}

void check_links_to_folders() {
  ABREAST_CHECK(symlink("absent/", "to absent") == 0 && symlink("to absent", "further") == 0);
  ABREAST_CHECK(close(creat("plain", 0600)) == 0 && symlink("plain/", "to plain") == 0);
  for (const char* link : {"to absent", "further", "to plain"}) {
    ABREAST_CHECK(open(link, O_WRONLY | O_CREAT, 0600) == -1 && errno == EISDIR);
    ABREAST_CHECK(open(link, O_DIRECTORY | O_NOFOLLOW) == -1 && errno == ENOTDIR);
  }
}

}  // namespace

void* check_all(void*) {
  check_contents();
  check_changes_to_what_was_there();
  check_folders();
  check_mappings();
  check_advice();
  check_links_to_folders();
  return nullptr;
}

int main() {
  // Paths must not need much of a thread's stack.
  pthread_attr_t small;
  pthread_attr_init(&small);
  pthread_attr_setstacksize(&small, 24 << 10);
  pthread_t thread{};
  ABREAST_CHECK(pthread_create(&thread, &small, check_all, nullptr) == 0);
  pthread_join(thread, nullptr);
  check_unix_sockets();
  check_shutdown_of_unix_listeners();
  check_any_socket(AF_INET, sizeof(sockaddr_in));
  check_any_socket(AF_UNIX, sizeof(sockaddr));
  check_loading_code();
  std::puts("all is well");
}
