#include "guest/filesystem/disk_file.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/stored_file.h"

namespace abreast::guest {
namespace {

// Reading more of a cold file could keep the guest from its batches for too long.
constexpr int64_t kMaxSignedBytes = 4 << 20;
constexpr size_t kSlotsPerKey = 8;
constexpr int kAlways = O_NONBLOCK | O_NOCTTY;

uint64_t hash_of(Bytes bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed) | uint64_t{1} << 63;
}

uint64_t key_for(std::string_view path, uint64_t signature) {
  return hash_of({reinterpret_cast<const uint8_t*>(path.data()), path.size()}, signature);
}

// How many of the server's open files have keys in each class. It is in the image, and so is right
// after a restore too.
std::array<uint32_t, 1024> users;

uint32_t& users_like(uint64_t key) { return users[(key >> 32) % users.size()]; }

std::span<OpenedFile> slots_for(uint64_t key) {
  auto& slots = machine().opened_files;
  return std::span(slots).subspan(key % (slots.size() / kSlotsPerKey) * kSlotsPerKey, kSlotsPerKey);
}

// This machine's descriptor, or -1.
long find_open(uint64_t key) {
  auto slot = std::ranges::find(slots_for(key), key, &OpenedFile::key);
  return slot == slots_for(key).end() ? -1 : slot->fd;
}

// Spares the files that the server has open: one that has been replaced can't be opened again.
long keep_open(uint64_t key, long fd) {
  if (fd < 0) return fd;
  OpenedFile& slot = *std::ranges::min_element(slots_for(key), {}, [&](const OpenedFile& other) {
    return other.key == key ? -2L : other.key == 0 ? -1L : long{users_like(other.key)};
  });
  if (slot.key != 0) kernel(SYS_close, slot.fd);
  slot = {key, static_cast<int>(fd)};
  return fd;
}

// A hash of its size and contents; for a large file, of its size, time and beginning.
uint64_t signature_of(long fd, const struct stat& status) {
  std::array<int64_t, 7> version = {static_cast<int64_t>(status.st_dev),
                                    static_cast<int64_t>(status.st_ino),
                                    status.st_size,
                                    status.st_mtim.tv_sec,
                                    status.st_mtim.tv_nsec,
                                    status.st_ctim.tv_sec,
                                    status.st_ctim.tv_nsec};
  uint64_t key = hash_of(bytes_of(version), 0);
  SignedFile& known = machine().signed_files[key % machine().signed_files.size()];
  if (known.key == key) return known.signature;
  uint64_t signature = hash_of(bytes_of(status.st_size),
                               status.st_size > kMaxSignedBytes ? status.st_mtim.tv_sec : 0);
  MutableBytes block = machine().file_block;
  for (int64_t offset = 0; offset < std::min(status.st_size, kMaxSignedBytes);) {
    long count = kernel(SYS_pread64, fd, block.data(), block.size(), offset);
    if (count <= 0) break;
    signature = hash_of(block.first(count), signature);
    offset += count;
  }
  known = {key, signature};
  return signature;
}

// Leaves the file open in a slot for its path and signature, and gives that key.
long open_and_sign(const char* path, struct stat& status, uint64_t& key) {
  long fd = kernel(SYS_open, path, O_RDONLY | kAlways);
  if (fd < 0) return fd;
  kernel(SYS_fstat, fd, &status);
  key = key_for(path, signature_of(fd, status));
  return keep_open(key, fd);
}

// What a file that is read has in common with a log.
class OnDisk : public StoredFile {
 public:
  OnDisk(int flags, std::string_view path, const struct stat& status, uint64_t key)
      : StoredFile(flags), path_(path), status_(status), key_(key) {
    ++users_like(key_);
  }
  ~OnDisk() override { --users_like(key_); }

  int64_t size() const override { return status_.st_size; }
  long describe(struct stat& status) override {
    status = status_;
    return 0;
  }

 protected:
  KeptPath path_;
  struct stat status_;
  uint64_t key_;
};

class DiskFile final : public OnDisk {
 public:
  using OnDisk::OnDisk;

  long real_fd() const {
    if (long fd = find_open(key_); fd >= 0) return fd;
    struct stat status {};
    uint64_t found = 0;
    long fd = open_and_sign(path_.for_kernel(), status, found);
    return found == key_ ? fd : report_unlike_file(path_.for_kernel());
  }

  long read_at(MutableBytes destination, int64_t offset) override {
    long fd = real_fd();
    // Whatever has been added since it was signed may be on this machine alone.
    size_t count = std::min<size_t>(destination.size(), std::max(size() - offset, 0L));
    return fd < 0 ? fd : kernel(SYS_pread64, fd, destination.data(), count, offset);
  }

  ListLink link;
};

Immortal<List<DiskFile, &DiskFile::link>> disk_files;

class Log final : public OnDisk {
 public:
  Log(const Place& place, mode_t mode)
      : OnDisk(O_WRONLY | O_APPEND, place.path.view(), place.status, key_for(place.path.view(), 0)),
        mode_(mode) {}

  // Also on a machine where only the twin has made the file.
  long open() {
    int flags = O_WRONLY | O_APPEND | O_CREAT | kAlways;
    return keep_open(key_, kernel(SYS_open, path_.for_kernel(), flags, mode_));
  }

  // A full disk on one machine must not make the twins differ, so this always seems to succeed.
  long write_at(Bytes source, int64_t) override {
    long fd = find_open(key_);
    if (fd < 0) fd = open();
    if (fd >= 0) kernel(SYS_write, fd, source.data(), source.size());
    return source.size();
  }
  long resize(int64_t) override { return 0; }

 private:
  mode_t mode_;
};

}  // namespace

long open_disk_file(const Place& place, int flags) {
  struct stat status {};
  uint64_t key = 0;
  long result = open_and_sign(place.path.for_kernel(), status, key);
  if (result < 0) return result;
  auto* file = new DiskFile(O_RDONLY, place.path.view(), status, key);
  disk_files->push_back(*file);
  return install(file, flags);
}

void check_open_files() {
  if (std::exchange(machine().files_checked, true)) return;
  disk_files->find([](const DiskFile& file) { return file.real_fd() < 0; });
}

long open_log(const Place& place, int flags, mode_t mode) {
  if ((flags & O_ACCMODE) != O_WRONLY) {
    return refuse("open", "a log can't be read, since each machine has its own", EACCES);
  }
  auto* log = new Log(place, mode);
  long result = log->open();
  if (result >= 0) return install(log, flags);
  delete log;
  return result;
}

}  // namespace abreast::guest
