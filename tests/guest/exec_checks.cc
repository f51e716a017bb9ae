// Executes a copy of itself, and exits with 0 if that finds what it would on Linux, where it passes
// too. It is given a check's name and that copy's path. The copy is linked in one of four ways.
#include <dlfcn.h>
#include <elf.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <ucontext.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cfenv>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <span>
#include <sstream>
#include <thread>
#include <vector>

#include "checking.h"

namespace abreast {
namespace {

namespace fs = std::filesystem;
using namespace std::literals;
using Words = std::vector<std::string>;

Words given;  // this program's arguments
const std::string& copy() { return given.at(2); }

std::vector<char*> pointers_to(Words& words) {
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Gives the error.
int execute(const std::string& path, Words arguments = {"name"}, Words environment = {}) {
  execve(path.c_str(), pointers_to(arguments).data(), pointers_to(environment).data());
  return errno;
}

[[noreturn]] void go_on_with(const std::string& check, const Words& more = {}) {
  Words arguments = {"name", check, copy()};
  arguments.insert(arguments.end(), more.begin(), more.end());
  errno = execute(copy(), arguments);
  std::perror("execve");
  _exit(1);
}

std::string contents_of(const std::string& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

std::string made(const std::string& name, const std::string& text, mode_t mode = 0755) {
  std::ofstream(name) << text;
  ABREAST_CHECK(chmod(name.c_str(), mode) == 0);
  return "./" + name;
}

std::string_view text_of(unsigned long key) { return reinterpret_cast<char*>(getauxval(key)); }

bool is_open(int fd) { return fcntl(fd, F_GETFD) >= 0; }

void nothing_more() {}

void check_errors() {
  closefrom(3);
  const int kept = open(".", O_RDONLY | O_CLOEXEC);
  std::thread other([] { usleep(100'000); });
  ABREAST_CHECK(execute("absent") == ENOENT && execute("") == ENOENT);
  ABREAST_CHECK(execute(".") == EACCES && execute("/dev/null") == EACCES);
  ABREAST_CHECK(execute(copy() + "/more") == ENOTDIR);
  ABREAST_CHECK(execute(std::string(PATH_MAX, 'a')) == ENAMETOOLONG);
  ABREAST_CHECK(execute(made("plain", "#!/bin/sh\n", 0644)) == EACCES);
  for (const std::string& text :
       {""s, "echo\n"s, "#!\n"s, "#!  \t\n"s, "#!/" + std::string(300, 'a'), "\177ELF"s}) {
    ABREAST_CHECK(execute(made("bad", text)) == ENOEXEC);
  }
  ABREAST_CHECK(execute(made("lost", "#!/absent\n")) == ENOENT);
  ABREAST_CHECK(execute(made("loop", "#!./loop\n")) == ELOOP);

  constexpr std::string_view kLoader = "/lib64/ld-linux-x86-64.so.2";
  auto with_loader = [&](std::string path) {
    std::string program = contents_of("/bin/true");
    path.resize(kLoader.size());
    return made("relinked", program.replace(program.find(kLoader), kLoader.size(), path));
  };
  ABREAST_CHECK(execute(with_loader("/absent")) == ENOENT);
  ABREAST_CHECK(execute(with_loader(made("text", std::string(100, 'a')))) == ELIBBAD);

  ABREAST_CHECK(execute(copy(), {std::string(128 << 10, 'a')}) == E2BIG);
  ABREAST_CHECK(execute(copy(), {"name"}, Words(30, std::string(100'000, 'a'))) == E2BIG);
  const std::array<const char*, 2> good = {"name", nullptr};
  const std::array<long, 2> bad = {8, 0};
  ABREAST_CHECK(fails(syscall(SYS_execve, 8, good.data(), nullptr), EFAULT));
  ABREAST_CHECK(fails(syscall(SYS_execve, copy().c_str(), 8, nullptr), EFAULT));
  ABREAST_CHECK(fails(syscall(SYS_execve, copy().c_str(), good.data(), bad.data()), EFAULT));
  auto execute_at = [&](int folder, const char* path, int flags) {
    return syscall(SYS_execveat, folder, path, good.data(), nullptr, flags);
  };
  ABREAST_CHECK(symlink(copy().c_str(), "link") == 0);
  ABREAST_CHECK(fails(execute_at(kept, "link", AT_SYMLINK_NOFOLLOW), ELOOP));
  ABREAST_CHECK(fails(execute_at(kept, "link", AT_REMOVEDIR), EINVAL));
  ABREAST_CHECK(fails(execute_at(kept, "", AT_EMPTY_PATH), EACCES));
  ABREAST_CHECK(fails(execute_at(999, "", AT_EMPTY_PATH), EBADF));
  ABREAST_CHECK(fails(execute_at(kept, "loop", 0), ENOENT));  // its descriptor would be closed

  ABREAST_CHECK(is_open(kept) && dup(kept) == kept + 1);
  other.join();
}

void check_words() {
  const std::string large((128 << 10) - 1, 'a');
  execute(copy(), {"name", "then_words", "", "two words", large}, {"A=1", "no name", "A=2"});
  _exit(1);
}

void then_words() {
  const std::string large((128 << 10) - 1, 'a');
  ABREAST_CHECK((given == Words{"name", "then_words", "", "two words", large}));
  ABREAST_CHECK(environ[0] == "A=1"sv && environ[1] == "no name"sv && environ[2] == "A=2"sv);
  ABREAST_CHECK(contents_of("/proc/self/cmdline") ==
                "name\0then_words\0\0two words\0"s + large + '\0');
  ABREAST_CHECK(contents_of("/proc/self/environ").starts_with("A=1\0no name\0"sv));
  const fs::path own = text_of(AT_EXECFN);
  ABREAST_CHECK(fs::read_symlink("/proc/self/exe") == fs::canonical(own));
  ABREAST_CHECK(contents_of("/proc/self/exe") == contents_of(own));
  std::array<char, 16> name{};
  ABREAST_CHECK(prctl(PR_GET_NAME, name.data()) == 0 && name.data() == own.filename());
  ABREAST_CHECK(text_of(AT_PLATFORM) == "x86_64" && getauxval(AT_PAGESZ) == kPage);
  ABREAST_CHECK(getauxval(AT_UID) == getuid() && getauxval(AT_SECURE) == 0);
  const auto* random = reinterpret_cast<const uint64_t*>(getauxval(AT_RANDOM));
  ABREAST_CHECK(random[0] != random[1]);
}

void check_scripts() {
  made("inner", "#!" + copy() + " then_scripts");  // without a line's end
  execute(made("outer", "#! \t./inner  one  argument \t\nmore\n"), {"dropped", "last"});
  _exit(1);
}

void then_scripts() {
  ABREAST_CHECK((Words(given.begin() + 2, given.end()) ==
                 Words{"./inner", "one  argument", "./outer", "last"}));
  ABREAST_CHECK(text_of(AT_EXECFN) == "./outer");
  ABREAST_CHECK(fs::read_symlink("/proc/self/exe") == fs::canonical(given[0]));
}

void check_descriptors() {
  closefrom(3);
  const int kept = open(made("data", "abcdef").c_str(), O_RDONLY);
  std::array<int, 2> ends{};
  ABREAST_CHECK(kept == 3 && lseek(kept, 2, SEEK_SET) == 2 && pipe(ends.data()) == 0);
  ABREAST_CHECK(write(ends[1], "x", 1) == 1 && fcntl(ends[1], F_SETFD, FD_CLOEXEC) == 0);
  ABREAST_CHECK(flock(open("data", O_RDONLY | O_CLOEXEC), LOCK_EX) == 0);
  const rlimit limit = {50, 60};
  umask(027);
  ABREAST_CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
  go_on_with("then_descriptors");
}

void then_descriptors() {
  std::array<char, 8> text{};
  ABREAST_CHECK(read(3, text.data(), text.size()) == 4 && text.data() == "cdef"sv);
  ABREAST_CHECK(read(4, text.data(), text.size()) == 1 && read(4, text.data(), 1) == 0);
  for (int fd = 5; fd < 50; ++fd) ABREAST_CHECK(!is_open(fd));
  ABREAST_CHECK(flock(3, LOCK_EX | LOCK_NB) == 0 && fails(read(5, text.data(), 1), EBADF));
  ABREAST_CHECK(umask(0) == 027 && sysconf(_SC_OPEN_MAX) == 50);
}

void check_signals() {
  struct sigaction handled {};
  handled.sa_handler = [](int) { _exit(2); };
  handled.sa_flags = SA_RESTART;
  sigset_t blocked;
  sigemptyset(&blocked);
  for (const int number : {SIGUSR1, SIGUSR2}) sigaddset(&blocked, number);
  static std::array<char, 1 << 16> room;
  const stack_t stack{.ss_sp = room.data(), .ss_size = room.size()};
  ABREAST_CHECK(sigaction(SIGUSR1, &handled, nullptr) == 0 && signal(SIGHUP, SIG_IGN) != SIG_ERR);
  ABREAST_CHECK(sigprocmask(SIG_BLOCK, &blocked, nullptr) == 0 && kill(getpid(), SIGUSR1) == 0);
  ABREAST_CHECK(sigaltstack(&stack, nullptr) == 0 && std::fesetround(FE_UPWARD) == 0);
  sigevent event{.sigev_signo = SIGUSR2, .sigev_notify = SIGEV_SIGNAL};
  const itimerspec often = {{0, 1'000'000}, {0, 1'000'000}};
  timer_t timer{};
  ABREAST_CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 &&
                timer_settime(timer, 0, &often, nullptr) == 0);
  usleep(5000);
  alarm(1000);
  go_on_with("then_signals");
}

void then_signals() {
  struct sigaction action {};
  ABREAST_CHECK(sigaction(SIGUSR1, nullptr, &action) == 0 && action.sa_handler == SIG_DFL &&
                action.sa_flags == 0);
  ABREAST_CHECK(sigaction(SIGHUP, nullptr, &action) == 0 && action.sa_handler == SIG_IGN);
  usleep(5000);
  sigset_t waiting;
  ABREAST_CHECK(sigpending(&waiting) == 0 && sigismember(&waiting, SIGUSR1) == 1 &&
                sigismember(&waiting, SIGUSR2) == 0);
  stack_t stack{};
  ABREAST_CHECK(sigaltstack(nullptr, &stack) == 0 && stack.ss_flags == SS_DISABLE);
  ABREAST_CHECK(alarm(0) > 900 && std::fegetround() == FE_TONEAREST);
}

void check_from_a_handler() {
  signal(SIGUSR1, [](int) { go_on_with("nothing_more"); });
  raise(SIGUSR1);
  _exit(1);
}

// Each of the others is in another kind of wait, and the first thread is among them.
void check_threads() {
  closefrom(3);
  static std::array<int, 2> ends;
  static std::mutex mutex;
  ABREAST_CHECK(pipe(ends.data()) == 0);
  mutex.lock();
  const auto waits =
      std::to_array<void (*)()>({[] { mutex.lock(); }, [] { pause(); }, [] { sleep(1000); },
                                 [] {
                                   char byte = 0;
                                   if (read(ends[0], &byte, 1) == 1) _exit(3);
                                 },
                                 [] {
                                   pollfd wanted{ends[0], POLLIN};
                                   poll(&wanted, 1, -1);
                                 },
                                 [] {
                                   epoll_event event{EPOLLIN};
                                   const int epoll = epoll_create1(EPOLL_CLOEXEC);
                                   epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &event);
                                   epoll_wait(epoll, &event, 1, -1);
                                 },
                                 [] {
                                   sigset_t all;
                                   sigfillset(&all);
                                   pthread_sigmask(SIG_BLOCK, &all, nullptr);
                                   sigwaitinfo(&all, nullptr);
                                 },
                                 [] {
                                   for (static std::atomic<uint64_t> count;;) ++count;
                                 },
                                 [] {
                                   // Linux gives EAGAIN while another thread is in execve.
                                   auto nothing = [](void*) -> void* { return nullptr; };
                                   for (pthread_t thread{};;) {
                                     if (pthread_create(&thread, nullptr, nothing, nullptr) == 0)
                                       pthread_join(thread, nullptr);
                                   }
                                 }});
  for (auto* wait : waits) std::thread([wait] { wait(), _exit(4); }).detach();
  static std::atomic<bool> are_all_started;
  auto executing = [] {
    do usleep(20'000);
    while (!are_all_started);
    go_on_with("then_threads", {std::to_string(getpid())});
  };
  std::thread rival(executing);
  std::thread other(executing);
  are_all_started = true;
  other.join();
}

void then_threads() {
  ABREAST_CHECK(std::to_string(getpid()) == given.at(3) && gettid() == getpid());
  char byte = 0;
  ABREAST_CHECK(write(4, "x", 1) == 1 && usleep(20'000) == 0 && read(3, &byte, 1) == 1);
  std::thread([] { ABREAST_CHECK(gettid() != getpid()); }).join();
}

// More in all than a guest may have, so none of it can have stayed.
void check_memory() {
  constexpr size_t kBytes = 32 << 20;
  constexpr int kRounds = 40;
  static std::array<volatile char, 1 << 20> zeros;
  static volatile int seven = 7;
  const int round = given.size() > 3 ? std::stoi(given[3]) : 0;
  ABREAST_CHECK(seven == 7 && std::ranges::count(zeros, 0) == std::ssize(zeros));
  seven = 8;
  for (volatile char& each : zeros) each = 1;
  auto* grown = static_cast<char*>(sbrk(2 * kPage)) + kPage;
  ABREAST_CHECK(std::exchange(grown[kPage - 1], 1) == 0);
  void* large = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ABREAST_CHECK(large != MAP_FAILED);
  std::memset(large, 1, kBytes);

  const int fd = open("counter", O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  int counted = -1;
  ABREAST_CHECK(ftruncate(fd, kPage) == 0 && read(fd, &counted, sizeof counted) > 0);
  ABREAST_CHECK(counted == round);
  ++*static_cast<int*>(mmap(nullptr, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
  if (round < kRounds) go_on_with("memory", {std::to_string(round + 1)});
}

void check_protections() { go_on_with("then_protections"); }

void then_protections() {
  auto can_write = [](const void* address) {
    const int zero = open("/dev/zero", O_RDONLY);
    return syscall(SYS_read, zero, address, 1) == 1;
  };
  alignas(kPage) static std::array<char, kPage> data;
  ABREAST_CHECK(!can_write("constant") && !can_write(reinterpret_cast<void*>(nothing_more)));
  ABREAST_CHECK(!can_write(reinterpret_cast<void*>(3 << 20)) && can_write(data.data()));
  ABREAST_CHECK(fails(mprotect(reinterpret_cast<void*>(3 << 20), kPage, PROT_READ), ENOMEM));
  ABREAST_CHECK(mprotect(data.data(), kPage, PROT_READ) == 0 && !can_write(data.data()));

  pthread_attr_t attributes;
  void* lowest = nullptr;
  size_t bytes = 0;
  ABREAST_CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0 &&
                pthread_attr_getstack(&attributes, &lowest, &bytes) == 0);
  const auto height = reinterpret_cast<uintptr_t>(&bytes) - reinterpret_cast<uintptr_t>(lowest);
  ABREAST_CHECK(bytes > 7 << 20 && bytes <= 8 << 20 && height < bytes && height > 7 << 20);

  // As the loader does for a library that needs it.
  constexpr uint8_t kReturn = 0xc3;
  std::array<volatile uint8_t, 3 * kPage> code{kReturn};
  const auto above = reinterpret_cast<uintptr_t>(&code.back()) / kPage * kPage;
  ABREAST_CHECK(mprotect(reinterpret_cast<void*>(above), kPage,
                         PROT_READ | PROT_WRITE | PROT_EXEC | PROT_GROWSDOWN) == 0);
  reinterpret_cast<void (*)()>(const_cast<uint8_t*>(code.data()))();
}

void check_by_descriptor() {
  const std::string program = contents_of(copy());
  const int memory = memfd_create("program", MFD_CLOEXEC);
  ABREAST_CHECK(write(memory, program.data(), program.size()) == std::ssize(program));
  Words arguments = {"name", "then_by_descriptor", copy()};
  fexecve(memory, pointers_to(arguments).data(), environ);
  _exit(1);
}

void then_by_descriptor() {
  ABREAST_CHECK(text_of(AT_EXECFN).starts_with("/dev/fd/"));
  Words arguments = {"name", "then_by_its_link", copy()};
  fexecve(open(copy().c_str(), O_PATH | O_CLOEXEC), pointers_to(arguments).data(), environ);
  _exit(1);
}

void then_by_its_link() {
  execute("/proc/self/exe", {"name", "then_still_itself", copy()});
  _exit(1);
}

void then_still_itself() {
  ABREAST_CHECK(fs::read_symlink("/proc/self/exe") == fs::canonical(copy()));
}

void check_first_programs_link() {
  execute("/proc/self/exe", {"name", "then_still_itself", fs::read_symlink("/proc/self/exe")});
  _exit(1);
}

void check_cancelling() { go_on_with("then_cancelling"); }

// In a call that is trapped, and in one that has a short cut.
void then_cancelling() {
  static std::atomic<int> destroyed;
  struct Witness {
    ~Witness() { ++destroyed; }
  };
  for (auto* wait : {+[] { pause(); }, +[] { poll(nullptr, 0, -1); }}) {
    std::thread thread([wait] {
      const Witness witness;
      wait();
    });
    usleep(20'000);
    if (pthread_cancel(thread.native_handle()) != 0) _exit(5);
    thread.join();
  }
  ABREAST_CHECK(destroyed == 2);
}

void check_small_stack() { go_on_with("then_small_stack"); }

// The loader binds a function at its first call, on whatever stack that is made.
void then_small_stack() {
  constexpr size_t kStackBytes = 8 << 10;
  static std::array<char, 4 * kStackBytes> memory;
  static ucontext_t caller, coroutine;
  const std::span beneath = std::span(memory).first(memory.size() - kStackBytes);
  memory.fill(1);
  ABREAST_CHECK(getcontext(&coroutine) == 0);
  coroutine.uc_stack = {
      .ss_sp = beneath.data() + beneath.size(), .ss_flags = 0, .ss_size = kStackBytes};
  coroutine.uc_link = &caller;
  makecontext(
      &coroutine, +[] { srand48(1); }, 0);  // which nothing else calls
  ABREAST_CHECK(swapcontext(&caller, &coroutine) == 0);
  ABREAST_CHECK(std::ranges::all_of(beneath, [](char byte) { return byte == 1; }));
}

// The rest are only for a guest.

void check_short_cuts() { go_on_with("then_short_cuts"); }

void then_short_cuts() {
  Dl_info found{};
  ABREAST_CHECK(dladdr(dlsym(RTLD_DEFAULT, "epoll_wait"), &found) != 0);
  ABREAST_CHECK(std::string_view(found.dli_fname).ends_with("short-cuts.so"));
  ABREAST_CHECK(std::getenv("LD_PRELOAD") == std::string_view(found.dli_fname));
}

void ask_for_a_second_small_stack() {
  static std::array<std::array<char, 8 << 10>, 3> stacks;
  auto give = [](size_t index) {
    const stack_t stack = {stacks.at(index).data(), 0, stacks.at(index).size()};
    return sigaltstack(&stack, nullptr);
  };
  struct sigaction action {};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_ONSTACK;
  ABREAST_CHECK(sigaction(SIGUSR1, &action, nullptr) == 0);
  ABREAST_CHECK(give(0) == 0 && give(1) == 0 && raise(SIGUSR1) == 0 && give(1) == 0);
  ABREAST_CHECK(give(2) == -1 && errno == ENOMEM);
}

void show_environment() {
  execute("/usr/bin/env", {"env"}, {"GLIBC_TUNABLES=glibc.malloc.check=0", "LD_PRELOAD=libm.so.6"});
  _exit(1);
}

void ask_for_what_is_refused() {
  std::string program = contents_of(copy());
  ABREAST_CHECK(execute(made("short", program.substr(0, 2 * kPage))) == ENOEXEC);
  program[offsetof(Elf64_Ehdr, e_machine)] = EM_386;
  ABREAST_CHECK(execute(made("foreign", program)) == ENOEXEC);
  ABREAST_CHECK(execute(copy()) == ENOMEM);  // both have fixed addresses
}

}  // namespace
}  // namespace abreast

int main(int count, char** arguments) {
  using namespace abreast;
  ABREAST_CHECK(count >= 2);
  given.assign(arguments, arguments + count);
  return run_checks(count, arguments,
                    {{"nothing_more", nothing_more},
                     {"errors", check_errors},
                     {"words", check_words},
                     {"then_words", then_words},
                     {"scripts", check_scripts},
                     {"then_scripts", then_scripts},
                     {"descriptors", check_descriptors},
                     {"then_descriptors", then_descriptors},
                     {"signals", check_signals},
                     {"then_signals", then_signals},
                     {"from_a_handler", check_from_a_handler},
                     {"threads", check_threads},
                     {"then_threads", then_threads},
                     {"memory", check_memory},
                     {"protections", check_protections},
                     {"then_protections", then_protections},
                     {"by_descriptor", check_by_descriptor},
                     {"then_by_descriptor", then_by_descriptor},
                     {"then_by_its_link", then_by_its_link},
                     {"then_still_itself", then_still_itself},
                     {"first_programs_link", check_first_programs_link},
                     {"cancelling", check_cancelling},
                     {"then_cancelling", then_cancelling},
                     {"small_stack", check_small_stack},
                     {"then_small_stack", then_small_stack},
                     {"short_cuts", check_short_cuts},
                     {"then_short_cuts", then_short_cuts},
                     {"second_small_stack", ask_for_a_second_small_stack},
                     {"environment", show_environment},
                     {"refused", ask_for_what_is_refused}});
}
