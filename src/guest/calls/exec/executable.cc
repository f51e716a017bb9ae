#include "guest/calls/exec/executable.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "guest/core/low_window.h"
#include "guest/core/refusals.h"
#include "guest/core/window.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/access.h"
#include "guest/filesystem/paths.h"
#include "guest/filesystem/regular_file.h"

namespace abreast::guest {
namespace {

constexpr size_t kMaxSegmentTableBytes = 64 << 10;  // as on Linux
constexpr uint64_t kUserAddressEnd = uint64_t{1} << 47;

template <typename T>
MutableBytes room_of(std::span<T> values) {
  return {reinterpret_cast<uint8_t*>(values.data()), values.size_bytes()};
}

// Whether the file has all of those bytes. Or else the failure.
long read_all(const ElfFile& elf, MutableBytes room, uint64_t offset) {
  if (offset > static_cast<uint64_t>(elf.file->size())) return -EIO;
  const long count = elf.file->read_at(room, static_cast<int64_t>(offset));
  return count < 0 ? count : count == std::ssize(room) ? 0 : -EIO;
}

// It gives the descriptor up without closing it, which would release the process's locks.
long take_file(long fd, ElfFile& elf) {
  if (fd < 0) return fd;
  if (find_file_of<StoredFile>(fd) == nullptr) return sys_close(fd), -EACCES;
  elf.file.reset(&static_cast<StoredFile&>(take_out(fd)));
  return 0;
}

// Not inlined, so that its Place has left the stack before the next is there.
[[gnu::noinline]] long check_kind(int folder_fd, const char* path, int flags, bool& is_own) {
  Place place;
  const LastLink last = last_link((flags & AT_SYMLINK_NOFOLLOW) != 0);
  if (long failure = find_existing(folder_fd, path, last, place)) return failure;
  is_own = place.path.view() == "/proc/self/exe";
  return S_ISLNK(place.status.st_mode) ? -ELOOP : S_ISREG(place.status.st_mode) ? 0 : -EACCES;
}

long open_by_path(int folder_fd, const char* path, int flags, ElfFile& elf, bool& is_own) {
  if (long failure = check_kind(folder_fd, path, flags, is_own)) return failure;
  if (long failure = sys_faccessat(folder_fd, path, X_OK)) return failure;
  const long fd = sys_openat(folder_fd, path, O_RDONLY | O_CLOEXEC, 0);
  if (fd == -EACCES) return refuse("execve", "guest.user must be able to read the program", EACCES);
  return take_file(fd, elf);
}

long open_by_descriptor(int fd, ElfFile& elf) {
  auto* given = find_file_of<StoredFile>(fd);
  if (given == nullptr) return fd == AT_FDCWD ? -EACCES : wrong_file(fd, EACCES);
  struct stat status {};
  given->describe(status);
  if (!S_ISREG(status.st_mode) || check_mode(status, X_OK) != 0) return -EACCES;
  return take_file(open_regular_file(given->node(), O_RDONLY | O_CLOEXEC), elf);
}

// `line.text` has the file's first bytes, which begin with #!, and then zeros.
long split(ScriptLine& line) {
  constexpr std::string_view kBlanks = " \t";
  constexpr std::string_view kEnds(" \t\0", 3);
  std::string_view rest(&line.text[2], line.text.size() - 2);
  const bool is_whole = rest.find('\n') != rest.npos;
  rest = {rest.data(), std::min(rest.find('\n'), rest.size())};
  rest.remove_prefix(std::min(rest.find_first_not_of(kBlanks), rest.size()));
  // The argument may be cut short, but not the interpreter's name.
  if (rest.empty() || (!is_whole && rest.find_first_of(kEnds) == rest.npos)) return -ENOEXEC;
  if (!is_whole) rest.remove_suffix(1);
  rest = {rest.data(), rest.find_last_not_of(kBlanks) + 1};
  char* const text = &line.text[rest.data() - line.text.data()];
  text[rest.size()] = 0;
  line.interpreter = text;
  const size_t name_end = rest.find_first_of(kEnds);
  if (name_end == rest.npos || text[name_end] == 0) return 0;
  line.argument = &text[rest.find_first_not_of(kBlanks, name_end)];
  text[name_end] = 0;
  return 0;
}

bool is_sound(const Elf64_Phdr& segment, uint64_t file_bytes) {
  const bool is_in_file = segment.p_filesz <= file_bytes &&
                          segment.p_offset <= file_bytes - segment.p_filesz &&
                          (segment.p_vaddr - segment.p_offset) % kPageBytes == 0;
  return (segment.p_filesz == 0 || is_in_file) && segment.p_filesz <= segment.p_memsz &&
         segment.p_vaddr < kUserAddressEnd && segment.p_memsz < kUserAddressEnd;
}

long read_tables(ElfFile& elf) {
  Elf64_Ehdr& header = elf.header;
  if (read_all(elf, room_of(std::span(&header, 1)), 0) != 0 ||
      std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 ||
      (header.e_type != ET_EXEC && header.e_type != ET_DYN)) {
    return -ENOEXEC;
  }
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64)
    return refuse("execve", "the program is not for x86-64", ENOEXEC);
  if (header.e_phentsize != sizeof(Elf64_Phdr) ||
      header.e_phnum > kMaxSegmentTableBytes / sizeof(Elf64_Phdr)) {
    return -ENOEXEC;
  }
  elf.segments.resize(header.e_phnum);
  if (read_all(elf, room_of(std::span(elf.segments)), header.e_phoff) != 0) return -ENOEXEC;
  for (const Elf64_Phdr& segment : elf.segments) {
    if (segment.p_type != PT_LOAD || segment.p_memsz == 0) continue;
    // Linux would find that out too late to fail, and kill the process.
    if (!is_sound(segment, elf.file->size()))
      return refuse("execve", "the program's file is damaged or cut short", ENOEXEC);
    elf.begin = std::min(elf.begin, segment.p_vaddr / kPageBytes * kPageBytes);
    elf.end = std::max(elf.end, window::whole_pages(segment.p_vaddr + segment.p_memsz));
  }
  return elf.begin < elf.end ? 0 : -ENOEXEC;
}

long check_addresses(const ElfFile& elf) {
  if (elf.is_position_independent()) return 0;
  if (elf.begin < low_window::kBegin || elf.end > low_window::kEnd)
    return refuse("execve", "a program with fixed addresses must lie from 2 MiB to 2 GiB", ENOMEM);
  if (low_window::exists()) return 0;
  return refuse("execve",
                "the program has fixed addresses, and the guest's first program is there. Put "
                "/usr/bin/env at the start of guest.command",
                ENOMEM);
}

long find_loader(Executable& found) {
  const Elf64_Phdr* name = found.program.find_segment(PT_INTERP);
  if (name == nullptr) return 0;
  if (name->p_filesz < 2 || name->p_filesz > found.loaders_path.size()) return -ENOEXEC;
  const std::span path = std::span(found.loaders_path).first(name->p_filesz);
  if (long failure = read_all(found.program, room_of(path), name->p_offset)) return failure;
  if (path.back() != 0) return -ENOEXEC;
  bool is_own = false;
  if (long failure = open_by_path(AT_FDCWD, path.data(), 0, found.loader, is_own)) return failure;
  if (read_tables(found.loader) != 0) return -ELIBBAD;
  if (found.loader.is_position_independent()) return 0;
  return refuse("execve", "a program's loader must be position-independent", ELIBBAD);
}

}  // namespace

void ElfFile::LetGo::operator()(StoredFile* open) const { let_go_of(*open); }

const Elf64_Phdr* ElfFile::find_segment(uint32_t type) const {
  const auto found = std::ranges::find(segments, type, &Elf64_Phdr::p_type);
  return found != segments.end() ? &*found : nullptr;
}

long Executable::find(int folder_fd, const char* path, int flags) {
  const bool is_by_path = *path != 0 || (flags & AT_EMPTY_PATH) == 0;
  const bool is_from_descriptor = folder_fd != AT_FDCWD && *path != '/';
  if (is_from_descriptor) {
    std::snprintf(name.data(), name.size(), "/dev/fd/%d%s%.*s", folder_fd, is_by_path ? "/" : "",
                  PATH_MAX - 1, path);
  } else {
    std::snprintf(name.data(), name.size(), "%.*s", PATH_MAX - 1, path);
  }
  long failure = is_by_path ? open_by_path(folder_fd, path, flags, program, is_first_programs_copy)
                            : open_by_descriptor(folder_fd, program);
  while (failure == 0) {
    decltype(ScriptLine::text) start{};
    if (const long count = program.file->read_at(room_of<char>(start), 0); count < 0) return count;
    if (start[0] != '#' || start[1] != '!') break;
    if (script_count == scripts.size()) return -ELOOP;
    ScriptLine& line = scripts[script_count++];
    line.text = start;
    if (split(line) != 0) return -ENOEXEC;
    // The interpreter could not open the script by its name.
    if (is_from_descriptor && sys_fcntl(folder_fd, F_GETFD, 0) == FD_CLOEXEC) return -ENOENT;
    // Linux takes an empty name for the working folder.
    if (*line.interpreter == 0) return -EACCES;
    failure = open_by_path(AT_FDCWD, line.interpreter, 0, program, is_first_programs_copy);
  }
  if (failure == 0) failure = read_tables(program);
  if (failure == 0) failure = find_loader(*this);
  return failure != 0 ? failure : check_addresses(program);
}

}  // namespace abreast::guest
