#include "guest/core/low_window.h"

#include "guest/core/address_space.h"
#include "guest/core/gauges.h"
#include "guest/core/memory_use.h"
#include "guest/core/protection.h"

namespace abreast::guest::low_window {
namespace {

ExecutedProgram& program() { return this_address_space().executed; }

}  // namespace

bool exists() {
  const Region& first = control().regions.front();
  return first.guest_address == kBegin && first.bytes == kEnd - kBegin;
}

void start() {
  if (exists()) protect_unmapped(kBegin, kEnd - kBegin);
}

long take(uintptr_t address, size_t bytes) {
  if (!has_memory_for(bytes)) return refuse_at(Limit::kMemory, "execve", ENOMEM);
  if (long failure = set_protection(address, bytes, kReadWrite)) return failure;
  program().low_begin = address;
  program().low_end = address + bytes;
  gauge(Limit::kMemory).used += bytes;
  return 0;
}

bool is_taken(uintptr_t address, size_t bytes) {
  return address >= program().low_begin && address < program().low_end &&
         bytes <= program().low_end - address;
}

long give_back() {
  const uintptr_t address = program().low_begin;
  const size_t bytes = program().low_end - address;
  if (bytes == 0) return 0;
  if (long failure = set_protection(address, bytes, kReadWrite)) return failure;
  window::zero_existing(address, bytes);
  protect_unmapped(address, bytes);
  program().low_begin = program().low_end = 0;
  gauge(Limit::kMemory).used -= bytes;
  return 0;
}

}  // namespace abreast::guest::low_window
