#include "net/pcap_writer.h"

#include <fcntl.h>
#include <netinet/in.h>

#include "base/error.h"

namespace abreast::net {
namespace {

constexpr size_t kMaxBufferedBytes = 256 << 10;
constexpr Duration kFlushInterval = 100ms;
constexpr size_t kLeastHeaderBytes = 20;  // of IPv4, and of TCP
constexpr size_t kMostHeaderBytes = 60;

struct FileHeader {
  uint32_t magic = 0xa1b2c3d4;
  uint16_t major_version = 2;
  uint16_t minor_version = 4;
  uint32_t unused[2] = {};
  uint32_t most_captured_bytes = 2 * kMostHeaderBytes;
  uint32_t link_type = 101;  // LINKTYPE_RAW
};

struct RecordHeader {
  uint32_t seconds;
  uint32_t microseconds;
  uint32_t captured_bytes;
  uint32_t original_bytes;
};

std::optional<Bytes> headers_of(Bytes packet) {
  if (packet.size() < kLeastHeaderBytes || packet[0] >> 4 != 4) return std::nullopt;
  size_t ip_bytes = (packet[0] & 0xf) * 4;
  bool later_fragment = (packet[6] & 0x1f) != 0 || packet[7] != 0;
  if (packet[9] != IPPROTO_TCP || later_fragment || ip_bytes < kLeastHeaderBytes ||
      packet.size() < ip_bytes + kLeastHeaderBytes) {
    return std::nullopt;
  }
  return Reader(packet).take_bytes(ip_bytes + (packet[ip_bytes + 12] >> 4) * 4);
}

}  // namespace

PcapWriter::PcapWriter(const std::filesystem::path& file)
    : file_(or_throw(open(file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600),
                     "create the capture " + file.string())) {
  append(buffer_, bytes_of(FileHeader{}));
  flush();
}

void PcapWriter::write(Bytes packet) {
  std::optional<Bytes> headers = headers_of(packet);
  if (!headers) return;
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  append(buffer_, bytes_of(RecordHeader{.seconds = static_cast<uint32_t>(now.tv_sec),
                                        .microseconds = static_cast<uint32_t>(now.tv_nsec / 1000),
                                        .captured_bytes = static_cast<uint32_t>(headers->size()),
                                        .original_bytes = static_cast<uint32_t>(packet.size())}));
  append(buffer_, *headers);
  if (buffer_.size() >= kMaxBufferedBytes) flush();
}

void PcapWriter::flush_if_due(Time now) {
  if (now - flushed_at_ < kFlushInterval) return;
  flushed_at_ = now;
  flush();
}

void PcapWriter::flush() {
  // A full disk ends the capture, not the service.
  if (file_ && !buffer_.empty() &&
      ::write(file_.get(), buffer_.data(), buffer_.size()) != std::ssize(buffer_)) {
    file_ = Descriptor();
  }
  buffer_.clear();
}

}  // namespace abreast::net
