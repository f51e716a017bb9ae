#include "guest/calls/processes/own_id.h"

#include <elf.h>
#include <sys/auxv.h>

#include <string_view>

#include "guest/core/address_space.h"
#include "guest/core/process.h"
#include "guest/threads/bad_pointers.h"

namespace abreast::guest {
namespace {

// Every OpenSSL since 1.1.1 has the first, and LibreSSL and its arc4random() the second.
constexpr std::array<std::string_view, 2> kSignsOfGenerator{"800-90A DRBG", "getentropy"};

// The constants and code of a process's program. It is empty if that has a generator.
struct PlainProgram {
  bool has(uintptr_t address) const { return address >= begin && address < end; }

  int looked_at_as_id = 0;  // no two processes are given the same by a revival
  uintptr_t begin = 0;
  uintptr_t end = 0;
};

std::array<PlainProgram, kMaxProcesses> programs;  // by the process's slot

uint64_t auxiliary_value(uint64_t type) {
  const ExecutedProgram& executed = this_address_space().executed;
  if (!executed.exists()) return getauxval(type);
  for (Reader reader(executed.auxiliary_vector); const auto entry = reader.take<Elf64_auxv_t>();) {
    if (entry->a_type == type) return entry->a_un.a_val;
  }
  return 0;
}

void look_at(PlainProgram& program) {
  const uintptr_t table_address = auxiliary_value(AT_PHDR);
  const std::span segments(reinterpret_cast<const Elf64_Phdr*>(table_address),
                           auxiliary_value(AT_PHNUM));
  const auto table = std::ranges::find(segments, PT_PHDR, &Elf64_Phdr::p_type);
  if (table == segments.end()) return;  // a static program, whose libraries are all in it
  uintptr_t begin = UINTPTR_MAX;
  uintptr_t end = 0;
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const uintptr_t address = table_address - table->p_vaddr + segment.p_vaddr;
    const std::string_view contents(reinterpret_cast<const char*>(address), segment.p_filesz);
    for (const std::string_view sign : kSignsOfGenerator) {
      if (contents.find(sign) != std::string_view::npos) return;
    }
    begin = std::min(begin, address);
    end = std::max(end, address + contents.size());
  }
  program.begin = begin;
  program.end = end;
}

}  // namespace

long sys_getpid(const Frame& caller) {
  const Process& process = this_process();
  if (process.id == process.first_id || process_table().size() == 1) return process.id;
  PlainProgram& program = programs[process.slot];
  bool is_programs_own = false;
  unless_it_faults([&] {
    if (program.looked_at_as_id != process.id) look_at(program = {process.id});
    // libc's getpid() and syscall() have nothing on the stack but where they return to.
    is_programs_own = program.has(*reinterpret_cast<const uintptr_t*>(caller.registers[REG_RSP]));
  });
  return is_programs_own ? process.first_id : process.id;
}

void forget_programs_generator() { programs[this_process().slot] = {}; }

}  // namespace abreast::guest
