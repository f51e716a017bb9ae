#include "io/launch/program.h"

#include <elf.h>
#include <fcntl.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>

#include "base/error.h"
#include "io/launch/runtime_interface.h"
#include "io/launch/starter.h"

namespace abreast::launch {
namespace {

std::string search_path(const std::string& name) {
  if (name.find('/') != std::string::npos) return name;
  const char* path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/local/bin:/usr/bin:/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    std::string candidate = folder.append("/").append(name);
    if (access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  throw Error("Cannot find the guest's program " + name + " in PATH.");
}

template <typename T>
bool read_at(const Descriptor& file, uint64_t offset, T& value) {
  return pread(file.get(), &value, sizeof value, static_cast<off_t>(offset)) == sizeof value;
}

Elf64_Ehdr read_header(const Descriptor& file, const std::string& description) {
  Elf64_Ehdr header{};
  if (!read_at(file, 0, header) || std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 ||
      header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64) {
    throw Error("The " + description + " is not an x86-64 ELF file.");
  }
  return header;
}

std::optional<Elf64_Phdr> find_segment(const Descriptor& file, const Elf64_Ehdr& header,
                                       uint32_t type) {
  Elf64_Phdr segment{};
  for (size_t index = 0; index < header.e_phnum; ++index) {
    if (!read_at(file, header.e_phoff + index * sizeof segment, segment)) break;
    if (segment.p_type == type) return segment;
  }
  return std::nullopt;
}

bool needs_a_library(const Descriptor& file, const Elf64_Ehdr& header) {
  const Elf64_Phdr table = find_segment(file, header, PT_DYNAMIC).value_or(Elf64_Phdr{});
  Elf64_Dyn entry{};
  for (size_t at = 0; at < table.p_filesz && read_at(file, table.p_offset + at, entry);
       at += sizeof entry) {
    if (entry.d_tag == DT_NEEDED) return true;
  }
  return false;
}

Descriptor open_file(const std::string& path, const std::string& description) {
  return Descriptor(or_throw(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open the " + description));
}

ProgramKind kind_of(const Descriptor& file, const std::string& description) {
  std::array<char, 2> start{};
  if (read_at(file, 0, start) && start == std::array{'#', '!'}) return ProgramKind::kScript;
  const Elf64_Ehdr header = read_header(file, description + ", which has no #! line,");
  // One in Go may name a loader and yet have no libc, whose local storage it would then replace.
  const bool is_dynamic = find_segment(file, header, PT_INTERP) && needs_a_library(file, header);
  return is_dynamic ? ProgramKind::kDynamic : ProgramKind::kStatic;
}

}  // namespace

ProgramKind kind_of_program(const std::string& name) {
  const std::string path = search_path(name);
  const std::string description = "guest's program " + path;
  return kind_of(open_file(path, description), description);
}

Descriptor open_program(const std::string& name) {
  const std::string path = search_path(name);
  const std::string description = "guest's program " + path;
  Descriptor file = open_file(path, description);
  if (kind_of(file, description) == ProgramKind::kDynamic) return file;
  return make_starter(path);
}

Descriptor open_runtime(const std::string& path) {
  std::string description = "guest runtime " + path;
  Descriptor file = open_file(path, description);
  read_header(file, description);
  std::ostringstream contents;
  contents << std::ifstream(path, std::ios::binary).rdbuf();
  if (contents.view().find("abreast_guest_start") == std::string::npos) {
    throw Error("The file " + path + " is not Abreast's guest runtime.");
  }
  if (!hosted_interfaces().contains(interface_of(GuestFile(path, file)))) {
    throw Error("The " + description +
                " is of another release than the running abreast. Restart abreast on each machine "
                "in turn.");
  }
  return file;
}

}  // namespace abreast::launch
