#include "guest/filesystem/disk_origin.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "guest/core/clock.h"
#include "guest/core/identity.h"
#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/filesystem/node.h"

namespace abreast::guest {
namespace {

// Reading more of a cold file could keep the guest from its batches for too long.
constexpr int64_t kMaxSignedBytes = 4 << 20;
constexpr size_t kSlotsPerKey = 32;
constexpr rlim_t kRuntimesDescriptors = 64;
constexpr int kAlways = O_NONBLOCK | O_NOCTTY;

Digest key_for(std::string_view path, const Digest& signature) {
  return digest_of(path, signature);
}

// Spreads keys over a table.
uint64_t number_in(const Digest& key) { return Reader(key).take<uint64_t>().value_or(0); }

// How many of the server's open files have keys in each class. It is in the image, and so is right
// after a restore too.
std::array<uint32_t, 1 << 16> users;

uint32_t& users_like(const Digest& key) { return users[(number_in(key) >> 32) % users.size()]; }

std::span<OpenedFile> slots_for(const Digest& key) {
  size_t set = number_in(key) % (machine().usable_opened_files / kSlotsPerKey);
  return std::span(machine().opened_files).subspan(set * kSlotsPerKey, kSlotsPerKey);
}

OpenedFile* find_open(const Digest& key) {
  auto slot = std::ranges::find(slots_for(key), key, &OpenedFile::key);
  return slot == slots_for(key).end() ? nullptr : &*slot;
}

bool is_open_at(const OpenedFile& slot, const struct stat& status) {
  struct stat open {};
  return kernel(SYS_fstat, slot.fd, &open) == 0 && open.st_dev == status.st_dev &&
         open.st_ino == status.st_ino;
}

// Spares the files that the server has open: one that has been replaced can't be opened again.
// Those that it has closed go before an empty slot is taken, since they may pin a disk's space.
void keep_open(const Digest& key, long fd, const struct stat& status) {
  OpenedFile& slot = *std::ranges::min_element(slots_for(key), {}, [&](const OpenedFile& other) {
    return other.key == key ? -1L : other.key == Digest{} ? 1L : 2L * users_like(other.key);
  });
  if (!slot.blocks.tags.empty() && (slot.key != key || !is_open_at(slot, status))) {
    ReadBlocks::forget(slot);
  }
  if (slot.key != Digest{}) kernel(SYS_close, slot.fd);
  slot.key = key;
  slot.fd = static_cast<int>(fd);
  slot.written_at_ns = to_nanoseconds(status.st_mtim);
}

// Of one version of one file on this machine.
Digest version_of(const struct stat& status) {
  return digest_of(bytes_of(std::array<int64_t, 7>{
      static_cast<int64_t>(status.st_dev), static_cast<int64_t>(status.st_ino), status.st_size,
      status.st_mtim.tv_sec, status.st_mtim.tv_nsec, status.st_ctim.tv_sec,
      status.st_ctim.tv_nsec}));
}

SignedFile& remembered(const Digest& version) {
  return machine().signed_files[number_in(version) % machine().signed_files.size()];
}

// A hash of its size and contents; for a large file, of its size, time and beginning.
Digest signature_of(long fd, const struct stat& status) {
  Digest version = version_of(status);
  SignedFile& known = remembered(version);
  if (known.key == version) return known.signature;
  Digest signature = digest_of(bytes_of(std::array<int64_t, 2>{
      status.st_size, status.st_size > kMaxSignedBytes ? status.st_mtim.tv_sec : 0}));
  MutableBytes block = machine().file_block;
  for (int64_t offset = 0; offset < std::min(status.st_size, kMaxSignedBytes);) {
    long count = kernel(SYS_pread64, fd, block.data(), block.size(), offset);
    if (count <= 0) break;
    signature = digest_of(block.first(count), signature);
    offset += count;
  }
  known = {version, signature};
  return signature;
}

struct PathOfOrigin {
  using type = std::string_view;
  std::string_view operator()(const DiskOrigin& origin) const { return origin.path().view(); }
};

// Several have one path if the file was replaced while the server had it open.
Immortal<boost::intrusive::multiset<DiskOrigin, boost::intrusive::key_of_value<PathOfOrigin>>>
    origins;
Immortal<List<DiskOrigin, &DiskOrigin::link>> hard_linked;
Immortal<List<DiskOrigin, &DiskOrigin::large_link>> large;
Immortal<List<DiskOrigin, &DiskOrigin::open_link>> opened;

}  // namespace

void DiskOrigin::start() {
  rlimit limit{};
  or_die(kernel(SYS_getrlimit, RLIMIT_NOFILE, &limit), "read the limit on open files");
  limit.rlim_cur = limit.rlim_max;
  or_die(kernel(SYS_setrlimit, RLIMIT_NOFILE, &limit), "raise the limit on open files");
  rlim_t spare = limit.rlim_cur - std::min(limit.rlim_cur, kRuntimesDescriptors);
  machine().usable_opened_files =
      std::clamp<size_t>(spare, kSlotsPerKey, machine().opened_files.size());
}

long DiskOrigin::sign(const char* path, struct stat& status, Digest& key) {
  long fd = kernel(SYS_open, path, O_RDONLY | kAlways);
  if (fd < 0) return fd;
  kernel(SYS_fstat, fd, &status);
  translate_owner(status);
  key = key_for(path, signature_of(fd, status));
  keep_open(key, fd, status);
  return fd;
}

Node* DiskOrigin::find_node(const Path& path, const struct stat& status) {
  for (auto [at, end] = origins->equal_range(path.view()); at != end; ++at) {
    if (at->stands_for(status) || at->follow_change_in_place(status)) return &at->node_;
  }
  if (!S_ISREG(status.st_mode) || status.st_nlink < 2) return nullptr;
  DiskOrigin* linked = hard_linked->find([&](const DiskOrigin& origin) {
    struct stat other {};
    return origin.size_ == status.st_size &&
           kernel(SYS_lstat, origin.path_.for_kernel(), &other) == 0 &&
           other.st_dev == status.st_dev && other.st_ino == status.st_ino &&
           origin.stands_for(other);
  });
  return linked != nullptr ? &linked->node_ : nullptr;
}

void DiskOrigin::check_open_files() {
  large->visit_while([](const DiskOrigin& origin) {
    const bool is_read = origin.open_count_ > 0 && !origin.node_.has_begun_copy();
    OpenedFile* copy = is_read ? origin.own_copy() : nullptr;
    if (copy != nullptr && !origin.blocks_.catch_up(*copy, origin.size_)) {
      report_unlike_file(origin.path_.for_kernel());
    }
    return true;
  });
  const int64_t checked_at_ns = std::exchange(machine().files_checked_at_ns, now_ns());
  opened->visit_while([&](const DiskOrigin& origin) {
    if (checked_at_ns == 0 && !origin.node_.has_whole_copy()) return origin.own_copy() != nullptr;
    if (origin.unchanged_since_ns_ >= checked_at_ns) origin.look_for_own_copy();
    return true;
  });
}

List<DiskOrigin, &DiskOrigin::open_link>& DiskOrigin::open_files() { return *opened; }

DiskOrigin::DiskOrigin(Node& owner, std::string_view path, const struct stat& status,
                       const Digest* key)
    : node_(owner),
      path_(path),
      key_(key != nullptr ? *key : key_for(path, {})),
      size_(status.st_size),
      type_(status.st_mode & S_IFMT),
      signed_(key != nullptr) {
  origins->insert(*this);
  if (S_ISREG(type_) && status.st_nlink > 1) hard_linked->push_back(*this);
}

DiskOrigin::~DiskOrigin() {
  count_open(-open_count_);
  origins->erase(origins->iterator_to(*this));
}

bool DiskOrigin::is_open_here() const { return find_open(key_) != nullptr; }

bool DiskOrigin::is_replaced() const {
  const OpenedFile* copy = find_open(key_);
  if (copy == nullptr) return false;
  struct stat status {};
  if (kernel(SYS_lstat, path_.for_kernel(), &status) != 0 || !S_ISREG(status.st_mode)) return true;
  if (is_open_at(*copy, status)) return false;
  // An equal copy is as good. This keeps the descriptor that it has, unlike sign().
  const long fd = kernel(SYS_open, path_.for_kernel(), O_RDONLY | kAlways);
  if (fd < 0) return true;
  kernel(SYS_fstat, fd, &status);
  const bool equal = key_for(path_.view(), signature_of(fd, status)) == key_;
  kernel(SYS_close, fd);
  return !equal;
}

bool DiskOrigin::notice_rewriting() {
  OpenedFile* copy = find_open(key_);
  struct stat status {};
  if (copy == nullptr || kernel(SYS_fstat, copy->fd, &status) != 0) return false;
  const int64_t written_at_ns = to_nanoseconds(status.st_mtim);
  if (std::exchange(copy->written_at_ns, written_at_ns) == written_at_ns) return false;
  unchanged_since_ns_ = now_ns();
  return key_is_stale_ = true;
}

void DiskOrigin::sign_again_if_rewritten() {
  struct stat status {};
  if (!key_is_stale_ || kernel(SYS_lstat, path_.for_kernel(), &status) != 0) return;
  const int64_t since_ns = unchanged_since_ns_;
  if (follow_change_in_place(status)) unchanged_since_ns_ = since_ns;
}

bool DiskOrigin::has_equal_copy() const {
  return size_ <= kMaxSignedBytes && look_for_own_copy() != nullptr;
}

int64_t DiskOrigin::readable_size() const {
  const OpenedFile* copy = find_open(key_);
  struct stat status {};
  if (copy == nullptr || kernel(SYS_fstat, copy->fd, &status) != 0) return size_;
  return std::min(size_, status.st_size);
}

long DiskOrigin::read(MutableBytes destination, int64_t offset) {
  OpenedFile* copy = own_copy();
  if (copy == nullptr) return -EIO;
  const int fd = copy->fd;
  // Whatever has been added since it was signed may be on this machine alone.
  size_t count = std::min<size_t>(destination.size(), std::max(size_ - offset, 0L));
  if (int64_t end = offset + count; count > 0 && end > kMaxSignedBytes) {
    if (!large_link.is_linked()) large->push_back(*this);
    if (!blocks_.admit(*copy, size_, std::max(offset, kMaxSignedBytes), end)) {
      return report_unlike_file(path_.for_kernel());
    }
  }
  // Some file systems, such as FUSE and 9p, fill a buffer without a fault that the host would log.
  // So the kernel never writes to the image, and ordinary stores do.
  MutableBytes block = machine().read_block;
  size_t done = 0;
  while (done < count) {
    long more =
        kernel(SYS_pread64, fd, block.data(), std::min(block.size(), count - done), offset + done);
    if (more <= 0) return done > 0 ? static_cast<long>(done) : more;
    std::memcpy(&destination[done], block.data(), more);
    done += more;
  }
  return done;
}

std::pair<int64_t, int64_t> DiskOrigin::next_data(int64_t offset, int64_t end) const {
  const OpenedFile* copy = offset < end ? own_copy() : nullptr;
  if (copy == nullptr) return {offset, end};  // so that reading it fails
  int64_t from = kernel(SYS_lseek, copy->fd, offset, SEEK_DATA);
  if (from < 0) return {from == -ENXIO ? end : offset, end};
  int64_t to = kernel(SYS_lseek, copy->fd, from, SEEK_HOLE);
  return {std::min(from, end), to > from ? std::min(to, end) : end};
}

void DiskOrigin::count_open(int change) {
  if (superseded_) return;
  open_count_ += change;
  users_like(key_) += change;
  if (open_count_ == 0) {
    open_link.unlink();
  } else if (signed_ && !open_link.is_linked()) {
    opened->push_back(*this);
    unchanged_since_ns_ = now_ns();
  }
}

void DiskOrigin::supersede() {
  count_open(-open_count_);
  superseded_ = true;
  rescue_link.unlink();
  forget_blocks();
}

void DiskOrigin::forget_blocks() {
  blocks_.clear();
  large_link.unlink();
}

OpenedFile* DiskOrigin::look_for_own_copy() const {
  if (OpenedFile* copy = find_open(key_)) return copy;
  struct stat status {};
  Digest found{};
  sign(path_.for_kernel(), status, found);
  return find_open(key_);
}

OpenedFile* DiskOrigin::own_copy() const {
  OpenedFile* copy = look_for_own_copy();
  if (copy == nullptr) report_unlike_file(path_.for_kernel());
  return copy;
}

// Another program may have changed the very file that the server has open, and not replaced it.
bool DiskOrigin::follow_change_in_place(const struct stat& status) {
  const OpenedFile* copy = signed_ && !superseded_ ? find_open(key_) : nullptr;
  struct stat open {};
  Digest key{};
  if (copy == nullptr || !is_open_at(*copy, status) || sign(path_.for_kernel(), open, key) < 0) {
    return false;
  }
  forget_blocks();
  node_.drop_copy();
  unchanged_since_ns_ = now_ns();
  users_like(key_) -= open_count_;
  key_ = key;
  users_like(key_) += open_count_;
  size_ = open.st_size;
  changed_in_place_ = true;
  key_is_stale_ = false;
  return true;
}

// Whether this is the origin of what its own path names now.
bool DiskOrigin::stands_for(const struct stat& status) const {
  if ((status.st_mode & S_IFMT) != type_) return false;
  if (superseded_ || !signed_) return true;
  Digest version = version_of(status);
  if (const SignedFile& known = remembered(version); known.key == version) {
    return key_for(path_.view(), known.signature) == key_;
  }
  struct stat unused {};
  Digest found{};
  return sign(path_.for_kernel(), unused, found) >= 0 && found == key_;
}

}  // namespace abreast::guest
