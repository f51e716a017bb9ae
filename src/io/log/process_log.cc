#include "io/log/process_log.h"

#include <fcntl.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <climits>
#include <csignal>
#include <mutex>

#include "base/error.h"
#include "io/log/spool.h"

namespace abreast::io {
namespace {

// Never destroyed, since other threads may log until the process is gone.
const Spool* spool = nullptr;
std::atomic<uint64_t> lines_not_spooled = 0;

// The lock is held only while a line is formatted and offered.
class SpoolSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (gap_ > 0) {
      std::string notice = fmt::format("The log was stuck, and {} lines were dropped.", gap_);
      if (offer({message.logger_name, message.level, notice})) gap_ = 0;
    }
    if (gap_ == 0 && offer(message)) return;
    ++gap_;
    ++lines_not_spooled;
  }

  void flush_() override {}

  bool offer(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    line.resize(std::min<size_t>(line.size(), PIPE_BUF));
    line[line.size() - 1] = '\n';
    return spool->offer({line.data(), line.size()});
  }

  uint64_t gap_ = 0;  // lines dropped since the last that was taken
};

}  // namespace

void start_process_log(const std::string& name) {
  spool = new Spool(Descriptor(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1)));
  or_throw(dup2(spool->fd(), STDERR_FILENO), "replace standard error");
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(name, std::make_shared<SpoolSink>()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e %n %v");
  std::atexit(drain_process_log);
  std::signal(SIGABRT, [](int) { drain_process_log(); });  // abort() then raises it again
}

int process_log_fd() { return spool != nullptr ? spool->fd() : STDERR_FILENO; }

void drain_process_log() {
  if (spool != nullptr) spool->drain();
}

uint64_t log_lines_dropped() {
  return lines_not_spooled + (spool != nullptr ? spool->lines_refused() : 0);
}

}  // namespace abreast::io
