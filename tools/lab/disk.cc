// A machine's disk, which can lose power and can be slow: one file, served by FUSE to a loop
// device.
//
// Like a drive, it has a cache that a power cut loses. A write stays there until the next flush, or
// until later writes push it out. A flush really syncs the image, so it costs what the host's does.
// The image may be shorter than the disk, whose rest reads as zeros.
//
// tools/lab/disks.py steers it by the control file. That file holds the settings, and two locks by
// which this process is found. SIGUSR1 cuts the power. The process then swallows all writes until
// its file system is unmounted, since errors would flood the kernel's log.
#define FUSE_USE_VERSION 35

#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <malloc.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <array>
#include <boost/icl/interval_set.hpp>
#include <csignal>
#include <deque>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/error.h"
#include "base/poll.h"
#include "base/time.h"

namespace abreast {
namespace {

constexpr size_t kCacheBytes = 1 << 19;
constexpr size_t kCacheEntries = 512;
// Like a drive, it frees what is discarded in the background, so much at a time. The host takes
// about a second to free a few GiB, for which no flush may wait. Zeros are written in smaller runs.
constexpr off_t kFreedBytes = 1 << 20;
constexpr Duration kFreeEvery = 2ms;
constexpr double kForeverS = 1e9;
// The bytes of the control file that are locked while the disk has power, and while we live.
constexpr off_t kPoweredByte = 0;
constexpr off_t kAliveByte = 1;
// Each is a number in the control file, and 0 if it is off.
// The last is a list of offsets, which ends with 0.
enum class Setting { kFlushDelayUs, kWritesFailFrom, kUnreadable };
constexpr off_t kSettingBytes = 20;

int lock(int file, off_t byte, short kind) {
  struct flock range = {
      .l_type = kind, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1, .l_pid = 0};
  return fcntl(file, F_SETLK, &range);
}

// Its operations return 0 or an errno.
class Disk {
 public:
  Disk(const std::string& image, const std::string& control, off_t size)
      : size_(size),
        control_(or_throw(open(control.c_str(), O_RDWR), "open " + control)),
        source_(or_throw(open(image.c_str(), O_RDONLY), "open " + image)),
        sink_(or_throw(open(image.c_str(), O_WRONLY), "open " + image)),
        void_(or_throw(open("/dev/null", O_WRONLY), "open /dev/null")) {
    // A machine that boots has nothing in memory.
    posix_fadvise(source_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  void power_on() {
    or_throw(lock(control_.get(), kAliveByte, F_RDLCK), "lock the control file");
    or_throw(lock(control_.get(), kPoweredByte, F_WRLCK), "lock the control file");
  }

  // For a signal handler. With one thread, no write is under way, and none can follow.
  void cut_power() {
    has_power_ = 0;
    dup2(void_.get(), sink_.get());
    lock(control_.get(), kPoweredByte, F_UNLCK);
  }

  off_t size() const { return size_; }

  int read(off_t offset, Buffer& into) const {
    for (off_t index = 0; const off_t bad = setting(Setting::kUnreadable, index); ++index) {
      if (offset <= bad && bad < offset + std::ssize(into)) return EIO;
    }
    const ssize_t count = pread(source_.get(), into.data(), into.size(), offset);
    if (count < 0) return errno;
    std::fill(into.begin() + count, into.end(), 0);
    for (const Change& change : cache_) {
      const off_t begin = std::max(offset, change.offset);
      const off_t length = std::min(offset + std::ssize(into), change.offset + change.size) - begin;
      if (length <= 0) continue;
      const auto target = into.begin() + (begin - offset);
      if (change.bytes.empty()) {
        std::fill_n(target, length, 0);
      } else {
        std::copy_n(change.bytes.begin() + (begin - change.offset), length, target);
      }
    }
    return 0;
  }

  int write(off_t offset, Buffer bytes) {
    if (const off_t from = setting(Setting::kWritesFailFrom); from != 0 && offset >= from)
      return EIO;
    return take({offset, std::ssize(bytes), std::move(bytes)});
  }
  int discard(off_t offset, off_t size) { return take({offset, size, {}}); }

  int flush() {
    if (const off_t delay_us = setting(Setting::kFlushDelayUs)) usleep(delay_us);
    if (const int error = shrink_cache(0, 0)) return error;
    return fdatasync(sink_.get()) == 0 || has_power_ == 0 ? 0 : errno;
  }

  // Frees a little of what has been discarded, if that is due. Says when to call again.
  Time tidy(Time now) {
    if (discarded_.empty()) return Time::max();
    if (now < tidy_at_) return tidy_at_;
    const off_t offset = discarded_.begin()->lower();
    const off_t size = std::min(discarded_.begin()->upper() - offset, kFreedBytes);
    punch(offset, size);
    discarded_ -= range(offset, size);
    return tidy_at_ = now + kFreeEvery;
  }

 private:
  using Ranges = boost::icl::interval_set<off_t>;
  static Ranges::interval_type range(off_t offset, off_t size) {
    return Ranges::interval_type::right_open(offset, offset + size);
  }

  struct Change {
    off_t offset;
    off_t size;
    Buffer bytes;  // none for a hole
  };

  off_t setting(Setting which, off_t index = 0) const {
    std::array<char, kSettingBytes + 1> text{};
    const off_t place = (static_cast<off_t>(which) + index) * kSettingBytes;
    if (has_power_ == 0 || pread(control_.get(), text.data(), kSettingBytes, place) <= 0) return 0;
    return std::strtoll(text.data(), nullptr, 10);
  }

  int take(Change change) {
    if (const int error = shrink_cache(kCacheBytes, kCacheEntries)) return error;
    cached_bytes_ += change.bytes.size();
    cache_.push_back(std::move(change));
    return 0;
  }

  int shrink_cache(size_t bytes, size_t entries) {
    for (; cached_bytes_ > bytes || cache_.size() > entries; cache_.pop_front()) {
      const int error = store(cache_.front());
      if (error != 0 && has_power_ != 0) return error;
      cached_bytes_ -= cache_.front().bytes.size();
    }
    return 0;
  }

  int store(const Change& change) {
    if (change.bytes.empty() && change.size >= kFreedBytes) {
      discarded_ += range(change.offset, change.size);
      return 0;
    }
    discarded_ -= range(change.offset, change.size);
    if (change.bytes.empty()) return punch(change.offset, change.size);
    const ssize_t count = pwrite(sink_.get(), change.bytes.data(), change.size, change.offset);
    if (count < 0) return errno;
    // The host can write a long run while the next one arrives.
    if (change.bytes.size() >= kCacheBytes)
      sync_file_range(sink_.get(), change.offset, change.size, SYNC_FILE_RANGE_WRITE);
    return count == change.size ? 0 : ENOSPC;
  }

  int punch(off_t offset, off_t size) const {
    const int mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    return fallocate(sink_.get(), mode, offset, size) == 0 ? 0 : errno;
  }

  const off_t size_;
  const Descriptor control_;
  const Descriptor source_;
  const Descriptor sink_;
  const Descriptor void_;
  volatile sig_atomic_t has_power_ = 1;
  std::deque<Change> cache_;  // the oldest first
  size_t cached_bytes_ = 0;
  Ranges discarded_;  // and not yet freed
  Time tidy_at_{};
};

Disk* disk = nullptr;  // for the signal handler and libfuse's callbacks

fuse_lowlevel_ops operations() {
  fuse_lowlevel_ops all{};
  all.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info*) {
    struct stat status {};
    status.st_ino = inode;
    status.st_mode = S_IFREG | S_IRUSR | S_IWUSR;
    status.st_nlink = 1;
    status.st_size = disk->size();
    fuse_reply_attr(request, &status, kForeverS);
  };
  all.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    file->direct_io = 1;
    fuse_reply_open(request, file);
  };
  all.read = [](fuse_req_t request, fuse_ino_t, size_t size, off_t offset, fuse_file_info*) {
    Buffer bytes(size);
    if (const int error = disk->read(offset, bytes)) {
      fuse_reply_err(request, error);
    } else {
      fuse_reply_buf(request, reinterpret_cast<const char*>(bytes.data()), size);
    }
  };
  all.write = [](fuse_req_t request, fuse_ino_t, const char* data, size_t size, off_t offset,
                 fuse_file_info*) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(data);
    if (const int error = disk->write(offset, Buffer(bytes, bytes + size))) {
      fuse_reply_err(request, error);
    } else {
      fuse_reply_write(request, size);
    }
  };
  // A loop device calls this only to discard or to write zeros.
  all.fallocate = [](fuse_req_t request, fuse_ino_t, int, off_t offset, off_t size,
                     fuse_file_info*) { fuse_reply_err(request, disk->discard(offset, size)); };
  all.fsync = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info*) {
    fuse_reply_err(request, disk->flush());
  };
  return all;
}

// Ends when the loop device lets go of the file.
void serve(char* program, int device) {
  struct sigaction cut {};
  cut.sa_handler = [](int) { disk->cut_power(); };
  cut.sa_flags = SA_RESTART;
  sigaction(SIGUSR1, &cut, nullptr);
  disk->power_on();
  prctl(PR_SET_TIMERSLACK, 1000);
  // Fresh pages for each request would cost more than copying it.
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  // Reclaiming memory on our behalf must not wait for writes that only we can finish.
  prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);

  fuse_args arguments = FUSE_ARGS_INIT(1, &program);
  const fuse_lowlevel_ops all = operations();
  fuse_session* session = fuse_session_new(&arguments, &all, sizeof all, nullptr);
  const std::string mounted = "/dev/fd/" + std::to_string(device);
  if (session == nullptr || fuse_session_mount(session, mounted.c_str()) != 0) {
    throw Error("Cannot serve the disk.");
  }
  fuse_buf request{};
  while (fuse_session_exited(session) == 0) {
    std::array waits = {pollfd{device, POLLIN, 0}};
    if (const Time next = disk->tidy(Clock::now()); next != Time::max()) {
      poll_until(waits, next);
      if (waits[0].revents == 0) continue;
    }
    const int size = fuse_session_receive_buf(session, &request);
    if (size > 0) fuse_session_process_buf(session, &request);
    if (size <= 0 && size != -EINTR) break;
  }
  std::free(request.mem);
  fuse_session_destroy(session);
  fuse_opt_free_args(&arguments);
}

}  // namespace
}  // namespace abreast

int main(int count, char** words) try {
  CLI::App app("A lab machine's disk. Its standard input is /dev/fuse, which is already mounted.");
  std::string image;
  std::string control;
  off_t size = 0;
  app.add_option("IMAGE", image)->required();
  app.add_option("CONTROL", control)->required();
  app.add_option("BYTES", size)->required();
  CLI11_PARSE(app, count, words);
  abreast::Disk disk(image, control, size);
  abreast::disk = &disk;
  abreast::serve(words[0], STDIN_FILENO);
  _exit(0);  // before the disk is destroyed, since a signal may still come
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
