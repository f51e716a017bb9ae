#include "io/dirty/store_rewriter.h"

#include <Zydis/Zydis.h>

#include <algorithm>
#include <bit>
#include <span>
#include <utility>
#include <vector>

#include "guest/jumps.h"

namespace abreast::dirty {
namespace {

using guest::Trampoline;
using guest::Workspace;
using Operand = ZydisEncoderOperand;

constexpr int64_t kPageBytes = 4096;

// Left out on purpose: BTS and its kin, which reach beyond their operand; strings and scatters;
// exchanges; and non-temporal stores, which the publishing of a note could overtake.
constexpr ZydisMnemonic kUnderstood[] = {
    ZYDIS_MNEMONIC_MOV,      ZYDIS_MNEMONIC_ADD,       ZYDIS_MNEMONIC_ADC,
    ZYDIS_MNEMONIC_SUB,      ZYDIS_MNEMONIC_SBB,       ZYDIS_MNEMONIC_AND,
    ZYDIS_MNEMONIC_OR,       ZYDIS_MNEMONIC_XOR,       ZYDIS_MNEMONIC_INC,
    ZYDIS_MNEMONIC_DEC,      ZYDIS_MNEMONIC_NEG,       ZYDIS_MNEMONIC_NOT,
    ZYDIS_MNEMONIC_SETB,     ZYDIS_MNEMONIC_SETBE,     ZYDIS_MNEMONIC_SETL,
    ZYDIS_MNEMONIC_SETLE,    ZYDIS_MNEMONIC_SETNB,     ZYDIS_MNEMONIC_SETNBE,
    ZYDIS_MNEMONIC_SETNL,    ZYDIS_MNEMONIC_SETNLE,    ZYDIS_MNEMONIC_SETNZ,
    ZYDIS_MNEMONIC_SETZ,     ZYDIS_MNEMONIC_MOVD,      ZYDIS_MNEMONIC_MOVQ,
    ZYDIS_MNEMONIC_MOVSS,    ZYDIS_MNEMONIC_MOVSD,     ZYDIS_MNEMONIC_MOVAPS,
    ZYDIS_MNEMONIC_MOVAPD,   ZYDIS_MNEMONIC_MOVUPS,    ZYDIS_MNEMONIC_MOVUPD,
    ZYDIS_MNEMONIC_MOVDQA,   ZYDIS_MNEMONIC_MOVDQU,    ZYDIS_MNEMONIC_MOVLPS,
    ZYDIS_MNEMONIC_MOVLPD,   ZYDIS_MNEMONIC_MOVHPS,    ZYDIS_MNEMONIC_MOVHPD,
    ZYDIS_MNEMONIC_VMOVD,    ZYDIS_MNEMONIC_VMOVQ,     ZYDIS_MNEMONIC_VMOVSS,
    ZYDIS_MNEMONIC_VMOVSD,   ZYDIS_MNEMONIC_VMOVAPS,   ZYDIS_MNEMONIC_VMOVAPD,
    ZYDIS_MNEMONIC_VMOVUPS,  ZYDIS_MNEMONIC_VMOVUPD,   ZYDIS_MNEMONIC_VMOVDQA,
    ZYDIS_MNEMONIC_VMOVDQU,  ZYDIS_MNEMONIC_VMOVDQA32, ZYDIS_MNEMONIC_VMOVDQA64,
    ZYDIS_MNEMONIC_VMOVDQU8, ZYDIS_MNEMONIC_VMOVDQU16, ZYDIS_MNEMONIC_VMOVDQU32,
    ZYDIS_MNEMONIC_VMOVDQU64};

struct Scratch {
  ZydisRegister name;
  uint8_t in_context;
};
// Neither needs a REX prefix, with which a store could not name AH.
constexpr Scratch kScratches[] = {{ZYDIS_REGISTER_RSI, REG_RSI}, {ZYDIS_REGISTER_RDI, REG_RDI}};

struct Decoded {
  const ZydisDecodedOperand& target() const { return operands[0]; }
  // With the hidden ones.
  std::span<const ZydisDecodedOperand> others() const {
    return std::span(operands).first(instruction.operand_count).subspan(1);
  }

  ZydisDecodedInstruction instruction;
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands;
};

std::optional<Decoded> decode(Bytes code) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  Decoded decoded{};
  const ZyanStatus status = ZydisDecoderDecodeFull(&decoder, code.data(), code.size(),
                                                   &decoded.instruction, decoded.operands.data());
  return ZYAN_SUCCESS(status) ? std::optional(decoded) : std::nullopt;
}

bool is_understood(const Decoded& store) {
  const ZydisDecodedOperand& target = store.target();
  auto is_plain = [](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_REGISTER ||
           operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE;
  };
  return std::ranges::count(kUnderstood, store.instruction.mnemonic) != 0 &&
         store.instruction.encoding != ZYDIS_INSTRUCTION_ENCODING_MVEX &&
         store.instruction.address_width == 64 && target.type == ZYDIS_OPERAND_TYPE_MEMORY &&
         target.mem.type == ZYDIS_MEMOP_TYPE_MEM &&
         (target.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0 && target.size >= 8 &&
         target.size <= 8 * guest::kMaxStoreBytes && target.mem.segment != ZYDIS_REGISTER_FS &&
         target.mem.segment != ZYDIS_REGISTER_GS &&
         ZydisRegisterGetClass(target.mem.base) == ZYDIS_REGCLASS_GPR64 &&
         target.mem.base != ZYDIS_REGISTER_RSP && std::ranges::all_of(store.others(), is_plain);
}

// glibc jumps over a LOCK prefix while it has one thread. So two instructions share these bytes.
bool may_overlap_another(const Decoded& store, uint8_t byte_before) {
  constexpr uint8_t kLock = 0xf0;
  const ZydisInstructionAttributes attributes = store.instruction.attributes;
  return (attributes & ZYDIS_ATTRIB_HAS_LOCK) != 0 ||
         (byte_before == kLock && (attributes & ZYDIS_ATTRIB_ACCEPTS_LOCK) != 0);
}

bool takes_value_from(const Decoded& store, ZydisRegister name) {
  return std::ranges::any_of(store.others(), [&](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
           ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, operand.reg.value) == name;
  });
}

// The encoder is not taken on trust.
bool is_same_but_through(ZydisRegister scratch, const Decoded& store, const Decoded& moved) {
  auto is_same = [](const ZydisDecodedOperand& one, const ZydisDecodedOperand& other) {
    if (one.type != other.type) return false;
    return one.type == ZYDIS_OPERAND_TYPE_REGISTER ? one.reg.value == other.reg.value
                                                   : one.imm.value.u == other.imm.value.u;
  };
  const ZydisDecodedOperand& target = moved.target();
  return is_understood(moved) && moved.instruction.mnemonic == store.instruction.mnemonic &&
         target.size == store.target().size && target.mem.base == scratch &&
         target.mem.index == ZYDIS_REGISTER_NONE && target.mem.disp.value == 0 &&
         std::ranges::equal(store.others(), moved.others(), is_same);
}

Operand named(ZydisRegister name) {
  Operand operand{};
  operand.type = ZYDIS_OPERAND_TYPE_REGISTER;
  operand.reg.value = name;
  return operand;
}

Operand number(int64_t value) {
  Operand operand{};
  operand.type = ZYDIS_OPERAND_TYPE_IMMEDIATE;
  operand.imm.s = value;
  return operand;
}

Operand memory(ZydisRegister base, int64_t displacement, uint16_t bytes) {
  Operand operand{};
  operand.type = ZYDIS_OPERAND_TYPE_MEMORY;
  operand.mem.base = base;
  operand.mem.displacement = displacement;
  operand.mem.size = bytes;
  return operand;
}

Operand address_of(const ZydisDecodedOperand& target) {
  Operand operand = memory(target.mem.base, target.mem.disp.value, sizeof(uintptr_t));
  operand.mem.index = target.mem.index;
  operand.mem.scale = target.mem.scale;
  return operand;
}

class Assembler {
 public:
  explicit Assembler(uintptr_t address) : address_(address) {}

  // A displacement from RIP is given as the address that is meant.
  void add(ZydisEncoderRequest request) {
    const size_t start = code_.size();
    const auto relative = std::ranges::find(request.operands, ZYDIS_REGISTER_RIP,
                                            [](const Operand& each) { return each.mem.base; });
    if (relative != std::end(request.operands)) {
      const int64_t meant = std::exchange(relative->mem.displacement, 0);
      encode(request);  // only to find where it ends
      relative->mem.displacement = meant - static_cast<int64_t>(address_ + code_.size());
      code_.resize(start);
    }
    encode(request);
  }
  void add(ZydisMnemonic mnemonic, std::initializer_list<Operand> operands = {}) {
    ZydisEncoderRequest request{};
    request.machine_mode = ZYDIS_MACHINE_MODE_LONG_64;
    request.mnemonic = mnemonic;
    request.operand_count = operands.size();
    std::ranges::copy(operands, request.operands);
    add(request);
  }
  void add_bytes(Bytes bytes) {
    for (const uint8_t byte : bytes) code_.push_back(byte);
  }

  // The ends of the short jumps that lead to a place further on.
  using Label = std::vector<size_t>;
  void jump_if(ZydisMnemonic condition, Label& label) {
    add(condition, {number(0)});
    label.push_back(code_.size());
  }
  void place(const Label& label) {
    for (const size_t from : label) {
      failed_ |= code_.size() - from > INT8_MAX;
      code_[from - 1] = code_.size() - from;
    }
  }

  Bytes code() const { return code_; }
  uint8_t offset() const { return code_.size(); }
  bool failed() const { return failed_ || code_.size() >= sizeof(Trampoline::Code); }

 private:
  void encode(const ZydisEncoderRequest& request) {
    std::array<uint8_t, guest::kMaxInstructionBytes> bytes{};
    ZyanUSize length = bytes.size();
    failed_ |= !ZYAN_SUCCESS(ZydisEncoderEncodeInstruction(&request, bytes.data(), &length));
    add_bytes(Bytes(bytes).first(length));
  }

  uintptr_t address_;
  Buffer code_;
  bool failed_ = false;
};

Operand field(const TrampolinePlace& place, size_t offset) {
  return memory(ZYDIS_REGISTER_RIP, static_cast<int64_t>(place.workspace + offset), 8);
}

// Notes the address in `scratch` and moves it to the alias, or does neither. Spoils RAX and flags.
void add_noting(Assembler& code, const TrampolinePlace& place, const Operand& scratch,
                size_t store_bytes, Grain grain) {
  static_assert(Workspace::kNotes == 1 << 16 && sizeof(guest::StoreNote) == 1 << 3);
  const guest::StoreNote note{.offset = 0, .slot = place.slot, .last_byte = store_bytes - 1};
  const Operand rax = named(ZYDIS_REGISTER_RAX);
  const Operand open_page = field(place, offsetof(Workspace, open_page));
  Assembler::Label noted;
  Assembler::Label unnoted;

  code.add(ZYDIS_MNEMONIC_MOV, {rax, field(place, offsetof(Workspace, runs))});
  code.add(ZYDIS_MNEMONIC_INC, {memory(ZYDIS_REGISTER_RAX, int64_t{4} * place.slot, 4)});

  code.add(ZYDIS_MNEMONIC_SUB, {scratch, field(place, offsetof(Workspace, base))});
  if (grain == Grain::kPage) {
    code.add(ZYDIS_MNEMONIC_MOV, {rax, scratch});
    code.add(ZYDIS_MNEMONIC_SUB, {rax, open_page});
    code.add(ZYDIS_MNEMONIC_CMP, {rax, number(kPageBytes - static_cast<int64_t>(store_bytes))});
    code.jump_if(ZYDIS_MNEMONIC_JBE, noted);
  }
  code.add(ZYDIS_MNEMONIC_CMP, {scratch, field(place, offsetof(Workspace, bytes))});
  code.jump_if(ZYDIS_MNEMONIC_JNB, unnoted);

  code.add(ZYDIS_MNEMONIC_MOV, {rax, scratch});
  code.add(ZYDIS_MNEMONIC_SHR, {rax, number(guest::kGranuleBits)});
  code.add(ZYDIS_MNEMONIC_ADD, {rax, field(place, offsetof(Workspace, closed_granules))});
  code.add(ZYDIS_MNEMONIC_CMP, {memory(ZYDIS_REGISTER_RAX, 0, 1), number(0)});
  code.jump_if(ZYDIS_MNEMONIC_JNZ, unnoted);

  code.add(ZYDIS_MNEMONIC_MOV, {rax, field(place, offsetof(Workspace, noted))});
  code.add(ZYDIS_MNEMONIC_CMP, {rax, field(place, offsetof(Workspace, most_noted))});
  code.jump_if(ZYDIS_MNEMONIC_JNB, unnoted);

  code.add(ZYDIS_MNEMONIC_MOVZX, {named(ZYDIS_REGISTER_EAX), named(ZYDIS_REGISTER_AX)});
  code.add(ZYDIS_MNEMONIC_SHL, {rax, number(3)});
  code.add(ZYDIS_MNEMONIC_ADD, {rax, field(place, offsetof(Workspace, notes))});
  code.add(ZYDIS_MNEMONIC_MOV, {memory(ZYDIS_REGISTER_RAX, 0, 8), scratch});
  code.add(ZYDIS_MNEMONIC_MOV,
           {memory(ZYDIS_REGISTER_RAX, 6, 2), number(std::bit_cast<int64_t>(note) >> 48)});
  if (grain == Grain::kPage)
    code.add(ZYDIS_MNEMONIC_OR,
             {memory(ZYDIS_REGISTER_RAX, 5, 1), number(INT8_MIN)});  // opens_page
  code.add(ZYDIS_MNEMONIC_INC, {field(place, offsetof(Workspace, noted))});
  if (grain == Grain::kPage) {
    code.add(ZYDIS_MNEMONIC_MOV, {rax, scratch});
    code.add(ZYDIS_MNEMONIC_AND, {rax, number(-kPageBytes)});
    code.add(ZYDIS_MNEMONIC_MOV, {open_page, rax});
  }
  // The alias has page tables of its own to fill. A read fills sixteen entries, and a write one.
  const Operand distance = field(place, offsetof(Workspace, distance_to_alias));
  code.add(ZYDIS_MNEMONIC_MOV, {rax, field(place, offsetof(Workspace, base))});
  code.add(ZYDIS_MNEMONIC_ADD, {rax, distance});
  code.add(ZYDIS_MNEMONIC_ADD, {rax, scratch});
  code.add(ZYDIS_MNEMONIC_CMP, {memory(ZYDIS_REGISTER_RAX, 0, 1), number(0)});

  code.place(noted);
  code.add(ZYDIS_MNEMONIC_ADD, {scratch, distance});
  code.place(unnoted);
  code.add(ZYDIS_MNEMONIC_ADD, {scratch, field(place, offsetof(Workspace, base))});
}

// Says whether it could.
bool add_store(Assembler& code, const Decoded& store, ZydisRegister scratch) {
  ZydisEncoderRequest request{};
  if (!ZYAN_SUCCESS(ZydisEncoderDecodedInstructionToEncoderRequest(
          &store.instruction, store.operands.data(), store.instruction.operand_count_visible,
          &request))) {
    return false;
  }
  request.operands[0] = memory(scratch, 0, request.operands[0].mem.size);
  request.prefixes = 0;
  const size_t start = code.code().size();
  code.add(request);
  const std::optional<Decoded> moved = decode(code.code().subspan(start));
  return moved && start + moved->instruction.length == code.code().size() &&
         is_same_but_through(scratch, store, *moved);
}

}  // namespace

std::optional<Trampoline> rewrite_store(const StoreSite& site, const TrampolinePlace& place,
                                        Grain grain) {
  const std::optional<Decoded> store = decode(site.code);
  if (!store || !is_understood(*store) || may_overlap_another(*store, site.byte_before))
    return std::nullopt;
  const auto* unused = std::ranges::find_if(
      kScratches, [&](const Scratch& each) { return !takes_value_from(*store, each.name); });
  if (unused == std::end(kScratches)) return std::nullopt;

  Trampoline made{};
  made.site = site.address;
  made.length = store->instruction.length;
  std::ranges::copy(site.code.first(made.length), made.original.begin());
  made.scratch = unused->in_context;

  const Operand rax = named(ZYDIS_REGISTER_RAX);
  const Operand al = named(ZYDIS_REGISTER_AL);
  const Operand scratch = named(unused->name);
  const Operand saved_rax = field(place, offsetof(Workspace, saved_rax));
  const Operand saved_scratch = field(place, offsetof(Workspace, saved_scratch));
  const Operand saved_flags = field(place, offsetof(Workspace, saved_flags));
  Assembler code(place.address);
  code.add(ZYDIS_MNEMONIC_MOV, {saved_rax, rax});
  code.add(ZYDIS_MNEMONIC_MOV, {saved_scratch, scratch});
  made.saved_registers_at = code.offset();
  code.add(ZYDIS_MNEMONIC_LEA, {scratch, address_of(store->target())});
  code.add(ZYDIS_MNEMONIC_LAHF);
  code.add(ZYDIS_MNEMONIC_SETO, {al});
  code.add(ZYDIS_MNEMONIC_MOV, {saved_flags, rax});
  made.saved_flags_at = code.offset();
  add_noting(code, place, scratch, store->target().size / 8, grain);
  code.add(ZYDIS_MNEMONIC_MOV, {rax, saved_flags});
  code.add(ZYDIS_MNEMONIC_ADD, {al, number(INT8_MAX)});  // which overflows if SETO gave 1
  code.add(ZYDIS_MNEMONIC_SAHF);
  code.add(ZYDIS_MNEMONIC_MOV, {rax, saved_rax});
  if (!add_store(code, *store, unused->name)) return std::nullopt;
  made.stored_at = code.offset();
  code.add(ZYDIS_MNEMONIC_MOV, {scratch, saved_scratch});
  made.returns_at = code.offset();
  code.add_bytes(guest::far_jump_to(made.site + made.length));
  if (code.failed()) return std::nullopt;
  std::ranges::copy(code.code(), made.code.begin());
  return made;
}

}  // namespace abreast::dirty
