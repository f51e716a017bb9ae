#include "io/launch/log_files.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/futex.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <filesystem>
#include <future>
#include <map>
#include <thread>

#include "io/launch/dumpable.h"
#include "io/log/spool.h"

namespace abreast::launch {
namespace {

// Between rounds, so that a busy log costs the guest no more than one system call in this time.
constexpr Duration kGatherFor = 1ms;
// In case the guest has cleared the futex and died, or has set it again.
constexpr timespec kLongestSleep = {.tv_sec = 1};
constexpr size_t kMaxBytesAtOnce = 1 << 20;

// By raw system calls, which change this thread alone. Says whether it worked.
bool open_files_as(User owner) {
  if (owner.id != geteuid()) {
    const DumpableGuard guard;
    if (syscall(SYS_setgroups, 0, nullptr) != 0) return false;
    syscall(SYS_setfsgid, owner.group);
    syscall(SYS_setfsuid, owner.id);
    if (syscall(SYS_setfsuid, -1) != owner.id) return false;
  }
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none{};
  return syscall(SYS_capset, &header, none.data()) == 0;
}

// A folder that hands down its group, as the package's does, lets that group read new logs.
Descriptor open_log(const std::string& path) {
  constexpr int kFlags = O_WRONLY | O_APPEND | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC;
  if (Descriptor known(open(path.c_str(), kFlags)); known || errno != ENOENT) return known;
  Descriptor made(open(path.c_str(), kFlags | O_CREAT, 0600));
  struct stat folder {};
  if (made && stat(std::filesystem::path(path).parent_path().c_str(), &folder) == 0 &&
      (folder.st_mode & S_ISGID) != 0) {
    fchmod(made.get(), 0640);
  }
  return made;
}

}  // namespace

class LogFiles::Writer {
 public:
  Writer(std::shared_ptr<guest::Control> control, std::string names)
      : control_(std::move(control)), ring_(&control_->log_writes), names_(std::move(names)) {}

  void run(User owner) {
    pthread_setname_np(pthread_self(), "abreast-logs");
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, nullptr);
    may_open_ = open_files_as(owner);
    while (!stopping_) {
      control_->log_writer_asleep = 1;
      if ((ring_.empty() || ring_.broken()) && !stopping_) {
        syscall(SYS_futex, &control_->log_writer_asleep, FUTEX_WAIT, 1, &kLongestSleep);
      }
      control_->log_writer_asleep = 0;
      if (write_some() < kMaxBytesAtOnce) std::this_thread::sleep_for(kGatherFor);
    }
    while (write_some() > 0) continue;
    finished_.set_value();
  }

  void finish() {
    stopping_ = true;
    control_->log_writer_asleep = 0;
    syscall(SYS_futex, &control_->log_writer_asleep, FUTEX_WAKE, 1);
    finished_.get_future().wait_for(io::kLastWordsWait);
  }

  uint64_t lines_refused() const { return lines_refused_; }

 private:
  // Returns how many bytes it took from the ring.
  size_t write_some() {
    std::map<std::string, std::string, std::less<>> texts;
    size_t bytes = 0;
    while (bytes < kMaxBytesAtOnce) {
      auto record = ring_.read(record_);
      if (!record) break;
      std::string_view whole(reinterpret_cast<const char*>(record->data()), record->size());
      std::string_view path = whole.substr(0, whole.find('\0'));
      if (path.size() < whole.size()) texts[std::string(path)] += whole.substr(path.size() + 1);
      bytes += kRingRecordOverhead + whole.size();
    }
    for (const auto& [path, text] : texts) lines_refused_ += io::count_lines(append(path, text));
    return bytes;
  }

  // Returns what wasn't written.
  std::string_view append(const std::string& path, std::string_view text) const {
    if (!may_open_ || !guest::is_named_log(names_.c_str(), path)) return text;
    const Descriptor file = open_log(path);
    return file ? io::write_all(file.get(), text) : text;
  }

  const std::shared_ptr<guest::Control> control_;
  RingReader<guest::kRingBytes> ring_;
  const std::string names_;
  Buffer record_ = Buffer(PATH_MAX + guest::kMaxLogWriteBytes);
  bool may_open_ = false;
  std::atomic<bool> stopping_ = false;
  std::promise<void> finished_;
  std::atomic<uint64_t> lines_refused_ = 0;
};

LogFiles::LogFiles(std::shared_ptr<guest::Control> control, std::string names, User owner)
    : writer_(std::make_shared<Writer>(std::move(control), std::move(names))) {
  std::thread(&Writer::run, writer_, owner).detach();
}

LogFiles::~LogFiles() { writer_->finish(); }

uint64_t LogFiles::lines_refused() const { return writer_->lines_refused(); }

}  // namespace abreast::launch
