// The receiving half of a PacketPort: a ring that the kernel fills.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "config/config.h"
#include "io/packet/datagram_receiver.h"
#include "io/packet/interface.h"

struct tpacket2_hdr;

namespace abreast::io {

class FrameReceiver {
 public:
  FrameReceiver(const Interface& interface, const wire::MacAddress& mac,
                const std::optional<wire::MacAddress>& shared_mac, const config::Service& service,
                size_t connections);
  FrameReceiver(const FrameReceiver&) = delete;
  FrameReceiver& operator=(const FrameReceiver&) = delete;
  ~FrameReceiver();

  // These two are for any thread.
  void attach(const Interface& interface) const;
  int attached_to() const { return bound_index(socket_); }

  std::optional<Frame> receive();
  bool is_half_full() const;
  void hear_shared_mac(bool hears);
  int fd() const { return socket_.get(); }
  void clear_error();
  uint64_t drops();

 private:
  tpacket2_hdr* slot(size_t index) const;
  void filter(std::initializer_list<wire::MacAddress> macs);
  void prefetch();
  std::optional<MutableBytes> whole_frame(tpacket2_hdr& header);

  const wire::MacAddress mac_;
  const std::optional<wire::MacAddress> shared_mac_;
  const wire::Ipv4Address address_;
  bool hears_shared_mac_ = false;
  Descriptor socket_;
  DatagramReceiver datagrams_;
  bool may_have_datagrams_ = false;
  Duration arrived_at_{};  // of the last frame in the ring
  const size_t slots_;     // a power of two
  uint8_t* ring_ = nullptr;
  size_t next_slot_ = 0;
  size_t fetched_to_ = 0;
  tpacket2_hdr* lent_ = nullptr;  // the slot that the caller is looking at
  Buffer long_frame_;
  uint64_t drops_ = 0;
};

}  // namespace abreast::io
