// A server on port 7000 that changes what it was started with, as plugins and profilers do. Each
// line is a command, and is answered with the result, or with the name of the error.
#include <dlfcn.h>
#include <sys/mman.h>

#include <array>
#include <sstream>
#include <thread>

#include "serving.h"

namespace {

constexpr uintptr_t kPage = 4096;

int original() { return 1; }
int replacement() { return 2; }

// The loader fills it in, and then makes it read-only.
int (*const kHook)() = original;
const int kConstant = 7;

template <typename T>
volatile T& unhidden(const T& constant) {
  auto* pointer = const_cast<T*>(&constant);
  asm("" : "+r"(pointer));
  return *pointer;
}

std::string protect(const void* address, int protection) {
  auto* page = reinterpret_cast<void*>(reinterpret_cast<uintptr_t>(address) & -kPage);
  return mprotect(page, kPage, protection) == 0 ? "ok" : strerrorname_np(errno);
}

int run_code_on_stack() {
  std::array<uint8_t, 6> code = {0xb8, 3, 0, 0, 0, 0xc3};  // mov $3, %eax; ret
  int result = reinterpret_cast<int (*)()>(unhidden(code.data()))();
  asm volatile("" : : "r"(code.data()) : "memory");  // or the compiler would leave it out
  return result;
}

void set_gs_base(uint64_t base) { asm volatile("wrgsbase %0" : : "r"(base)); }

std::string gs_base() {
  uint64_t base = 0;
  asm volatile("rdgsbase %0" : "=r"(base));
  return std::to_string(base);
}

// What a new thread starts with, and what this one has once that has set its own.
std::string gs_bases_of_two_threads() {
  std::string inherited;
  std::thread([&] {
    inherited = gs_base();
    set_gs_base(1);
  }).join();
  return inherited + " " + gs_base();
}

std::string answer(const std::string& line) {
  std::string verb;
  std::string word;
  std::istringstream(line) >> verb >> word;
  if (verb == "load") return dlopen(word.c_str(), RTLD_NOW) != nullptr ? "ok" : "failed";
  if (verb == "stack") return std::to_string(run_code_on_stack());
  if (verb == "unlock") return protect(&kHook, PROT_READ | PROT_WRITE);
  if (verb == "lock") return protect(&kHook, PROT_READ);
  if (verb == "unlock-constant") return protect(&kConstant, PROT_READ | PROT_WRITE);
  if (verb == "lock-constant") return protect(&kConstant, PROT_READ);
  if (verb == "set-gs") set_gs_base(std::stoul(word));
  if (verb == "gs") return gs_bases_of_two_threads();
  if (verb == "hook") unhidden(kHook) = replacement;
  return std::to_string(unhidden(kHook)());
}

}  // namespace

int main() {
  abreast::answer_lines(accept(abreast::listen_on_port_7000(), nullptr, nullptr), answer);
}
