// The server's registers, where something has taken it into the runtime unawares: a trapped call, a
// fault, or the end of its turn. The format is ours, so the twin can resume from it.
#pragma once

#include <ucontext.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace abreast::guest {

// With this bit in its flags, the processor traps after one instruction.
inline constexpr greg_t kTrapFlag = 0x100;
// Bits of the processor's code for a page fault.
inline constexpr greg_t kWasWrite = 2;
inline constexpr greg_t kWasFetch = 16;

struct Frame {
  // kStore is a fault that may be the runtime's own doing, which only core 0 can tell.
  enum class Cause : uint8_t { kNone, kCall, kFault, kSignal, kStore };

  std::array<greg_t, NGREG> registers;  // by REG_RAX and so on. entry.S relies on their place
  Cause cause = Cause::kNone;
  int signal = 0;  // these three describe a fault
  int code = 0;
  void* address = nullptr;

  // Puts a copy on a stack whose bytes from `stack_pointer` up are in use.
  Frame* push_below(uintptr_t stack_pointer) const {
    constexpr uintptr_t kRedZoneBytes = 128;
    auto* copy = reinterpret_cast<Frame*>((stack_pointer - kRedZoneBytes) & ~uintptr_t{15}) - 1;
    *copy = *this;
    return copy;
  }

  // The x87 and SSE registers of a frame that has been entered. entry.S keeps them below it.
  _libc_fpstate floating_point() const {
    _libc_fpstate state = vector_state().legacy;
    if ((vector_state().parts & kX87) == 0) {
      state = {.cwd = kUsualX87Control, .mxcsr = state.mxcsr, .mxcr_mask = state.mxcr_mask};
      std::ranges::copy(vector_state().legacy._xmm, state._xmm);
    }
    if ((vector_state().parts & kSse) == 0) std::ranges::fill(state._xmm, _libc_xmmreg{});
    return state;
  }
  void set_floating_point(const _libc_fpstate& state) const {
    vector_state().legacy = state;
    vector_state().parts |= kX87 | kSse;
  }

 private:
  // The start of XSAVE's area. It leaves out the parts that are as after a reset.
  struct VectorState {
    _libc_fpstate legacy;
    uint64_t parts;
  };
  static constexpr uint64_t kX87 = 1;
  static constexpr uint64_t kSse = 2;
  static constexpr uint16_t kUsualX87Control = 0x37f;
  static constexpr uintptr_t kVectorStateBytes = 2752;  // as in entry.S

  VectorState& vector_state() const {
    const uintptr_t start = reinterpret_cast<uintptr_t>(this) - kVectorStateBytes;
    return *reinterpret_cast<VectorState*>(start & ~uintptr_t{63});
  }
};

// What abreast_switch_stack() and abreast_call_on_stack() leave on top of a stack.
struct SuspendedStack {
  uint32_t vector_control;
  uint16_t x87_control;
  uint64_t gs_base;
  uint64_t r15, r14, r13, r12, rbx;
  Frame* rbp;
  void (*resume_at)();
};

}  // namespace abreast::guest

// entry.S describes these.
extern "C" {
inline bool abreast_has_gs_base = false;  // whether this machine lets a program set it
void abreast_enter_with_frame();
void abreast_switch_stack(abreast::guest::SuspendedStack** from,
                          abreast::guest::SuspendedStack* to);
void abreast_run_on_stack(void* argument, void (*function)(void*), uintptr_t stack_top);
bool abreast_try(void* argument, void (*function)(void*), uintptr_t* retreat);
void abreast_retreat();
}

namespace abreast::guest {

// The stack must be in the image.
template <typename Function>
void run_on_stack(uintptr_t stack_top, Function function) {
  abreast_run_on_stack(
      &function, [](void* erased) { (*static_cast<Function*>(erased))(); }, stack_top);
}

}  // namespace abreast::guest
