// The files that a guest is started from: its program, its loader, and all that the loader opens.
// Their code and constants are in no checkpoint, so every twin needs the very same.
#pragma once

#include <elf.h>

#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "base/digest.h"

namespace abreast::launch {

class GuestFile {
 public:
  GuestFile(std::string path, Buffer bytes);
  // Takes only as much of a library as is loaded. Throws Error if it can't be read.
  GuestFile(const std::string& path, const Descriptor& file);
  // Stands for an earlier one of the list, which the loader has met again by this path.
  static GuestFile link_to(size_t index, std::string path);

  const std::string& path() const { return path_; }  // as the loader asked for it
  Bytes bytes() const { return bytes_; }
  const Digest& digest() const { return digest_; }

  std::optional<size_t> linked_index() const;
  // Not so the loader's cache, for one.
  bool is_elf() const;
  // The rest are for an ELF file.
  Elf64_Ehdr header() const;
  std::optional<Elf64_Phdr> interpreter_segment() const;

 private:
  std::string path_;
  Buffer bytes_;
  Digest digest_;
};

// The program, then the loader, then what that opened, in order.
using GuestFiles = std::vector<GuestFile>;
inline constexpr size_t kProgramFile = 0;
inline constexpr size_t kLoaderFile = 1;
inline constexpr size_t kFirstOpenedFile = 2;

std::string hex_of(const Digest& digest);
// The same on every machine that has the same program and libraries.
std::string contents_name(const GuestFiles& files);
// Likewise, if it has them at the same paths. The loader keeps those, so they move all that
// follows.
std::string paths_name(const GuestFiles& files);

}  // namespace abreast::launch
