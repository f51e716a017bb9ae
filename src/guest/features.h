// The processor features that a guest can be shown, by the names that /proc/cpuinfo gives them.
// Those that every x86-64 processor has are not listed. Any other that is not here is never shown.
#pragma once

#include <cpuid.h>

#include <array>
#include <cstdint>
#include <iterator>
#include <string_view>

namespace abreast::guest {

// A bit for each entry of kFeatures.
using Features = uint64_t;

using CpuidAnswer = std::array<uint32_t, 4>;

// One register of one of CPUID's answers.
struct FeatureWord {
  uint32_t leaf;
  uint32_t subleaf;
  uint32_t index;
  uint32_t harmless;  // bits that are shown as they are: hints, and what all processors have

  bool operator==(const FeatureWord&) const = default;
};

inline constexpr FeatureWord kBasicEcx{1, 0, 2, 1U << 31 | 1U << 27 | 1U << 26};
inline constexpr FeatureWord kNewerEbx{7, 0, 1, 1U << 9};
inline constexpr FeatureWord kNewerEcx{7, 0, 2, 0};
inline constexpr FeatureWord kNewerEdx{7, 0, 3, 1U << 4};
inline constexpr FeatureWord kNewestEax{7, 1, 0, 0};
inline constexpr FeatureWord kNewestEdx{7, 1, 3, 0};
inline constexpr FeatureWord kSavingEax{0xd, 1, 0, 0};
inline constexpr FeatureWord kExtendedEcx{0x8000'0001, 0, 2, 1};
inline constexpr std::array kFeatureWords = {kBasicEcx,  kNewerEbx,  kNewerEcx,  kNewerEdx,
                                             kNewestEax, kNewestEdx, kSavingEax, kExtendedEcx};

struct Feature {
  std::string_view name;
  FeatureWord word;
  int bit;
  bool portable;                // Intel has had it since Broadwell, and AMD since Zen
  std::string_view glibc = {};  // its name in glibc.cpu.hwcaps, if glibc chooses routines by it
};

inline constexpr Feature kFeatures[] = {
    {"pni", kBasicEcx, 0, true},
    {"pclmulqdq", kBasicEcx, 1, true},
    {"ssse3", kBasicEcx, 9, true, "SSSE3"},
    {"fma", kBasicEcx, 12, true, "FMA"},
    {"cx16", kBasicEcx, 13, true},
    {"sse4_1", kBasicEcx, 19, true, "SSE4_1"},
    {"sse4_2", kBasicEcx, 20, true, "SSE4_2"},
    {"movbe", kBasicEcx, 22, true, "MOVBE"},
    {"popcnt", kBasicEcx, 23, true, "POPCNT"},
    {"aes", kBasicEcx, 25, true},
    {"avx", kBasicEcx, 28, true, "AVX"},
    {"f16c", kBasicEcx, 29, true},
    {"rdrand", kBasicEcx, 30, true},
    {"bmi1", kNewerEbx, 3, true, "BMI1"},
    {"avx2", kNewerEbx, 5, true, "AVX2"},
    {"bmi2", kNewerEbx, 8, true, "BMI2"},
    {"rtm", kNewerEbx, 11, false, "RTM"},
    {"avx512f", kNewerEbx, 16, false, "AVX512F"},
    {"avx512dq", kNewerEbx, 17, false, "AVX512DQ"},
    {"rdseed", kNewerEbx, 18, true},
    {"adx", kNewerEbx, 19, true},
    {"avx512ifma", kNewerEbx, 21, false},
    {"clflushopt", kNewerEbx, 23, false},
    {"clwb", kNewerEbx, 24, false},
    {"avx512cd", kNewerEbx, 28, false, "AVX512CD"},
    {"sha_ni", kNewerEbx, 29, false},
    {"avx512bw", kNewerEbx, 30, false, "AVX512BW"},
    {"avx512vl", kNewerEbx, 31, false, "AVX512VL"},
    {"avx512vbmi", kNewerEcx, 1, false},
    {"avx512_vbmi2", kNewerEcx, 6, false},
    {"gfni", kNewerEcx, 8, false},
    {"vaes", kNewerEcx, 9, false},
    {"vpclmulqdq", kNewerEcx, 10, false},
    {"avx512_vnni", kNewerEcx, 11, false},
    {"avx512_bitalg", kNewerEcx, 12, false},
    {"avx512_vpopcntdq", kNewerEcx, 14, false},
    {"avx512_fp16", kNewerEdx, 23, false},
    {"avx_vnni", kNewestEax, 4, false},
    {"avx512_bf16", kNewestEax, 5, false},
    {"xsaveopt", kSavingEax, 0, true},
    {"xsavec", kSavingEax, 1, false, "XSAVEC"},
    {"abm", kExtendedEcx, 5, true, "LZCNT"},
    {"sse4a", kExtendedEcx, 6, false},
    {"3dnowprefetch", kExtendedEcx, 8, true},
    {"fma4", kExtendedEcx, 16, false, "FMA4"},
};
static_assert(std::size(kFeatures) <= 8 * sizeof(Features));

template <typename Predicate>
constexpr Features features_where(Predicate holds) {
  Features found = 0;
  for (size_t index = 0; index < std::size(kFeatures); ++index) {
    if (holds(kFeatures[index])) found |= Features{1} << index;
  }
  return found;
}

// 0 if there is none of that name.
constexpr Features feature_named(std::string_view name) {
  return features_where([&](const Feature& feature) { return feature.name == name; });
}

template <typename Visit>
constexpr void for_each_feature(Features features, Visit visit) {
  for (size_t index = 0; index < std::size(kFeatures); ++index) {
    if ((features >> index & 1) != 0) visit(kFeatures[index]);
  }
}

// All zeros for a leaf that the processor lacks.
inline CpuidAnswer ask_processor(uint32_t leaf, uint32_t subleaf) {
  CpuidAnswer answer{};
  __get_cpuid_count(leaf, subleaf, answer.data(), &answer[1], &answer[2], &answer[3]);
  return answer;
}

}  // namespace abreast::guest
