// Threads keep values in the widest registers that the machine has, through calls and preemptions.
// Like a program that was built for its processor, it doesn't ask CPUID. It says which it used.
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <thread>

#include "base/check.h"

namespace {

struct Registers {
  std::array<std::array<uint64_t, 8>, 32> vectors;
  std::array<uint64_t, 8> masks;

  bool operator==(const Registers&) const = default;
};

// Gives the others a turn, and then spins until they too have, which on one core takes preemption.
#define AWAIT_OTHERS                                      \
  "mov %[yield], %%eax\n syscall\n lock decl (%[left])\n" \
  "1: cmpl $0, (%[left])\n jg 1b\n"
#define OPERANDS                                                                      \
  : : [in] "r"(&in), [out] "r"(&out), [left] "r"(&left), [yield] "i"(SYS_sched_yield) \
  : "rax", "rcx", "r11", "memory"
#define FOR_8(step) ".irp n, 0, 1, 2, 3, 4, 5, 6, 7\n" step "\n.endr\n"
#define FOR_16(step) FOR_8(step) ".irp n, 8, 9, 10, 11, 12, 13, 14, 15\n" step "\n.endr\n"
#define FOR_32(step) \
  FOR_16(step)       \
  ".irp n, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31\n" step "\n.endr\n"

// clang-format off
[[gnu::noinline]] void hold_in_zmm(const Registers& in, Registers& out, std::atomic<int>& left) {
  asm volatile(FOR_32("vmovdqu64 64 * \\n(%[in]), %%zmm\\n")
               FOR_8("kmovw 2048 + 8 * \\n(%[in]), %%k\\n")
               AWAIT_OTHERS
               FOR_32("vmovdqu64 %%zmm\\n, 64 * \\n(%[out])")
               FOR_8("kmovw %%k\\n, 2048 + 8 * \\n(%[out])") OPERANDS);
}

[[gnu::noinline]] void hold_in_ymm(const Registers& in, Registers& out, std::atomic<int>& left) {
  asm volatile(FOR_16("vmovdqu 64 * \\n(%[in]), %%ymm\\n")
               AWAIT_OTHERS
               FOR_16("vmovdqu %%ymm\\n, 64 * \\n(%[out])") OPERANDS);
}
// clang-format on

bool has_avx512() {
  constexpr uint32_t kAvx512State = 0xe0;
  uint32_t enabled = 0;
  asm("xgetbv" : "=a"(enabled) : "c"(0) : "edx");
  return (enabled & kAvx512State) == kAvx512State;
}

void check_registers(uint64_t own, std::atomic<int>& left) {
  Registers in{};
  for (auto& vector : in.vectors) vector.fill(++own);
  for (uint64_t& mask : in.masks) mask = ++own;
  Registers out = in;
  (has_avx512() ? hold_in_zmm : hold_in_ymm)(in, out, left);
  ABREAST_CHECK(out == in);
}

}  // namespace

int main() {
  std::atomic<int> left = 3;
  std::thread first([&] { check_registers(1000, left); });
  std::thread second([&] { check_registers(2000, left); });
  check_registers(3000, left);
  first.join();
  second.join();
  std::puts(has_avx512() ? "AVX-512" : "AVX");
}
