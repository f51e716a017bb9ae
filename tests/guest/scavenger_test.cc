// The scavenger alone, on a real image. In a whole guest the depth of its stack can't be chosen.
#include "guest/core/scavenger.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>

#include "guest/core/cores.h"
#include "guest/core/heap.h"
#include "guest/core/timer.h"
#include "guest/core/tracking.h"
#include "guest/core/window.h"

namespace {
int holes_to_fill = 0;  // as the host does by reading them
}

extern "C" long abreast_system_call(long a, long b, long c, long d, long e, long f, long number) {
  // Which of the scavenger's calls goes deepest is the compiler's choice. This is the bad one.
  constexpr size_t kDeeperBytes = 256;
  if (number == SYS_fallocate) *static_cast<volatile char*>(alloca(kDeeperBytes)) = 0;
  const volatile long result = syscall(number, a, b, c, d, e, f);
  if (number == SYS_fallocate && holes_to_fill-- > 0) {
    memset(reinterpret_cast<void*>(abreast::guest::kWindowAddress + c), 0, d);
  }
  return result;
}

namespace abreast::guest {

// The rest of the runtime: one core, and an image that is all window, and all in use.
void note_look_at_files(long) {}
int64_t now_ns() { return 0; }
int64_t after(int64_t ns) { return ns; }
void* heap::allocate(size_t bytes) { return operator new(bytes); }
void heap::release(void* block, size_t) { operator delete(block); }
void Timer::set(int64_t, int64_t) {}
bool release_page_table(uintptr_t) { return false; }
void cores::stop_others() {}
void cores::note_released_page_table(uintptr_t) {}
bool window::is_unused(uintptr_t) { return false; }
uint64_t window::offset_of(uintptr_t address) { return address - kWindowAddress; }

uintptr_t window::next_existing(uintptr_t address, uintptr_t end) {
  const off_t offset = lseek(kImageFd, static_cast<off_t>(offset_of(address)), SEEK_DATA);
  return offset < 0 ? end : std::min(kWindowAddress + offset, end);
}

size_t window::resident_bytes() {
  struct stat image {};
  fstat(kImageFd, &image);
  return image.st_blocks * S_BLKSIZE;
}

namespace {

constexpr size_t kStackBytes = 16 * kPageBytes;
constexpr size_t kFrameAlignment = 16;

void* map_at(uintptr_t address, size_t bytes, int flags, int file = -1) {
  return mmap(reinterpret_cast<void*>(address), bytes, PROT_READ | PROT_WRITE,
              flags | MAP_FIXED_NOREPLACE, file, 0);
}

void* map_image(size_t bytes) {
  dup2(memfd_create("image", 0), kImageFd);
  if (ftruncate(kImageFd, static_cast<off_t>(bytes)) != 0) _exit(1);
  map_at(kMachineAddress, sizeof(Machine), MAP_PRIVATE | MAP_ANONYMOUS);
  map_at(kControlAddress, sizeof(Control), MAP_PRIVATE | MAP_ANONYMOUS);
  return map_at(kWindowAddress, bytes, MAP_SHARED, kImageFd);
}

[[noreturn]] void scavenge_own_stack_at_every_depth() {
  void* stack = map_image(kStackBytes);
  for (size_t depth = 0; depth < kPageBytes; depth += kFrameAlignment) {
    memset(stack, 0, kStackBytes);
    scavenger::add(kWindowAddress, kStackBytes);
    ucontext_t test;
    ucontext_t call;
    getcontext(&call);
    call.uc_stack = {.ss_sp = stack, .ss_size = kStackBytes - depth};
    call.uc_link = &test;
    makecontext(
        &call, [] { scavenger::hurry(kStackBytes); }, 0);
    swapcontext(&test, &call);
    if (window::resident_bytes() > kStackBytes / 4) _exit(2);
  }
  _exit(0);
}

TEST(Scavenger, FreesAStackThatWasUsedBeforeButForThePartThatItRunsOn) {
  EXPECT_EXIT(scavenge_own_stack_at_every_depth(), testing::ExitedWithCode(0), "");
}

// Eight pages are in use, and four are garbage. Exits with 0 if the image comes within the limit.
[[noreturn]] void reclaim_while_a_hole_is_filled(size_t limit_pages) {
  constexpr size_t kBytes = 12 * kPageBytes;
  void* image = memset(map_image(kBytes), 0, kBytes);
  memset(image, 'x', 8 * kPageBytes);
  scavenger::add(kWindowAddress, kBytes);
  holes_to_fill = 1;
  const auto excess_bytes = [&] {
    const size_t resident = window::resident_bytes();
    return resident - std::min(resident, limit_pages * kPageBytes);
  };
  if (!scavenger::reclaim(excess_bytes)) _exit(2);
  _exit(excess_bytes() == 0 ? 0 : 3);
}

TEST(Scavenger, APageThatIsFreedTwiceMakesRoomOnce) {
  EXPECT_EXIT(reclaim_while_a_hole_is_filled(8), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(reclaim_while_a_hole_is_filled(6), testing::ExitedWithCode(2), "");
}

}  // namespace
}  // namespace abreast::guest
