#include "io/launch/guest_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "base/error.h"
#include "protocol/checkpoint/page.h"

namespace abreast::launch {
namespace {

using checkpoint::kPageBytes;

constexpr size_t kLettersInName = 32;
constexpr size_t kLettersForPaths = 8;
// A little more than a guest can open in /proc.
constexpr size_t kMostBytesOfProgram = 65 << 20;
constexpr std::string_view kLinkText = "the same file as number ";

bool begins_as_elf(Bytes bytes) {
  return bytes.size() >= sizeof(Elf64_Ehdr) && std::memcmp(bytes.data(), ELFMAG, SELFMAG) == 0 &&
         bytes[EI_CLASS] == ELFCLASS64;
}

Elf64_Ehdr header_of(Bytes elf) { return Reader(elf).take<Elf64_Ehdr>().value_or(Elf64_Ehdr{}); }

// None, unless `elf` has them all.
std::vector<Elf64_Phdr> segments_of(Bytes elf) {
  const Elf64_Ehdr header = header_of(elf);
  Reader reader(elf.subspan(std::min<size_t>(header.e_phoff, elf.size())));
  std::vector<Elf64_Phdr> segments;
  while (segments.size() < header.e_phnum) {
    const auto segment = reader.take<Elf64_Phdr>();
    if (!segment) return {};
    segments.push_back(*segment);
  }
  return segments;
}

Buffer read_start(const Descriptor& file, const std::string& path, size_t most_bytes) {
  struct stat status {};
  or_throw(fstat(file.get(), &status), "read " + path);
  Buffer bytes(std::min<size_t>(status.st_size, most_bytes));
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        or_throw(pread(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(done)),
                 "read " + path);
    if (count == 0) bytes.resize(done);
    done += count;
  }
  return bytes;
}

// Symbols and debugging information come last, and may be many times the rest. But a program may
// read those, or an archive that follows them, through /proc/self/exe.
Buffer read_needed_part(const Descriptor& file, const std::string& path) {
  const Buffer start = read_start(file, path, kPageBytes);
  size_t end = 0;
  for (const Elf64_Phdr& segment : segments_of(begins_as_elf(start) ? Bytes(start) : Bytes())) {
    end = std::max(end, segment.p_offset + segment.p_filesz);
    if (segment.p_type == PT_INTERP) end = std::max(end, kMostBytesOfProgram);
  }
  return read_start(file, path, end == 0 ? SIZE_MAX : (end + kPageBytes - 1) & -kPageBytes);
}

}  // namespace

GuestFile::GuestFile(std::string path, Buffer bytes)
    : path_(std::move(path)), bytes_(std::move(bytes)), digest_(digest_of(bytes_)) {}

GuestFile::GuestFile(const std::string& path, const Descriptor& file)
    : GuestFile(path, read_needed_part(file, path)) {}

GuestFile GuestFile::link_to(size_t index, std::string path) {
  const std::string text = fmt::format("{}{}", kLinkText, index);
  return {std::move(path), Buffer(text.begin(), text.end())};
}

std::optional<size_t> GuestFile::linked_index() const {
  const std::string_view text(reinterpret_cast<const char*>(bytes_.data()), bytes_.size());
  if (!text.starts_with(kLinkText)) return std::nullopt;
  size_t index = 0;
  std::from_chars(text.begin() + kLinkText.size(), text.end(), index);
  return index;
}

bool GuestFile::is_elf() const { return begins_as_elf(bytes_); }

Elf64_Ehdr GuestFile::header() const { return header_of(bytes_); }

std::optional<Elf64_Phdr> GuestFile::interpreter_segment() const {
  for (const Elf64_Phdr& segment : segments_of(bytes_)) {
    if (segment.p_type == PT_INTERP && segment.p_offset <= bytes_.size() &&
        segment.p_filesz <= bytes_.size() - segment.p_offset) {
      return segment;
    }
  }
  return std::nullopt;
}

std::string hex_of(const Digest& digest) {
  return fmt::format("{:02x}", fmt::join(digest, "")).substr(0, kLettersInName);
}

std::string contents_name(const GuestFiles& files) {
  Digest all{};
  for (const GuestFile& file : files) {
    if (file.is_elf()) all = digest_of(file.digest(), all);
  }
  return hex_of(all);
}

std::string paths_name(const GuestFiles& files) {
  Digest all{};
  for (const GuestFile& file : files) all = digest_of(file.path(), all);
  return hex_of(all).substr(0, kLettersForPaths);
}

}  // namespace abreast::launch
