#include "io/packet/frame_receiver.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "base/error.h"
#include "base/prefetch.h"
#include "io/socket/sockets.h"
#include "protocol/wire/big_endian.h"
#include "protocol/wire/ethernet.h"

namespace abreast::io {
namespace {

// The most is a third of a second at 200,000 frames a second, in 128 MiB. A service that allows
// few connections gets fewer, so that many small ones fit on a machine.
constexpr size_t kMostSlots = 65536;
constexpr size_t kLeastSlots = 8192;
constexpr unsigned kSlotBytes = 2048;
// Each frame comes from another core's cache, so several are on their way at once.
constexpr size_t kSlotsAhead = 4;
constexpr size_t kUsualSlotBytes = 256;
// Linux clears the whole ring in one system call, which takes 0.4 s if a hypervisor has yet to
// supply the memory. A kernel that doesn't preempt itself yields only within large blocks, and
// would otherwise silence any other replica that was waiting for the same core.
constexpr unsigned kBlockBytes = 512 << 10;

// A frame that is too long for its slot is also put whole on the socket's ordinary queue.
constexpr int kLongFrameQueueBytes = 32 << 20;
constexpr size_t kMaxFrameBytes = ETH_HLEN + 65536;
constexpr uint32_t kTypeAt = 2 * ETH_ALEN;
constexpr uint32_t kProtocolAt = ETH_HLEN + 9;

// These two must agree.
bool is_udp(Bytes frame) {
  return frame.size() > kProtocolAt && frame[kProtocolAt] == IPPROTO_UDP &&
         wire::load16(&frame[kTypeAt]) == ETH_P_IP;
}

std::vector<sock_filter> only_udp() {
  return {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kProtocolAt),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_UDP, 0, 2),
          BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kTypeAt),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IP, 1, 0), BPF_STMT(BPF_RET | BPF_K, 0)};
}

// Passes frames to any of `macs`, and broadcast ARP that is a reply, asks after `address`, or is
// gratuitous and no other service's routine. A broadcast with more tags than one may be such ARP
// too. `instructions` come first. Jumps count the instructions to skip.
void attach_filter(int fd, std::initializer_list<wire::MacAddress> macs, wire::Ipv4Address address,
                   std::vector<sock_filter> instructions) {
  constexpr uint32_t kArpOperationAt = ETH_HLEN + 6;
  constexpr uint32_t kArpSenderAt = ETH_HLEN + 14;
  constexpr uint32_t kArpTargetAt = ETH_HLEN + 24;
  constexpr uint32_t kArpEnd = ETH_HLEN + wire::kArpBytes;
  for (const wire::MacAddress& mac : macs) {
    const sock_filter passes_mac[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, wire::load32(mac.data()), 0, 3),
        BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 4),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, wire::load16(&mac[4]), 0, 1),
        BPF_STMT(BPF_RET | BPF_K, 0xffffffff),
    };
    std::ranges::copy(passes_mac, std::back_inserter(instructions));
  }
  const sock_filter passes_arp[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0xffffffff, 0, 18),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0xffff, 0, 16),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 12),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_8021Q, 13, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_8021AD, 12, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_ARP, 0, 12),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kArpOperationAt),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARPOP_REQUEST, 0, 9),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kArpTargetAt),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, address.value, 7, 0),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kArpSenderAt),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_X, 0, 0, 5),
      BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kArpEnd + wire::kRoutineAnnouncement.size(), 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kArpEnd),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, wire::load32(wire::kRoutineAnnouncement.data()), 1, 0),
      BPF_STMT(BPF_RET | BPF_K, 0xffffffff),
      BPF_STMT(BPF_RET | BPF_K, 0),
  };
  std::ranges::copy(passes_arp, std::back_inserter(instructions));
  sock_fprog program{.len = static_cast<uint16_t>(instructions.size()),
                     .filter = instructions.data()};
  or_throw(set_option(fd, SOL_SOCKET, SO_ATTACH_FILTER, program), "filter the packet socket");
}

void add_mac(int fd, const Interface& interface, const wire::MacAddress& mac) {
  packet_mreq membership{
      .mr_ifindex = interface.index, .mr_type = PACKET_MR_UNICAST, .mr_alen = ETH_ALEN};
  std::ranges::copy(mac, membership.mr_address);
  or_throw(set_option(fd, SOL_PACKET, PACKET_ADD_MEMBERSHIP, membership),
           "add a MAC address to the network interface " + interface.name);
}

void create_ring(int fd, unsigned slots) {
  const std::string action = "create the receive ring";
  or_throw(set_option(fd, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2}), action);
  or_throw(set_option(fd, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1), action);
  or_throw(set_option(fd, SOL_PACKET, PACKET_COPY_THRESH, 1), action);
  lengthen_receive_queue(fd, kLongFrameQueueBytes);
  tpacket_req shape{.tp_block_size = kBlockBytes,
                    .tp_block_nr = slots * kSlotBytes / kBlockBytes,
                    .tp_frame_size = kSlotBytes,
                    .tp_frame_nr = slots};
  or_throw(set_option(fd, SOL_PACKET, PACKET_RX_RING, shape), action);
}

}  // namespace

FrameReceiver::FrameReceiver(const Interface& interface, const wire::MacAddress& mac,
                             const std::optional<wire::MacAddress>& shared_mac,
                             const config::Service& service, size_t connections)
    : mac_(mac),
      shared_mac_(shared_mac),
      address_(service.address),
      socket_(open_packet_socket()),
      slots_(std::clamp(std::bit_ceil(connections), kLeastSlots, kMostSlots)),
      long_frame_(kMaxFrameBytes) {
  filter({mac});
  create_ring(fd(), slots_);
  attach(interface);
  void* ring = mmap(nullptr, slots_ * kSlotBytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd(), 0);
  or_throw(ring == MAP_FAILED ? -1 : 0, "map the receive ring");
  madvise(ring, slots_ * kSlotBytes, MADV_DONTDUMP);
  ring_ = static_cast<uint8_t*>(ring);
}

FrameReceiver::~FrameReceiver() { munmap(ring_, slots_ * kSlotBytes); }

void FrameReceiver::attach(const Interface& interface) const {
  add_mac(fd(), interface, mac_);
  if (shared_mac_) add_mac(fd(), interface, *shared_mac_);
  bind_packet_socket(socket_, interface, ETH_P_ALL);
  // Linux gives a frame first to the socket that was bound last.
  bind_packet_socket(datagrams_.socket(), interface, ETH_P_ALL);
}

void FrameReceiver::hear_shared_mac(bool hears) {
  if (!shared_mac_ || std::exchange(hears_shared_mac_, hears) == hears) return;
  if (!hears) return filter({mac_});
  filter({mac_, *shared_mac_, wire::with_prefix(wire::kAckMacPrefix, *shared_mac_)});
}

void FrameReceiver::filter(std::initializer_list<wire::MacAddress> macs) {
  attach_filter(fd(), macs, address_, {});
  attach_filter(datagrams_.socket().get(), macs, address_, only_udp());
  may_have_datagrams_ = true;  // which the ring has just turned away
}

tpacket2_hdr* FrameReceiver::slot(size_t index) const {
  return reinterpret_cast<tpacket2_hdr*>(ring_ + (index & (slots_ - 1)) * kSlotBytes);
}

bool FrameReceiver::is_half_full() const {
  std::atomic_ref status(slot(next_slot_ + slots_ / 2)->tp_status);
  return (status.load(std::memory_order_acquire) & TP_STATUS_USER) != 0;
}

// It gains a slot with each frame, so that a lone frame costs little.
void FrameReceiver::prefetch() {
  for (const size_t end = std::min(fetched_to_ + 2, next_slot_ + kSlotsAhead); fetched_to_ < end;
       ++fetched_to_) {
    for (size_t at = 0; at < kUsualSlotBytes; at += kLineBytes)
      prefetch_to_read(reinterpret_cast<uint8_t*>(slot(fetched_to_)) + at);
  }
}

std::optional<Frame> FrameReceiver::receive() {
  if (datagrams_.has_rest()) return datagrams_.receive(arrived_at_);
  while (true) {
    if (lent_ != nullptr) {
      std::atomic_ref(lent_->tp_status).store(TP_STATUS_KERNEL, std::memory_order_release);
      lent_ = nullptr;
    }
    tpacket2_hdr* header = slot(next_slot_);
    uint32_t status = std::atomic_ref(header->tp_status).load(std::memory_order_acquire);
    if ((status & TP_STATUS_USER) == 0) {
      fetched_to_ = next_slot_;  // the kernel has yet to write those
      if (!may_have_datagrams_) return std::nullopt;
      const std::optional<Frame> datagram = datagrams_.receive(arrived_at_);
      may_have_datagrams_ = datagram.has_value();
      return datagram;
    }
    lent_ = header;
    ++next_slot_;
    prefetch();

    arrived_at_ = std::chrono::seconds(header->tp_sec) + Duration(header->tp_nsec);
    const std::optional<MutableBytes> bytes = whole_frame(*header);
    may_have_datagrams_ |= (status & TP_STATUS_LOSING) != 0;
    if (bytes && !is_udp(*bytes))
      return make_frame(*bytes, status, header->tp_vlan_tci, arrived_at_);
    may_have_datagrams_ = true;
    if (!bytes) {
      ++drops_;
    } else if (auto datagram = datagrams_.receive(arrived_at_)) {  // The ring only says when.
      return datagram;
    }
  }
}

std::optional<MutableBytes> FrameReceiver::whole_frame(tpacket2_hdr& header) {
  if ((header.tp_status & TP_STATUS_COPY) == 0) {
    if (header.tp_snaplen != header.tp_len) return std::nullopt;
    return MutableBytes(reinterpret_cast<uint8_t*>(&header) + header.tp_mac, header.tp_len);
  }
  // News that the interface went down comes ahead of the queue, which must stay in step with the
  // ring.
  ssize_t length = 0;
  do {
    length = recv(fd(), long_frame_.data(), long_frame_.size(), 0);
  } while (length < 0 && errno == ENETDOWN);
  if (length != ssize_t{header.tp_len}) return std::nullopt;
  return MutableBytes(long_frame_).first(length);
}

void FrameReceiver::clear_error() { take_socket_error(fd()); }

uint64_t FrameReceiver::drops() {
  tpacket_stats since_last_asked{};
  socklen_t size = sizeof since_last_asked;
  getsockopt(fd(), SOL_PACKET, PACKET_STATISTICS, &since_last_asked, &size);
  return drops_ += since_last_asked.tp_drops;
}

}  // namespace abreast::io
