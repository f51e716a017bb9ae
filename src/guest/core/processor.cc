#include "guest/core/processor.h"

#include <asm/prctl.h>

#include <algorithm>

#include "guest/core/address_space.h"
#include "guest/core/image.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/core/window.h"

// Of <sys/platform/x86.h>, which doesn't compile as C++.
extern "C" const void* __x86_get_cpuid_feature_leaf(unsigned leaf);

namespace abreast::guest {
namespace {

// Later leaves only describe features that are never shown.
constexpr uint32_t kLastBasicLeaf = 0xd;
constexpr uint32_t kFirstExtendedLeaf = 0x8000'0000;
constexpr uint32_t kLastExtendedLeaf = 0x8000'0008;
constexpr uint32_t kSubleaves = 8;
constexpr uint32_t kVectorStateLeaf = 0xd;
// XSAVE writes what the machine in hand has, which no trap hides. This is more than any has.
constexpr uint32_t kVectorStateBytes = 16 << 10;
// glibc's loader saves only the vector registers, but on whatever stack a function is first called.
// So it must not believe the above. This holds AVX-512's, in any maker's layout.
constexpr uint32_t kLoadersStateBytes = 3008;
constexpr std::array<uint8_t, 2> kCpuidInstruction = {0x0f, 0xa2};

using Leaf = std::array<CpuidAnswer, kSubleaves>;
std::array<Leaf, kLastBasicLeaf + 1> basic_leaves;
std::array<Leaf, kLastExtendedLeaf - kFirstExtendedLeaf + 1> extended_leaves;
Features features_used = 0;

CpuidAnswer* find_answer(uint32_t leaf, uint32_t subleaf) {
  if (leaf >= kFirstExtendedLeaf && leaf <= kLastExtendedLeaf) {
    return extended_leaves[leaf - kFirstExtendedLeaf].data();
  }
  if (leaf != 4 && leaf != 7 && leaf != 0xb && leaf != kVectorStateLeaf) subleaf = 0;
  return leaf <= kLastBasicLeaf && subleaf < kSubleaves ? &basic_leaves[leaf][subleaf] : nullptr;
}

void record_answers() {
  for (auto [first, last] :
       {std::pair{0U, kLastBasicLeaf}, std::pair{kFirstExtendedLeaf, kLastExtendedLeaf}}) {
    for (uint32_t leaf = first; leaf <= last; ++leaf) {
      for (uint32_t subleaf = kSubleaves; subleaf-- > 0;) {
        *find_answer(leaf, subleaf) = ask_processor(leaf, subleaf);
      }
    }
    uint32_t& highest = find_answer(first, 0)->front();
    highest = std::min(highest, last);
  }
  if (basic_leaves[kVectorStateLeaf][0][1] == 0) die("This processor lacks XSAVE.");
}

void hide_all_but(Features shown) {
  for (const FeatureWord& word : kFeatureWords) {
    uint32_t kept = word.harmless;
    for_each_feature(shown, [&](const Feature& feature) {
      if (feature.word == word) kept |= 1U << feature.bit;
    });
    (*find_answer(word.leaf, word.subleaf))[word.index] &= kept;
  }
  Leaf& state = basic_leaves[kVectorStateLeaf];
  state[0][1] = state[0][2] = state[1][1] = kVectorStateBytes;
}

bool is_glibc(std::string_view path) {
  constexpr std::array<std::string_view, 4> kParts = {"/libc.so.6", "/libm.so.6", "/libmvec.so.1",
                                                      "/ld-linux-x86-64.so.2"};
  return std::ranges::any_of(kParts, [&](std::string_view part) { return path.ends_with(part); });
}

// Where an object's dynamic section says that its tables are, and how large.
class DynamicTables {
 public:
  explicit DynamicTables(uintptr_t address)
      : entries_(reinterpret_cast<const Elf64_Dyn*>(address)) {}

  // 0 if it has none.
  uintptr_t value_of(int64_t tag) const {
    const Elf64_Dyn* entry = entries_;
    while (entry->d_tag != tag && entry->d_tag != DT_NULL) ++entry;
    return entry->d_tag == tag ? entry->d_un.d_val : 0;
  }

  template <typename Predicate>
  bool has_relocation(Predicate wanted) const {
    for (auto [table, size] : {std::pair{DT_RELA, DT_RELASZ}, std::pair{DT_JMPREL, DT_PLTRELSZ}}) {
      std::span relocations(reinterpret_cast<const Elf64_Rela*>(value_of(table)),
                            value_of(size) / sizeof(Elf64_Rela));
      if (std::ranges::any_of(relocations, wanted)) return true;
    }
    return false;
  }

  // Only a table of hashes says how many there are: its last chain ends at the last of them.
  std::span<const Elf64_Sym> symbols() const {
    const auto* first = reinterpret_cast<const Elf64_Sym*>(value_of(DT_SYMTAB));
    if (const auto* old = reinterpret_cast<const uint32_t*>(value_of(DT_HASH)))
      return {first, old[1]};
    struct Hashes {
      uint32_t bucket_count, first_hashed, filter_words, filter_shift;
    };
    const auto* hashes = reinterpret_cast<const Hashes*>(value_of(DT_GNU_HASH));
    if (hashes == nullptr || hashes->bucket_count == 0) return {};
    const auto* buckets =
        reinterpret_cast<const uint32_t*>(hashes + 1) + size_t{2} * hashes->filter_words;
    const uint32_t* chains = buckets + hashes->bucket_count;
    uint32_t last = *std::max_element(buckets, chains);
    if (last == 0) return {};
    while ((chains[last - hashes->first_hashed] & 1) == 0) ++last;
    return {first, last + 1};
  }

 private:
  const Elf64_Dyn* entries_;
};

// The loader ran such a library's resolvers before CPUID could be trapped, for the library's own
// calls or for another's. Only glibc's were told, through its tunables, what to hide.
bool resolves_by_processor(const dl_phdr_info& object, std::span<const Elf64_Phdr> segments) {
  auto dynamic = std::ranges::find(segments, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
  if (dynamic == segments.end() || is_vdso(object) || is_glibc(object.dlpi_name)) return false;
  const DynamicTables tables(object.dlpi_addr + dynamic->p_vaddr);
  return tables.has_relocation([](const Elf64_Rela& relocation) {
    return ELF64_R_TYPE(relocation.r_info) == R_X86_64_IRELATIVE;
  }) || std::ranges::any_of(tables.symbols(), [](const Elf64_Sym& symbol) {
           return symbol.st_shndx != SHN_UNDEF && ELF64_ST_TYPE(symbol.st_info) == STT_GNU_IFUNC;
         });
}

constexpr size_t kSearchedWords = 64;

// glibc offers no way to set it. It lies soon after the features that glibc does show, and just
// before the size that it would have without XSAVEC, by which it is known.
bool enlarge_save_area(uintptr_t features) {
  constexpr uint64_t kAlignment = 64;
  const uint32_t state_bytes = ask_processor(kVectorStateLeaf, 0)[1];
  std::span words(reinterpret_cast<uint64_t*>(features & -alignof(uint64_t)), kSearchedWords);
  auto found = std::ranges::adjacent_find(words, [&](uint64_t size, uint32_t full_size) {
    auto follows_from = [&](uint32_t told) { return full_size - told < 4 * kAlignment; };
    return size != 0 && size <= full_size && (size | full_size) % kAlignment == 0 &&
           (follows_from(state_bytes) || follows_from(kLoadersStateBytes));
  });
  if (found == words.end()) return false;
  *found = kLoadersStateBytes + kAlignment;  // the last holds the other registers
  return true;
}

}  // namespace

void enlarge_loaders_save_area(uintptr_t begin, uintptr_t end) {
  const auto features = reinterpret_cast<uintptr_t>(__x86_get_cpuid_feature_leaf(0));
  if (features >= begin && features < end && !enlarge_save_area(features))
    die("The server's C library is not a glibc that the runtime knows.");
}

long enlarge_executed_loaders_save_area(uintptr_t features) {
  const uintptr_t begin = features / kPageBytes * kPageBytes;
  const size_t bytes = window::whole_pages(features - begin + kSearchedWords * sizeof(uint64_t));
  if (window::is_taken(begin, bytes)) {
    const LiftedProtection lifted(begin, bytes);
    if (enlarge_save_area(features)) return 0;
  }
  return refuse("execve",
                "the program's C library is not a glibc that the runtime knows, so it may crash on "
                "a machine with wider registers",
                EINVAL);
}

// To allow it, as it is already, fails where it can't be forbidden.
bool can_trap_cpuid() { return kernel(SYS_arch_prctl, ARCH_SET_CPUID, 1) == 0; }

void mask_processor() {
  Control& shared = control();
  record_answers();
  hide_all_but(shared.features_shown);
  machine().traps_cpuid = kernel(SYS_arch_prctl, ARCH_SET_CPUID, 0) == 0;
  features_used = shared.features_shown;
  for_each_loaded_object([&](const dl_phdr_info& object, auto segments) {
    if (resolves_by_processor(object, segments)) features_used = shared.features_offered;
  });
  report_features();
}

void report_features() {
  if (!machine().traps_cpuid) features_used |= control().features_offered;
  control().features_used = features_used;
}

bool emulate_cpuid(mcontext_t& context) {
  const greg_t* registers = context.gregs;
  constexpr greg_t kGeneralProtectionFault = 13;
  const auto* instruction = reinterpret_cast<const uint8_t*>(registers[REG_RIP]);
  if (registers[REG_TRAPNO] != kGeneralProtectionFault || instruction[0] != kCpuidInstruction[0] ||
      instruction[1] != kCpuidInstruction[1]) {
    return false;
  }
  answer_cpuid(context);
  return true;
}

void answer_cpuid(mcontext_t& context) {
  greg_t* registers = context.gregs;
  const CpuidAnswer* found = find_answer(registers[REG_RAX], registers[REG_RCX]);
  CpuidAnswer answer = found != nullptr ? *found : CpuidAnswer{};
  if (found == basic_leaves[kVectorStateLeaf].data() && this_address_space().executed.is_starting)
    answer[1] = kLoadersStateBytes;
  registers[REG_RAX] = answer[0];
  registers[REG_RBX] = answer[1];
  registers[REG_RCX] = answer[2];
  registers[REG_RDX] = answer[3];
  registers[REG_RIP] += kCpuidInstruction.size();
}

}  // namespace abreast::guest
