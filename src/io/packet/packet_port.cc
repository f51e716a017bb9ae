#include "io/packet/packet_port.h"

#include <linux/if_ether.h>

#include <algorithm>

#include "protocol/wire/resegment.h"

namespace abreast::io {
namespace {

// The other senders sleep until these have more than they can do, since a thread that is used at
// all takes a core to spin on.
constexpr size_t kUsualSenders = 2;
// So does the second, while frames are further apart than this. One is then busy for a fifth of the
// time.
constexpr Duration kGapOfALightLoad = 30us;
constexpr int kFramesBetweenLooks = 256;
// Enough to keep a thread busy while another wakes.
constexpr size_t kOverflowAtFrames = 32;
// Enough to keep a thread busy until its owner looks again. More threads share what two may have.
constexpr size_t kMostWaitingFrames = 256;

}  // namespace

PacketPort::PacketPort(const config::Service& service, const Options& options)
    : interface_(find_ethernet_interface(service.interface)),
      receiver_(interface_, options.mac, options.shared_mac, service, options.connections),
      max_frames_per_s_(options.max_frames_per_s),
      first_thread_(options.sender_threads == 0 || options.sends_light_load_itself ? 1 : 0) {
  refuse_if_kernel_owns(service.address);
  pace_.set(static_cast<double>(max_frames_per_s_));
  while (senders_.size() < first_thread_ + options.sender_threads) {
    std::optional<Duration> thread_spin;
    if (senders_.size() >= first_thread_) thread_spin = options.sender_spin;
    senders_.push_back(std::make_unique<FrameSender>(interface_, &fence_, thread_spin, &pace_));
  }
}

bool PacketPort::follow_interface() const {
  Interface present = find_ethernet_interface(interface_.name);
  mtu_.store(present.mtu, std::memory_order_relaxed);
  if (present.index == receiver_.attached_to()) return false;
  for (const auto& sender : senders_) sender->attach(present);
  receiver_.attach(present);  // last, so that a failure is tried again
  return true;
}

// Segments are made for the MTU with which the service started, on whichever machine that was.
bool PacketPort::send(Bytes frame, uint32_t flow) {
  if (mtu() >= ETH_DATA_LEN) return queue(frame, flow);
  const std::vector<Buffer> pieces = wire::resegment(frame, mtu());
  if (pieces.empty()) return queue(frame, flow);
  return std::ranges::all_of(pieces, [&](const Buffer& piece) { return queue(piece, flow); });
}

bool PacketPort::queue(Bytes frame, uint32_t flow) {
  if (++frames_ % kFramesBetweenLooks == 0) {
    const Time before = std::exchange(counted_at_, Clock::now());
    load_is_light_ = counted_at_ - before > kFramesBetweenLooks * kGapOfALightLoad;
  }
  // Mixed first, because flows made from port numbers are often all even.
  const size_t group = static_cast<uint32_t>(flow * 0x9e3779b1U) * routes_.size() >> 32;
  Route& route = routes_[group];
  const size_t best = best_sender(group);
  if (best != route.sender && senders_[route.sender]->has_finished(route.last_frame)) {
    route.sender = best;
  }
  FrameSender& sender = *senders_[route.sender];
  const bool taken = sender.send(frame);
  route.last_frame = sender.last_queued();
  return taken;
}

size_t PacketPort::best_sender(size_t group) {
  const size_t threads = senders_.size() - first_thread_;
  if (threads == 0 || (load_is_light_ && first_thread_ > 0)) return 0;
  const size_t usual_count = std::min(threads, load_is_light_ ? 1 : kUsualSenders);
  const size_t usual = first_thread_ + group % usual_count;
  if (threads == usual_count || !senders_[usual]->has_waiting(kOverflowAtFrames)) return usual;
  for (size_t other = first_thread_ + usual_count; other < senders_.size(); ++other) {
    if (!senders_[other]->has_waiting(kOverflowAtFrames)) return other;
  }
  return first_thread_ + group % threads;
}

void PacketPort::set_pace(double frames_per_second) {
  auto ceiling = static_cast<double>(max_frames_per_s_);
  pace_.set(ceiling > 0 ? std::min(frames_per_second, ceiling) : frames_per_second);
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

bool PacketPort::is_backed_up() {
  auto has = [](size_t frames) {
    return [=](auto& sender) { return sender->has_waiting(frames); };
  };
  const auto threads = std::span(senders_).subspan(first_thread_);
  if (threads.empty()) return false;
  const size_t share = kMostWaitingFrames * kUsualSenders / threads.size();
  return std::ranges::any_of(threads, has(kMostWaitingFrames)) ||
         std::ranges::all_of(threads, has(share));
}

void PacketPort::send_unfenced(Bytes frame) { senders_.front()->send_unfenced(frame); }

PacketPort::Counters PacketPort::counters() {
  Counters total{.receive_drops = receiver_.drops()};
  for (const auto& sender : senders_) {
    total.sent += sender->counters().sent;
    total.overflowed += sender->counters().overflowed;
    total.fenced += sender->counters().fenced;
    total.failed += sender->counters().failed;
    total.sending += Duration(sender->counters().sending_ns.load());
  }
  return total;
}

}  // namespace abreast::io
