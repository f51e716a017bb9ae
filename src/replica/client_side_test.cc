// How the packets of a dialled connection find their next hop, and what the witness shows.
#include "replica/client_side.h"

#include <gtest/gtest.h>

#include "support/packets.h"
#include "support/scripted_machine.h"

namespace abreast::replica {
namespace {

using Lines = std::vector<std::string>;

constexpr wire::Ipv4Address kGateway{0xc6120002};
constexpr wire::Ipv4Address kNear{0xc6120003};
constexpr wire::Ipv4Address kFar{0xc6130001};

struct Routing : testing::Test {
  Routing() { clients.set_vote(Time::max()); }

  void dial(wire::Ipv4Address address, uint16_t port = 443) {
    clients.release({}, {.destination = address, .destination_port = port, .flags = wire::kSyn});
  }
  void answer(wire::Ipv4Address address, uint8_t mac) {
    clients.on_arp({true, {2, 0, 0, 0, 0, mac}, address, {}, settings.service_address});
  }
  Lines sent() {
    Lines lines;
    for (const Buffer& bytes : std::exchange(machine.frames_out, {})) {
      wire::Frame frame = wire::parse_frame(bytes).value_or(wire::Frame{});
      auto arp = wire::parse_arp(frame.payload);
      lines.push_back(arp ? "who has " + arp->target.text()
                          : "SYN by " + std::to_string(frame.destination.back()));
    }
    return lines;
  }

  Settings settings{.name = "A",
                    .service_address = support::kServiceAddress,
                    .destinations = {{{{0xc6120000}, 0xfffe0000}, 443}},
                    .gateway = kGateway,
                    .subnet = wire::Subnet::parse("198.18.0.0/24")};
  Clocks clocks{Time(1h), Time(1h)};
  support::ScriptedArbiter arbiter;
  support::ScriptedMachine machine{settings, 1, arbiter, clocks.now};
  ClientSide clients{machine, settings, clocks};
};

TEST_F(Routing, AsksOnceForTheGatewayOrANeighbourAndSendsWhatWaited) {
  dial(kFar);
  dial(kFar);
  dial(kNear);
  EXPECT_EQ(sent(), (Lines{"who has 198.18.0.2", "who has 198.18.0.3"}));
  answer(kGateway, 7);
  answer(kNear, 8);
  dial(kFar);
  EXPECT_EQ(sent(), (Lines{"SYN by 7", "SYN by 7", "SYN by 8", "SYN by 7"}));
}

TEST_F(Routing, FindsAGatewayThatWasReplaced) {
  dial(kFar);
  answer(kGateway, 7);
  sent();
  clocks.now += 2s;
  dial(kFar);
  answer(kGateway, 9);
  dial(kFar);
  EXPECT_EQ(sent(), (Lines{"SYN by 7", "who has 198.18.0.2", "SYN by 9"}));
}

TEST_F(Routing, DropsWhatIsNotAllowedWhateverTheGuestThinks) {
  dial(kFar, 22);
  dial({0x08080808});
  EXPECT_EQ(sent(), Lines{});
}

TEST_F(Routing, WhatWaitedNeedsAVoteWhenItLeaves) {
  dial(kFar);
  sent();
  clients.set_vote(clocks.now);
  answer(kGateway, 7);
  EXPECT_EQ(sent(), Lines{});
}

TEST_F(Routing, KeepsOnlySoMuch) {
  for (size_t count = 0; count < 2 * Neighbours::kMaxWaitingFrames; ++count) dial(kFar);
  sent();
  answer(kGateway, 7);
  EXPECT_EQ(sent().size(), Neighbours::kMaxWaitingFrames);
}

struct Witness : Routing {
  Witness() { settings.witness = kGateway; }

  void probe(int times, bool answered) {
    for (; times > 0; --times) {
      clocks.advance_to(clocks.now + 15ms, 1h);
      clients.probe_witness();
      if (answered) answer(kGateway, 2);
    }
  }
};

TEST_F(Witness, AnswersThatFallBehindShowACrowdedPathUntilTheyCatchUp) {
  probe(10, true);
  probe(4, false);
  probe(5, true);
  EXPECT_TRUE(clients.path_is_crowded());
  for (int late = 0; late < 4; ++late) answer(kGateway, 2);
  EXPECT_FALSE(clients.path_is_crowded());
}

TEST_F(Witness, NeitherALittleLossNorItsDeathShowsACrowdedPath) {
  for (int loss = 0; loss < 50; ++loss) {
    probe(19, true);
    probe(1, false);
    ASSERT_FALSE(clients.path_is_crowded());
  }
  probe(100, false);
  EXPECT_FALSE(clients.path_is_crowded());
}

}  // namespace
}  // namespace abreast::replica
