#include "io/launch/site_judge.h"

#include <Zydis/Zydis.h>

#include <algorithm>

namespace abreast::launch {

using guest::ChanceSites;
using enum ChanceSites::Verdict;

// The runtime knows only the prefixes that an assembler gives these instructions.
static bool has_usual_prefixes(Bytes prefixes) {
  if (!prefixes.empty() && (prefixes[0] == 0x66 || prefixes[0] == 0xf3))
    prefixes = prefixes.subspan(1);
  return prefixes.empty() || (prefixes.size() == 1 && (prefixes[0] & 0xf0) == 0x40);
}

ChanceSites::Verdict judge_site(Bytes code, size_t opcode_at) {
  constexpr std::array kDrawing = {ZYDIS_MNEMONIC_RDRAND, ZYDIS_MNEMONIC_RDSEED,
                                   ZYDIS_MNEMONIC_RDPID};
  const bool may_be_lsl = code[opcode_at + 1] == 0x03;
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction instruction{};
  size_t at = 0;
  while (at + instruction.length <= opcode_at) {
    at += instruction.length;
    if (!ZYAN_SUCCESS(ZydisDecoderDecodeInstruction(&decoder, nullptr, &code[at], code.size() - at,
                                                    &instruction))) {
      return may_be_lsl ? kHarmless : kUnknown;
    }
  }
  if (instruction.mnemonic == ZYDIS_MNEMONIC_LSL) return kUnknown;
  if (instruction.mnemonic == ZYDIS_MNEMONIC_CPUID) return at == opcode_at ? kDraws : kUnknown;
  if (std::ranges::count(kDrawing, instruction.mnemonic) == 0) return kHarmless;
  return has_usual_prefixes(code.subspan(at, opcode_at - at)) ? kDraws : kUnknown;
}

void judge_sites(ChanceSites& shared) {
  const size_t count = std::min<size_t>(shared.count, shared.sites.size());
  for (ChanceSites::Site& each : std::span(shared.sites).first(count)) {
    const ChanceSites::Site site = each;
    const size_t end = site.opcode_at + ChanceSites::kLongestInstruction;
    if (site.function_at > site.opcode_at || end > shared.code.size()) continue;
    each.verdict = judge_site(Bytes(shared.code).first(end).subspan(site.function_at),
                              site.opcode_at - site.function_at);
  }
}

}  // namespace abreast::launch
