// Reserves far more addresses than there is memory, in each way that real servers do. It passes on
// Linux, and must under the runtime.
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "base/check.h"

namespace {

constexpr size_t kPage = 4096;
constexpr size_t kMib = size_t{1} << 20;
constexpr size_t kGib = size_t{1} << 30;
constexpr size_t kTib = size_t{1} << 40;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

char* map(size_t bytes, int protection, int flags = 0, void* at = nullptr) {
  void* address = mmap(at, bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
  ABREAST_CHECK(address != MAP_FAILED);
  return static_cast<char*>(address);
}

// As a database's buffer pool and a JVM's heap do: reserve, commit a part, and give it up again.
void check_commits() {
  char* pool = map(8 * kTib, PROT_NONE);
  for (char* part : {pool, pool + 5 * kTib, pool + 8 * kTib - kMib}) {
    ABREAST_CHECK(mprotect(part, kMib, kReadWrite) == 0);
    std::memset(part, 'x', kMib);
    map(kMib, PROT_NONE, MAP_FIXED | MAP_NORESERVE, part);
    ABREAST_CHECK(map(kMib, kReadWrite, MAP_FIXED, part)[kMib - 1] == 0);
  }
  ABREAST_CHECK(munmap(pool, 8 * kTib) == 0);
  ABREAST_CHECK(mprotect(pool, kPage, PROT_NONE) == -1 && errno == ENOMEM);
}

// As WebAssembly does, over and over.
void check_guarded_memories() {
  for (int round = 0; round < 3; ++round) {
    std::vector<char*> memories(1000);
    for (char*& memory : memories) {
      memory = map(10 * kGib, PROT_NONE, MAP_NORESERVE);
      ABREAST_CHECK(mprotect(memory + 2 * kGib, 4 * kGib, kReadWrite) == 0);
      ABREAST_CHECK(memory[3 * kGib]++ == 0);
    }
    for (char* memory : memories) ABREAST_CHECK(munmap(memory, 10 * kGib) == 0);
  }
}

// As a sanitizer's shadow and a sparse table do.
void check_sparse() {
  char* table = map(kTib, kReadWrite, MAP_NORESERVE);
  map(kPage, PROT_READ, 0, table + kTib);  // so that it has to move
  for (size_t at = 0; at < kTib; at += kGib) table[at] = 1;
  table = static_cast<char*>(mremap(table, kTib, 2 * kTib, MREMAP_MAYMOVE));
  ABREAST_CHECK(table != MAP_FAILED);
  for (size_t at = 0; at < 2 * kTib; at += kGib) ABREAST_CHECK(table[at] == (at < kTib ? 1 : 0));
  ABREAST_CHECK(madvise(table, 2 * kTib, MADV_DONTNEED) == 0 && table[kGib] == 0);
  ABREAST_CHECK(munmap(table, 2 * kTib) == 0);
}

// As Go's allocator does: each new arena is asked for at the end of the last.
void check_arenas() {
  constexpr size_t kArena = 64 * kGib;
  char* end = map(4 * kArena, PROT_NONE);
  ABREAST_CHECK(munmap(end, 4 * kArena) == 0);
  end += kArena;
  for (int arena = 0; arena < 3; ++arena, end += kArena) {
    ABREAST_CHECK(map(kArena, PROT_NONE, 0, end) == end);
    *map(kMib, kReadWrite, MAP_FIXED, end) = 1;
  }
}

void check_large_stacks() {
  static pthread_barrier_t all_started;
  std::vector<pthread_t> threads(200);
  pthread_barrier_init(&all_started, nullptr, threads.size());
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kGib / 2);
  auto wait = [](void*) -> void* {
    pthread_barrier_wait(&all_started);
    return nullptr;
  };
  for (pthread_t& thread : threads) {
    ABREAST_CHECK(pthread_create(&thread, &attributes, wait, nullptr) == 0);
  }
  for (pthread_t thread : threads) pthread_join(thread, nullptr);
}

// Linux puts nothing in a gap of an arena unless the program maps something, so any call may be
// made on one. Meanwhile files grow and threads start, for which the runtime needs memory.
void check_calls_on_gaps() {
  constexpr size_t kPages = 16384;
  constexpr size_t kStackBytes = 256 << 10;
  constexpr size_t kThreads = 40;
  char* stacks = map(kThreads * kStackBytes, kReadWrite);
  std::vector<pthread_t> threads(kThreads);
  std::string text(kThreads * 5 * kPage, 'f');
  std::string seen = text;
  static pthread_barrier_t finished;
  pthread_barrier_init(&finished, nullptr, kThreads + 1);
  const int file = memfd_create("kept", 0);
  char* arena = map(kPages * kPage, kReadWrite);
  std::mt19937 random(1);
  for (size_t round = 0; round < kThreads; ++round) {
    ABREAST_CHECK(munmap(arena, kPages * kPage) == 0);
    ABREAST_CHECK(write(file, text.data(), 5 * kPage) == 5 * kPage);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstack(&attributes, stacks + round * kStackBytes, kStackBytes);
    auto wait = [](void*) -> void* { return pthread_barrier_wait(&finished), nullptr; };
    ABREAST_CHECK(pthread_create(&threads[round], &attributes, wait, nullptr) == 0);
    sched_yield();
    for (int call = 0; call < 50; ++call) {
      const size_t first = random() % (size_t{2} << random() % 14);
      const size_t bytes = (1 + random() % std::min<size_t>(kPages - first, 64)) * kPage;
      char* at = arena + first * kPage;
      const auto choice = random() % 5;
      if (choice == 0) ABREAST_CHECK(munmap(at, bytes) == 0);
      if (choice == 1) std::memset(map(bytes, kReadWrite, MAP_FIXED, at), 'x', bytes);
      if (choice == 2) madvise(at, bytes, MADV_DONTNEED);
      if (choice == 3) mprotect(at, bytes, PROT_NONE);
      if (choice == 4) mremap(at, bytes, kPage, 0);
    }
  }
  pthread_barrier_wait(&finished);
  for (pthread_t thread : threads) pthread_join(thread, nullptr);
  ABREAST_CHECK(pread(file, seen.data(), seen.size(), 0) == std::ssize(seen) && seen == text);
  ABREAST_CHECK(madvise(arena, kPages * kPage, MADV_DONTNEED) == -1 && errno == ENOMEM);
}

// A sparse file takes addresses that the server has had, and gives them back.
void check_addresses_shared_with_files() {
  const int file = memfd_create("sparse", 0);
  for (int round = 0; round < 2; ++round) {
    char* all = map(15 * kTib, kReadWrite, MAP_NORESERVE);
    for (size_t at = 0; at < 15 * kTib; at += 64 * kGib) ABREAST_CHECK(all[at]++ == 0);
    ABREAST_CHECK(munmap(all, 15 * kTib) == 0 && ftruncate(file, 4 * kTib) == 0);
    for (size_t at = 0; at < 4 * kTib; at += 64 * kGib)
      ABREAST_CHECK(pwrite(file, "f", 1, at) == 1);
    ABREAST_CHECK(munmap(all, 15 * kTib) == 0);
    for (size_t at = 0; at < 4 * kTib; at += 64 * kGib) {
      std::string letters = "??";
      ABREAST_CHECK(pread(file, letters.data(), 2, at) == 2 && letters == std::string("f\0", 2));
    }
    ABREAST_CHECK(ftruncate(file, 0) == 0);
  }
}

// A thread that sees one word cleared sees all of them so.
template <typename Clear>
void check_clearing_at_one_stroke(size_t bytes, Clear clear, int rounds = 20) {
  char* memory = map(bytes, kReadWrite);
  const volatile char* seen = memory;
  for (int round = 0; round < rounds; ++round) {
    std::memset(memory, 1, bytes);
    std::atomic<bool> watches = false;
    std::thread watcher([&] {
      watches = true;
      for (int looks = 1; seen[0] != 0; ++looks) {
        if (looks % 1'000'000 == 0) sched_yield();
      }
      ABREAST_CHECK(seen[bytes - 1] == 0);
    });
    while (!watches) sched_yield();
    clear(memory, bytes);
    watcher.join();
  }
}

// Unless it is told to grant everything, Linux refuses to promise more than there is.
void ask_for_too_much() {
  constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS;
  ABREAST_CHECK(mmap(nullptr, 8 * kTib, kReadWrite, kFlags, -1, 0) == MAP_FAILED);
  ABREAST_CHECK(mremap(map(kPage, kReadWrite), kPage, 8 * kTib, MREMAP_MAYMOVE) == MAP_FAILED);
  ABREAST_CHECK(mprotect(map(8 * kTib, PROT_NONE), 8 * kTib, kReadWrite) == -1 && errno == ENOMEM);
  ABREAST_CHECK(mmap(nullptr, 120 * kTib, PROT_NONE, kFlags, -1, 0) == MAP_FAILED);
}

}  // namespace

int main(int count, char**) {
  if (count > 1) {
    ask_for_too_much();
    return 0;
  }
  check_calls_on_gaps();
  check_addresses_shared_with_files();
  check_clearing_at_one_stroke(kPage,
                               [](char* at, size_t bytes) { madvise(at, bytes, MADV_DONTNEED); });
  check_clearing_at_one_stroke(
      kMib, [](char* at, size_t bytes) { map(bytes, kReadWrite, MAP_FIXED, at); });
  // So large a call pauses.
  check_clearing_at_one_stroke(
      80 * kMib, [](char* at, size_t bytes) { map(bytes, kReadWrite, MAP_FIXED, at); }, 2);
  check_commits();
  check_guarded_memories();
  check_sparse();
  check_arenas();
  check_large_stacks();
  std::puts("all is well");
}
