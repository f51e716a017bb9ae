#include "protocol/wire/udp.h"

#include <gtest/gtest.h>

#include "protocol/wire/ethernet.h"
#include "protocol/wire/ingress.h"
#include "protocol/wire/resegment.h"
#include "support/packets.h"
#include "support/routers.h"

namespace abreast::wire {
namespace {

using support::kServiceAddress;
constexpr Ipv4Address kNameServer{0xc6130035};

struct Udp : testing::Test {
  bool passes(Bytes packet) {
    const auto taken = ingress.take(packet, false, {});
    return taken && taken->segment.is_datagram() && taken->segment.source_port == 53 &&
           taken->segment.window == 0 && std::ranges::equal(taken->segment.payload, payload);
  }

  Buffer payload = Buffer(3001, 'x');
  Segment answer{.source = kNameServer,
                 .destination = kServiceAddress,
                 .source_port = 53,
                 .destination_port = 40000,
                 .flags = kDatagramFlags,
                 .payload = payload};
  std::vector<Destination> peers{{{kNameServer}, 53}};
  Ingress ingress{kServiceAddress, {}, &peers};
};

TEST_F(Udp, OnlyAnAllowedPeerIsHeard) {
  EXPECT_TRUE(passes(make_udp_packet(answer)));
  answer.source_port = 54;
  EXPECT_FALSE(ingress.take(make_udp_packet(answer), false, {}));
  EXPECT_EQ(ingress.malformed(), 0U);
}

TEST_F(Udp, NoTcpSegmentCanPassForADatagram) {
  EXPECT_FALSE(ingress.take(support::packet_of(answer), false, {}));
}

TEST_F(Udp, AChecksumMayBeMissingButNotWrong) {
  Buffer packet = make_udp_packet(answer);
  ++packet[kIpHeaderBytes + 6];
  EXPECT_FALSE(passes(packet));
  store16(&packet[kIpHeaderBytes + 6], 0);
  EXPECT_TRUE(passes(packet));
  for (uint16_t length : {0, 7, 3010}) {
    store16(&packet[kIpHeaderBytes + 4], length);
    EXPECT_FALSE(ingress.take(packet, false, {})) << length;
  }
}

TEST_F(Udp, FragmentsOfFragmentsArePutTogether) {
  int wholes = 0;
  for (const Buffer& piece : fragment(make_udp_packet(answer), 1600)) {
    for (const Buffer& frame : resegment(support::client_frame(kEtherTypeIpv4, piece), 1001)) {
      EXPECT_LE(frame.size(), kEthernetHeaderBytes + 1001);
      wholes += passes(Bytes(frame).subspan(kEthernetHeaderBytes)) ? 1 : 0;
    }
  }
  EXPECT_EQ(wholes, 1);
}

TEST_F(Udp, AClosedPortComesBackAsAnErrno) {
  const Buffer query = make_udp_packet({kServiceAddress, kNameServer, 40000, 53});
  const Segment notice =
      ingress.take(support::icmp_about(query, 0x0303), false, {}).value().segment;
  EXPECT_TRUE(notice.is_datagram());
  EXPECT_EQ(notice.destination_port, 40000);
  EXPECT_EQ(notice.window, ECONNREFUSED);
}

}  // namespace
}  // namespace abreast::wire
