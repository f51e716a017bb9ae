// What each replica concludes from its own probes, and a backup from the primary's news.
#include "protocol/health/gateway_probe.h"

#include <gtest/gtest.h>

#include "support/scripted_environment.h"

namespace abreast::replica {
namespace {

using Reach = GatewayProbe::Reach;
using Sign = GatewayNews::Sign;

constexpr wire::Ipv4Address kService{0xc6120001};
constexpr wire::Ipv4Address kGateway{0xc6120002};

struct BackupsReach : testing::Test {
  // For a second, in which only `answering` answers the backup's probes.
  Reach follow(Sign news, wire::Ipv4Address answering) {
    for (int beat = 0; beat < 100; ++beat) {
      clocks.advance_to(clocks.now + 10ms, 10ms);
      probe.on_arp({.is_reply = true, .sender = answering});
      probe.follow({kGateway, news});
    }
    return probe.reach();
  }

  Settings settings{.name = "B", .service_address = kService, .replicas_are_neighbours = true};
  Clocks clocks{Time(1h), Time(1h)};
  support::ScriptedArbiter arbiter;
  support::ScriptedEnvironment environment{settings, 1, arbiter, clocks.now};
  GatewayProbe probe{environment, settings, clocks};
};

// The detour itself may fill the link, which makes the primary unsure.
TEST_F(BackupsReach, StaysCutOffWhileThePrimaryIsUnsure) {
  ASSERT_EQ(follow(Sign::kAnswers, kService), Reach::kCutOff);
  EXPECT_EQ(follow(Sign::kUnsure, kService), Reach::kCutOff);
  EXPECT_EQ(follow(Sign::kUnsure, kGateway), Reach::kClients);
}

TEST_F(BackupsReach, IsShownByThePrimaryOnceTheGatewayIsSilentToBoth) {
  ASSERT_EQ(follow(Sign::kAnswers, kService), Reach::kCutOff);
  EXPECT_EQ(follow(Sign::kSilent, kService), Reach::kClients);
}

TEST_F(BackupsReach, IsShownByThePrimaryIfThatHasChosenTheBackupsOwnMachineToProbe) {
  Settings primarys = settings;
  GatewayProbe leader{environment, primarys, clocks};
  for (int beat = 0; beat < 100; ++beat) {
    clocks.advance_to(clocks.now + 10ms, 10ms);
    leader.on_arp({.sender = kGateway, .target = kService});
    leader.on_arp({.is_reply = true, .sender = kGateway});
    leader.lead(false);
    probe.on_arp({.is_reply = true, .sender = kService});
    probe.follow(leader.news({}, false));
    if (probe.hears_only_primary()) leader.shun_neighbour();
    ASSERT_NE(probe.reach(), Reach::kCutOff);
  }
  EXPECT_EQ(probe.reach(), Reach::kClients);
  EXPECT_EQ(leader.gateway(), nullptr);
}

struct NewPrimary : BackupsReach {};

// The gateway is 40 ms away, and a request of the last primary's is still out.
TEST_F(NewPrimary, DoesNotTakeTheLastOnesAnswerForAShorterPath) {
  settings.probed_gateway = kGateway;
  settings.shared_mac = {wire::kSharedMacPrefix, 0, 0, 0, 0, 1};
  environment.speak_until(Time::max());
  std::deque<std::pair<Time, wire::MacAddress>> answers = {
      {clocks.now + 18ms, *settings.shared_mac}};
  for (int step = 0; step < 1000; ++step) {
    clocks.advance_to(clocks.now + 1ms, 1ms);
    probe.on_arp({.is_reply = true, .sender = kGateway});
    for (; !answers.empty() && answers.front().first <= clocks.now; answers.pop_front())
      probe.on_shared_arp({true, {}, kGateway, answers.front().second, kService}, {});
    const size_t sent = environment.frames_out.size();
    probe.lead(false);
    if (environment.frames_out.size() > sent) answers.emplace_back(clocks.now + 40ms, settings.mac);
  }
  EXPECT_EQ(probe.queueing(), Duration{});
}

struct PrimarysReach : BackupsReach {
  void SetUp() override {
    settings.probed_gateway = kGateway;
    probe.lead(false);
    probe.on_arp({.is_reply = true, .sender = kGateway});
  }
  // From when the gateway falls silent.
  Duration time_until_cut_off(bool hears_clients) {
    const Time start = clocks.now;
    while (!probe.is_cut_off() && clocks.now < start + 10s) {
      clocks.advance_to(clocks.now + 5ms, 10ms);
      if (hears_clients) probe.on_client_packet({});
      probe.lead(false);
    }
    return clocks.now - start;
  }
};

TEST_F(PrimarysReach, IsLostSoonIfNobodyIsHeard) { EXPECT_LT(time_until_cut_off(false), 300ms); }

TEST_F(PrimarysReach, OutlastsOnePathsHiccupButNotAClientsThirdRepeat) {
  const Duration time = time_until_cut_off(true);
  EXPECT_GT(time, 900ms);
  EXPECT_LT(time, 1200ms);
}

// Two routers, each of which answers ARP after a delay of its own.
struct TwoPaths : BackupsReach {
  struct Router {
    SecondPath::Neighbour is;
    Duration delay = 1ms;
    int packets = 1;  // of clients', in each millisecond
  };

  void SetUp() override {
    settings.probed_gateway = kGateway;
    environment.speak_until(Time::max());
    run(1s);
    hear({false, other.is.mac, other.is.address, {}, kService});
    run(1s);
  }
  void hear(const wire::Arp& arp) { probe.on_arp(arp); }
  Duration run(Duration time) {
    for (const Time end = clocks.now + time; clocks.now < end;) {
      clocks.advance_to(clocks.now + 1ms, 10ms);
      for (const Router* router : {&gateway, &other}) {
        for (int count = 0; count < router->packets; ++count)
          probe.on_client_packet({router->is.mac, kFarClient});
      }
      hear({true, gateway.is.mac, kGateway});  // the probes that aren't timed
      probe.lead(false);
      for (const Buffer& frame : std::exchange(environment.frames_out, {})) answer(frame);
      for (; !answers.empty() && answers.begin()->first <= clocks.now;
           answers.erase(answers.begin()))
        hear(answers.begin()->second);
    }
    return probe.queueing();
  }
  void answer(const Buffer& frame) {
    const wire::Arp request = wire::parse_arp(wire::parse_frame(frame).value().payload).value();
    for (const Router* router : {&gateway, &other}) {
      if (request.target != router->is.address) continue;
      answers.emplace(clocks.now + router->delay,
                      wire::Arp{true, router->is.mac, request.target, {}, request.sender});
    }
  }

  static constexpr wire::Ipv4Address kFarClient{0xc6130001};
  Router gateway{{{2, 0, 0, 0, 0, 1}, kGateway}};
  Router other{{{2, 0, 0, 0, 0, 2}, {0xc6120003}}};
  std::multimap<Time, wire::Arp> answers;
};

TEST_F(TwoPaths, OnlyAQueueThatBothShowCounts) {
  gateway.delay = 200ms;
  EXPECT_EQ(run(2s), 0ms);
  other.delay = 101ms;
  EXPECT_EQ(run(1s), 100ms);
  gateway.delay = 1ms;
  EXPECT_EQ(run(1s), 0ms);
}

TEST_F(TwoPaths, OneThatFewClientsUseHidesNothing) {
  gateway.packets = 9;
  gateway.delay = 201ms;
  EXPECT_EQ(run(2s), 200ms);
}

TEST_F(TwoPaths, NorDoesOneThatHasStoppedAnswering) {
  gateway.delay = 201ms;
  other.delay = 1h;
  EXPECT_EQ(run(2s), 200ms);
}

// A primary times the gateway for a second, and then its lease ends.
struct PrimaryWithoutLease : testing::Test {
  struct Port : support::ScriptedEnvironment {
    using ScriptedEnvironment::ScriptedEnvironment;
    void send_probe(Bytes frame) override { send_frame(frame, 0); }
  };

  // For half a second each probe takes `growth` longer than the last, and one in `one_in` is lost.
  void run(Duration growth, int one_in) {
    environment.speak_until(Time::max());
    Duration delay = 1ms;
    for (int step = 0, probes = 0; step < 1500; ++step) {
      const bool has_lease = step < 1000;
      clocks.advance_to(clocks.now + 1ms, 10ms);
      has_lease ? probe.lead(false) : probe.excuse();
      probe.probe();
      for (const Buffer& frame : std::exchange(environment.frames_out, {})) {
        const wire::Arp request = wire::parse_arp(wire::parse_frame(frame).value().payload).value();
        if (!has_lease) delay += growth;
        if (has_lease || ++probes % one_in != 0)
          answers.emplace(clocks.now + delay, wire::Arp{true, {2}, kGateway, {}, request.sender});
      }
      for (; !answers.empty() && answers.begin()->first <= clocks.now;
           answers.erase(answers.begin()))
        probe.on_arp(answers.begin()->second);
    }
  }

  Settings settings{.name = "A", .service_address = kService, .probed_gateway = kGateway};
  Clocks clocks{Time(1h), Time(1h)};
  support::ScriptedArbiter arbiter;
  Port environment{settings, 1, arbiter, clocks.now};
  GatewayProbe probe{environment, settings, clocks};
  std::multimap<Time, wire::Arp> answers;
};

TEST_F(PrimaryWithoutLease, StillFindsAQueueThatGrows) {
  run(7ms, 1000);
  EXPECT_GT(probe.probes_missed(), 0U);
  EXPECT_TRUE(probe.is_behind_a_queue());
}

TEST_F(PrimaryWithoutLease, DoesNotTakeLossForAQueue) {
  run(0ms, 2);
  EXPECT_GT(probe.probes_missed(), 0U);
  EXPECT_FALSE(probe.is_behind_a_queue());
}

TEST(QueueProbe, FindingLapsesOnceNothingIsAskedAnyMore) {
  QueueProbe probe;
  Time now(1h);
  for (Duration trip : {1ms, 300ms, 300ms}) {
    ASSERT_TRUE(probe.advance(now += 1s));
    probe.on_answer(now + trip);
  }
  probe.on_gateway_heard(now += 300ms);
  EXPECT_GT(probe.queueing(now), 200ms);
  probe.on_gateway_heard(now += 3s);
  EXPECT_EQ(probe.queueing(now), Duration{});
}

}  // namespace
}  // namespace abreast::replica
