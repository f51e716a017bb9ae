#include "protocol/wire/tcp.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace abreast::wire {
namespace {

// As Linux sent it from 198.18.1.2:40000 to 198.18.0.10:8583, with its own checksums. Its options
// are an MSS, "SACK permitted", a timestamp and a window scale.
const Buffer kLinuxSyn = {0x45, 0x00, 0x00, 0x3c, 0xa6, 0x71, 0x40, 0x00, 0x40, 0x06, 0x07, 0x1a,
                          0xc6, 0x12, 0x01, 0x02, 0xc6, 0x12, 0x00, 0x0a, 0x9c, 0x40, 0x21, 0x87,
                          0x8f, 0xba, 0xcf, 0x0b, 0x00, 0x00, 0x00, 0x00, 0xa0, 0x02, 0xfa, 0xf0,
                          0x77, 0xf7, 0x00, 0x00, 0x02, 0x04, 0x05, 0xb4, 0x04, 0x02, 0x08, 0x0a,
                          0x5b, 0xbb, 0xcf, 0x9a, 0x00, 0x00, 0x00, 0x00, 0x01, 0x03, 0x03, 0x0a};
constexpr size_t kFlagsAt = 33;
constexpr size_t kOptionsAt = 40;

Buffer changed(size_t at, uint8_t value) {
  Buffer bytes = kLinuxSyn;
  bytes.at(at) = value;
  return bytes;
}

// RFC 1071 as plainly as it can be put. A block that holds its own checksum sums to 0xffff.
uint32_t plain_sum(Bytes bytes, uint32_t sum = 0) {
  for (size_t i = 0; i < bytes.size(); ++i) sum += i % 2 == 0 ? bytes[i] << 8 : bytes[i];
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

TEST(Tcp, ParsesASynFromLinux) {
  Packet packet = parse_packet(kLinuxSyn).value();
  const Segment& segment = packet.segment;
  EXPECT_EQ(segment.source.text(), "198.18.1.2");
  EXPECT_EQ(segment.destination.text(), "198.18.0.10");
  EXPECT_EQ(segment.source_port, 40000);
  EXPECT_EQ(segment.destination_port, 8583);
  EXPECT_EQ(segment.flags, kSyn);
  EXPECT_EQ(segment.options,
            (SynOptions{.mss = 1460, .window_shift = kLinuxSyn.back(), .permits_sack = 1}));
  EXPECT_EQ(segment.timestamps, (Timestamps{.value = 0x5bbbcf9a}));
  EXPECT_TRUE(segment.payload.empty());
  EXPECT_TRUE(ip_checksum_is_right(packet));
  EXPECT_TRUE(tcp_checksum_is_right(packet));
}

TEST(Tcp, EveryFlippedBitIsNoticed) {
  for (size_t bit = 0; bit < 8 * kLinuxSyn.size(); ++bit) {
    Buffer bytes = changed(bit / 8, kLinuxSyn[bit / 8] ^ 1 << bit % 8);
    auto packet = parse_packet(bytes);
    EXPECT_FALSE(packet && ip_checksum_is_right(*packet) && tcp_checksum_is_right(*packet)) << bit;
  }
}

TEST(Tcp, PacketCutShortIsRefused) {
  for (size_t size = 0; size < kLinuxSyn.size(); ++size) {
    EXPECT_FALSE(parse_packet(Buffer(kLinuxSyn.begin(), kLinuxSyn.begin() + size))) << size;
  }
}

TEST(Tcp, UnsoundHeadersAreRefused) {
  EXPECT_FALSE(parse_packet(changed(0, 0x65))) << "IPv6";
  EXPECT_FALSE(parse_packet(changed(0, 0x44))) << "IP header too short";
  EXPECT_FALSE(parse_packet(changed(0, 0x4f))) << "IP header too long";
  EXPECT_FALSE(parse_packet(changed(3, 39))) << "no room for TCP";
  EXPECT_FALSE(parse_packet(changed(6, 0x20))) << "first fragment";
  EXPECT_FALSE(parse_packet(changed(7, 1))) << "later fragment";
  EXPECT_FALSE(parse_packet(changed(32, 0x40))) << "TCP header too short";
  EXPECT_FALSE(parse_packet(changed(32, 0xf0))) << "TCP header too long";
  for (uint8_t flags : {0, +kFin, +kPush, kSyn | kFin, kSyn | kRst}) {
    EXPECT_FALSE(parse_packet(changed(kFlagsAt, flags))) << int{flags};
  }
}

TEST(Tcp, AnOptionOfUnsoundLengthEndsTheOptionsAndNotTheSegment) {
  for (uint8_t length : {0, 1, 21}) {
    const Buffer bytes = changed(kOptionsAt + 5, length);  // of the second
    const Segment segment = parse_packet(bytes).value().segment;
    EXPECT_EQ(segment.options, SynOptions{.mss = 1460});
    EXPECT_FALSE(segment.timestamps);
  }
}

TEST(Tcp, OverwritesOnlyTheAck) {
  Buffer copy = kLinuxSyn;
  overwrite_ack(copy, parse_packet(kLinuxSyn).value(), {5});
  EXPECT_EQ(copy, changed(31, 5));
}

TEST(Tcp, SackBlocksMayComeInAnyOrder) {
  Segment segment{.ack = {1000}, .flags = kAck};
  segment.sack = SackBlocks{{{{10, 20}, {30, 40}, {20, 30}}}};
  Buffer bytes;
  append_packet(bytes, segment);
  EXPECT_EQ(parse_packet(bytes).value().segment.sack, (SackBlocks{{{{10, 40}}}}));
}

TEST(Tcp, SackBlocksMayOverlap) {
  Segment segment{.ack = {1000}, .flags = kAck};
  segment.sack = SackBlocks{{{{10, 20}, {10, 40}, {20, 50}}}};
  Buffer bytes;
  append_packet(bytes, segment);
  EXPECT_EQ(parse_packet(bytes).value().segment.sack, (SackBlocks{{{{10, 50}}}}));
}

TEST(Tcp, SackBlocksMoveWithTheAck) {
  Segment segment{.ack = {0xffff'fff0}, .flags = kAck, .timestamps = Timestamps{1, 2}};
  for (uint32_t start : {10, 20, 40, 60, 80}) segment.sack.add(start, start + 10);
  ASSERT_EQ(segment.sack, (SackBlocks{{{{10, 30}, {40, 50}, {60, 70}}}}));
  Buffer bytes;
  append_packet(bytes, segment);
  EXPECT_TRUE(tcp_checksum_is_right(parse_packet(bytes).value()));
  Buffer copy = bytes;
  overwrite_ack(copy, parse_packet(bytes).value(), {5000});
  const Segment moved = parse_packet(copy).value().segment;
  EXPECT_EQ(moved.ack.value, 5000U);
  EXPECT_EQ(moved.sack, segment.sack);
  EXPECT_EQ(moved.timestamps, segment.timestamps);
}

RC_GTEST_PROP(Tcp, BuiltPacketHasRightChecksumsAndParsesBack,
              (uint32_t address, uint16_t small, uint32_t number, bool syn, const Buffer& payload,
               const Buffer& padding)) {
  Segment segment{.source = {address},
                  .destination = {~address},
                  .source_port = small,
                  .sequence = {number},
                  .ack = {~number},
                  .flags = syn ? kSyn : kAck,
                  .window = small,
                  .options = syn ? SynOptions{small, static_cast<uint8_t>(number)} : SynOptions{},
                  .payload = payload};
  if (small % 2 == 0) segment.timestamps = {address, number};
  Buffer out = {0xee};  // at an odd address, as after any header
  append_packet(out, segment);
  Bytes tcp = Bytes(out).subspan(21);
  RC_ASSERT(plain_sum(Bytes(out).subspan(1, 20)) == 0xffffU);
  RC_ASSERT(plain_sum(tcp, plain_sum(Bytes(out).subspan(13, 8), 6 + tcp.size())) == 0xffffU);

  append(out, padding);
  Segment parsed = parse_packet(Bytes(out).subspan(1)).value().segment;
  RC_ASSERT(parsed.source == segment.source && parsed.destination == segment.destination);
  RC_ASSERT(parsed.sequence == segment.sequence && parsed.ack == segment.ack);
  RC_ASSERT(parsed.source_port == small && parsed.window == small);
  RC_ASSERT(parsed.options == segment.options && parsed.timestamps == segment.timestamps);
  RC_ASSERT(Buffer(parsed.payload.begin(), parsed.payload.end()) == payload);
}

}  // namespace
}  // namespace abreast::wire
