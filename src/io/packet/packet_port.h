// The service's own Ethernet port on a kernel interface, under a MAC address of its own.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "config/config.h"
#include "io/packet/frame_receiver.h"
#include "io/packet/frame_sender.h"

namespace abreast::io {

// For one thread, which it never blocks. It outlives the interface going down and up.
class PacketPort {
 public:
  struct Options {
    wire::MacAddress mac{};
    // On a veth a send runs the client's whole receive path, so it pays to do it elsewhere. With no
    // threads, flush() sends. The second thread sleeps while the load is light, and the rest until
    // the first two fall behind.
    size_t sender_threads = 0;
    Duration sender_spin{};       // how long an idle sender polls before it sleeps
    size_t max_frames_per_s = 0;  // a ceiling on set_pace(). 0: none
    size_t connections = guest::kUsualLimits[guest::Limit::kConnections];  // sizes the queue
    std::optional<wire::MacAddress> shared_mac;                            // see hear_shared_mac()
    // While the load is light, flush() sends, although there are threads. That is not paced.
    bool sends_light_load_itself = false;
  };

  struct Counters {
    uint64_t receive_drops = 0;  // by the kernel, for want of room
    uint64_t sent = 0;
    uint64_t overflowed = 0;  // given to send() when there was no room
    uint64_t fenced = 0;      // see allow_until()
    uint64_t failed = 0;      // refused by the kernel: too long, or the interface is down
    Duration sending{};       // in the kernel, by all threads
  };

  // Throws Error if the interface or the privilege is missing, or a kernel interface has the
  // service's address.
  PacketPort(const config::Service& service, const Options& options);

  // For any thread. Takes up the MTU of the interface of that name, and moves to it if it has been
  // made anew, which it then says. Throws Error if there is none.
  bool follow_interface() const;

  // The next frame for our MAC address, or broadcast ARP that may concern the service. Makes no
  // system call if there is none.
  std::optional<Frame> receive() { return receiver_.receive(); }
  // Of frames that have yet to be received.
  bool is_half_full() const { return receiver_.is_half_full(); }

  // Whether receive() also gives the frames for the shared MAC address, if there is one, and
  // those for the address that an overlay gives its bare ACKs.
  void hear_shared_mac(bool hears) { receiver_.hear_shared_mac(hears); }

  // To sleep, poll this for POLLIN once receive() has given nothing. POLLERR means that the
  // interface went down, and stays until clear_error().
  int fd() const { return receiver_.fd(); }
  void clear_error() { receiver_.clear_error(); }

  // Copies a complete frame. One of TCP's or UDP's is cut to suit mtu(), and any other must fit it.
  // Frames of one `flow` leave in order, after flush() at the latest. Returns false, and counts it,
  // if the frame had to be dropped.
  bool send(Bytes frame, uint32_t flow);
  void flush();
  // Every frame has been given to the kernel, or dropped.
  bool is_drained() const;

  // Whether `bytes` of frames, however they are cut and whichever their flows, would be taken now.
  bool has_send_room(size_t bytes);
  // More frames would only wait for the pace, so they had better stay where they can be merged.
  bool is_backed_up();

  // Frames are dropped unless the clock is before `deadline` just before the system call that would
  // send them, which silences a primary that wakes from a freeze. One frozen between that look and
  // the call still sends one batch: 16 frames a sender at most. At first nothing is allowed.
  void allow_until(Time deadline) { fence_.store(deadline, std::memory_order_release); }

  // Spreads bursts out. That takes a sending thread.
  void set_pace(double frames_per_second);

  // Sends at once, ahead of all that waits for the pace.
  void send_ahead(Bytes frame) { senders_.front()->send_ahead(frame); }
  // Sends at once and whatever the fence says: only for probes that don't speak for the service.
  void send_unfenced(Bytes frame);

  size_t mtu() const { return mtu_.load(std::memory_order_relaxed); }
  Counters counters();  // makes a system call

 private:
  // A group of flows changes its sender only once all its frames have left, and so stays in order.
  struct Route {
    size_t sender = 0;
    uint64_t last_frame = 0;
  };

  bool queue(Bytes frame, uint32_t flow);
  size_t best_sender(size_t group);

  const Interface interface_;  // as it was at the start
  mutable std::atomic<size_t> mtu_ = interface_.mtu;
  FrameReceiver receiver_;
  std::atomic<Time> fence_{Time::min()};
  const size_t max_frames_per_s_;
  const size_t first_thread_;  // in `senders_`
  Pace pace_;
  uint64_t frames_ = 0;
  Time counted_at_{};
  bool load_is_light_ = true;
  std::array<Route, 512> routes_;
  std::vector<std::unique_ptr<FrameSender>> senders_;
};

}  // namespace abreast::io
