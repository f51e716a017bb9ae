#include "io/disk/blanks.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/descriptor.h"
#include "base/random.h"
#include "base/time.h"
#include "protocol/store/segment.h"

namespace abreast::disk {
namespace {

constexpr std::string_view kPrefix = "blank-";
// To begin a segment takes two syncs, which a smaller file would not repay.
constexpr uint64_t kLeastBytes = 1 << 20;
// A commit's sync may have to wait for one piece. The rests leave it most of the disk's time.
constexpr size_t kPieceBytes = 128 << 10;
constexpr Duration kLeastRest = 800us;
constexpr Duration kLongestRest = 100ms;
constexpr int kRestOverWork = 2;
constexpr Duration kRetryAfter = 5s;

}  // namespace

Blanks::Blanks(int folder, const std::vector<std::string>& files) : folder_(folder) {
  std::ranges::copy_if(files, std::back_inserter(adopted_), is_blank);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Blanks::keep(uint64_t new_blank_bytes, uint64_t most_bytes) {
  const std::lock_guard lock(mutex_);
  new_blank_bytes_ = new_blank_bytes;
  most_bytes_ = most_bytes;
  if (has_too_few() || has_too_many()) changed_.notify_one();
}

uint64_t Blanks::ready_bytes() const {
  const std::lock_guard lock(mutex_);
  return ready_bytes_;
}

std::optional<std::string> Blanks::take() {
  const std::lock_guard lock(mutex_);
  if (ready_.empty()) return std::nullopt;
  const auto largest = ready_.extract(std::prev(ready_.end()));
  ready_bytes_ -= largest.key();
  changed_.notify_one();
  return largest.mapped();
}

std::string Blanks::new_name() { return std::string(kPrefix) + std::to_string(random_number()); }

bool Blanks::is_blank(const std::string& name) { return name.starts_with(kPrefix); }

void Blanks::adopt(const std::string& name) {
  const std::lock_guard lock(mutex_);
  adopted_.push_back(name);
  changed_.notify_one();
}

void Blanks::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "blanks");
  std::unique_lock lock(mutex_);
  auto has_work = [&] { return has_too_many() || !adopted_.empty() || has_too_few(); };
  while (changed_.wait(lock, stop, has_work) && !stop.stop_requested()) {
    std::string name;
    uint64_t bytes = 0;
    Duration rest{};
    if (has_too_many()) {
      const auto smallest = ready_.extract(ready_.begin());
      ready_bytes_ -= smallest.key();
      name = smallest.mapped();
      lock.unlock();
    } else if (!adopted_.empty()) {
      name = adopted_.front();
      adopted_.pop_front();
      lock.unlock();
      bytes = reuse(name);
    } else {
      const uint64_t wanted_bytes = new_blank_bytes_;
      lock.unlock();
      name = new_name();
      bytes = fill(name, wanted_bytes, stop);
      if (bytes == 0) rest = kRetryAfter;
    }
    if (bytes == 0) unlinkat(folder_, name.c_str(), 0);
    lock.lock();
    if (bytes != 0) ready_.emplace(bytes, name);
    ready_bytes_ += bytes;
    changed_.wait_for(lock, stop, rest, [&] { return !adopted_.empty(); });
  }
}

// Once the folder is synced, no loss of power gives the file its old name back, so only then may it
// be overwritten or freed. Without the salt in its first block, no key opens the rest. A file with
// a second name may be somebody's backup.
uint64_t Blanks::reuse(const std::string& name) const {
  const Descriptor file(openat(folder_, name.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW));
  const Buffer zeros(store::kBlockBytes);
  struct stat facts {};
  const bool is_ready = fsync(folder_) == 0 && flock(file.get(), LOCK_EX | LOCK_NB) == 0 &&
                        fstat(file.get(), &facts) == 0 && facts.st_nlink == 1 &&
                        std::cmp_greater_equal(facts.st_size, kLeastBytes) &&
                        write(file.get(), zeros.data(), zeros.size()) == std::ssize(zeros);
  return is_ready ? facts.st_size : 0;
}

// Each piece goes to the disk without a commit of the journal, which only the last sync makes.
uint64_t Blanks::fill(const std::string& name, uint64_t bytes, const std::stop_token& stop) const {
  const Descriptor file(
      openat(folder_, name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const Buffer zeros(kPieceBytes);
  uint64_t filled_bytes = 0;
  for (; filled_bytes < bytes; filled_bytes += kPieceBytes) {
    const Time began = Clock::now();
    if (stop.stop_requested() ||
        write(file.get(), zeros.data(), zeros.size()) != std::ssize(zeros) ||
        sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0) {
      return 0;
    }
    std::this_thread::sleep_for(
        std::clamp<Duration>(kRestOverWork * (Clock::now() - began), kLeastRest, kLongestRest));
  }
  if (fdatasync(file.get()) != 0) return 0;
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return filled_bytes;
}

}  // namespace abreast::disk
