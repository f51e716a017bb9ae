// Turns the IPv4 packets that reach the service into its input, which is whole TCP segments with
// sound checksums and nothing else. Fragments are put together, and UDP and ICMP's errors
// become segments too: see kDatagramFlags and kTooBigFlags.
//
// No kernel has looked at these packets, so martians are dropped here: servers trust 127.0.0.1.
#pragma once

#include <vector>

#include "protocol/wire/destination.h"
#include "protocol/wire/reassembler.h"
#include "protocol/wire/tcp.h"

namespace abreast::wire {

class Ingress {
 public:
  // UDP is taken only from `udp_peers`, which must outlive it, and may change.
  explicit Ingress(Ipv4Address service, std::vector<Subnet> local_subnets = {},
                   const std::vector<Destination>* udp_peers = nullptr)
      : service_(service), local_subnets_(std::move(local_subnets)), udp_peers_(udp_peers) {}

  // The result points into `bytes`, or is valid until the next call.
  std::optional<Packet> take(Bytes bytes, bool checksum_trusted, Time now);
  // The reply, a whole IPv4 packet, if the last packet taken was a ping. Otherwise empty.
  Bytes echo_reply() const { return echo_reply_; }
  uint64_t malformed() const { return malformed_; }

 private:
  std::optional<Packet> take_segment(const Packet& packet, bool checksum_trusted);
  std::optional<Packet> take_fragment(const IpHeader& header, Bytes payload, Time now);
  std::optional<Packet> take_datagram(Bytes packet, bool checksum_trusted);
  std::optional<Packet> pass_from_udp_peer(Segment datagram);
  std::optional<Packet> take_icmp(Bytes message);
  std::nullopt_t take_ping(const IpHeader& header, Bytes message);
  bool is_martian(Ipv4Address source) const;
  std::nullopt_t refuse();

  Ipv4Address service_;
  std::vector<Subnet> local_subnets_;
  const std::vector<Destination>* udp_peers_;
  Reassembler tcp_reassembler_;
  Reassembler udp_reassembler_;
  uint32_t datagrams_ = 0;
  Buffer notice_;
  Buffer echo_reply_;
  uint64_t malformed_ = 0;
};

}  // namespace abreast::wire
