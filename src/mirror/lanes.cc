#include "mirror/lanes.h"

#include <algorithm>

#include "base/error.h"

namespace abreast::mirror {

static_assert(net::kLanes == memory::Crew::kMaxHands);

// Sending this much takes about as long as comparing a page does.
constexpr size_t kBytesAsSlowAsPage = 1024;
constexpr size_t kUsualPartBytes = 128 << 10;

template <typename Job>
void Lanes::on_each_lane(size_t bytes, Job job) {
  crew_.run(bytes / kBytesAsSlowAsPage, [&](memory::Share share) {
    for (size_t lane = 0; lane < streams_.size(); ++lane) {
      if (share.has(lane)) job(lane);
    }
  });
  for (const net::TlsStream& stream : streams_) {
    if (stream.broken()) throw Error(stream.broken_reason());
  }
}

void Lanes::queue(size_t lane, Bytes part) {
  streams_[lane].send({part});
  in_use_[lane] = true;
}

void Lanes::flush() {
  on_each_lane(unsent_bytes(), [&](size_t lane) { streams_[lane].flush(); });
}

void Lanes::flush_each_within(size_t window_bytes) {
  on_each_lane(std::min(unsent_bytes(), window_bytes * streams_.size()),
               [&](size_t lane) { streams_[lane].flush_within(window_bytes); });
}

size_t Lanes::count_wanting_write() const {
  return std::ranges::count_if(streams_, &net::TlsStream::wants_write);
}

uint64_t Lanes::sent_bytes() const {
  uint64_t bytes = 0;
  for (const net::TlsStream& stream : streams_) bytes += stream.sent_bytes();
  return bytes;
}

size_t Lanes::unsent_bytes() const {
  size_t bytes = 0;
  for (const net::TlsStream& stream : streams_) bytes += stream.unsent_bytes();
  return bytes;
}

size_t Lanes::undelivered_bytes() {
  size_t bytes = 0;
  for (size_t lane = 0; lane < streams_.size(); ++lane) {
    size_t in_lane = in_use_[lane] ? streams_[lane].undelivered_bytes() : 0;
    in_use_[lane] = in_lane > 0;
    bytes += in_lane;
  }
  return bytes;
}

void Lanes::await(LaneSet lanes) {
  awaited_ = lanes;
  parts_ = {};
}

std::optional<std::vector<Bytes>> Lanes::receive() {
  on_each_lane(awaited_.count() * kUsualPartBytes, [&](size_t lane) {
    net::TlsStream& stream = streams_[lane];
    for (uint64_t before = UINT64_MAX; lacks(lane) && stream.received_bytes() != before;) {
      before = stream.received_bytes();
      parts_[lane] = stream.receive();
    }
  });
  std::vector<Bytes> parts;
  for (size_t lane = 0; lane < streams_.size(); ++lane) {
    if (lacks(lane)) return std::nullopt;
    if (std::optional<Bytes> part = parts_[lane]) parts.push_back(*part);
  }
  return parts;
}

void Lanes::add_waits(std::vector<pollfd>& waits) const {
  for (size_t lane = 0; lane < streams_.size(); ++lane) {
    if (lacks(lane)) waits.push_back({streams_[lane].fd(), POLLIN});
    if (streams_[lane].wants_write()) waits.push_back({streams_[lane].fd(), POLLOUT});
  }
}

}  // namespace abreast::mirror
