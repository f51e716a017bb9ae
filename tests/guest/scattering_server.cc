// A guest that stores all over a table, in rounds a millisecond apart, and checks what it finds.
// Its argument says what else goes on meanwhile.
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <random>
#include <string_view>
#include <thread>

#include "base/check.h"

namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kTableBytes = 16 << 20;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

// Of an odd size, so that stores straddle lines and pages.
struct [[gnu::packed]] Record {
  uint32_t count;
  uint64_t sum;
  uint8_t last;
  char text[70];
};
constexpr size_t kRecords = kTableBytes / sizeof(Record);

// Short stores side by side, the second of which is also reached by a jump.
extern "C" void add_to_record(Record* record, uint64_t amount);
extern "C" void add_without_counting(Record* record, uint64_t amount);
asm(R"(
  .pushsection .text
add_to_record:
  incl (%rdi)
add_without_counting:
  add %rsi, 4(%rdi)
  mov %sil, 12(%rdi)
  ret
  .byte 0xcc, 0xcc, 0xcc, 0xcc
  .popsection
)");

Record* map_table() {
  return static_cast<Record*>(
      mmap(nullptr, kTableBytes, kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

class Scatterer {
 public:
  void run_round() {
    const std::string text(33 + random_() % 37, static_cast<char>(random_()));
    for (int left = 500; left > 0; --left) {
      const uint64_t amount = random_();
      Record& record = table_[amount % kRecords];
      (left % 4 == 0 ? add_without_counting : add_to_record)(&record, amount);
      std::memcpy(record.text, text.data(), text.size());
      sum_ += amount;
    }
    if (++rounds_ % 256 != 0) return;
    uint64_t sum = 0;
    for (size_t index = 0; index < kRecords; ++index) sum += table_[index].sum;
    ABREAST_CHECK(sum == sum_);
  }

  void* any_page() {
    return reinterpret_cast<char*>(table_) + random_() % kTableBytes / kPageBytes * kPageBytes;
  }

 private:
  Record* table_ = static_cast<Record*>(std::memset(map_table(), 0, kTableBytes));
  std::mt19937_64 random_;
  uint64_t sum_ = 0;
  uint64_t rounds_ = 0;
};

void* volatile protected_page = nullptr;

void on_fault(int, siginfo_t* details, void* context) {
  const greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  ABREAST_CHECK(details->si_addr == protected_page && registers[REG_RSI] == 0);
  ABREAST_CHECK(registers[REG_RIP] == reinterpret_cast<greg_t>(add_to_record));
  mprotect(protected_page, kPageBytes, kReadWrite);
  protected_page = nullptr;
}

void store_to_protected(void* page) {
  struct sigaction action {};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSEGV, &action, nullptr);
  protected_page = page;
  mprotect(page, kPageBytes, PROT_READ);
  usleep(1000);  // so that the protection may come to a twin in a checkpoint
  add_to_record(static_cast<Record*>(page), 0);
  ABREAST_CHECK(protected_page == nullptr);
}

// The runtime steps singly over a store that needs one page by way of two mappings.
void store_across_seam() {
  static char* const ring = [] {
    const int fd = memfd_create("ring", 0);
    ABREAST_CHECK(ftruncate(fd, kPageBytes) == 0);
    auto* room = reinterpret_cast<char*>(map_table());
    for (char* half : {room, room + kPageBytes})
      ABREAST_CHECK(mmap(half, kPageBytes, kReadWrite, MAP_SHARED | MAP_FIXED, fd, 0) == half);
    return room;
  }();
  static uint64_t sum = 0;
  constexpr uint64_t kAmount = 0x0101'0101'0101'0101;
  add_without_counting(reinterpret_cast<Record*>(ring + kPageBytes - 8), kAmount);
  sum += kAmount;
  ABREAST_CHECK(*reinterpret_cast<volatile uint32_t*>(ring) == sum >> 32);
}

void store_to_fresh_memory() {
  Record* fresh = map_table();
  for (size_t index = 0; index < kRecords; index += kRecords / 50) {
    add_to_record(&fresh[index], 7);
    ABREAST_CHECK(fresh[index].sum == 7);
  }
  munmap(fresh, kTableBytes);
}

// Each page is first mapped by a load. Later it is written by a store that is never patched.
void load_and_then_store() {
  static thread_local Record* last = nullptr;
  Record* fresh = map_table();
  for (size_t at = 0; at < kTableBytes; at += kTableBytes / 128)
    ABREAST_CHECK(reinterpret_cast<volatile char*>(fresh)[at] == 0);
  usleep(2000);
  for (size_t at = 0; at < kTableBytes; at += kTableBytes / 128)
    __atomic_add_fetch(reinterpret_cast<char*>(fresh) + at, 1, __ATOMIC_RELAXED);
  if (last != nullptr) munmap(last, kTableBytes);
  last = fresh;
}

// One store, over and over, from an odd address. A page is taken up again after a batch has ended.
void fill_pages() {
  static thread_local auto* const table = reinterpret_cast<char*>(map_table());
  static thread_local uint64_t count = 0;
  for (int left = 50'000; left > 0; --left, ++count) {
    char* next = table + 3 + count * 8 % (kTableBytes - kPageBytes);
    asm volatile("mov %1, (%0); nopl 0x4030(%%rax)" : : "D"(next), "S"(count) : "memory");
  }
}

[[noreturn]] void scatter(std::string_view mode) {
  for (Scatterer scatterer;;) {
    scatterer.run_round();
    if (mode == "protecting") store_to_protected(scatterer.any_page());
    if (mode == "aliasing") store_across_seam();
    if (mode == "freeing") store_to_fresh_memory();
    if (mode == "loading") load_and_then_store();
    if (mode == "filling") fill_pages();
    if (mode != "spinning") usleep(1000);
  }
}

}  // namespace

int main(int, char** arguments) {
  const std::string_view mode = arguments[1];
  usleep(1000);
  if (mode != "plain" && mode != "protecting" && mode != "aliasing")
    std::thread(scatter, mode).detach();
  scatter(mode);
}
