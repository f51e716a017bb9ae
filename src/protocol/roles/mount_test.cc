// A mount's segments are input and output like a client's, but never touch the clients' network.
#include "protocol/wire/mount_address.h"
#include "support/packets.h"
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

struct Mount : support::PairFixture {
  static Buffer syn() {
    wire::Segment segment =
        support::segment_from({{wire::kMountNetwork + 7}, 40000, support::kServicePort});
    segment.flags = wire::kSyn;
    return support::packet_of(segment);
  }

  void tunnel_to(support::ScriptedEnvironment& machine) {
    const Buffer bytes = syn();
    machine.node().on_mount_packet(wire::parse_packet(bytes).value_or(wire::Packet{}));
  }

  bool has_left_as_frame() {
    const auto is_for_mount = [](const Buffer& frame) {
      const auto packet = wire::parse_packet(Bytes(frame).subspan(wire::kEthernetHeaderBytes));
      return packet && wire::is_mount(packet->segment.destination);
    };
    return std::ranges::any_of(a().frames_out, is_for_mount) ||
           std::ranges::any_of(b().frames_out, is_for_mount);
  }
};

TEST_F(Mount, IsAnsweredByItsTunnelOnlyOnceBothGuestsAgree) {
  b().guest_hung = true;
  tunnel_to(a());
  pair.run(10ms);
  EXPECT_TRUE(a().to_mounts.empty() && b().to_mounts.empty());
  b().guest_hung = false;
  pair.run(10ms);
  EXPECT_TRUE(a().to_mounts.empty());
  ASSERT_EQ(b().to_mounts.size(), 1U);
  EXPECT_EQ(b().to_mounts[0].flags, wire::kSyn | wire::kAck);
  EXPECT_FALSE(has_left_as_frame());
}

TEST_F(Mount, GivesNoInputToABackup) {
  tunnel_to(b());
  pair.run(20ms);
  EXPECT_TRUE(a().to_mounts.empty() && b().to_mounts.empty());
}

TEST_F(Mount, CannotBeImitatedFromTheClientsNetwork) {
  pair.send_frame(support::client_frame(wire::kEtherTypeIpv4, syn()));
  pair.run(20ms);
  EXPECT_TRUE(a().to_mounts.empty() && b().to_mounts.empty());
  EXPECT_EQ(a().status().connections, 1U);
  EXPECT_EQ(a().status().malformed_packets, 1U);
}

}  // namespace
}  // namespace abreast::replica
