// The service's own Ethernet port on a kernel interface, under a MAC address of its own.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "config/config.h"
#include "net/frame_receiver.h"
#include "net/frame_sender.h"

namespace abreast::net {

// For one thread, which it never blocks. It outlives the interface going down and up.
class PacketPort {
 public:
  struct Options {
    wire::MacAddress mac{};
    // On a veth a send runs the client's whole receive path, so it pays to do it elsewhere. With no
    // threads, flush() sends. Waking a thread costs more than a send, so threads want a spin.
    size_t sender_threads = 0;
    Duration sender_spin{};       // how long an idle sender polls before it sleeps
    size_t max_frames_per_s = 0;  // shared equally by the threads, and needs one. 0: no limit
  };

  struct Counters {
    uint64_t receive_drops = 0;  // by the kernel, for want of room
    uint64_t sent = 0;
    uint64_t overflowed = 0;  // given to send() when there was no room
    uint64_t fenced = 0;      // see allow_until()
    uint64_t failed = 0;      // refused by the kernel: too long, or the interface is down
  };

  // Throws Error if the interface or the privilege is missing, or a kernel interface has the
  // service's address.
  PacketPort(const config::Service& service, const Options& options);

  // The next frame for our MAC address, or broadcast ARP that concerns the service. Makes no system
  // call if there is none.
  std::optional<Frame> receive() { return receiver_.receive(); }

  // To sleep, poll this for POLLIN once receive() has given nothing. POLLERR means that the
  // interface went down, and stays until clear_error().
  int fd() const { return receiver_.fd(); }
  void clear_error() { receiver_.clear_error(); }

  // Copies a complete frame of at most mtu() + 14 bytes. Frames of one `flow` leave in order, after
  // flush() at the latest. Returns false, and counts it, if the frame had to be dropped.
  bool send(Bytes frame, uint32_t flow);
  void flush();
  // Every frame has been given to the kernel, or dropped.
  bool is_drained() const;

  // Whether `bytes` of frames, however they are cut and whichever their flows, would be taken now.
  bool has_send_room(size_t bytes);

  // Frames are dropped unless the clock is before `deadline` just before the system call that would
  // send them, which silences a primary that wakes from a freeze. One frozen between that look and
  // the call still sends one batch: 16 frames a sender at most. At first nothing is allowed.
  void allow_until(Time deadline) { fence_.store(deadline, std::memory_order_release); }

  // Sends at once and whatever the fence says: only for probes that don't speak for the service.
  void send_unfenced(Bytes frame);

  size_t mtu() const { return interface_.mtu; }
  Counters counters();  // makes a system call

 private:
  Interface interface_;
  FrameReceiver receiver_;
  std::atomic<Time> fence_{Time::min()};
  std::vector<std::unique_ptr<FrameSender>> senders_;
};

}  // namespace abreast::net
