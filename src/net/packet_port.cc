#include "net/packet_port.h"

#include <algorithm>

namespace abreast::net {

PacketPort::PacketPort(const config::Service& service, const Options& options)
    : interface_(find_ethernet_interface(service.interface)),
      receiver_(interface_, options.mac, service) {
  refuse_if_kernel_owns(service.address);
  std::optional<Duration> thread_spin;
  if (options.sender_threads > 0) thread_spin = options.sender_spin;
  Duration frame_gap{};
  if (options.max_frames_per_s > 0) {
    frame_gap = Duration(1s) * options.sender_threads / options.max_frames_per_s;
  }
  while (senders_.size() < std::max<size_t>(options.sender_threads, 1)) {
    senders_.push_back(std::make_unique<FrameSender>(interface_, &fence_, thread_spin, frame_gap));
  }
}

bool PacketPort::send(Bytes frame, uint32_t flow) {
  // Mixed first, because flows made from port numbers are often all even.
  uint64_t mixed = static_cast<uint32_t>(flow * 0x9e3779b1U);
  return senders_[mixed * senders_.size() >> 32]->send(frame);
}

void PacketPort::flush() {
  for (auto& sender : senders_) sender->flush();
}

bool PacketPort::is_drained() const {
  return std::ranges::all_of(senders_, [](auto& sender) { return sender->is_drained(); });
}

bool PacketPort::has_send_room(size_t bytes) {
  return std::ranges::all_of(senders_, [&](auto& sender) { return sender->has_room(bytes); });
}

void PacketPort::send_unfenced(Bytes frame) { senders_.front()->send_unfenced(frame); }

PacketPort::Counters PacketPort::counters() {
  Counters total{.receive_drops = receiver_.drops()};
  for (const auto& sender : senders_) {
    total.sent += sender->counters().sent;
    total.overflowed += sender->counters().overflowed;
    total.fenced += sender->counters().fenced;
    total.failed += sender->counters().failed;
  }
  return total;
}

}  // namespace abreast::net
