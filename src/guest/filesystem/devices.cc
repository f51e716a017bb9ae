#include "guest/filesystem/devices.h"

#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "guest/core/entropy.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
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
      if (type_ == kLog) kernel(SYS_write, STDERR_FILENO, piece.data(), piece.size());
    }
    return total;
  }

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
                                                      {"/dev/urandom", Device::kRandom},
                                                      {"/dev/stdin", Device::kNull},
                                                      {"/dev/stdout", Device::kLog},
                                                      {"/dev/stderr", Device::kLog},
                                                      {"/proc/self/fd/0", Device::kNull},
                                                      {"/proc/self/fd/1", Device::kLog},
                                                      {"/proc/self/fd/2", Device::kLog}});

const NamedDevice* find_device(std::string_view path) {
  return std::ranges::find(kDevices, path, &NamedDevice::path);
}

}  // namespace

bool is_device(std::string_view path) { return find_device(path) != kDevices.end(); }

File* open_device(std::string_view path) { return new Device(find_device(path)->type); }

void open_standard_streams() {
  for (auto type : {Device::kNull, Device::kLog, Device::kLog}) install(new Device(type), 0);
}

bool make_up_report(std::string_view path, Contents& contents) {
  // As much as was ever handed out counts as resident.
  size_t pages = (control().used_bytes - kNotedBytes) / kPageBytes;
  std::array<char, 256> text;
  int length = 0;
  if (path == "/proc/self/stat") {
    length =
        std::snprintf(text.data(), text.size(),
                      "2 (guest) R 1 2 2 0 -1 0 0 0 0 0 0 0 0 0 20 0 1 0 0 %zu %zu 0 0 0 0 0 0 "
                      "0 0 0 0 0 0 0 17 0 0 0 0 0 0 0 0 0 0 0 0 0 0\n",
                      pages * kPageBytes, pages);
  } else if (path == "/proc/self/statm") {
    length = std::snprintf(text.data(), text.size(), "%zu %zu 0 0 0 %zu 0\n", pages, pages, pages);
  } else if (path == "/sys/devices/system/cpu/online" ||
             path == "/sys/devices/system/cpu/possible") {
    length = std::snprintf(text.data(), text.size(), "0\n");
  }
  return contents.write({reinterpret_cast<uint8_t*>(text.data()), static_cast<size_t>(length)}, 0) >
         0;
}

}  // namespace abreast::guest
