#include "io/packet/datagram_receiver.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>

#include "base/error.h"
#include "io/packet/interface.h"
#include "io/socket/sockets.h"
#include "protocol/wire/udp.h"

namespace abreast::io {
namespace {

constexpr int kQueueBytes = 32 << 20;
constexpr size_t kMaxFrameBytes = ETH_HLEN + 65536;

// struct virtio_net_hdr, whose header is not C++.
struct Offloads {
  uint8_t flags;
  uint8_t merging;
  uint16_t header_bytes;
  uint16_t datagram_bytes;  // or 0
  uint16_t checksum_start;
  uint16_t checksum_offset;
};

}  // namespace

DatagramReceiver::DatagramReceiver() : socket_(open_packet_socket()), received_(kMaxFrameBytes) {
  for (const int option : {PACKET_VNET_HDR, PACKET_AUXDATA, PACKET_IGNORE_OUTGOING})
    or_throw(set_option(socket_.get(), SOL_PACKET, option, 1), "prepare to receive datagrams");
  lengthen_receive_queue(socket_.get(), kQueueBytes);
}

std::optional<Frame> DatagramReceiver::receive(Duration arrived_at) {
  if (has_rest()) return split_off();
  Offloads offloads{};
  std::array<iovec, 2> parts{{{&offloads, sizeof offloads}, {received_.data(), received_.size()}}};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(tpacket_auxdata))> control{};
  msghdr message{};
  ssize_t length = 0;
  // The errors are news that the interface went down, and a frame that Linux can't describe.
  do {
    message = {.msg_iov = parts.data(),
               .msg_iovlen = parts.size(),
               .msg_control = control.data(),
               .msg_controllen = control.size()};
    length = recvmsg(socket_.get(), &message, 0);
  } while (length < 0 ? errno == ENETDOWN || errno == EINVAL
                      : (message.msg_flags & MSG_TRUNC) != 0);
  if (length < ssize_t{sizeof offloads}) return std::nullopt;
  tpacket_auxdata details{};
  std::memcpy(&details, &control[CMSG_LEN(0)], sizeof details);
  merged_ = make_frame(MutableBytes(received_).first(length - sizeof offloads), details.tp_status,
                       details.tp_vlan_tci, arrived_at);
  datagram_bytes_ = offloads.datagram_bytes;
  if (datagram_bytes_ == 0) return merged_;
  rest_ = wire::parse_datagram(merged_.bytes.subspan(ETH_HLEN), merged_.checksum_trusted)
              .value_or(wire::Segment{});
  return has_rest() ? split_off() : merged_;
}

Frame DatagramReceiver::split_off() {
  wire::Segment datagram = rest_;
  datagram.payload = rest_.payload.first(std::min(datagram_bytes_, rest_.payload.size()));
  rest_.payload = rest_.payload.subspan(datagram.payload.size());
  piece_.clear();
  append(piece_, merged_.bytes.first(ETH_HLEN));
  append(piece_, wire::make_udp_packet(datagram));
  Frame frame = merged_;
  frame.bytes = piece_;
  return frame;
}

}  // namespace abreast::io
