// A guest that writes pages in three spells, a minute apart, and says when each is over.
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <initializer_list>

namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kFewPages = 2000;
constexpr size_t kAllPages = 140'000;  // whose two faults each are more than the fault log holds

void rest(const char* after) {
  std::fputs(after, stderr);
  sleep(60);
}

}  // namespace

int main() {
  auto* block = static_cast<volatile uint8_t*>(mmap(
      nullptr, kAllPages * kPageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  rest("mapped\n");
  for (size_t page = 0; page < kFewPages; page += 2) block[page * kPageBytes] = 1;
  rest("wrote some\n");
  for (size_t page = kAllPages; page-- > 0;)
    block[page * kPageBytes] = block[page * kPageBytes] + 1;
  rest("wrote all\n");
  for (size_t page : {0, 1}) block[page * kPageBytes] = 7;
  mprotect(const_cast<uint8_t*>(block), kPageBytes, PROT_NONE);
  rest("hid one\n");
}
