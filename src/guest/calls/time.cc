#include "guest/calls/time.h"

#include <elf.h>

#include <algorithm>
#include <cerrno>
#include <string_view>
#include <utility>

#include "guest/calls/local.h"
#include "guest/calls/scheduling.h"
#include "guest/core/image.h"
#include "guest/signals/delivery.h"
#include "guest/threads/turns.h"

namespace abreast::guest {
namespace {

int64_t read_clock(clockid_t clock) {
  spend(Effort::kGlance);
  return reading_of(clock);
}

template <auto kCall, typename... Parameters>
uintptr_t entry_for(long (*)(Parameters...)) {
  return reinterpret_cast<uintptr_t>(
      +[](Parameters... arguments) { return serve([&] { return kCall(arguments...); }); });
}
template <auto kCall>
uintptr_t entry_for() {
  return entry_for<kCall>(kCall);
}

template <auto kCall, auto kLocalCall, typename... Parameters>
uintptr_t hot_entry_for(long (*)(Parameters...)) {
  return reinterpret_cast<uintptr_t>(+[](Parameters... arguments) {
    return local::serve_or([&] { return kLocalCall(arguments...); },
                           [&] { return serve([&] { return kCall(arguments...); }); });
  });
}
template <auto kCall, auto kLocalCall>
uintptr_t hot_entry_for() {
  return hot_entry_for<kCall, kLocalCall>(kCall);
}

uintptr_t replacement_for(std::string_view vdso_function) {
  constexpr std::string_view kPrefix = "__vdso_";
  if (vdso_function.starts_with(kPrefix)) vdso_function.remove_prefix(kPrefix.size());
  if (vdso_function == "clock_gettime")
    return hot_entry_for<sys_clock_gettime, local::read_clock>();
  if (vdso_function == "clock_getres") return entry_for<sys_clock_getres>();
  if (vdso_function == "gettimeofday")
    return hot_entry_for<sys_gettimeofday, local::read_time_of_day>();
  if (vdso_function == "time") return hot_entry_for<sys_time, local::read_seconds>();
  if (vdso_function == "getcpu") return entry_for<sys_getcpu>();
  // Such as getrandom, whose callers then make the system call.
  return reinterpret_cast<uintptr_t>(+[]() -> long { return -ENOSYS; });
}

// The loader puts the runtime just below the vDSO, so a jump as short as any function reaches it.
void write_jump(uintptr_t from, uintptr_t to) {
  struct [[gnu::packed]] Jump {
    uint8_t opcode = 0xe9;
    int32_t distance;
  };
  const auto distance = static_cast<int64_t>(to - from - sizeof(Jump));
  if (!std::in_range<int32_t>(distance)) die("The vDSO is out of the runtime's reach.");
  *reinterpret_cast<Jump*>(from) = {.distance = static_cast<int32_t>(distance)};
}

template <typename T>
const T* dynamic_table(const dl_phdr_info& object, const Elf64_Phdr& dynamic, int64_t tag) {
  const auto* entry = reinterpret_cast<const Elf64_Dyn*>(object.dlpi_addr + dynamic.p_vaddr);
  while (entry->d_tag != tag) ++entry;
  return reinterpret_cast<const T*>(object.dlpi_addr + entry->d_un.d_ptr);
}

}  // namespace

void redirect_vdso(uintptr_t begin, uintptr_t end) {
  // The pointers are in tables that the loader filled, which come before any large .bss.
  constexpr uintptr_t kMostSearchedBytes = 4 << 20;
  auto* first = reinterpret_cast<uintptr_t*>(begin);
  auto* last = reinterpret_cast<uintptr_t*>(std::min(end, begin + kMostSearchedBytes));
  for_each_loaded_object([&](const dl_phdr_info& object, auto segments) {
    if (!is_vdso(object)) return;
    const Elf64_Phdr& dynamic = *std::ranges::find(segments, PT_DYNAMIC, &Elf64_Phdr::p_type);
    uint32_t symbol_count = dynamic_table<uint32_t>(object, dynamic, DT_HASH)[1];
    const char* names = dynamic_table<char>(object, dynamic, DT_STRTAB);
    for (const Elf64_Sym& symbol :
         std::span(dynamic_table<Elf64_Sym>(object, dynamic, DT_SYMTAB), symbol_count)) {
      if (ELF64_ST_TYPE(symbol.st_info) != STT_FUNC) continue;
      const uintptr_t theirs = object.dlpi_addr + symbol.st_value;
      const uintptr_t ours = replacement_for(names + symbol.st_name);
      theirs >= begin&& theirs < end ? write_jump(theirs, ours)
                                     : std::replace(first, last, theirs, ours);
    }
  });
}

long sys_clock_gettime(clockid_t clock, timespec* reading) {
  if (!is_clock(clock)) return -EINVAL;
  *reading = to_timespec(read_clock(clock));
  return 0;
}

long sys_clock_getres(clockid_t clock, timespec* resolution) {
  if (!is_clock(clock)) return -EINVAL;
  if (resolution != nullptr) *resolution = to_timespec(1);
  return 0;
}

long sys_gettimeofday(timeval* reading, struct timezone* zone) {
  if (reading != nullptr) *reading = to_timeval(read_clock(CLOCK_REALTIME));
  if (zone != nullptr) *zone = {};
  return 0;
}

long sys_time(time_t* reading) {
  time_t seconds = read_clock(CLOCK_REALTIME) / kSecond;
  if (reading != nullptr) *reading = seconds;
  return seconds;
}

long sys_nanosleep(const timespec* duration, timespec* left) {
  return sys_clock_nanosleep(CLOCK_MONOTONIC, 0, duration, left);
}

long sys_clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  if (!is_clock(clock) || !is_valid(*time)) return -EINVAL;
  bool absolute = (flags & TIMER_ABSTIME) != 0;
  Deadline deadline =
      absolute ? Deadline{clock, to_nanoseconds(*time)} : Deadline::after(to_nanoseconds(*time));
  if (deadline.left_ns() == 0) {
    spend(Effort::kFruitless);
  } else if (suspend_until(deadline) == Woken::kBySignal && deadline.left_ns() > 0) {
    if (left != nullptr && !absolute) *left = to_timespec(deadline.left_ns());
    return -EINTR;
  }
  return 0;
}

}  // namespace abreast::guest
