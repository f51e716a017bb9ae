// How packets find their next hop, and what probing a gateway shows.
#include "protocol/egress/egress.h"

#include <gtest/gtest.h>

#include "protocol/health/arp_probe.h"
#include "protocol/health/queue_probe.h"
#include "support/packets.h"
#include "support/scripted_environment.h"

namespace abreast::replica {
namespace {

using Lines = std::vector<std::string>;

constexpr wire::Ipv4Address kGateway{0xc6120002};
constexpr wire::Ipv4Address kNear{0xc6120003};
constexpr wire::Ipv4Address kFar{0xc6130001};

struct Routing : testing::Test {
  Routing() {
    clients.set_lease(Time::max());
    clients.announce(settings.mac);
    sent();
  }

  void dial(wire::Ipv4Address address, uint16_t port = 443) {
    clients.release({}, {.destination = address, .destination_port = port, .flags = wire::kSyn});
  }
  void answer(wire::Ipv4Address address, uint8_t mac) {
    clients.on_arp({true, {2, 0, 0, 0, 0, mac}, address, {}, settings.service_address});
  }
  Lines sent() {
    Lines lines;
    for (const Buffer& bytes : std::exchange(environment.frames_out, {})) {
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
  support::ScriptedEnvironment environment{settings, 1, arbiter, clocks.now};
  Egress clients{environment, settings, clocks};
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

TEST_F(Routing, WhatWaitedNeedsALeaseWhenItLeaves) {
  dial(kFar);
  sent();
  clients.set_lease(clocks.now);
  answer(kGateway, 7);
  EXPECT_EQ(sent(), Lines{});
}

TEST_F(Routing, KeepsOnlySoMuch) {
  for (size_t count = 0; count < 2 * Neighbours::kMaxWaitingFrames; ++count) dial(kFar);
  sent();
  answer(kGateway, 7);
  EXPECT_EQ(sent().size(), Neighbours::kMaxWaitingFrames);
}

// Clients' packets have come from the MAC address that ends in 7.
struct Answering : Routing {
  Answering() { settings.replicas_are_neighbours = true; }
  static wire::MacAddress mac(uint8_t last) { return {2, 0, 0, 0, 0, last}; }
  void asks(wire::Ipv4Address sender, uint8_t from) {
    clients.on_arp({false, mac(from), sender, {}, settings.service_address});
    sent();
  }
  void announces(wire::Ipv4Address sender, const wire::MacAddress& from) {
    clients.on_arp({false, from, sender, {}, sender});
  }
  Lines to(wire::Ipv4Address client, bool repeat = false) {
    wire::Segment segment{.destination = client, .flags = wire::kSyn};
    repeat ? clients.repeat(mac(7), segment) : clients.release(mac(7), segment);
    return sent();
  }

  const wire::MacAddress virtual_mac = {0, 0, 0x5e, 0, 1, 51};
};

TEST_F(Answering, FollowsWhoeverForwardedThoughNoRouterIsConfigured) {
  settings.gateway.reset();
  EXPECT_EQ(to(kFar), Lines{"SYN by 7"});
  asks(kNear, 7);
  announces(kNear, mac(9));
  EXPECT_EQ(to(kFar), Lines{"SYN by 9"});
}

TEST_F(Answering, OnAnOverlayAsksAfterAClientThatItHasNeverHeard) {
  settings.replicas_are_neighbours = false;
  EXPECT_EQ(to(kNear), (Lines{"SYN by 7", "who has 198.18.0.3"}));
  answer(kNear, 7);
  clocks.now += 1s;
  EXPECT_EQ(to(kNear), Lines{"SYN by 7"});
}

TEST_F(Answering, DoesNotFollowAFloatingAddressAwayFromTheRouter) {
  announces(kNear, mac(7));
  announces(kNear, mac(9));
  EXPECT_EQ(to(kFar), Lines{"SYN by 7"});
  EXPECT_EQ(to(kNear), Lines{"SYN by 9"});
}

TEST_F(Answering, PrefersAVirtualGatewayToTheRouterThatForwarded) {
  asks(kNear, 7);
  announces(kGateway, virtual_mac);
  EXPECT_EQ(to(kFar), Lines{"SYN by 51"});
  EXPECT_EQ(to(kNear), Lines{"SYN by 7"});
}

TEST_F(Answering, ARepeatAlsoGoesToTheOtherRoutersButToNoMereNeighbour) {
  asks(kNear, 7);
  announces(kGateway, mac(8));
  announces({kNear.value + 1}, virtual_mac);
  announces({kNear.value + 2}, mac(9));
  EXPECT_EQ(to(kFar), Lines{"SYN by 7"});
  EXPECT_EQ(to(kFar, true), (Lines{"SYN by 7", "SYN by 8", "SYN by 51"}));
}

TEST_F(Answering, TheLongestRouteDecidesAlone) {
  settings.routes = {*wire::Route::parse("0.0.0.0/0 via 198.18.0.2"),
                     *wire::Route::parse("198.19.0.0/16 via 198.18.0.3")};
  announces(kGateway, mac(8));
  EXPECT_EQ(to(kFar), (Lines{"SYN by 7", "who has 198.18.0.3"}));
  answer(kNear, 9);
  EXPECT_EQ(to(kFar, true), Lines{"SYN by 9"});
  EXPECT_EQ(to({0x08080808}), Lines{"SYN by 8"});
}

TEST_F(Answering, AStaleEntryIsProbedAndThenSearchedFor) {
  asks(kNear, 7);
  clocks.now += 29s;
  EXPECT_EQ(to(kNear), Lines{"SYN by 7"});
  for (wire::MacAddress asked : {mac(7), wire::kBroadcastMac}) {
    clocks.now += 1s;
    clients.release(mac(7), {.destination = kNear, .flags = wire::kSyn});
    EXPECT_EQ(wire::parse_frame(environment.frames_out.back()).value().destination, asked);
    EXPECT_EQ(sent(), (Lines{"SYN by 7", "who has 198.18.0.3"}));
  }
  answer(kNear, 9);
  EXPECT_EQ(to(kNear), Lines{"SYN by 9"});
}

TEST_F(Answering, ARepeatFollowsANeighbourThatMovedWithoutAWord) {
  asks(kNear, 7);
  for (uint8_t now_at : {7, 9}) {
    clocks.now += 200ms;
    EXPECT_EQ(to(kNear, true), (Lines{"SYN by 7", "who has 198.18.0.3"}));
    answer(kNear, now_at);
    EXPECT_EQ(sent(), now_at == 7 ? Lines{} : Lines{"SYN by 9"});
  }
}

TEST_F(Answering, AFloodOfArpDoesNotEvictWhatIsInUse) {
  announces(kNear, mac(9));
  for (uint32_t number = 0; number < 3 * Neighbours::kMaxNeighbours; ++number) {
    if (number % 1000 == 0) {
      ASSERT_EQ(to(kNear), Lines{"SYN by 9"});
    }
    announces({0x0a000000 + number}, mac(66));
  }
}

TEST_F(Answering, AReplicaThatOnlySendsNeverNamesTheServiceInArp) {
  clients.silence();
  clients.set_lease(Time::max());
  clients.on_arp({false, mac(7), kNear, {}, settings.service_address});
  dial(kFar);
  ASSERT_EQ(environment.frames_out.size(), 1U);
  Bytes request = Bytes(environment.frames_out[0]).subspan(wire::kEthernetHeaderBytes);
  EXPECT_EQ(wire::parse_arp(request).value().sender, wire::Ipv4Address{});
}

TEST_F(Answering, NorDoesThePrimaryAskInItsNameSinceQueueProbeWouldTimeTheAnswer) {
  clients.repeat(mac(7), {.destination = kNear, .flags = wire::kSyn});
  Bytes request = Bytes(environment.frames_out.back()).subspan(wire::kEthernetHeaderBytes);
  EXPECT_EQ(wire::parse_arp(request).value().target, kNear);
  EXPECT_EQ(wire::parse_arp(request).value().sender, wire::Ipv4Address{});
}

struct Probing : testing::Test {
  void probe(int times, bool answered) {
    for (; times > 0; --times) {
      gateway.advance(now += 15ms);
      if (answered) answer();
    }
  }
  void answer() { gateway.on_arp({true, {2, 0, 0, 0, 0, 2}, kGateway}, now); }

  Time now{1h};
  ArpProbe gateway{kGateway, now};
};

class Queueing : public ::testing::Test {
 protected:
  // Nothing stands for a request that is lost.
  Duration after(std::initializer_list<std::optional<Duration>> round_trips) {
    for (std::optional<Duration> round_trip : round_trips) {
      while (!probe.advance(now)) now += 1ms;
      if (!round_trip) continue;
      probe.on_answer(now += *round_trip);
      probe.on_gateway_heard(now);
    }
    return probe.queueing(now);
  }

  Time now{1h};
  QueueProbe probe;
};

TEST_F(Queueing, IsWhatRoundTripsTakeBeyondTheLeastForAsLongAsTheyDo) {
  EXPECT_EQ(after({5ms, 5ms}), 0ms);
  EXPECT_EQ(after({105ms, 105ms}), 100ms);
  for (int second = 0; second < 10; ++second) EXPECT_EQ(after({105ms, 105ms}), 100ms);
  EXPECT_EQ(after({5ms, 5ms}), 0ms);
}

TEST_F(Queueing, IsNotShownByOneSlowAnswerNorByLossNorByAGatewayThatHasDied) {
  EXPECT_EQ(after({std::nullopt, 200ms}), 0ms);
  EXPECT_EQ(after({5ms, 5ms, 200ms}), 0ms);
  EXPECT_EQ(after({5ms, 5ms, 5ms, std::nullopt, 5ms}), 0ms);
  EXPECT_EQ(after({200ms, 200ms, std::nullopt, std::nullopt}), 0ms);
}

TEST_F(Queueing, NorByTheJitterOfAGatewayThatIsFarAway) {
  EXPECT_EQ(after({40ms, 40ms, 65ms, 65ms}), 0ms);
  EXPECT_EQ(after({100ms, 100ms}), 60ms);
}

TEST_F(Queueing, OutlastsLostRequestsWhileTheGatewayAnswersOthers) {
  after({5ms, 45ms, 45ms, std::nullopt, std::nullopt, std::nullopt});
  probe.on_gateway_heard(now);
  EXPECT_GT(probe.queueing(now), 100ms);
}

TEST_F(Queueing, IsShownByARequestThatWasLostWhileTheLinkStillShowedIt) {
  after({5ms, 5ms});
  while (!probe.advance(now, true)) now += 1ms;
  EXPECT_GT(after({600ms}), 500ms);
}

TEST_F(Queueing, IsNotShownByAnAnswerThatWasTakenForALaterRequests) {
  EXPECT_EQ(after({40ms, std::nullopt, 1ms, 40ms, 40ms}), 0ms);
  EXPECT_EQ(after({1ms, 40ms, 40ms}), 0ms);
}

TEST_F(Queueing, IsNotShownByALossThatKeepsComingBackNorByALongDeath) {
  for (int request = 1; request <= 1100; ++request) {
    bool lost = request % 20 == 0 || request > 1000;
    ASSERT_EQ(lost ? after({std::nullopt}) : after({5ms}), 0ms) << request;
  }
}

TEST_F(Probing, OneThatComesBackCountsOnlyOnceTheOtherReplicaMustHaveHeardIt) {
  probe(1, true);
  EXPECT_TRUE(gateway.answers_steadily(now));
  probe(30, false);
  EXPECT_TRUE(gateway.is_lost());
  probe(3, true);
  EXPECT_FALSE(gateway.is_lost() || gateway.answers_steadily(now));
  probe(10, true);
  EXPECT_TRUE(gateway.answers_steadily(now));
}

}  // namespace
}  // namespace abreast::replica
