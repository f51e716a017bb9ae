#include "guest/filesystem/disk/disk_origin.h"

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
#include "guest/core/setbacks.h"
#include "guest/filesystem/disk/disk_locks.h"
#include "guest/filesystem/node.h"

namespace abreast::guest {
namespace {

// Reading more of a cold file could keep the guest from its batches for too long.
constexpr int64_t kMaxSignedBytes = 4 << 20;
// A backup may lack a file for so long, though the image has no room for it.
constexpr int64_t kDeploymentTakesNs = 3 * kSecond;
constexpr size_t kSlotsPerKey = 32;
constexpr rlim_t kRuntimesDescriptors = 64;
constexpr int kAlways = O_NONBLOCK | O_NOCTTY;

using State = OpenedFile::State;

// Its last byte tells apart large files that have had one path and one signature.
Digest key_for(std::string_view path, const Digest& signature) {
  Digest key = digest_of(path, signature);
  key.back() = 0;
  return key;
}

bool are_alike(const Digest& first, const Digest& second) {
  return std::equal(first.begin(), first.end() - 1, second.begin());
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

// `cp -p` may leave only the time of change to show it. So do removing and renaming, which are no
// rewriting, and `chmod`, which is taken for one.
bool was_rewritten(const OpenedFile& slot, const struct stat& status, const char* path) {
  const FileVersion now = version_in(status);
  const FileVersion& before = slot.version;
  if (now.size != before.size || now.written_at_ns != before.written_at_ns) return true;
  struct stat named {};
  return now.changed_at_ns != before.changed_at_ns && now.links == before.links &&
         kernel(SYS_lstat, path, &named) == 0 && is_open_at(slot, named);
}

// Spares the files that the server has open: one that has been replaced can't be opened again.
// Those that it has closed go before an empty slot is taken, since they may pin a disk's space.
OpenedFile& keep_open(const Digest& key, long fd, const struct stat& status) {
  OpenedFile& slot = *std::ranges::min_element(slots_for(key), {}, [&](const OpenedFile& other) {
    if (other.key == key) return -1L;
    const bool is_kept = other.kept_until_ns != 0 && real_time_ns() < other.kept_until_ns;
    return other.key == Digest{} ? 1L : 2L * (users_like(other.key) + is_kept);
  });
  if (!slot.blocks.tags.empty() &&
      (slot.key != key || slot.version != version_in(status) || !is_open_at(slot, status))) {
    ReadBlocks::forget(slot);
  }
  if (slot.key != Digest{}) kernel(SYS_close, slot.fd);
  if (slot.key != key) slot.kept_until_ns = 0;
  slot.key = key;
  slot.fd = static_cast<int>(fd);
  slot.state = State::kAsSigned;
  slot.version = version_in(status);
  slot.seen_in_era = machine().file_era;
  return slot;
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

long open_and_sign(const char* path, struct stat& status, Digest& key) {
  long fd = kernel(SYS_open, path, O_RDONLY | kAlways);
  if (fd < 0) return fd;
  kernel(SYS_fstat, fd, &status);
  key = key_for(path, signature_of(fd, status));
  return fd;
}

long refuse_changed_under_lock() {
  return refuse("read", "a program has changed a file that the server locked on another machine",
                EIO);
}

struct PathOfOrigin {
  using type = std::string_view;
  std::string_view operator()(const DiskOrigin& origin) const { return origin.path().view(); }
};

// Several have one path if the file was replaced while the server had it open.
Immortal<boost::intrusive::multiset<DiskOrigin, boost::intrusive::key_of_value<PathOfOrigin>>>
    origins;
Immortal<List<DiskOrigin, &DiskOrigin::link>> hard_linked;
Immortal<List<DiskOrigin, &DiskOrigin::open_link>> opened;
size_t opened_count = 0;

}  // namespace

FileVersion version_in(const struct stat& status) {
  return {status.st_size, to_nanoseconds(status.st_mtim), to_nanoseconds(status.st_ctim),
          status.st_nlink};
}

void DiskOrigin::start() {
  ReadBlocks::start();
  rlimit limit{};
  or_die(kernel(SYS_getrlimit, RLIMIT_NOFILE, &limit), "read the limit on open files");
  limit.rlim_cur = limit.rlim_max;
  or_die(kernel(SYS_setrlimit, RLIMIT_NOFILE, &limit), "raise the limit on open files");
  const rlim_t own = kRuntimesDescriptors + (slots::are_several() ? slots::count : 0);
  rlim_t spare = limit.rlim_cur - std::min(limit.rlim_cur, own);
  machine().usable_opened_files =
      std::clamp<size_t>(spare, kSlotsPerKey, machine().opened_files.size());
}

long DiskOrigin::sign(const char* path, struct stat& status, Digest& key) {
  long fd = open_and_sign(path, status, key);
  if (fd < 0) return fd;
  auto [first, end] = origins->equal_range(std::string_view(path));
  auto has_key_for_another = [&](const DiskOrigin& origin) {
    return origin.key_ == key && !origin.stands_for(status);
  };
  while (key.back() < UINT8_MAX && std::any_of(first, end, has_key_for_another)) ++key.back();
  keep_open(key, fd, status);
  translate_owner(status);
  return fd;
}

bool DiskOrigin::keep_equal_copy(const char* path, const Digest& key) {
  struct stat status {};
  OpenedFile* copy = find_open(key);
  if (copy == nullptr || copy->state != State::kAsSigned ||
      kernel(SYS_fstat, copy->fd, &status) != 0 || was_rewritten(*copy, status, path)) {
    Digest found{};
    const long fd = open_and_sign(path, status, found);
    if (fd < 0) return false;
    if (!are_alike(found, key)) return kernel(SYS_close, fd), false;
    copy = &keep_open(key, fd, status);
  }
  copy->kept_until_ns = real_time_ns() + 3 * kVouchedForNs;
  return true;
}

Node* DiskOrigin::find_node(const Path& path, const struct stat& status) {
  for (auto [at, end] = origins->equal_range(path.view()); at != end; ++at) {
    at->follow_change_in_place(status);
    if (at->stands_for(status)) return &at->node_;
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
  const int64_t checked_at_ns = std::exchange(machine().files_checked_at_ns, now_ns());
  const bool is_first = control().checks_all_files.exchange(0) != 0 || checked_at_ns == 0;
  const bool is_new_second = checked_at_ns / kSecond != now_ns() / kSecond;
  opened->visit_while([&](const DiskOrigin& origin) {
    const bool has_copy = origin.node_.has_whole_copy();
    const bool is_overdue = origin.is_due_on_backup(now_ns());
    const bool must_have = !has_copy && (is_first || is_overdue);
    const bool is_due = is_first || origin.unchanged_since_ns_ >= checked_at_ns ||
                        (is_overdue && (is_new_second || !origin.is_due_on_backup(checked_at_ns)));
    if (!is_due && origin.blocks_.empty()) return true;
    OpenedFile* copy = is_due || origin.is_open_here() ? origin.look_for_own_copy() : nullptr;
    const bool is_unlike = copy == nullptr ? is_due && must_have
                                           : !origin.node_.has_begun_copy() &&
                                                 !origin.blocks_.catch_up(*copy, origin.size_) &&
                                                 (must_have || !machine().parked);
    if (is_unlike) name_unlike_file(origin.path_.for_kernel());
    return true;
  });
  if (machine().parked) ++machine().file_era;
}

List<DiskOrigin, &DiskOrigin::open_link>& DiskOrigin::open_files() { return *opened; }

size_t DiskOrigin::open_file_count() { return opened_count; }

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

bool DiskOrigin::is_open_here() const {
  const OpenedFile* copy = find_open(key_);
  return copy != nullptr && copy->state != State::kSetAside;
}

int DiskOrigin::own_fd() const {
  if (!signed_) return -1;
  const OpenedFile* copy = look_for_own_copy();
  if (copy == nullptr) copy = find_open(key_);  // one that is set aside may yet be followed
  return copy == nullptr ? -1 : copy->fd;
}

bool DiskOrigin::is_replaced() const {
  if (!is_open_here()) return false;
  struct stat status {};
  return kernel(SYS_lstat, path_.for_kernel(), &status) != 0 ||
         (!is_open_at(*find_open(key_), status) && !stands_for(status));
}

bool DiskOrigin::is_nameless() const {
  struct stat status {};
  return kernel(SYS_fstat, find_open(key_)->fd, &status) != 0 || status.st_nlink == 0;
}

bool DiskOrigin::is_followed_here() const {
  return changed_in_place_ && is_open_here() && find_open(key_)->version == followed_;
}

bool DiskOrigin::was_changed_under_lock() const {
  if (!disk_locks::may_have_been_bypassed(node_)) return false;
  const OpenedFile* copy = signed_ ? find_open(key_) : nullptr;
  struct stat status {};
  if (copy == nullptr || kernel(SYS_fstat, copy->fd, &status) != 0) return false;
  const bool was_changed = was_rewritten(*copy, status, path_.for_kernel()) ||
                           (copy->state != State::kAsSigned && followed_ != copy->version);
  if (was_changed) chance::note_unrepeatable();
  return was_changed;
}

void DiskOrigin::notice_rewriting() {
  if (was_changed_under_lock()) return;
  OpenedFile* copy = signed_ ? find_open(key_) : nullptr;
  struct stat status {};
  if (copy == nullptr || kernel(SYS_fstat, copy->fd, &status) != 0) return;
  const bool stood_by = std::exchange(copy->seen_in_era, machine().file_era) != machine().file_era;
  if (was_rewritten(*copy, status, path_.for_kernel())) {
    ReadBlocks::forget(*copy);
    // If this machine stood by, the server's own file never changed, as far as is known. Nor has
    // it if this disk is only catching up with what was added on another.
    const bool catches_up = copy->version.size < status.st_size && status.st_size < size_;
    copy->state = stood_by || catches_up ? State::kSetAside : State::kRewritten;
  } else if (followed_ == copy->version && followed_ != version_in(status)) {
    followed_ = version_in(status);  // it has been renamed
  }
  copy->version = version_in(status);
  // A copy that rests on a guess is worth less than a file that has caught up with it.
  if (copy->state == State::kSetAside &&
      (!node_.has_whole_copy() || (node_.has_unchecked_copy() && status.st_size >= size_))) {
    copy->state = State::kRewritten;
  }
  if (copy->state != State::kRewritten || followed_ == copy->version) return;
  followed_ = copy->version;
  blocks_.clear();
  // An append changes the time before the size, and another machine's copy has other times.
  const bool has_grown = size_ < status.st_size || (size_ == status.st_size && only_grows());
  size_ = status.st_size;
  const bool may_be_added_to = has_grown && (!node_.has_begun_copy() || node_.add_to_copy());
  translate_owner(status);
  node_.refresh(status);
  if (!may_be_added_to) node_.drop_copy();
  has_only_grown_ = may_be_added_to && (has_only_grown_ || !key_is_stale_);
  unchanged_since_ns_ = now_ns();
  changed_in_place_ = key_is_stale_ = true;
}

void DiskOrigin::sign_again_if_rewritten() {
  if (!key_is_stale_ || !is_open_here() || was_changed_under_lock()) return;
  struct stat status {};
  Digest key{};
  const long fd = open_and_sign(path_.for_kernel(), status, key);
  if (fd < 0) return;
  const OpenedFile& copy = *find_open(key_);
  if (!is_open_at(copy, status) || copy.version != version_in(status)) {
    kernel(SYS_close, fd);
    return;
  }
  key.back() = key_.back();
  users_like(key_) -= open_count_;
  key_ = key;
  users_like(key_) += open_count_;
  keep_open(key_, fd, status);
  key_is_stale_ = false;
  keyed_at_ns_ = unchanged_since_ns_ = now_ns();  // so that a backup opens it by its new key
}

bool DiskOrigin::has_equal_copy() const {
  return size_ <= kMaxSignedBytes && look_for_own_copy() != nullptr && !key_is_stale_;
}

bool DiskOrigin::is_due_on_backup(int64_t at_ns) const {
  return !has_room_for_spare && at_ns > keyed_at_ns_ + kDeploymentTakesNs;
}

bool DiskOrigin::is_large(int64_t size) { return size > kMaxSignedBytes; }

bool DiskOrigin::lacks_tags() const {
  return is_large(size_) && !key_is_stale_ && !blocks_.is_whole(size_);
}

int64_t DiskOrigin::tag_more() {
  OpenedFile* copy = is_large(size_) && !key_is_stale_ ? look_for_own_copy() : nullptr;
  if (copy == nullptr) return 0;
  return blocks_.tag_more(*copy, size_);
}

int64_t DiskOrigin::compare_more(int64_t offset, size_t bytes) const {
  const int64_t end = offset + std::min<size_t>(bytes, std::max(size_ - offset, 0L));
  OpenedFile* copy = end > offset && lacks_tags() ? look_for_own_copy() : nullptr;
  return copy == nullptr ? 0 : blocks_.compare_more(*copy, size_, offset, end);
}

int64_t DiskOrigin::readable_size() const {
  const OpenedFile* copy = find_open(key_);
  struct stat status {};
  if (copy == nullptr || kernel(SYS_fstat, copy->fd, &status) != 0) return size_;
  return std::min(size_, status.st_size);
}

long DiskOrigin::read(MutableBytes destination, int64_t offset) {
  if (was_changed_under_lock()) return refuse_changed_under_lock();
  OpenedFile* copy = own_copy();
  if (copy == nullptr) return -EIO;
  const int fd = copy->fd;
  // Whatever has been added since it was signed may be on this machine alone.
  size_t count = std::min<size_t>(destination.size(), std::max(size_ - offset, 0L));
  if (int64_t end = offset + count; count > 0 && end > kMaxSignedBytes) {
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
    if (more < 0) setbacks::note_failure();
    if (more <= 0) return done > 0 ? static_cast<long>(done) : more;
    std::memcpy(&destination[done], block.data(), more);
    done += more;
  }
  // The writer may have been at work meanwhile.
  return was_changed_under_lock() ? refuse_changed_under_lock() : static_cast<long>(done);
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
  open_count_ += change;
  users_like(key_) += change;
  if (open_count_ == 0) {
    opened_count -= open_link.is_linked() ? 1 : 0;
    open_link.unlink();
    sole_link.unlink();
  } else if (signed_ && !open_link.is_linked()) {
    opened->push_back(*this);
    ++opened_count;
    keyed_at_ns_ = unchanged_since_ns_ = now_ns();
  }
}

OpenedFile* DiskOrigin::look_for_own_copy() const {
  if (is_open_here()) return find_open(key_);
  if (has_lost_path && node_.has_whole_copy()) return nullptr;
  struct stat status {};
  Digest found{};
  const long fd = open_and_sign(path_.for_kernel(), status, found);
  if (fd < 0) return nullptr;
  if (are_alike(found, key_)) return &keep_open(key_, fd, status);
  // Where a file is changed in place, this is another version of it, and more may follow.
  if (changed_in_place_ && node_.has_whole_copy() && find_open(key_) == nullptr) {
    keep_open(key_, fd, status).state = State::kSetAside;
  } else {
    kernel(SYS_close, fd);
  }
  return nullptr;
}

OpenedFile* DiskOrigin::own_copy() const {
  OpenedFile* copy = look_for_own_copy();
  if (copy == nullptr) report_unlike_file(path_.for_kernel());
  return copy;
}

// Another program may have changed the very file that the server has open, and not replaced it.
// Whoever asks by the path gets what this disk has, and so all the file's descriptors do.
void DiskOrigin::follow_change_in_place(const struct stat& status) {
  OpenedFile* copy = signed_ ? find_open(key_) : nullptr;
  if (copy == nullptr || !is_open_at(*copy, status) || was_changed_under_lock()) return;
  copy->seen_in_era = machine().file_era;
  // The image may have followed another machine's copy, which this one's need not be like.
  if (copy->state == State::kSetAside || key_is_stale_) copy->state = State::kRewritten;
  notice_rewriting();
  sign_again_if_rewritten();
}

// Whether this is the origin of what its own path names now.
bool DiskOrigin::stands_for(const struct stat& status) const {
  if ((status.st_mode & S_IFMT) != type_) return false;
  if (!signed_) return true;
  if (const OpenedFile* copy = find_open(key_)) {
    if (is_open_at(*copy, status)) return !blocks_.rule_out(*copy);
    // An equal copy would be as good, but the signature of a large one doesn't show that it is.
    if (is_large(size_) || key_is_stale_) return false;
  }
  if (has_lost_path && node_.has_whole_copy()) return false;
  Digest version = version_of(status);
  if (const SignedFile& known = remembered(version); known.key == version) {
    return are_alike(key_for(path_.view(), known.signature), key_);
  }
  struct stat unused {};
  Digest found{};
  const long fd = open_and_sign(path_.for_kernel(), unused, found);
  if (fd >= 0) kernel(SYS_close, fd);
  return fd >= 0 && are_alike(found, key_);
}

}  // namespace abreast::guest
