#include "guest/filesystem/devices.h"

#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "guest/core/address_space.h"
#include "guest/core/clock.h"
#include "guest/core/cores.h"
#include "guest/core/entropy.h"
#include "guest/core/gauges.h"
#include "guest/core/kernel.h"
#include "guest/core/log_output.h"
#include "guest/core/machine.h"
#include "guest/core/process.h"
#include "guest/core/protection.h"
#include "guest/core/resource_limits.h"
#include "guest/files/descriptors.h"

namespace abreast::guest {
namespace {

class Device final : public File {
 public:
  enum Type { kNull, kZero, kRandom, kLog };

  explicit Device(Type type) : type_(type) {}

  long read(Buffers& buffers, int) override {
    if (type_ == kNull || type_ == kLog) return 0;
    size_t total = buffers.remaining();
    while (buffers.remaining() > 0) {
      MutableBytes piece = buffers.take();
      type_ == kRandom ? draw_entropy(piece) : void(std::ranges::fill(piece, 0));
    }
    return total;
  }

  long write(Buffers& buffers) override {
    size_t total = buffers.remaining();
    while (buffers.remaining() > 0) {
      MutableBytes piece = buffers.take();
      if (type_ == kLog) write_to_console(piece);
    }
    return total;
  }

  bool ignores_seeks() const override { return type_ != kLog; }
  bool maps_as_zeros() const override { return type_ == kZero; }
  bool can_be_watched() const override { return type_ != kNull && type_ != kZero; }

  long describe(struct stat& status) override {
    // libc writes each line at once to what looks like a terminal, so none is lost in a crash.
    constexpr int kTerminalMajor = 136;
    File::describe(status);
    if (type_ == kLog) status.st_rdev = makedev(kTerminalMajor, 0);
    return 0;
  }

 private:
  Type type_;
};

struct NamedDevice {
  std::string_view path;
  Device::Type type;
};

constexpr auto kDevices = std::to_array<NamedDevice>({{"/dev/null", Device::kNull},
                                                      {"/dev/zero", Device::kZero},
                                                      {"/dev/random", Device::kRandom},
                                                      {"/dev/urandom", Device::kRandom}});

constexpr auto kStandardStreams =
    std::to_array<std::string_view>({"/dev/stdin", "/dev/stdout", "/dev/stderr", "/proc/self/fd/0",
                                     "/proc/self/fd/1", "/proc/self/fd/2"});

const NamedDevice* find_device(std::string_view path) {
  return std::ranges::find(kDevices, path, &NamedDevice::path);
}

long report_limits(Node& report) {
  long failure = 0;
  // In the order of their numbers.
  static constexpr std::array<std::pair<const char*, const char*>, RLIM_NLIMITS> kRows = {
      {{"cpu time", "seconds"},
       {"file size", "bytes"},
       {"data size", "bytes"},
       {"stack size", "bytes"},
       {"core file size", "bytes"},
       {"resident set", "bytes"},
       {"processes", "processes"},
       {"open files", "files"},
       {"locked memory", "bytes"},
       {"address space", "bytes"},
       {"file locks", "locks"},
       {"pending signals", "signals"},
       {"msgqueue size", "bytes"},
       {"nice priority", ""},
       {"realtime priority", ""},
       {"realtime timeout", "us"}}};
  auto add = [&](const char* format, auto... columns) {
    std::array<char, 128> line;
    size_t length = std::snprintf(line.data(), line.size(), format, columns...);
    failure = std::min(
        failure, report.write({reinterpret_cast<uint8_t*>(line.data()), length}, report.size()));
  };
  add("%-25s %-20s %-20s %-10s\n", "Limit", "Soft Limit", "Hard Limit", "Units");
  for (unsigned resource = 0; resource < kRows.size(); ++resource) {
    rlimit limit{};
    sys_getrlimit(resource, &limit);
    add("Max %-21s ", kRows[resource].first);
    for (rlim_t value : {limit.rlim_cur, limit.rlim_max}) {
      value == RLIM_INFINITY ? add("%-20s ", "unlimited") : add("%-20lu ", value);
    }
    add("%-10s\n", kRows[resource].second);
  }
  return failure;
}

}  // namespace

std::optional<int> standard_stream_at(std::string_view path) {
  const auto* found = std::ranges::find(kStandardStreams, path);
  if (found == kStandardStreams.end()) return std::nullopt;
  return (found - kStandardStreams.begin()) % (STDERR_FILENO + 1);
}

bool is_device(std::string_view path) {
  return find_device(path) != kDevices.end() || standard_stream_at(path);
}

File* open_device(std::string_view path) { return new Device(find_device(path)->type); }

void open_standard_streams() {
  for (auto type : {Device::kNull, Device::kLog, Device::kLog})
    or_die(install(new Device(type), 0), "open its standard streams");
}

std::optional<long> make_up_report(std::string_view path, Node& report) {
  if (path == "/proc/self/limits") return report_limits(report);
  // The real ones are the first program's.
  const ExecutedProgram& program = this_address_space().executed;
  for (const auto& [name, bytes] : {std::pair{"/proc/self/cmdline", program.arguments},
                                    {"/proc/self/environ", program.environment},
                                    {"/proc/self/auxv", program.auxiliary_vector}}) {
    if (program.exists() && path == name) return std::min(report.write(bytes, 0), 0L);
  }
  // What is really resident is not the same in twins. So all that could be counts, up to the limit.
  const Gauge& mapped = gauge(Limit::kMemory);
  size_t pages = mapped.used / kPageBytes;
  size_t resident = std::min(mapped.used - inaccessible_bytes(), mapped.limit) / kPageBytes;
  std::array<char, 256> text;
  int length = 0;
  if (path == "/proc/self/stat") {
    length =
        std::snprintf(text.data(), text.size(),
                      "%d (guest) R 1 2 2 0 -1 0 0 0 0 0 0 0 0 0 20 0 1 0 0 %zu %zu 0 0 0 0 0 0 "
                      "0 0 0 0 0 0 0 17 0 0 0 0 0 0 0 0 0 0 0 0 0 0\n",
                      this_process().id, pages * kPageBytes, resident);
  } else if (path == "/proc/self/statm") {
    length =
        std::snprintf(text.data(), text.size(), "%zu %zu 0 0 0 %zu 0\n", pages, resident, resident);
  } else if (path == "/proc/self/net/if_inet6") {
    length = std::snprintf(text.data(), text.size(), "%032d 01 80 10 80       lo\n", 1);
  } else if (path == "/proc/uptime") {
    int64_t hundredths = reading_of(CLOCK_BOOTTIME) / (kSecond / 100);
    length = std::snprintf(text.data(), text.size(), "%ld.%02ld 0.00\n", hundredths / 100,
                           hundredths % 100);
  } else if (path == "/sys/devices/system/cpu/online" ||
             path == "/sys/devices/system/cpu/possible") {
    length = cores::are_several()
                 ? std::snprintf(text.data(), text.size(), "0-%zu\n", cores::count() - 1)
                 : std::snprintf(text.data(), text.size(), "0\n");
  }
  if (length == 0) return std::nullopt;
  return std::min(
      report.write({reinterpret_cast<uint8_t*>(text.data()), static_cast<size_t>(length)}, 0), 0L);
}

}  // namespace abreast::guest
