#include "io/packet/packet_port.h"

#include <gmock/gmock.h>
#include <linux/if_ether.h>

#include "io/socket/test_network.h"
#include "protocol/wire/ethernet.h"
#include "protocol/wire/tcp.h"

namespace abreast::io {
namespace {

using testing::HasSubstr;

constexpr wire::MacAddress kNear = {0x82, 0, 0, 0, 0x80, 1};
constexpr wire::MacAddress kFar = {0x82, 0, 0, 0, 0x80, 2};
constexpr size_t kLongestFrameBytes = ETH_HLEN + 65535;

Buffer frame_to(const wire::MacAddress& mac, uint32_t number, size_t size = 60,
                uint16_t type = ETH_P_802_EX1) {
  Buffer frame(size, static_cast<uint8_t>(number));
  std::ranges::copy(mac, frame.begin());
  frame[12] = type >> 8;
  frame[13] = type & 0xff;
  std::ranges::copy(bytes_of(number), frame.begin() + ETH_HLEN);
  return frame;
}

config::Service service_on(const std::string& interface) {
  return {.address = *wire::Ipv4Address::parse("198.18.0.10"), .interface = interface};
}

// The parameter is the number of sender threads. With two, the port sends a light load itself.
class Ports : public testing::TestWithParam<size_t> {
 protected:
  Ports() {
    enter_private_network();
    shell("ip link add near mtu 65535 type veth peer name far mtu 65535");
    shell("ip link set near up && ip link set far up");
    near_.emplace(service_on("near"),
                  PacketPort::Options{.mac = kNear,
                                      .sender_threads = GetParam(),
                                      .sender_spin = 20us,
                                      .sends_light_load_itself = GetParam() == 2});
    far_.emplace(service_on("far"), PacketPort::Options{kFar});
    near_->allow_until(Time::max());
  }

  void send(const Buffer& frame) {
    EXPECT_TRUE(near_->send(frame, 0));
    near_->flush();
  }

  Buffer receive() {
    Bytes bytes = eventually([&] { return far_->receive(); })->bytes;
    return {bytes.begin(), bytes.end()};
  }

  std::optional<PacketPort> near_, far_;
};

INSTANTIATE_TEST_SUITE_P(Threads, Ports, testing::Values(0, 2, 3));

TEST_P(Ports, LongAndShortFramesArriveWholeAndInOrder) {
  std::vector<Buffer> frames;
  for (size_t size = 1900; size < 2100; ++size) {  // around the size of a slot
    frames.push_back(frame_to(kFar, size, size));
    frames.push_back(frame_to(kFar, size, size % 100 == 0 ? kLongestFrameBytes : 60));
  }
  for (const Buffer& frame : frames) send(frame);
  for (const Buffer& frame : frames) ASSERT_EQ(receive(), frame);
  EXPECT_FALSE(far_->receive());
  EXPECT_FALSE(is_ready(far_->fd(), POLLIN));
  send(frames[0]);
  eventually([&] { return is_ready(far_->fd(), POLLIN); });
}

TEST_P(Ports, HearsOnlyItsOwnAddressAndArpForTheService) {
  auto asking_after = [](const char* address) {
    Buffer frame;
    wire::append_frame(frame, {wire::kBroadcastMac, kNear, wire::kEtherTypeArp});
    wire::append_arp(frame, {false, kNear, {}, {}, *wire::Ipv4Address::parse(address)});
    return frame;
  };
  Buffer arp = asking_after("198.18.0.10");
  send(asking_after("198.18.0.11"));
  send(frame_to(kNear, 2));
  send(frame_to({0x02, 0, 0, 0, 0x80, 2}, 3, 60, ETH_P_ARP));
  send(frame_to(wire::kBroadcastMac, 4));
  send(arp);
  send(frame_to(kFar, 5));
  EXPECT_EQ(receive(), arp);
  EXPECT_EQ(receive(), frame_to(kFar, 5));
  EXPECT_FALSE(near_->receive()) << "it heard itself";
}

TEST_P(Ports, HearsGratuitousArpUnlessItIsAnotherServicesRoutine) {
  auto announcement = [](Bytes padding) {
    Buffer frame;
    wire::append_frame(frame, {wire::kBroadcastMac, kNear, wire::kEtherTypeArp});
    wire::append_arp(frame, {false, kNear, {0xc6120001}, {}, {0xc6120001}});
    append(frame, padding);
    return frame;
  };
  send(announcement(wire::kRoutineAnnouncement));
  for (const Buffer& padding : {Buffer(), Buffer(18)}) {
    send(announcement(padding));
    EXPECT_EQ(receive(), announcement(padding));
  }
}

TEST_P(Ports, ReportsAVlanTag) {
  Buffer tagged = frame_to(kFar, 7);
  tagged.insert(tagged.begin() + 12, {0x81, 0x00, 0x00, 0x05});
  send(tagged);
  send(frame_to(kFar, 7));
  EXPECT_TRUE(eventually([&] { return far_->receive(); })->vlan_tagged);
  Frame plain = *eventually([&] { return far_->receive(); });
  EXPECT_FALSE(plain.vlan_tagged);
  EXPECT_FALSE(plain.checksum_trusted);
}

TEST_P(Ports, TakesNoNoticeOfTagsThatOnlyGiveAPriority) {
  Buffer arp;
  wire::append_frame(arp, {wire::kBroadcastMac, kNear, wire::kEtherTypeArp});
  wire::append_arp(arp, {false, kNear, {}, {}, service_on("").address});
  for (const Buffer& plain : {frame_to(kFar, 7), arp}) {
    Buffer tagged = plain;
    for (const Buffer& tag : {Buffer{0x81, 0x00, 0xa0, 0x00}, Buffer{0x88, 0xa8, 0x20, 0x00}}) {
      tagged.insert(tagged.begin() + 12, tag.begin(), tag.end());
      send(tagged);
      const Frame frame = *eventually([&] { return far_->receive(); });
      EXPECT_FALSE(frame.vlan_tagged);
      EXPECT_TRUE(std::ranges::equal(frame.bytes, plain));
    }
    tagged[19] = 5;  // the inner one names a VLAN
    send(tagged);
    EXPECT_TRUE(eventually([&] { return far_->receive(); })->vlan_tagged);
  }
}

TEST_P(Ports, CutsSegmentsToSuitAnMtuThatFallsAndRises) {
  const Buffer payload = frame_to(kFar, 1, 1448);
  auto sent_as = [&](uint8_t flags, Bytes bytes, size_t frames) {
    Buffer frame;
    wire::append_frame(frame, {kFar, kNear, wire::kEtherTypeIpv4});
    wire::append_packet(frame, {.sequence = {100},
                                .flags = flags,
                                .options = {.mss = 1460},
                                .timestamps = wire::Timestamps{1, 2},
                                .payload = bytes});
    send(frame);
    std::vector<std::array<size_t, 4>> pieces;
    Buffer joined;
    while (pieces.size() < frames) {
      frame = receive();
      const wire::Packet packet = wire::parse_packet(Bytes(frame).subspan(ETH_HLEN)).value();
      const wire::Segment& piece = packet.segment;
      EXPECT_TRUE(wire::tcp_checksum_is_right(packet) && piece.timestamps);
      pieces.push_back(
          {piece.sequence.value, piece.payload.size(), piece.flags, piece.options.mss});
      append(joined, piece.payload);
    }
    EXPECT_TRUE(std::ranges::equal(joined, bytes));
    return pieces;
  };
  using Pieces = std::vector<std::array<size_t, 4>>;
  constexpr uint8_t kLast = wire::kAck | wire::kFin;
  shell("ip link set near mtu 600");
  near_->follow_interface();
  EXPECT_EQ(sent_as(kLast, payload, 3),
            (Pieces{{100, 548, wire::kAck, 0}, {648, 548, wire::kAck, 0}, {1196, 352, kLast, 0}}));
  EXPECT_EQ(sent_as(wire::kSyn, {}, 1), (Pieces{{100, 0, wire::kSyn, 560}}));
  shell("ip link set near mtu 1500");
  near_->follow_interface();
  EXPECT_EQ(sent_as(kLast, payload, 1), (Pieces{{100, 1448, kLast, 0}}));
}

TEST_P(Ports, TrustsAChecksumThatTheLocalKernelLeftUnfinished) {
  shell(
      "ip address add 198.18.0.1/24 dev near && "
      "ip neighbour add 198.18.0.10 lladdr 82:00:00:00:80:02 dev near");
  Descriptor client = start_connecting({service_on("far").address, 8583});
  EXPECT_TRUE(eventually([&] { return far_->receive(); })->checksum_trusted);
}

TEST_P(Ports, EachFlowStaysInOrderAcrossTheWholeRing) {
  constexpr uint32_t kFlows = 10;
  constexpr uint32_t kBurst = 500;
  std::array<uint32_t, kFlows> received{};
  for (uint32_t number = 0; number < 70'000;) {
    for (uint32_t count = 0; count < kBurst; ++count, ++number) {
      ASSERT_TRUE(near_->send(frame_to(kFar, number), number % kFlows));
    }
    near_->flush();
    for (uint32_t count = 0; count < kBurst; ++count) {
      uint32_t got = *Reader(Bytes(receive()).subspan(ETH_HLEN)).take<uint32_t>();
      ASSERT_EQ(got / kFlows, received[got % kFlows]++);
    }
  }
}

TEST_P(Ports, AFrameQueuedBeforeTheFencePassedIsNotSentAfterIt) {
  Time deadline = Clock::now() + 20ms;
  near_->allow_until(deadline);
  near_->send(frame_to(kFar, 1), 0);
  std::this_thread::sleep_until(deadline);
  near_->flush();
  eventually([&] { return near_->counters().fenced == 1; });

  near_->send_unfenced(frame_to(kFar, 2));
  EXPECT_EQ(receive(), frame_to(kFar, 2));
  near_->allow_until(Time::max());
  send(frame_to(kFar, 3));
  EXPECT_EQ(receive(), frame_to(kFar, 3));

  far_->send(frame_to(kNear, 4), 0);
  far_->flush();
  EXPECT_EQ(far_->counters().fenced, 1U) << "a new port must start fenced";
}

TEST_P(Ports, NothingIsLostUncounted) {
  Buffer frame = frame_to(kFar, 1, 1000);
  uint64_t taken = 0;
  for (; near_->has_send_room(frame.size()); ++taken) ASSERT_TRUE(near_->send(frame, 0));
  EXPECT_FALSE(near_->send(frame_to(kFar, 1, 2000), 0));
  EXPECT_EQ(near_->counters().overflowed, 1U);

  for (; taken < 70'000; ++taken) {  // more than the receive ring holds
    near_->flush();
    eventually([&] { return near_->has_send_room(frame.size()); });
    send(frame);
  }
  uint64_t received = 0;
  eventually([&] { return near_->counters().sent == taken; });
  eventually([&] {
    while (far_->receive()) ++received;
    return received + far_->counters().receive_drops == taken;
  });
  EXPECT_LT(received, taken);
}

TEST_P(Ports, OutlivesTheInterfaceGoingDown) {
  send(frame_to(kFar, 1, 9000));
  send(frame_to(kFar, 2, 9000));
  eventually([&] { return near_->counters().sent == 2; });
  shell("ip link set near down && ip link set far down");
  send(frame_to(kFar, 3));
  eventually([&] { return near_->counters().failed == 1; });
  EXPECT_EQ(receive(), frame_to(kFar, 1, 9000));
  EXPECT_EQ(receive(), frame_to(kFar, 2, 9000));

  EXPECT_TRUE(is_ready(near_->fd(), POLLIN));
  near_->clear_error();
  EXPECT_FALSE(is_ready(near_->fd(), POLLIN));
  shell("ip link set near up && ip link set far up");
  eventually([&] {
    send(frame_to(kFar, 4));
    return far_->receive();
  });
}

// The network here carries 50,000 frames a second, and takes 1,500 at once.
TEST(PacedPort, ALargeReleaseIsNotLostInAShortQueue) {
  constexpr uint32_t kFrames = 3000;
  enter_private_network();
  shell("ip link add near type veth peer name far && ip link set near up && ip link set far up");
  shell("tc qdisc add dev near root tbf rate 24mbit burst 60000 limit 30000");
  PacketPort near(service_on("near"), {kNear, 2, 20us, 10'000});
  PacketPort far(service_on("far"), {kFar});
  near.allow_until(Time::max());

  Time start = Clock::now();
  for (uint32_t number = 0; number < kFrames; ++number) near.send(frame_to(kFar, number), number);
  EXPECT_TRUE(near.is_backed_up());
  near.flush();
  eventually([&] { return near.is_drained(); });
  EXPECT_FALSE(near.is_backed_up());
  EXPECT_GE(Clock::now() - start, 290ms);
  ASSERT_EQ(near.counters().sent, kFrames);
  for (uint32_t count = 0; count < kFrames; ++count) eventually([&] { return far.receive(); });

  // Frames that wait for their turn are still behind the fence.
  near.allow_until(Clock::now() + 20ms);
  for (uint32_t number = 0; number < kFrames; ++number) near.send(frame_to(kFar, number), number);
  near.flush();
  eventually([&] { return near.is_drained(); });
  const uint64_t fenced = near.counters().fenced;
  EXPECT_GT(fenced, kFrames - 500);
  near.send_ahead(frame_to(kFar, 0));
  EXPECT_EQ(near.counters().fenced, fenced + 1);
}

TEST(PortSetUp, EachObstacleGetsOneSentence) {
  enter_private_network();
  auto error_on = [](const char* name) {
    return error_from([&] { PacketPort port(service_on(name), {kNear}); });
  };
  EXPECT_EQ(error_on("absent"), "Cannot use the network interface absent: No such device.");
  EXPECT_THAT(error_on("lo"), HasSubstr("not Ethernet"));
  shell("ip link add near type veth peer name far && ip address add 198.18.0.10/24 dev far");
  EXPECT_THAT(error_on("near"), HasSubstr("198.18.0.10 must be removed from the interface far"));

  // A new user namespace has no privilege over the network that it came from.
  EXPECT_EXIT(
      {
        if (unshare(CLONE_NEWUSER) != 0 && setuid(65534) != 0) _exit(1);
        std::fputs(error_on("near").c_str(), stderr);
        _exit(0);
      },
      testing::ExitedWithCode(0), "CAP_NET_RAW");
}

}  // namespace
}  // namespace abreast::io
