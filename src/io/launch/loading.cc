#include "io/launch/loading.h"

#include <asm/prctl.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>

#include "base/error.h"
#include "guest/control.h"

namespace abreast::launch {
namespace {

using checkpoint::kPageBytes;

// Linux's own choices go down from just under the stack, and have 128 MiB before they come to this.
// The vDSO is among them, and must be within a jump of the runtime.
constexpr uint64_t kLibrariesEnd = 0x7fff'f000'0000;
// Far from both. The loader takes more memory after it has been let go, before it unmaps the cache.
constexpr uint64_t kCacheAddress = 0x7f00'0000'0000;
// Clear of the numbers that the child gives its own descriptors.
constexpr int kLeastCopysFd = 64;
constexpr unsigned kMayBeExecuted = 0x10;  // MFD_EXEC, which Debian 12's headers lack
constexpr uint64_t kRedZoneBytes = 128;
constexpr const char* kCopying = "give the guest copies of its files";

std::string path_of(int fd) { return "/proc/self/fd/" + std::to_string(fd); }

std::string path_of(const Descriptor& file) { return path_of(file.get()); }

Descriptor open_to_read(const std::string& path) {
  return Descriptor(
      or_throw(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), "open " + path));
}

Descriptor duplicate(const Descriptor& file) {
  return Descriptor(or_throw(fcntl(file.get(), F_DUPFD_CLOEXEC, kLeastCopysFd), kCopying));
}

Elf64_Phdr loaders_name_in(const GuestFile& program) {
  const std::optional<Elf64_Phdr> segment = program.interpreter_segment();
  if (!segment) throw Error("The guest's program " + program.path() + " names no loader.");
  return *segment;
}

bool is_cache(const std::string& path) { return path.ends_with("/ld.so.cache"); }

// Has the child make a call that does nothing, and tells it this result.
void answer(const Tracee& child, Tracee::Registers call, long result) {
  call.orig_rax = SYS_getpid;
  child.finish_call(call, result);
}

}  // namespace

// The guest's user could not reach the store, and may not execute what is there.
Descriptor in_memory(const std::string& path, Bytes bytes) {
  const std::string name = std::filesystem::path(path).filename().string().substr(0, 100);
  constexpr unsigned kFlags = MFD_CLOEXEC | MFD_ALLOW_SEALING;
  int fd = memfd_create(name.c_str(), kFlags | kMayBeExecuted);
  if (fd < 0 && errno == EINVAL) fd = memfd_create(name.c_str(), kFlags);
  const Descriptor memory(or_throw(fd, kCopying));
  while (!bytes.empty())
    bytes = bytes.subspan(or_throw(write(fd, bytes.data(), bytes.size()), kCopying));
  or_throw(fcntl(fd, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE | F_SEAL_SEAL),
           kCopying);
  return duplicate(open_to_read(path_of(memory)));
}

Loading::Loading(const Descriptor& program)
    : is_of_copies_(false), program_(duplicate(program)), mapped_from_(kLibrariesEnd) {
  const GuestFile& file =
      files_.emplace_back(std::filesystem::read_symlink(path_of(program)), program);
  const Elf64_Phdr segment = loaders_name_in(file);
  const Bytes name = file.bytes().subspan(segment.p_offset, segment.p_filesz);
  const std::string loader(name.begin(), std::ranges::find(name, 0));
  files_.emplace_back(loader, open_to_read(loader));
}

Loading::Loading(GuestFiles copies)
    : is_of_copies_(true),
      files_(std::move(copies)),
      loader_(in_memory(files_[kLoaderFile].path(), files_[kLoaderFile].bytes())),
      mapped_from_(kLibrariesEnd) {
  // Linux itself opens the loader, by the name that is in the program.
  const GuestFile& program = files_[kProgramFile];
  const Elf64_Phdr segment = loaders_name_in(program);
  std::string name = path_of(loader_);
  if (name.size() >= segment.p_filesz) throw Error("The path of the guest's loader is too short.");
  name.resize(segment.p_filesz);
  Buffer patched(program.bytes().begin(), program.bytes().end());
  std::ranges::copy(name, &patched[segment.p_offset]);
  program_ = in_memory(program.path(), patched);

  for (size_t index = kFirstOpenedFile; index < files_.size(); ++index) {
    // The loader knows a library that it meets again, under another name, by its inode.
    const auto same = copies_.find(files_[index].linked_index().value_or(index));
    copies_[index] = same != copies_.end() ? duplicate(open_to_read(path_of(same->second)))
                                           : in_memory(files_[index].path(), files_[index].bytes());
  }
}

std::vector<int> Loading::inherited_fds() const {
  std::vector<int> fds;
  fds.reserve(copies_.size());
  for (const auto& [index, copy] : copies_) fds.push_back(copy.get());
  return fds;
}

GuestFiles Loading::follow(const Tracee& child, pid_t pid) {
  const std::optional<Registers> start = child.run_to_exec();
  if (!start) return {};
  if (is_of_copies_) restore_loaders_name(child, start->rsp);
  while (const std::optional<Registers> call = child.run_to_call()) {
    const uint64_t number = call->orig_rax;
    const bool is_loaded = ends_loading(*call);
    if (is_loaded || number == SYS_exit_group) {
      child.let_go();
      return is_loaded ? std::move(files_) : GuestFiles{};
    }
    if (number == SYS_mmap) {
      place_mapping(child, *call);
    } else if (number == SYS_openat) {
      has_opened_runtime_ |= child.read_text(call->rsi) == path_of(guest::kRuntimeFd);
      is_of_copies_ ? give_copy(child, *call) : note_opened(child, pid, *call);
    } else if (is_of_copies_ && (number == SYS_readlink || number == SYS_readlinkat)) {
      tell_programs_path(child, *call);
    } else if (is_of_copies_ && number == SYS_access) {
      tell_whether_file_exists(child, *call);
    } else if (is_of_copies_ && number == SYS_newfstatat) {
      look_at_folder(child, *call);
    } else {
      child.finish_call(*call);
    }
  }
  return {};
}

// The first thread's storage is set up once it is known what each library needs of it. But an
// auditor needs that before any other is loaded, and then the runtime's first call is the sign.
bool Loading::ends_loading(const Registers& call) const {
  if (call.orig_rax == SYS_arch_prctl) return call.rdi == ARCH_SET_FS && has_opened_runtime_;
  return call.orig_rax == SYS_mmap && static_cast<int>(call.r8) == guest::kControlFd &&
         (call.r10 & MAP_SHARED) != 0;
}

// On the stack are the number of arguments, two lists that end with null, and then pairs.
void Loading::restore_loaders_name(const Tracee& child, uint64_t stack) const {
  uint64_t at = stack + sizeof(uint64_t);
  for (int lists = 2; lists > 0; at += sizeof(uint64_t)) lists -= child.read_word(at) == 0 ? 1 : 0;
  while (child.read_word(at) != AT_ENTRY) at += sizeof(Elf64_auxv_t);
  const GuestFile& program = files_[kProgramFile];
  const uint64_t base = child.read_word(at + sizeof(uint64_t)) - program.header().e_entry;
  const Elf64_Phdr segment = loaders_name_in(program);
  child.write(base + segment.p_vaddr, program.bytes().subspan(segment.p_offset, segment.p_filesz));
}

// By the child's own descriptor, since the path may lead to a newer file by now.
void Loading::note_opened(const Tracee& child, pid_t pid, const Registers& call) {
  const std::string path = child.read_text(call.rsi);
  const long fd = child.finish_call(call);
  if (fd < 0) return;
  cache_fd_ = is_cache(path) ? fd : -1;
  const Descriptor file =
      open_to_read("/proc/" + std::to_string(pid) + "/fd/" + std::to_string(fd));
  struct stat status {};
  or_throw(fstat(file.get(), &status), "read " + path);
  const auto [first, is_new] =
      first_met_.try_emplace({status.st_dev, status.st_ino}, files_.size());
  files_.push_back(is_new ? GuestFile(path, file) : GuestFile::link_to(first->second, path));
}

void Loading::give_copy(const Tracee& child, Registers call) {
  const auto copy = std::ranges::find(copies_, child.read_text(call.rsi),
                                      [&](const auto& each) { return files_[each.first].path(); });
  if (copy == copies_.end()) return answer(child, call, -ENOENT);
  const int fd = copy->second.get();
  cache_fd_ = is_cache(files_[copy->first].path()) ? fd : -1;
  copies_.erase(copy);
  answer(child, call, fd);
}

// The loader reads no link but /proc/self/exe, which tells it what $ORIGIN means.
void Loading::tell_programs_path(const Tracee& child, Registers call) const {
  const std::string& path = files_[kProgramFile].path();
  child.write(call.orig_rax == SYS_readlink ? call.rsi : call.rdx,
              Buffer(path.begin(), path.end()));
  answer(child, call, std::ssize(path));
}

// It asks that of /etc/ld.so.preload.
void Loading::tell_whether_file_exists(const Tracee& child, Registers call) const {
  const bool exists = std::ranges::count(files_, child.read_text(call.rdi), &GuestFile::path) > 0;
  answer(child, call, exists ? 0 : -ENOENT);
}

// The loader gives up searching a folder that isn't there, and a library's may have gone.
void Loading::look_at_folder(const Tracee& child, Registers call) const {
  const std::string folder = child.read_text(call.rsi);
  auto is_inside = [&](const GuestFile& file) { return file.path().starts_with(folder); };
  if (!folder.empty() && std::ranges::any_of(files_, is_inside)) {
    constexpr uint64_t kRoot = '/';
    call.rsi = call.rsp - kRedZoneBytes - sizeof kRoot;
    child.write(call.rsi, bytes_of(kRoot));
  }
  child.finish_call(call);
}

void Loading::place_mapping(const Tracee& child, Registers call) {
  if ((call.r10 & MAP_FIXED) == 0) {
    const bool maps_cache =
        (call.r10 & MAP_ANONYMOUS) == 0 && static_cast<int>(call.r8) == cache_fd_;
    if (!maps_cache) mapped_from_ = (mapped_from_ - call.rsi) & -kPageBytes;
    call.rdi = maps_cache ? kCacheAddress : mapped_from_;
    call.r10 |= MAP_FIXED_NOREPLACE;
  }
  child.finish_call(call);
}

}  // namespace abreast::launch
