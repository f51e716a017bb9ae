#include "io/disk/ring_thread.h"

#include <fcntl.h>
#include <pthread.h>

#include "base/poll.h"
#include "base/sync.h"
#include "io/disk/still_named.h"
#include "io/disk/stored_bytes.h"
#include "io/disk/whole_transfers.h"

namespace abreast::disk {

static uint64_t size_of(const Descriptor& file, const std::string& path) {
  return or_throw(lseek(file.get(), 0, SEEK_END), "measure " + path);
}

Buffer RingFile::read(const std::string& name) {
  const std::string path = folder_ / name;
  const int fd = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (fd < 0 && errno == ENOENT) return {};
  const Descriptor file(or_throw(fd, "open " + path));
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);  // see Disk::drop_cache()
  Buffer bytes(size_of(file, path));
  if (!read_stored(file.get(), 0, bytes, path)) throw Error(path + " has been cut short.");
  return bytes;
}

void RingFile::remove(const std::string& name) {
  const std::string path = folder_ / name;
  if (path == path_) file_ = {};
  if (unlink(path.c_str()) < 0 && errno != ENOENT) or_throw(-1, "remove " + path);
}

// A block at a time, or Linux may cache the file in large pieces, and write those back whole.
void RingFile::open(const std::string& name, uint64_t bytes) {
  static constexpr std::array<uint8_t, store::kBlockBytes> kZeros{};
  path_ = folder_ / name;
  file_ = Descriptor(
      or_throw(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "create " + path_));
  for (uint64_t end = size_of(file_, path_) & -kZeros.size(); end < bytes; end += kZeros.size())
    write(end, kZeros);
  or_throw(fsync(file_.get()), "sync " + path_);
  or_throw(sync_to_disk(folder_) ? 0 : -1, "sync " + folder_.string());
}

void RingFile::write(uint64_t offset, Bytes bytes) {
  const ssize_t count = pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
  if (count != std::ssize(bytes)) throw Error("Cannot write " + path_ + ".");
}

void RingFile::sync() {
  if (fdatasync(file_.get()) < 0) or_throw(-1, "sync " + path_);
  if (!is_still_named(file_, path_)) throw removed_while_in_use(path_);
}

RingThread::RingThread(const std::filesystem::path& folder, const store::Key& key,
                       const Doorbell& doorbell)
    : doorbell_(doorbell),
      file_(folder),
      ring_(file_, key, store::InputRing::kUsualBytes, [this] { wakeup_.ring(); }),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

RingThread::~RingThread() {
  thread_.request_stop();
  wakeup_.ring();
}

void RingThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "input-log");
  std::array<pollfd, 1> watched{{{wakeup_.fd(), POLLIN}}};
  while (!stop.stop_requested()) {
    if (ring_.step(Clock::now())) {
      doorbell_.ring();
    } else if (poll_until(watched, Time::max())) {
      wakeup_.clear();
    }
  }
}

}  // namespace abreast::disk
