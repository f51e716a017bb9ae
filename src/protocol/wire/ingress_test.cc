#include "protocol/wire/ingress.h"

#include <gtest/gtest.h>

#include "protocol/wire/guest_records.h"
#include "support/packets.h"
#include "support/routers.h"

namespace abreast::wire {
namespace {

using support::fragment_of;
using support::kServiceAddress;
using support::packet_of;
using support::too_big;

struct IngressTest : testing::Test {
  Buffer request(uint16_t id = 7) const {
    Segment segment = support::segment_from({support::kClientAddress, 40000, 8583});
    segment.ip_id = id;
    segment.flags = kAck;
    segment.payload = payload;
    return packet_of(segment);
  }
  Segment answer() const {
    return {kServiceAddress, support::kClientAddress, 8583, 40000, 1, {1234}, {}, kAck, 0, {}, {},
            payload};
  }
  bool passes(const Buffer& packet) {
    auto taken = ingress.take(packet, true, now);
    return taken && std::ranges::equal(taken->segment.payload, payload);
  }
  // Of the request's 1,020 bytes of TCP.
  bool piece(size_t start, size_t end, uint16_t id = 7) {
    return passes(fragment_of(request(id), start, end));
  }

  Buffer payload = Buffer(1000, 'x');
  Time now{1h};
  Ingress ingress{kServiceAddress};
};

TEST_F(IngressTest, UdpIsNotOursButNotWrong) {
  Buffer packet = request();
  packet[9] = 17;
  EXPECT_FALSE(ingress.take(packet, true, now));
  EXPECT_EQ(ingress.malformed(), 0U);
}

TEST_F(IngressTest, ASourceThatIsNoOtherHostIsDroppedWholeInFragmentsAndOnIcmp) {
  auto from = [](Buffer packet, Ipv4Address source) {
    IpHeader header = parse_ip_header(packet).value();
    header.source = source;
    store_ip_header(packet.data(), header, true);
    return packet;
  };
  auto ways_in = [&](const std::string& dotted) {
    Ipv4Address source = Ipv4Address::parse(dotted).value();
    Segment segment = support::segment_from({source, 40000, 8583});
    segment.flags = kAck;
    segment.payload = payload;
    Buffer whole = packet_of(segment);
    passes(fragment_of(whole, 0, 400));
    return passes(whole) + passes(fragment_of(whole, 400, 1020)) +
           ingress.take(from(too_big(packet_of(answer()), 700), source), true, now).has_value();
  };
  for (const char* martian : {"127.0.0.1", "127.255.3.4", "0.0.0.0", "0.1.2.3", "224.0.0.1",
                              "239.255.255.255", "255.255.255.255"}) {
    EXPECT_EQ(ways_in(martian), 0) << martian;
  }
  EXPECT_EQ(ways_in(kServiceAddress.text()), 0);
  for (const char* host : {"1.0.0.0", "126.255.255.255", "169.254.0.1", "240.0.0.1"}) {
    EXPECT_EQ(ways_in(host), 3) << host;
  }
}

TEST_F(IngressTest, SoIsTheSubnetsBroadcastAddressIfItHasOne) {
  for (auto [subnet, is_host] : {std::pair("198.18.0.0/24", false), {"198.18.0.254/31", true}}) {
    Segment segment = support::segment_from({{0xc61200ff}, 40000, 8583});
    segment.flags = kSyn;
    Buffer syn = packet_of(segment);
    EXPECT_EQ(Ingress(kServiceAddress, {*Subnet::parse(subnet)}).take(syn, true, now).has_value(),
              is_host);
  }
}

TEST_F(IngressTest, FragmentsMayComeInAnyOrderTwiceAndAmongOthers) {
  EXPECT_FALSE(piece(800, 1020) || piece(0, 8) || piece(0, 8) || piece(8, 800, 9));
  EXPECT_TRUE(piece(8, 800));
  EXPECT_EQ(ingress.malformed(), 0U);
}

TEST_F(IngressTest, AnOverlapVoidsThePacket) {
  for (auto [start, end] : {std::pair(392, 408), {792, 808}, {400, 408}, {392, 808}}) {
    now += Reassembler::kPatience;
    EXPECT_FALSE(piece(400, 800) || piece(start, end) || piece(0, 400) || piece(800, 1020));
  }
  EXPECT_EQ(ingress.malformed(), 4U);
}

TEST_F(IngressTest, ThePiecesMustMakeASoundSegmentWhateverTheKernelSays) {
  Buffer spoilt = fragment_of(request(), 400, 1020);
  spoilt.back() ^= 1;
  EXPECT_FALSE(piece(0, 400) || ingress.take(spoilt, true, now));
  EXPECT_EQ(ingress.malformed(), 1U);
}

TEST_F(IngressTest, AFragmentWaitsOnlySoLong) {
  piece(0, 400);
  now += Reassembler::kPatience;
  EXPECT_FALSE(piece(400, 1020));
}

TEST(Reassembler, AFloodIsBoundedAndSparesWhatComesTogether) {
  Reassembler reassembler;
  Buffer bytes(8);
  for (uint32_t source = 0; source < 100'000; ++source) {
    reassembler.add({.source = {source}, .more_fragments = true}, bytes, {});
    ASSERT_LE(reassembler.held_bytes(), Reassembler::kMaxHeldBytes);
  }
  auto finish = [&](uint32_t source, size_t offset) {
    return reassembler.add({.source = {source}, .fragment_offset = offset}, bytes, {});
  };
  EXPECT_EQ(finish(99'000, 8), Reassembler::Outcome::kWhole);
  EXPECT_EQ(finish(0, 8), Reassembler::Outcome::kIncomplete);
  EXPECT_EQ(finish(1, 65512), Reassembler::Outcome::kUnsound);
}

TEST_F(IngressTest, FragmentationNeededBecomesASegmentThatNoClientCanSend) {
  Segment notice = ingress.take(too_big(packet_of(answer()), 700), false, now).value().segment;
  EXPECT_EQ((Tuple{notice.source, notice.source_port, notice.destination_port}),
            (Tuple{support::kClientAddress, 40000, 8583}));
  EXPECT_EQ(std::tuple(notice.flags, notice.ack.value, notice.window),
            std::tuple(kTooBigFlags, 1234U, 700));
  EXPECT_FALSE(ingress.take(packet_of(notice), false, now));
}

TEST_F(IngressTest, SoDoesARejectionWithTheErrorThatLinuxGives) {
  for (auto [type_and_code, error] : {std::pair(0x0300, ENETUNREACH),
                                      {0x0303, ECONNREFUSED},
                                      {0x030d, EHOSTUNREACH},
                                      {0x0b00, EHOSTUNREACH},
                                      {0x0310, 0},
                                      {0x0501, 0}}) {
    auto taken = ingress.take(support::icmp_about(packet_of(answer()), type_and_code), false, now);
    ASSERT_EQ(taken.has_value(), error != 0);
    if (taken) {
      EXPECT_EQ(
          std::tuple(taken->segment.flags, taken->segment.ack.value, taken->segment.sequence.value),
          std::tuple(kTooBigFlags, 1234U, error));
    }
  }
}

TEST_F(IngressTest, AnImplausibleOneIsDropped) {
  Buffer spoilt = too_big(packet_of(answer()), 700);
  spoilt.back() ^= 1;
  Buffer short_quotation = too_big(Bytes(packet_of(answer())).first(27), 700);
  for (const Buffer& each : {spoilt, short_quotation, too_big(packet_of(answer()), 1040)}) {
    EXPECT_FALSE(ingress.take(each, false, now));
  }
  EXPECT_EQ(ingress.malformed(), 3U);
}

}  // namespace
}  // namespace abreast::wire
