#include "guest/core/chance.h"

#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <utility>

#include "guest/core/cores.h"
#include "guest/core/image.h"
#include "guest/core/machine.h"
#include "guest/core/processor.h"
#include "guest/core/surroundings.h"

// Of libgcc, which has no header for it. It finds a function by the tables for unwinding.
struct UnwindBases {
  void* text;
  void* data;
  const uint8_t* function;
};
extern "C" const void* _Unwind_Find_FDE(const void* address, UnwindBases* bases);

namespace abreast::guest::chance {
namespace {

using Verdict = ChanceSites::Verdict;

// Each opcode begins with kEscape. kTrappedRandom is a MOV from a debug register, and
// kTrappedCpuid is CLTS.
constexpr uint8_t kEscape = 0x0f;
constexpr uint8_t kRandom = 0xc7, kTrappedRandom = 0x21;
constexpr uint8_t kCpuid = 0xa2, kTrappedCpuid = 0x06;
constexpr uint8_t kRdtsc = 0x31;
constexpr uint8_t kLsl = 0x03;  // it can give the processor's number, and never traps
constexpr uint8_t kSystem = 0x01, kRdtscp = 0xf9;
// The byte after kRandom names a register, and from these on the instruction is RDRAND, or RDSEED.
constexpr uint8_t kFirstRdrand = 0xf0, kFirstRdseed = 0xf8;
// Prefixes: for 16 bits, for RDPID in the place of RDSEED, and REX.
constexpr uint8_t kNarrow = 0x66, kRepeat = 0xf3, kRex = 0x40, kRexWide = 8, kRexHigh = 1;

constexpr greg_t kArithmeticFlags = 0x8d5, kCarryFlag = 1;
constexpr std::array kRegisters = {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP,
                                   REG_RSI, REG_RDI, REG_R8,  REG_R9,  REG_R10, REG_R11,
                                   REG_R12, REG_R13, REG_R14, REG_R15};

bool has_new_code = false;

State& own() { return machine().chance; }

// Says whether the host will be able to judge it.
bool add_site(const uint8_t* opcode, Bytes segment) {
  ChanceSites& shared = control().chance_sites;
  UnwindBases bases{};
  if (_Unwind_Find_FDE(opcode, &bases) == nullptr || shared.count == shared.sites.size())
    return false;
  const size_t used = shared.count == 0 ? 0
                                        : shared.sites[shared.count - 1].opcode_at +
                                              ChanceSites::kLongestInstruction;
  const size_t opcode_at = used + (opcode - bases.function);
  if (opcode_at + ChanceSites::kLongestInstruction > shared.code.size()) return false;
  const uint8_t* end =
      std::min(opcode + ChanceSites::kLongestInstruction, segment.data() + segment.size());
  copy_bytes({bases.function, end}, &shared.code[used]);
  shared.sites[shared.count++] = {reinterpret_cast<uintptr_t>(opcode), static_cast<uint32_t>(used),
                                  static_cast<uint32_t>(opcode_at), Verdict::kUnknown};
  return true;
}

bool add_sites_in(Bytes segment) {
  bool has_all = true;
  for (size_t at = 0; at + 2 < segment.size(); ++at) {
    if (segment[at] == kEscape && segment[at + 1] == kRandom && segment[at + 2] >= kFirstRdrand)
      has_all &= add_site(&segment[at], segment);
    // Tables among the code have these two bytes too often to be doubted for them.
    if (segment[at] == kEscape && segment[at + 1] == kLsl) add_site(&segment[at], segment);
  }
  return has_all;
}

bool add_cpuid_in(Bytes segment) {
  bool has_all = true;
  for (size_t at = 0; at + 1 < segment.size(); ++at) {
    if (segment[at] == kEscape && segment[at + 1] == kCpuid)
      has_all &= add_site(&segment[at], segment);
  }
  return has_all;
}

// Of the server's.
bool holds_for_all_code(bool (*add_sites)(Bytes segment)) {
  bool has_all = true;
  for_each_loaded_object([&](const dl_phdr_info& object, auto segments) {
    for (const Elf64_Phdr& segment : segments) {
      const uintptr_t begin = object.dlpi_addr + segment.p_vaddr;
      const bool is_own = reinterpret_cast<uintptr_t>(&find_sites) - begin < segment.p_memsz;
      if ((segment.p_flags & PF_X) == 0 || is_own || is_vdso(object)) continue;
      has_all = has_all && segment.p_flags == (PF_R | PF_X) &&
                add_sites({reinterpret_cast<const uint8_t*>(begin), segment.p_filesz});
    }
  });
  return has_all;
}

void replace(uint8_t& byte, uint8_t value) {
  const uintptr_t page = reinterpret_cast<uintptr_t>(&byte) & -kPageBytes;
  constexpr const char* kAction = "watch the server's use of RDRAND and CPUID";
  or_die(kernel(SYS_mprotect, page, kPageBytes, kReadWrite | PROT_EXEC), kAction);
  byte = value;
  or_die(kernel(SYS_mprotect, page, kPageBytes, PROT_READ | PROT_EXEC), kAction);
}

void set_counter(int mode) { or_die(kernel(SYS_prctl, PR_SET_TSC, mode), "trap RDTSC"); }

// It fails where Linux has sealed them.
bool protect_kernels_times(int protection) {
  return kernel(SYS_mprotect, own().kernels_times, own().kernels_times_bytes, protection) == 0;
}

// The same instructions draw on every machine, whatever else it can't see. A replay that trapped
// others than the logged run did would take the draws for the wrong ones.
void set_traps() {
  if (control().chance_sites.is_wanted == 0 || cores::are_several()) return;
  own().traps_counter = true;
  set_counter(PR_TSC_SIGSEGV);
  own().has_read_all_code &= protect_kernels_times(PROT_NONE);
  const auto sites = std::span(control().chance_sites.sites).first(control().chance_sites.count);
  own().has_read_all_code &=
      std::ranges::count(sites, Verdict::kUnknown, &ChanceSites::Site::verdict) == 0;
  for (const ChanceSites::Site& site : sites) {
    if (site.verdict != Verdict::kDraws) continue;
    uint8_t& opcode = reinterpret_cast<uint8_t*>(site.address)[1];
    replace(opcode, opcode == kCpuid ? kTrappedCpuid : kTrappedRandom);
  }
}

uint64_t draw(uint64_t (*from_processor)()) {
  State& state = own();
  if (state.drawn == state.draws.size()) return note_unrepeatable(), from_processor();
  if (state.drawn >= state.given) state.draws[state.drawn] = from_processor();
  return state.draws[state.drawn++];
}

// These two never fail.
__attribute__((target("rdrnd"))) uint64_t rdrand() {
  unsigned long long value = 0;
  while (__builtin_ia32_rdrand64_step(&value) == 0) __builtin_ia32_pause();
  return value;
}

uint64_t rdseed() {
  uint64_t value = 0;
  asm volatile("1: pause; rdseed %0; jnc 1b" : "=r"(value) : : "cc");
  return value;
}

// It is called with every signal blocked.
std::pair<uint64_t, unsigned> read_counter() {
  unsigned processor = 0;
  set_counter(PR_TSC_ENABLE);
  const uint64_t ticks = __builtin_ia32_rdtscp(&processor);
  set_counter(PR_TSC_SIGSEGV);
  return {ticks, processor};
}

uint64_t rdtsc() { return read_counter().first; }

uint64_t rdpid() { return read_counter().second; }

}  // namespace

// CPUID comes last, so that every machine finds the same draws, whether or not it looks for that.
void find_sites() {
  if (control().chance_sites.is_wanted == 0) return;
  own().has_read_all_code =
      holds_for_all_code(add_sites_in) && (can_trap_cpuid() || holds_for_all_code(add_cpuid_in));
}

void note_new_code() { has_new_code = true; }

void note_unrepeatable() { own().is_unrepeatable = true; }

void begin_batch() {
  State& state = own();
  state.is_replay = state.is_unrepeatable = false;
  state.given = state.drawn = 0;
  if (!std::exchange(state.has_set_traps, true)) set_traps();
}

void give(uint64_t draw) {
  State& state = own();
  note_replay();
  if (state.given < state.draws.size()) state.draws[state.given++] = draw;
}

void note_replay() { own().is_replay = true; }

bool is_replay() { return own().is_replay; }

wire::Repeats repeats() {
  if (own().is_unrepeatable || own().reads_kernels_times) return wire::Repeats::kNever;
  if (cores::are_several() || injecting(Inject::kAll)) return wire::Repeats::kNever;
  return own().has_read_all_code && !has_new_code ? wire::Repeats::kExactly
                                                  : wire::Repeats::kAsFarAsSeen;
}

Bytes draws() { return bytes_of(own().draws).first(own().drawn * sizeof(uint64_t)); }

void note_kernels_times(uintptr_t begin, uintptr_t end) {
  own().kernels_times = begin;
  own().kernels_times_bytes = end - begin;
}

bool give_back_kernels_times(uintptr_t fault_address) {
  if (!own().traps_counter || fault_address - own().kernels_times >= own().kernels_times_bytes)
    return false;
  own().reads_kernels_times = true;
  return !std::exchange(machine().has_kernels_times, true) && protect_kernels_times(PROT_READ);
}

bool emulate(mcontext_t& context) {
  constexpr greg_t kGeneralProtectionFault = 13;
  greg_t* registers = context.gregs;
  if (!own().traps_counter || registers[REG_TRAPNO] != kGeneralProtectionFault) return false;
  const auto* at = reinterpret_cast<const uint8_t*>(registers[REG_RIP]);
  const uint8_t prefix = *at == kNarrow || *at == kRepeat ? *at++ : 0;
  const uint8_t rex = (*at & 0xf0) == kRex ? *at++ : 0;
  if (at[0] != kEscape) return false;
  if (at[1] == kTrappedCpuid && !machine().traps_cpuid) return answer_cpuid(context), true;
  if (at[1] == kTrappedRandom && at[2] >= kFirstRdrand) {
    const uint64_t value = draw(prefix == kRepeat ? rdpid : at[2] < kFirstRdseed ? rdrand : rdseed);
    greg_t& target = registers[kRegisters[(at[2] & 7) + ((rex & kRexHigh) != 0 ? 8 : 0)]];
    target = (rex & kRexWide) != 0 ? value
             : prefix == kNarrow   ? (target & ~uint64_t{UINT16_MAX}) | (value & UINT16_MAX)
                                   : value & UINT32_MAX;
    if (prefix != kRepeat)
      registers[REG_EFL] = (registers[REG_EFL] & ~kArithmeticFlags) | kCarryFlag;
  } else if (at[1] == kRdtsc || (at[1] == kSystem && at[2] == kRdtscp)) {
    const uint64_t ticks = draw(rdtsc);
    registers[REG_RAX] = ticks & UINT32_MAX;
    registers[REG_RDX] = ticks >> 32;
    if (at[1] == kSystem) registers[REG_RCX] = draw(rdpid);
  } else {
    return false;
  }
  registers[REG_RIP] = reinterpret_cast<greg_t>(at + (at[1] == kRdtsc ? 2 : 3));
  return true;
}

}  // namespace abreast::guest::chance

namespace abreast::guest {

void note_look_at_files(long first_argument) {
  if (first_argument != kImageFd) chance::note_unrepeatable();
}

}  // namespace abreast::guest
