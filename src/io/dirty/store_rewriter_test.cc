// Runs random instructions on this processor, as they are and rewritten, and compares the results.
#include "io/dirty/store_rewriter.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <csignal>
#include <cstring>
#include <random>

#include "guest/jumps.h"

namespace abreast::dirty {
namespace {

using guest::Trampoline;
using guest::Workspace;
using Registers = std::array<greg_t, REG_EFL + 1>;
using Memory = std::array<uint8_t, 8192>;

constexpr greg_t kArithmeticFlags = 0x8d5;
constexpr greg_t kTrapFlag = 0x100;
constexpr size_t kPageBytes = 4096;
constexpr uint16_t kSlot = 777;

struct Arena {
  Trampoline::Code trampoline;
  std::array<uint8_t, 32> site;
  alignas(4096) Workspace workspace;
  uint8_t is_closed;
  std::array<uint32_t, guest::kMaxPatches> runs;
  alignas(4096) Memory memory;
  Memory alias;
  std::array<guest::StoreNote, Workspace::kNotes> notes;
  std::array<uint8_t, 1 << 18> signal_stack;
};

template <typename T>
uintptr_t address_of(const T& object) {
  return reinterpret_cast<uintptr_t>(&object);
}

// A handler swaps these registers in, and gets a trap after each instruction.
struct Stepper {
  Registers first;
  greg_t end;
  Registers callers;
  bool is_running;
  size_t count;
  std::array<Registers, 64> steps;
  int fault;
} stepper;

void on_signal(int signal, siginfo_t*, void* context) {
  mcontext_t& machine = static_cast<ucontext_t*>(context)->uc_mcontext;
  if (!std::exchange(stepper.is_running, true)) {
    std::copy_n(machine.gregs, stepper.callers.size(), stepper.callers.begin());
    std::ranges::copy(stepper.first, machine.gregs);
    machine.gregs[REG_EFL] |= kTrapFlag;
    return;
  }
  Registers& step = stepper.steps[stepper.count++];
  std::copy_n(machine.gregs, step.size(), step.begin());
  step[REG_EFL] &= kArithmeticFlags;
  if (signal == SIGTRAP && step[REG_RIP] != stepper.end) return;
  stepper.fault = signal == SIGTRAP ? 0 : signal;
  std::ranges::copy(stepper.callers, machine.gregs);
}

// Fills the vector registers, and the masks, from `bytes`, and has the handler begin.
[[gnu::noinline]] void enter(const uint8_t* bytes) {
  if (__builtin_cpu_supports("avx512bw")) {
    asm volatile(
        ".irp n,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,"
        "30,31\n vmovdqu64 64*\\n(%0), %%zmm\\n\n .endr\n"
        ".irp n,1,2,3,4,5,6,7\n kmovq 8*\\n(%0), %%k\\n\n .endr\n int3\n vzeroupper"
        :
        : "r"(bytes)
        : "memory");
  } else {
    asm volatile(
        ".irp n,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15\n vmovdqu 32*\\n(%0), %%ymm\\n\n .endr\n"
        "int3\n vzeroupper"
        :
        : "r"(bytes)
        : "memory");
  }
}

class StoreRewriter : public testing::Test {
 protected:
  static constexpr std::array kSignals = {SIGTRAP, SIGSEGV, SIGBUS, SIGILL};
  enum class Way { kNoted, kInOpenPage, kClosed, kFull, kBelow, kAbove };

  StoreRewriter() {
    const stack_t stack{.ss_sp = &arena_.signal_stack, .ss_size = arena_.signal_stack.size()};
    sigaltstack(&stack, &old_stack_);
    struct sigaction action {};
    action.sa_sigaction = on_signal;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    for (const int signal : kSignals) sigaction(signal, &action, nullptr);
    std::ranges::generate(contents_, std::ref(random_));
  }
  ~StoreRewriter() override {
    for (const int signal : kSignals) std::signal(signal, SIG_DFL);
    sigaltstack(&old_stack_, nullptr);
    munmap(&arena_, sizeof arena_);
  }

  std::optional<Trampoline> rewrite(const Buffer& code, uint8_t byte_before = 0) const {
    return rewrite_store({address_of(arena_.site), byte_before, code},
                         {kSlot, address_of(arena_.trampoline), address_of(arena_.workspace)},
                         grain_);
  }

  uint8_t one_of(const Buffer& bytes) { return bytes[random_() % bytes.size()]; }

  // Mostly not a store. If it is one, its address is in the arena: the test makes the operand by
  // hand, so it owes nothing to the decoder.
  Buffer make_instruction(Registers& registers) {
    static constexpr std::array kInContext = {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP,
                                              REG_RSI, REG_RDI, REG_R8,  REG_R9,  REG_R10, REG_R11,
                                              REG_R12, REG_R13, REG_R14, REG_R15};
    const uint8_t base = random_() % 16;
    const uint8_t index = random_() % 2 == 0 ? 4 : (base + 1 + random_() % 15) % 16;  // 4 is none
    const uint8_t extension = (index >> 3) << 1 | base >> 3;
    const uint8_t vector_opcode = one_of({0x11, 0x13, 0x17, 0x29, 0x2b, 0x7e, 0x7f, 0xd6, 0x10});
    Buffer code;
    auto add = [&](auto... bytes) { (code.push_back(static_cast<uint8_t>(bytes)), ...); };
    if (const auto kind = random_() % 8; kind == 0) {
      add(0xc4, (random_() & 0x80) | (~extension & 3) << 5 | 1, random_() | 0x78, vector_opcode);
    } else if (kind < 3) {
      add(0x62, (random_() & 0x90) | (~extension & 3) << 5 | 1, random_() | 0x7c,
          (random_() & 0x67) | 8, vector_opcode);
    } else {
      while (random_() % 3 == 0) add(one_of({0x66, 0x66, 0xf2, 0xf3, 0xf0, 0x2e, 0x64, 0x67}));
      if (extension != 0 || random_() % 2 == 0) add(0x40 | (random_() & 12) | extension);
      if (kind == 3) {
        add(0x0f, one_of({vector_opcode, static_cast<uint8_t>(0x90 + random_() % 0x40)}));
      } else {
        add(kind == 4 ? random_() & 0x3b
                      : one_of({0x80, 0x81, 0x83, 0x87, 0x88, 0x89, 0x8b, 0x8c, 0xc6, 0xc7, 0xd1,
                                0xf6, 0xf7, 0xfe, 0xff}));
      }
    }
    const int mode = base % 8 == 5 ? 1 + random_() % 2 : random_() % 3;
    const int scale = random_() % 4;
    const bool has_sib = index != 4 || base % 8 == 4;
    add(mode << 6 | (random_() & 0x38) | (has_sib ? 4 : base % 8));
    if (has_sib) add(scale << 6 | index % 8 << 3 | base % 8);
    // EVEX multiplies a short displacement by as much as 64.
    const int32_t far = mode == 2 ? static_cast<int32_t>(random_()) : 0;
    if (mode == 1) add(random_() % 2 == 0 ? random_() % 64 - 32 : 32);
    if (mode == 2) add(far, far >> 8, far >> 16, far >> 24);
    add(random_(), random_(), random_(), random_());

    std::ranges::generate(registers, std::ref(random_));
    const uint64_t scaled = index == 4 ? 0 : uint64_t(registers[kInContext[index]]) << scale;
    const size_t skew = random_() % 2 == 0 ? 0 : random_() % 64;
    registers[kInContext[base]] = address_of(arena_.memory[4096]) - skew - far - scaled;
    registers[REG_EFL] &= kArithmeticFlags;
    registers[REG_RIP] = address_of(arena_.site);
    return code;
  }

  void run(Registers first, uintptr_t from, const Trampoline& trampoline) {
    arena_.memory = arena_.alias = contents_;
    first[REG_RIP] = from;
    stepper.first = first;
    stepper.end = trampoline.site + trampoline.length;
    stepper.is_running = false;
    stepper.count = 0;
    void (*volatile opaque)(const uint8_t*) = enter;  // so the caller keeps no vector register
    opaque(contents_.data());
  }

  void compare(const Trampoline& trampoline, const Registers& before, Way way) {
    std::ranges::copy(trampoline.original, arena_.site.begin());
    arena_.trampoline = trampoline.code;
    run(before, trampoline.site, trampoline);
    ASSERT_EQ(stepper.count, 1);
    const Registers after = stepper.steps[0];
    const int fault = stepper.fault;
    const Memory written = arena_.memory;

    const uint64_t noted = random_() / 2;
    const uint64_t open_page =
        way == Way::kInOpenPage ? random_() & kPageBytes : Workspace::kNoPage;
    arena_.workspace = {
        .saved_rax = random_(),
        .saved_scratch = random_(),
        .saved_flags = random_(),
        .base = way == Way::kBelow ? address_of(arena_.alias) : address_of(arena_.memory),
        .bytes = way == Way::kAbove ? 1 : sizeof(Memory),
        .closed_granules = &arena_.is_closed,
        .noted = noted,
        .most_noted = way == Way::kFull ? noted : noted + 1,
        .notes = arena_.notes.data(),
        .distance_to_alias = sizeof(Memory),
        .open_page = open_page,
        .runs = arena_.runs.data()};
    arena_.is_closed = way == Way::kClosed ? 1 : 0;
    run(before, address_of(arena_.trampoline), trampoline);
    ASSERT_EQ(stepper.fault, fault);
    ASSERT_EQ(std::exchange(arena_.runs[kSlot], 0), 1);
    const bool by_alias = way == Way::kNoted || way == Way::kInOpenPage;
    ASSERT_TRUE((by_alias ? arena_.alias : arena_.memory) == written);
    ASSERT_TRUE((by_alias ? arena_.memory : arena_.alias) == contents_);
    ASSERT_LE(arena_.workspace.noted - noted, by_alias ? 1 : 0);
    Memory copy = contents_;
    if (arena_.workspace.noted != noted) {
      const guest::StoreNote note = arena_.notes[noted % arena_.notes.size()];
      ASSERT_EQ(note.slot, kSlot);
      ASSERT_EQ(note.opens_page, grain_ == Grain::kPage);
      ASSERT_EQ(arena_.workspace.open_page,
                note.opens_page ? note.offset & -kPageBytes : open_page);
      std::copy_n(&written.at(note.offset), note.last_byte + 1, &copy[note.offset]);
    } else {
      ASSERT_EQ(arena_.workspace.open_page, open_page);
      if (way == Way::kInOpenPage) std::copy_n(&written[open_page], kPageBytes, &copy[open_page]);
    }
    ASSERT_TRUE(copy == arena_.alias);
    if (fault == 0) {
      ASSERT_EQ(stepper.steps[--stepper.count], after);
      ++completed_;
    }

    // As if a signal had come after each instruction.
    for (Registers step : std::span(stepper.steps).first(stepper.count)) {
      const size_t at = step[REG_RIP] - address_of(arena_.trampoline);
      trampoline.leave(at, arena_.workspace, step.data());
      ASSERT_EQ(step, at < trampoline.stored_at ? before : after) << at;
    }
  }

  Arena& arena_ =
      *static_cast<Arena*>(mmap(nullptr, sizeof(Arena), PROT_READ | PROT_WRITE | PROT_EXEC,
                                MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::mt19937_64 random_{static_cast<uint64_t>(GTEST_FLAG_GET(random_seed))};
  stack_t old_stack_{};
  Grain grain_ = Grain::kPage;
  Memory contents_{};
  int completed_ = 0;
};

TEST_F(StoreRewriter, ATrampolineDoesWhatItsStoreDidWhereverItIsInterrupted) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer puts handlers of its own in between";
#endif
  for (int round = 0; round < 20'000; ++round) {
    Registers registers;
    const Buffer code = make_instruction(registers);
    grain_ = round % 2 == 0 ? Grain::kStore : Grain::kPage;
    const std::optional<Trampoline> trampoline = rewrite(code);
    if (!trampoline) continue;
    const Way way = static_cast<Way>(random_() % 2 == 0 ? random_() % 2 : random_() % 5);
    ASSERT_NO_FATAL_FAILURE(compare(*trampoline, registers, way)) << testing::PrintToString(code);
  }
  EXPECT_GT(completed_, 4000);
}

TEST_F(StoreRewriter, TakesWhatCompilersAndLibcUse) {
  for (const Buffer& code : std::vector<Buffer>{
           {0x89, 0x07},                          // mov [rdi], eax
           {0x88, 0x26},                          // mov [rsi], ah
           {0x48, 0x01, 0x76, 0x08},              // add [rsi+8], rsi
           {0x83, 0x44, 0x88, 0xf0, 0xff},        // add dword [rax+4*rcx-16], -1
           {0xc6, 0x00, 0xff},                    // mov byte [rax], 255
           {0xc7, 0x00, 0xff, 0xff, 0xff, 0xff},  // mov dword [rax], -1
           {0x80, 0x20, 0xfe},                    // and byte [rax], 254
           {0x48, 0x83, 0x20, 0xfe},              // and qword [rax], -2
           {0x0f, 0x11, 0x00},                    // movups [rax], xmm0
           {0xc5, 0xfe, 0x7f, 0x07},              // vmovdqu [rdi], ymm0
           {0x62, 0xe1, 0x7f, 0x29, 0x7f, 0x00},  // vmovdqu8 [rax]{k1}, ymm16
       }) {
    EXPECT_TRUE(rewrite(code)) << testing::PrintToString(code);
  }
}

TEST_F(StoreRewriter, LeavesAllElseToFault) {
  for (const Buffer& code : std::vector<Buffer>{
           {},
           {0x48, 0x89},              // cut short
           {0x8b, 0x07},              // mov eax, [rdi]
           {0x39, 0x07},              // cmp [rdi], eax
           {0xa5},                    // movsd, the string
           {0xf3, 0xaa},              // rep stosb
           {0x0f, 0xab, 0x07},        // bts [rdi], eax
           {0x87, 0x07},              // xchg [rdi], eax
           {0xf0, 0xff, 0x07},        // lock inc dword [rdi]
           {0x0f, 0x2b, 0x07},        // movntps [rdi], xmm0
           {0x64, 0x89, 0x07},        // mov fs:[rdi], eax
           {0x67, 0x89, 0x07},        // mov [edi], eax
           {0x89, 0x04, 0x24},        // mov [rsp], eax
           {0x89, 0x05, 0, 0, 0, 0},  // mov [rip], eax
       }) {
    EXPECT_FALSE(rewrite(code)) << testing::PrintToString(code);
  }
  EXPECT_FALSE(rewrite({0xff, 0x07}, 0xf0)) << "a LOCK prefix may have been jumped over";
}

TEST_F(StoreRewriter, AJumpReachesItsTargetAndChangesNoOtherInstruction) {
  constexpr int64_t kSite = 0x5555'5555'5555;
  for (int round = 0; round < 10'000; ++round) {
    std::array<uint8_t, 20> before;
    std::ranges::generate(before, std::ref(random_));
    const size_t length = 2 + random_() % 14;
    const size_t prefixes = random_() % std::min<size_t>(length, 4);
    const guest::PunnedJump jump(kSite, before.data(), length, prefixes);
    for (const int64_t target :
         {jump.first(), std::midpoint(jump.first(), jump.last()), jump.last()}) {
      auto after = before;
      jump.write(after.data(), target);
      int32_t distance = 0;
      std::memcpy(&distance, &after[prefixes + 1], sizeof distance);
      ASSERT_EQ(after[prefixes], 0xe9);
      ASSERT_EQ(kSite + prefixes + 5 + distance, target);
      ASSERT_TRUE(std::equal(before.begin() + length, before.end(), after.begin() + length));
    }
  }
}

}  // namespace
}  // namespace abreast::dirty
