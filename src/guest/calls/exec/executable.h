// Finds what an execve is to run, and checks all that can be checked while the call may still fail.
#pragma once

#include <elf.h>

#include <array>
#include <vector>

#include "guest/filesystem/stored_file.h"

namespace abreast::guest {

// A program or a loader. It is open, but has no descriptor.
struct ElfFile {
  struct LetGo {
    void operator()(StoredFile* open) const;
  };

  bool is_position_independent() const { return header.e_type == ET_DYN; }
  // Null if it has none.
  const Elf64_Phdr* find_segment(uint32_t type) const;

  std::unique_ptr<StoredFile, LetGo> file;
  Elf64_Ehdr header{};
  std::vector<Elf64_Phdr, heap::Allocator<Elf64_Phdr>> segments;
  // The pages that those cover, as it was linked.
  uintptr_t begin = UINTPTR_MAX;
  uintptr_t end = 0;
};

// The first line of a script.
struct ScriptLine {
  std::array<char, 256> text{};  // as much as Linux reads of it
  const char* interpreter = nullptr;
  const char* argument = nullptr;  // or null
};

struct Executable : heap::Allocated {
  // The parameters are execveat()'s. It may pause.
  [[nodiscard]] long find(int folder_fd, const char* path, int flags);

  // By which the caller asked for it.
  std::array<char, PATH_MAX + sizeof "/dev/fd/2147483647/"> name{};
  // Each script's interpreter is the next, and the last one's is the program. Linux follows as
  // many.
  std::array<ScriptLine, 5> scripts;
  size_t script_count = 0;
  ElfFile program;
  bool is_first_programs_copy = false;  // which /proc/self/exe gives, and which has no path
  ElfFile loader;                       // without a file, for a static program
  std::array<char, PATH_MAX> loaders_path{};
};

}  // namespace abreast::guest
