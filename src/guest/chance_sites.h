// The places in a guest's code that may draw from the processor: see core/chance.h.
//
// The guest finds them by their bytes. Only a decoder can tell which begin an instruction, and the
// runtime can't link one. So the host judges them, before it first resumes the guest.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace abreast::guest {

struct ChanceSites {
  enum class Verdict : uint64_t { kUnknown, kDraws, kHarmless };

  struct Site {
    uint64_t address;  // of the opcode's first byte, 0x0f
    // In `code`: the start of the function that it lies in, and that byte.
    uint32_t function_at;
    uint32_t opcode_at;
    Verdict verdict;  // from the host
  };

  static constexpr size_t kLongestInstruction = 15;  // so much of `code` follows each opcode

  uint32_t is_wanted;  // from the host, before launch
  uint32_t count;
  std::array<Site, 16384> sites;
  std::array<uint8_t, 16 << 20> code;
};

}  // namespace abreast::guest
