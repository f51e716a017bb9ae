// Draws from the processor in each way, and keeps what it drew. A request is one of:
//   draw    answers with the high bits of the time stamp counter, on which twins mostly agree
//   read F  answers with the first word of that file
//   last    answers as before
// With an argument it serves nobody, but calls act() once in each batch.
#include <arpa/inet.h>
#include <sys/mman.h>
#include <x86intrin.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <fstream>

#include "serving.h"

namespace {

constexpr uint64_t kMarked = 0xabcd'ef01'2345'0000;
constexpr int kFastBits = 32;  // of the counter, which take a second or two

std::array<uint64_t, 7> draw() {
  uint64_t narrow = kMarked, half = kMarked, seed = 0;
  register uint64_t wide asm("r9") = 0;
  asm volatile("1: rdrand %w0; jnc 1b; 2: rdrand %k1; jnc 2b" : "+r"(narrow), "+r"(half)::"cc");
  asm volatile("1: rdseed %0; jnc 1b; 2: rdrand %1; jnc 2b" : "=r"(seed), "=r"(wide)::"cc");
  const uint64_t whole = wide;
  ABREAST_CHECK(narrow >> 16 == kMarked >> 16 && half >> 32 == 0);
  unsigned processor = 0;
  const uint64_t ticks = __rdtsc(), later = __rdtscp(&processor);
  return {ticks, later, processor, narrow, half, seed, whole};
}

std::string first_word(const std::string& path) {
  std::string word;
  std::ifstream(path) >> word;
  return word;
}

void dial() {
  const sockaddr_in issuer{AF_INET, htons(8583), {inet_addr("198.19.0.1")}};
  const int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  ABREAST_CHECK(connect(fd, reinterpret_cast<const sockaddr*>(&issuer), sizeof issuer) != 0);
  std::printf("%s ", strerrorname_np(errno));
}

// For a fifth of a second or more, on any processor.
void compute() {
  uint64_t value = 3;
  for (int left = 400'000'000; left > 0; --left) asm volatile("imul %0, %0" : "+r"(value));
}

void act(const std::string& action) {
  if (action == "dial") return dial(), void(std::fflush(stdout));
  if (action == "compute") compute();
  if (action == "read") first_word("/etc/passwd");
  if (action == "map")
    ABREAST_CHECK(mmap(nullptr, 1, PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
  for (int left = action == "flood" ? 100 : 0; left > 0; --left) draw();
  while (action == "spin") asm volatile("");
  for (const uint64_t value : draw()) std::printf("%lx ", value);
  std::fflush(stdout);
}

}  // namespace

int main(int count, char** arguments) {
  if (count > 1) {
    for (;; act(arguments[1])) usleep(1000);
  }
  std::string last;
  for (const int listener = abreast::listen_on_port_7000();;) {
    abreast::answer_lines(accept(listener, nullptr, nullptr), [&](const std::string& line) {
      if (line == "draw\n") last = std::to_string(draw()[0] >> kFastBits);
      if (line.starts_with("read ")) last = first_word(line.substr(5, line.size() - 6));
      return last + "\n";
    });
  }
}
