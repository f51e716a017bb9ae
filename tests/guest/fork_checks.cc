// What Linux promises about processes. It runs on Linux, and as a guest with max_processes over 1.
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <string>
#include <thread>
#include <vector>

#include "checking.h"

namespace abreast {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;

template <typename Work>
pid_t start(Work work) {
  const pid_t child = fork();
  ABREAST_CHECK(child >= 0);
  if (child != 0) return child;
  work();
  _exit(0);
}

int status_of(pid_t child) {
  int status = -1;
  ABREAST_CHECK(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child);
  return status & ~WCOREFLAG;
}

template <typename Work>
void in_child(Work work) {
  ABREAST_CHECK(status_of(start(work)) == 0);
}

[[noreturn]] void sleep_for_ever() {
  while (true) pause();
}

// One process waits for a word from another.
class Cue {
 public:
  Cue() { ABREAST_CHECK(pipe(ends_.data()) == 0); }
  ~Cue() { close(ends_[0]), close(ends_[1]); }
  void give(int word = 0) const { ABREAST_CHECK(write(ends_[1], &word, sizeof word) > 0); }
  int take() const {
    int word = 0;
    ABREAST_CHECK(TEMP_FAILURE_RETRY(read(ends_[0], &word, sizeof word)) > 0);
    return word;
  }

 private:
  std::array<int, 2> ends_{};
};

template <typename T = char>
T* map(int flags, size_t bytes = kPage, int fd = -1, int protection = kReadWrite,
       off_t offset = 0) {
  void* memory = mmap(nullptr, bytes, protection, flags | (fd < 0 ? MAP_ANONYMOUS : 0), fd, offset);
  ABREAST_CHECK(memory != MAP_FAILED);
  return static_cast<T*>(memory);
}

int make_file(size_t bytes) {
  const int fd = memfd_create("checks", 0);
  ABREAST_CHECK(fd >= 0 && ftruncate(fd, static_cast<off_t>(bytes)) == 0);
  return fd;
}

sigset_t block(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  ABREAST_CHECK(sigprocmask(SIG_BLOCK, &set, nullptr) == 0);
  return set;
}

void check_copies() {
  static volatile int global = 1;
  static thread_local volatile int local = 2;
  volatile int on_stack = 3;
  std::vector<int> on_heap(100'000, 4);
  volatile char* guarded = map(MAP_PRIVATE, kPage, -1, PROT_READ);
  const pid_t parent = getpid();
  auto set_all = [&](int value) {
    global = value;
    local = value;
    on_stack = value;
    on_heap.back() = value;
  };
  const Cue changed;
  const pid_t child = start([&] {
    changed.take();
    ABREAST_CHECK(global == 1 && local == 2 && on_stack == 3 && on_heap.back() == 4);
    ABREAST_CHECK(getppid() == parent && getpid() != parent && gettid() == getpid());
    set_all(9);
    ABREAST_CHECK(mprotect(const_cast<char*>(guarded), kPage, kReadWrite) == 0);
    *guarded = 9;
    in_child([&] { ABREAST_CHECK(global == 9 && on_heap.back() == 9 && *guarded == 9); });
  });
  set_all(7);
  changed.give();
  ABREAST_CHECK(status_of(child) == 0);
  ABREAST_CHECK(global == 7 && local == 7 && on_stack == 7 && on_heap.back() == 7 && *guarded == 0);
  ABREAST_CHECK(status_of(start([&] { *guarded = 1; })) == SIGSEGV);
}

// Each child has the slot of the last.
void check_nothing_is_left_behind() {
  constexpr size_t kBytes = 64 * kPage;
  static std::array<char, kBytes> untouched;
  char* early = map(MAP_PRIVATE, kBytes);
  for (int round = 0; round < 200; ++round) {
    in_child([&] {
      for (char* memory :
           {untouched.data(), early, map(MAP_PRIVATE, kBytes), map(MAP_SHARED, kBytes)}) {
        ABREAST_CHECK(std::count(memory, memory + kBytes, 0) == kBytes);
        std::memset(memory, 1, kBytes);
      }
      ABREAST_CHECK(alarm(1) == 0 && signal(SIGUSR1, SIG_IGN) == SIG_DFL && dup2(0, 77) == 77);
    });
    if (round % 50 == 0) usleep(30'000);
  }
  in_child([] { ABREAST_CHECK(fails(close(77), EBADF) && usleep(1'100'000) == 0); });
}

// The runtime gives unused pages back after a second or two.
void check_memory_outlasts_others() {
  constexpr size_t kBytes = 256 * kPage;
  char* own = map(MAP_PRIVATE, kBytes);
  char* shared = map(MAP_SHARED, kBytes);
  std::memset(own, 5, kBytes);
  std::memset(shared, 6, kBytes);
  auto keep = [&] {
    usleep(3'000'000);
    ABREAST_CHECK(std::count(own, own + kBytes, 5) == kBytes);
    ABREAST_CHECK(std::count(shared, shared + kBytes, 6) == kBytes);
  };
  auto drop = [&] { ABREAST_CHECK(munmap(own, kBytes) == 0 && munmap(shared, kBytes) == 0); };
  in_child(drop);
  const pid_t keeper = start(keep);
  const pid_t dropper = start([&] { drop(), usleep(3'000'000); });
  drop();
  ABREAST_CHECK(status_of(keeper) == 0 && status_of(dropper) == 0);
}

void check_own_settings() {
  const mode_t mask = umask(027);
  ABREAST_CHECK(chdir("/usr") == 0);
  in_child([] {
    const rlimit few{8, 8};
    ABREAST_CHECK(umask(0) == 027 && access("bin", F_OK) == 0 && chdir("/") == 0);
    ABREAST_CHECK(setrlimit(RLIMIT_NOFILE, &few) == 0 && fails(dup2(0, 20), EBADF));
  });
  std::array<char, 16> folder{};
  ABREAST_CHECK(umask(mask) == 027 && getcwd(folder.data(), folder.size()) == std::string("/usr"));
  ABREAST_CHECK(dup2(0, 20) == 20 && close(20) == 0);
}

void check_waits() {
  ABREAST_CHECK(fails(wait(nullptr), ECHILD));
  const sigset_t children = block(SIGCHLD);
  const Cue may_end;
  const pid_t child = start([&] { may_end.take(), _exit(300); });
  siginfo_t details{};
  ABREAST_CHECK(waitpid(-1, nullptr, WNOHANG) == 0 &&
                fails(waitpid(child + 1, nullptr, 0), ECHILD));
  ABREAST_CHECK(waitid(P_ALL, 0, &details, WEXITED | WNOHANG) == 0 && details.si_pid == 0);
  ABREAST_CHECK(fails(waitid(P_ALL, 0, &details, WNOHANG), EINVAL));
  may_end.give();
  ABREAST_CHECK(sigwaitinfo(&children, &details) == SIGCHLD && details.si_pid == child);
  ABREAST_CHECK(details.si_code == CLD_EXITED && details.si_status == 44);
  ABREAST_CHECK(waitid(P_PID, child, &details, WEXITED | WNOWAIT) == 0 && details.si_status == 44);
  ABREAST_CHECK(kill(child, SIGKILL) == 0 && status_of(child) == W_EXITCODE(44, 0));
  ABREAST_CHECK(fails(kill(child, 0), ESRCH) && sigprocmask(SIG_UNBLOCK, &children, nullptr) == 0);

  signal(SIGCHLD, SIG_IGN);
  start([] { usleep(10'000); });
  ABREAST_CHECK(fails(wait(nullptr), ECHILD));
  signal(SIGCHLD, SIG_DFL);

  const pid_t sleeper = start(sleep_for_ever);
  const struct sigaction interrupting = {{[](int) {}}};
  const itimerval soon{.it_value = {.tv_usec = 10'000}};
  ABREAST_CHECK(sigaction(SIGALRM, &interrupting, nullptr) == 0);
  ABREAST_CHECK(setitimer(ITIMER_REAL, &soon, nullptr) == 0 && fails(wait(nullptr), EINTR));
  signal(SIGALRM, SIG_DFL);
  ABREAST_CHECK(kill(sleeper, SIGTERM) == 0 && status_of(sleeper) == SIGTERM);
}

[[gnu::noinline]] int recurse(int depth) {
  volatile std::array<char, 512> room{};
  return depth < 0 ? 0 : recurse(depth + 1) + *reinterpret_cast<volatile char*>(&room);
}

void check_crashes() {
  ABREAST_CHECK(status_of(start(abort)) == SIGABRT);
  ABREAST_CHECK(status_of(start([] { __builtin_trap(); })) == SIGILL);
  ABREAST_CHECK(status_of(start([] { _exit(recurse(0)); })) == SIGSEGV);
  ABREAST_CHECK(status_of(start([] { alarm(1), sleep_for_ever(); })) == SIGALRM);
}

void check_signals() {
  const sigset_t mine = block(SIGUSR1);
  const int signals = signalfd(-1, &mine, 0);
  ABREAST_CHECK(raise(SIGUSR1) == 0);
  const Cue is_waiting;
  const pid_t child = start([&] {
    sigset_t pending;
    ABREAST_CHECK(sigpending(&pending) == 0 && !sigismember(&pending, SIGUSR1));
    const int epoll = epoll_create1(0);
    epoll_event event{.events = EPOLLIN};
    ABREAST_CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, signals, &event) == 0);
    is_waiting.give();
    signalfd_siginfo got{};
    ABREAST_CHECK(epoll_wait(epoll, &event, 1, -1) == 1 && read(signals, &got, sizeof got) > 0);
    ABREAST_CHECK(std::cmp_equal(got.ssi_pid, getppid()) && got.ssi_int == 5);
  });
  is_waiting.take();
  ABREAST_CHECK(sigqueue(child, SIGUSR1, {.sival_int = 5}) == 0 && status_of(child) == 0);
  ABREAST_CHECK(sigwaitinfo(&mine, nullptr) == SIGUSR1 && close(signals) == 0);
  ABREAST_CHECK(sigprocmask(SIG_UNBLOCK, &mine, nullptr) == 0);

  const pid_t sleeper = start(sleep_for_ever);
  ABREAST_CHECK(fails(tgkill(getpid(), sleeper, SIGHUP), ESRCH));
  ABREAST_CHECK(tgkill(sleeper, sleeper, SIGHUP) == 0 && status_of(sleeper) == SIGHUP);

  const pid_t spinner = start([] {
    for (volatile bool spins = true; spins;) continue;
  });
  usleep(20'000);
  ABREAST_CHECK(kill(spinner, SIGKILL) == 0 && status_of(spinner) == SIGKILL);
}

void check_groups() {
  const pid_t leader = start(sleep_for_ever);
  const pid_t member = start(sleep_for_ever);
  const pid_t outsider = start(sleep_for_ever);
  ABREAST_CHECK(getpgid(leader) == getpgrp() && getsid(leader) == getsid(0));
  ABREAST_CHECK(fails(setpgid(member, leader), EPERM) && setpgid(leader, 0) == 0);
  ABREAST_CHECK(setpgid(member, leader) == 0 && getpgid(member) == leader);
  ABREAST_CHECK(killpg(leader, SIGINT) == 0);
  for (int left = 2; left > 0; --left) ABREAST_CHECK(waitpid(-leader, nullptr, 0) > 0);
  ABREAST_CHECK(fails(waitpid(-leader, nullptr, 0), ECHILD) && fails(killpg(leader, 0), ESRCH));
  ABREAST_CHECK(kill(outsider, SIGTERM) == 0 && status_of(outsider) == SIGTERM);
  in_child([] { ABREAST_CHECK(setpgid(0, 0) == 0 && fails(setsid(), EPERM)); });
  in_child([] {
    ABREAST_CHECK(setsid() == getpid() && getpgrp() == getpid() && fails(setpgid(0, 0), EPERM));
    ABREAST_CHECK(fails(setpgid(getppid(), 0), ESRCH));
    const pid_t sleeper = start(sleep_for_ever);
    signal(SIGQUIT, SIG_IGN);
    ABREAST_CHECK(kill(0, SIGQUIT) == 0 && status_of(sleeper) == SIGQUIT);
  });
}

void check_orphans() {
  const Cue has_asked;
  const Cue outcome;
  in_child([&] {
    const pid_t parent = getpid();
    start([&] {
      const sigset_t deaths = block(SIGUSR2);
      ABREAST_CHECK(prctl(PR_SET_PDEATHSIG, SIGUSR2) == 0);
      has_asked.give();
      outcome.give(sigwaitinfo(&deaths, nullptr) == SIGUSR2 && getppid() != parent ? 1 : 0);
    });
    has_asked.take();
  });
  ABREAST_CHECK(outcome.take() == 1 && fails(wait(nullptr), ECHILD));
}

void check_threads() {
  const Cue never;
  std::thread parents([&] { never.take(); });
  std::array<int, 2> ends{};
  ABREAST_CHECK(pipe(ends.data()) == 0);
  const pid_t child = start([&] {
    static pthread_mutex_t held = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&held);
    std::thread([] { pthread_mutex_lock(&held); }).detach();
    std::thread([] { Cue().take(); }).detach();
    std::thread([] { poll(nullptr, 0, -1); }).detach();
    std::thread([&] {
      while (write(ends[1], "x", 1) == 1) continue;
    }).detach();
    std::thread([] { usleep(20'000), _exit(3); }).detach();
    sleep_for_ever();
  });
  ABREAST_CHECK(close(ends[1]) == 0 && status_of(child) == W_EXITCODE(3, 0));
  // No thread of the child has kept the pipe open.
  for (std::array<char, kPage> room; read(ends[0], room.data(), room.size()) > 0;) continue;
  close(ends[0]);
  never.give();
  parents.join();
  std::thread([] { in_child([] { std::thread([] {}).join(); }); }).join();
}

void check_vfork() {
  static volatile int shared = 0;
  const int fd = dup(0);
  const pid_t child = vfork();  // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  if (child == 0) {
    usleep(10'000);  // NOLINT(clang-analyzer-unix.Vfork)
    shared = getpid();
    signal(SIGUSR1, SIG_IGN);
    _exit(close(fd));
  }
  ABREAST_CHECK(shared == child && close(fd) == 0 && signal(SIGUSR1, SIG_DFL) == SIG_DFL);
  ABREAST_CHECK(status_of(child) == 0);
}

bool has_empty_break() {
  const auto* added = static_cast<char*>(sbrk(1 << 20));
  return std::count(added, added + (1 << 20), 0) == 1 << 20;
}

void check_programs() {
  pid_t child = 0;
  std::array<char*, 1> none{};
  ABREAST_CHECK(posix_spawn(&child, "/no/such", nullptr, nullptr, none.data(), environ) == ENOENT);
  in_child([] { std::memset(sbrk(1 << 20), 1, 1 << 20); });
  std::array<const char*, 3> words{"fork_checks", "empty_break"};
  ABREAST_CHECK(posix_spawn(&child, "/proc/self/exe", nullptr, nullptr,
                            const_cast<char**>(words.data()), environ) == 0);
  ABREAST_CHECK(status_of(child) == 0);
  ABREAST_CHECK(chdir("/") == 0 && system("exit 5") == W_EXITCODE(5, 0));
  FILE* output = popen("for word in b c a; do echo $word; done | sort | tr -d '\\n'", "r");
  std::array<char, 8> text{};
  ABREAST_CHECK(fread(text.data(), 1, 7, output) == 3 && text.data() == std::string("abc"));
  ABREAST_CHECK(pclose(output) == 0);
  // That one is not position-independent, and forks in its turn.
  ABREAST_CHECK(
      system(
          "/usr/bin/python3 -S -c 'import os; os._exit(os.wait()[1] >> 8 if os.fork() else 6)'") ==
      W_EXITCODE(6, 0));

  // What it shared goes, and it can no longer be moved to another group.
  const int id = shmget(IPC_PRIVATE, 1, 0600);
  std::array<int, 2> ends{};
  ABREAST_CHECK(pipe2(ends.data(), O_CLOEXEC) == 0);
  child = start([&] { shmat(id, nullptr, 0), execl("/bin/sleep", "sleep", "9", nullptr); });
  ABREAST_CHECK(close(ends[1]) == 0 && read(ends[0], text.data(), 1) == 0 && usleep(100'000) == 0);
  shmid_ds status{};
  ABREAST_CHECK(shmctl(id, IPC_STAT, &status) == 0 && shmctl(id, IPC_RMID, nullptr) == 0);
  ABREAST_CHECK(status.shm_nattch == 0 && fails(setpgid(child, 0), EACCES));
  ABREAST_CHECK(kill(child, SIGTERM) == 0 && status_of(child) == SIGTERM);
}

void check_descriptors() {
  const int file = make_file(0);
  in_child([&] { ABREAST_CHECK(write(file, "abc", 3) == 3 && close(file) == 0); });
  ABREAST_CHECK(lseek(file, 0, SEEK_CUR) == 3 && close(file) == 0);

  // The epoll goes with a process that has closed what it watches.
  std::array<int, 2> ends{};
  ABREAST_CHECK(pipe(ends.data()) == 0);
  for (int round = 0; round < 3; ++round) {
    in_child([&] {
      epoll_event event{.events = EPOLLIN};
      ABREAST_CHECK(epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, ends[0], &event) == 0);
      close(ends[0]);
    });
  }
  ABREAST_CHECK(write(ends[1], "x", 1) == 1 && close(ends[0]) == 0 && close(ends[1]) == 0);

  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int dialler = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  in_child([&] { ABREAST_CHECK(bind(listener, name, length) == 0 && listen(listener, 1) == 0); });
  ABREAST_CHECK(getsockname(listener, name, &length) == 0);
  in_child([&] { ABREAST_CHECK(connect(dialler, name, length) == 0); });
  in_child([&] { ABREAST_CHECK(write(accept(listener, nullptr, nullptr), "y", 1) == 1); });
  char letter = 0;
  ABREAST_CHECK(read(dialler, &letter, 1) == 1 && letter == 'y' && read(dialler, &letter, 1) == 0);
  close(listener), close(dialler);
}

void check_shared_memory() {
  struct Shared {
    pthread_mutex_t mutex;
    sem_t done;
    int count;
  };
  auto* shared = map<Shared>(MAP_SHARED, 2 * kPage);
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  ABREAST_CHECK(pthread_mutex_init(&shared->mutex, &kind) == 0 &&
                sem_init(&shared->done, 1, 0) == 0);
  std::array<pid_t, 4> children{};
  for (pid_t& child : children) {
    child = start([&] {
      for (int left = 100; left > 0; --left) {
        ABREAST_CHECK(pthread_mutex_lock(&shared->mutex) == 0);
        const int before = shared->count;
        sched_yield();
        shared->count = before + 1;
        pthread_mutex_unlock(&shared->mutex);
      }
      sem_post(&shared->done);
    });
  }
  for (size_t left = children.size(); left > 0; --left) ABREAST_CHECK(sem_wait(&shared->done) == 0);
  ABREAST_CHECK(shared->count == 400);
  for (const pid_t child : children) ABREAST_CHECK(status_of(child) == 0);

  const pid_t holder = start([&] {
    pthread_mutex_lock(&shared->mutex);
    sem_post(&shared->done);
    usleep(10'000);
    raise(SIGKILL);
  });
  ABREAST_CHECK(sem_wait(&shared->done) == 0 && pthread_mutex_lock(&shared->mutex) == EOWNERDEAD);
  ABREAST_CHECK(status_of(holder) == SIGKILL && pthread_mutex_consistent(&shared->mutex) == 0);
  pthread_mutex_unlock(&shared->mutex);

  char* zeros = map(MAP_SHARED, kPage, open("/dev/zero", O_RDWR));
  in_child([&] { ++*zeros; });
  ABREAST_CHECK(*zeros == 1);

  volatile int& count = shared->count;
  ABREAST_CHECK(status_of(start([&] {
                  mprotect(shared, kPage, PROT_READ);
                  count = 1;
                })) == SIGSEGV);
  ABREAST_CHECK(status_of(start([&] {
                  munmap(shared, kPage);
                  count = 1;
                })) == SIGSEGV);
  ABREAST_CHECK(madvise(shared, kPage, MADV_DONTNEED) == 0 && count == 400);
  ABREAST_CHECK(munmap(shared, 2 * kPage) == 0 && fails(msync(shared, kPage, MS_ASYNC), ENOMEM));
}

// A wake in the child must not be spent on the parent's thread, which waits at the same address.
void check_private_futexes() {
  static sem_t own;
  ABREAST_CHECK(sem_init(&own, 0, 0) == 0);
  std::thread parents([] { sem_wait(&own); });
  usleep(10'000);
  in_child([] {
    ABREAST_CHECK(sem_init(&own, 0, 0) == 0);
    std::thread childs([] { sem_wait(&own); });
    usleep(10'000);
    sem_post(&own);
    childs.join();
  });
  sem_post(&own);
  parents.join();
}

void check_system_v() {
  const key_t key = 0x4ab0'0000 + getpid() % 0x10000;
  ABREAST_CHECK(fails(shmget(key, 100, 0600), ENOENT));
  const int id = shmget(key, 100, IPC_CREAT | IPC_EXCL | 0600);
  ABREAST_CHECK(id >= 0 && fails(shmget(key, 100, IPC_CREAT | IPC_EXCL | 0600), EEXIST));
  ABREAST_CHECK(fails(shmget(key, 101, 0600), EINVAL));
  in_child([&] { std::strcpy(static_cast<char*>(shmat(shmget(key, 0, 0), nullptr, 0)), "kept"); });
  auto* text = static_cast<char*>(shmat(id, nullptr, SHM_RDONLY));
  ABREAST_CHECK(std::string(text) == "kept" && fails(mprotect(text, kPage, kReadWrite), EACCES));
  auto users = [&] {
    shmid_ds status{};
    ABREAST_CHECK(shmctl(id, IPC_STAT, &status) == 0 && status.shm_segsz == 100);
    return status.shm_nattch;
  };
  in_child([&] { ABREAST_CHECK(users() == 2); });
  ABREAST_CHECK(shmctl(id, IPC_RMID, nullptr) == 0 && fails(shmget(key, 0, 0), ENOENT));
  ABREAST_CHECK(users() == 1 && text[0] == 'k' && shmdt(text) == 0 && fails(shmdt(text), EINVAL));
  ABREAST_CHECK(fails(shmctl(id, IPC_RMID, nullptr), EINVAL));
}

void check_mapped_files() {
  const int file = make_file(3 * kPage);
  ABREAST_CHECK(pwrite(file, "old", 3, kPage) == 3);
  const Cue childs_turn;
  const Cue parents_turn;
  char letter = 0;
  const pid_t child = start([&] {
    childs_turn.take();
    char* own = map(MAP_SHARED, kPage, file, kReadWrite, kPage);
    ABREAST_CHECK(std::string(own) == "odd" && pread(file, &letter, 1, 0) == 1 && letter == 'p');
    own[0] = 'a';
    ABREAST_CHECK(pwrite(file, "w", 1, 2 * kPage) == 1);
    parents_turn.give();
    childs_turn.take();
    own[3] = 's';
  });
  char* whole = map(MAP_SHARED, 3 * kPage, file);
  whole[0] = 'p';
  whole[kPage + 1] = 'd';
  childs_turn.give();
  parents_turn.take();
  ABREAST_CHECK(whole[kPage] == 'a' && whole[2 * kPage] == 'w' && munmap(whole, 3 * kPage) == 0);
  childs_turn.give();
  std::array<char, 5> text{};
  ABREAST_CHECK(status_of(child) == 0 && pread(file, text.data(), 4, kPage) == 4);
  ABREAST_CHECK(std::string(text.data()) == "adds");

  // A private mapping follows the file in each process, but for the pages that that has stored to.
  char* copy = map(MAP_PRIVATE, 3 * kPage, file);
  copy[0] = 'p';
  const pid_t follower = start([&] {
    copy[kPage] = 'c';
    parents_turn.give();
    childs_turn.take();
    ABREAST_CHECK(copy[0] == 'p' && copy[kPage] == 'c' && copy[2 * kPage] == 'n');
    ABREAST_CHECK(ftruncate(file, 0) == 0 && ftruncate(file, 3 * kPage) == 0);
    ABREAST_CHECK(pwrite(file, "t", 1, 0) == 1);
  });
  parents_turn.take();
  for (const off_t page : {0, 1, 2}) ABREAST_CHECK(pwrite(file, "n", 1, page * kPage) == 1);
  ABREAST_CHECK(copy[0] == 'p' && copy[kPage] == 'n');
  childs_turn.give();
  ABREAST_CHECK(status_of(follower) == 0 && copy[0] == 't' && copy[kPage] == 0);
  ABREAST_CHECK(munmap(copy, 3 * kPage) == 0 && close(file) == 0);
}

void check_locks() {
  const int file = make_file(0);
  auto lock = [&](int command, off_t byte, short type = F_WRLCK) {
    struct flock range {
      .l_type = type, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1
    };
    const int result = fcntl(file, command, &range);
    return command == F_GETLK && range.l_type != F_UNLCK ? range.l_pid : result;
  };
  ABREAST_CHECK(lock(F_SETLK, 0) == 0);
  in_child(
      [&] { ABREAST_CHECK(fails(lock(F_SETLK, 0), EAGAIN) && lock(F_GETLK, 0) == getppid()); });
  const Cue has_lock;
  const pid_t child = start([&] {
    ABREAST_CHECK(lock(F_SETLK, 1) == 0);
    has_lock.give();
    ABREAST_CHECK(lock(F_SETLKW, 0) == 0);
  });
  has_lock.take();
  usleep(200'000);
  ABREAST_CHECK(lock(F_GETLK, 1) == child && fails(lock(F_SETLKW, 1), EDEADLK));
  ABREAST_CHECK(lock(F_SETLK, 0, F_UNLCK) == 0 && status_of(child) == 0 && lock(F_SETLK, 1) == 0);
  // This kind is the open file's, which the two share.
  ABREAST_CHECK(flock(file, LOCK_EX) == 0);
  in_child([&] { ABREAST_CHECK(flock(file, LOCK_EX | LOCK_NB) == 0); });
  close(file);
}

long send_files(int socket, std::string text, const std::vector<int>& files) {
  const size_t bytes = files.size() * sizeof(int);
  std::vector<char> control(CMSG_SPACE(bytes));
  iovec vector{text.data(), text.size()};
  const msghdr message{nullptr, 0, &vector, 1, control.data(), control.size()};
  *CMSG_FIRSTHDR(&message) = {CMSG_LEN(bytes), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), files.data(), bytes);
  return sendmsg(socket, &message, 0);
}

struct Received {
  std::string text;
  std::vector<int> files;
  bool was_cut;
};

Received receive_files(int socket, size_t most_bytes, size_t most_files, int flags = 0) {
  std::string text(most_bytes, 0);
  std::vector<char> control(CMSG_LEN(most_files * sizeof(int)));
  iovec vector{text.data(), text.size()};
  msghdr message{nullptr, 0, &vector, 1, control.data(), control.size()};
  text.resize(recvmsg(socket, &message, flags));
  std::vector<int> files;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    files.resize((header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(files.data(), CMSG_DATA(header), files.size() * sizeof(int));
  }
  return {text, files, (message.msg_flags & MSG_CTRUNC) != 0};
}

void check_passed_files() {
  std::array<int, 2> pair{};
  ABREAST_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()) == 0);
  in_child([&] {
    const int file = make_file(0);
    ABREAST_CHECK(write(file, "abc", 3) == 3 && write(pair[1], "1", 1) == 1);
    ABREAST_CHECK(fails(send_files(pair[1], "?", {file, 99}), EBADF));
    ABREAST_CHECK(send_files(pair[1], "23", {file, file}) == 2);
    ABREAST_CHECK(send_files(pair[1], "45", {file, file}) == 2 && write(pair[1], "6", 1) == 1);
  });
  const Received peeked = receive_files(pair[0], 9, 4, MSG_PEEK);
  ABREAST_CHECK(peeked.text == "123" && peeked.files.size() == 2);
  const Received first = receive_files(pair[0], 9, 4, MSG_CMSG_CLOEXEC | MSG_WAITALL);
  ABREAST_CHECK(first.text == "123" && first.files.size() == 2 && !first.was_cut);
  ABREAST_CHECK(lseek(first.files[1], 0, SEEK_CUR) == 3 && fcntl(first.files[0], F_GETFD) == 1);
  const Received second = receive_files(pair[0], 1, 1);
  ABREAST_CHECK(second.text == "4" && second.files.size() == 1 && second.was_cut);
  const Received rest = receive_files(pair[0], 9, 4);
  ABREAST_CHECK(rest.text == "56" && rest.files.empty());

  // A file on its way stays open, until it is read past or its socket goes.
  for (const bool reads : {true, false}) {
    std::array<int, 2> ends{};
    char letter = 0;
    ABREAST_CHECK(pipe2(ends.data(), O_NONBLOCK) == 0 && send_files(pair[1], "x", {ends[1]}) == 1);
    ABREAST_CHECK(close(ends[1]) == 0 && fails(read(ends[0], &letter, 1), EAGAIN));
    ABREAST_CHECK(reads ? read(pair[0], &letter, 1) == 1 : close(pair[0]) == 0);
    ABREAST_CHECK(read(ends[0], &letter, 1) == 0 && close(ends[0]) == 0);
  }
  close(pair[1]);
}

void check_socket_signals() {
  std::array<int, 2> pair{};
  int on = 1;
  const sigset_t input = block(SIGIO);
  ABREAST_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()) == 0);
  ABREAST_CHECK(ioctl(pair[0], FIOASYNC, &on) == 0 && fcntl(pair[0], F_SETOWN, getpid()) == 0);
  ABREAST_CHECK((fcntl(pair[0], F_GETFL) & O_ASYNC) != 0 && fcntl(pair[0], F_GETOWN) == getpid());
  in_child([&] {
    ucred peer{};
    socklen_t length = sizeof peer;
    ABREAST_CHECK(getsockopt(pair[1], SOL_SOCKET, SO_PEERCRED, &peer, &length) == 0);
    ABREAST_CHECK(peer.pid == getppid() && write(pair[1], "x", 1) == 1);
  });
  ABREAST_CHECK(sigwaitinfo(&input, nullptr) == SIGIO && close(pair[0]) == 0 &&
                close(pair[1]) == 0);
}

// The rest are only for a guest.

int fill_the_table() {
  std::vector<pid_t> children;
  for (pid_t child = 0; (child = fork()) >= 0; children.push_back(child)) {
    if (child == 0) sleep_for_ever();
  }
  ABREAST_CHECK(errno == EAGAIN && kill(children.front(), SIGKILL) == 0);
  ABREAST_CHECK(status_of(children.front()) == SIGKILL);
  in_child([] {});
  std::printf("%zu children\n", children.size());
  return 0;
}

int outlast_a_bomb() {
  const pid_t bomb = start([] {
    setpgid(0, 0);
    while (true) fork() < 0 ? usleep(1000) : 0;
  });
  usleep(100'000);
  ABREAST_CHECK(fails(fork(), EAGAIN) && killpg(bomb, SIGKILL) == 0 && status_of(bomb) == SIGKILL);
  usleep(10'000);
  return fill_the_table();
}

int become_a_daemon(int parents_status) {
  if (fork() != 0) return parents_status;
  setsid();
  if (fork() != 0) return 0;
  usleep(100'000);
  ABREAST_CHECK(getppid() == 1);
  return 42;
}

int fork_too_much() {
  constexpr size_t kBytes = 100 << 20;
  char* large = map(MAP_PRIVATE, kBytes);
  std::memset(large, 1, kBytes);
  const pid_t child = start([&] {
    ABREAST_CHECK(std::count(large, large + kBytes, 1) == kBytes && fails(fork(), ENOMEM));
  });
  ABREAST_CHECK(status_of(child) == 0);
  for (int left = 3; left > 0; --left) in_child([] {});
  return 0;
}

int ask_for_what_is_refused() {
  const int file = make_file(4 * kPage);
  char* place = map(MAP_PRIVATE);
  char* shared = map(MAP_SHARED, kPage, file);
  auto mapping_fails = [](void* address, size_t bytes, int flags, int fd) {
    return mmap(address, bytes, kReadWrite, MAP_SHARED | flags, fd, 0) == MAP_FAILED;
  };
  ABREAST_CHECK(mapping_fails(nullptr, kPage, 0, file) &&
                mapping_fails(nullptr, 2 * kPage, 0, file));
  ABREAST_CHECK(mapping_fails(place, kPage, MAP_FIXED | MAP_ANONYMOUS, -1));
  ABREAST_CHECK(mapping_fails(place, kPage, MAP_FIXED, file));
  ABREAST_CHECK(mremap(shared, kPage, 2 * kPage, MREMAP_MAYMOVE) == MAP_FAILED);
  ABREAST_CHECK(madvise(map(MAP_PRIVATE), kPage, MADV_DONTFORK) == -1);
  ABREAST_CHECK(syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0) == -1);
  rlimit limit{};
  const pid_t child = start(sleep_for_ever);
  ABREAST_CHECK(kill(child, SIGSTOP) == -1 && prlimit(child, RLIMIT_AS, nullptr, &limit) == -1);
  ABREAST_CHECK(kill(child, SIGKILL) == 0 && status_of(child) == SIGKILL);
  ABREAST_CHECK(munmap(shared, kPage) == 0 && !mapping_fails(place, kPage, MAP_FIXED, file));
  ABREAST_CHECK(fork() == -1);
  return 0;
}

}  // namespace
}  // namespace abreast

int main(int count, char** arguments) {
  using namespace abreast;
  const std::string_view only = count > 1 ? arguments[1] : "";
  if (only == "empty_break") return has_empty_break() ? 0 : 1;
  if (only == "table") return fill_the_table(), std::fflush(stdout), 7;
  if (only == "bomb") return outlast_a_bomb(), std::fflush(stdout), 7;
  if (only == "daemon") return become_a_daemon(0);
  if (only == "failed daemon") return become_a_daemon(1);
  if (only == "too much") return fork_too_much();
  if (only == "refused") return ask_for_what_is_refused();
  return run_checks(count, arguments,
                    {{"copies", check_copies},
                     {"leftovers", check_nothing_is_left_behind},
                     {"scavenging", check_memory_outlasts_others},
                     {"settings", check_own_settings},
                     {"waits", check_waits},
                     {"crashes", check_crashes},
                     {"signals", check_signals},
                     {"groups", check_groups},
                     {"orphans", check_orphans},
                     {"threads", check_threads},
                     {"vfork", check_vfork},
                     {"programs", check_programs},
                     {"descriptors", check_descriptors},
                     {"shared_memory", check_shared_memory},
                     {"private_futexes", check_private_futexes},
                     {"system_v", check_system_v},
                     {"mapped_files", check_mapped_files},
                     {"locks", check_locks},
                     {"passed_files", check_passed_files},
                     {"socket_signals", check_socket_signals}});
}
