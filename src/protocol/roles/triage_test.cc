// Whole pairs with one sick machine, which must be the one that goes.
#include "protocol/wire/big_endian.h"
#include "support/known_bug.h"
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using support::kGrace;
using support::ScriptedEnvironment;

Settings with_gateway(Settings settings = {}) {
  if (!settings.probed_gateway) settings.probed_gateway = support::kClientAddress;
  return settings;
}

class SickMachine : public support::PairFixture {
 protected:
  explicit SickMachine(Settings settings = {}) : PairFixture(with_gateway(std::move(settings))) {}

  void SetUp() override {
    a().probes_lost_percent = b().probes_lost_percent = 0;
    PairFixture::SetUp();
    pair.run(1s);
  }

  void cut_link() {
    for (ScriptedEnvironment* each : {&a(), &b()}) each->control_held = each->stream_held = true;
  }
  // It carries both the link and the clients.
  void fail_card(ScriptedEnvironment& machine) {
    cut_link();
    machine.frames_lost = true;
    machine.probes_lost_percent = 100;
  }
  // Clients' packets wait meanwhile. It ends early at a new epoch.
  void stutter(std::initializer_list<ScriptedEnvironment*> machines, Duration time) {
    const uint64_t first = epoch();
    for (const Time end = pair.now() + time; pair.now() < end && epoch() == first;) {
      for (ScriptedEnvironment* each : machines) each->frozen = true;
      pair.run(70ms);
      for (ScriptedEnvironment* each : machines) each->frozen = false;
      for (int step = 0; step < 20; ++step, pair.run(1ms)) give_late_packet();
    }
  }
  void pause(ScriptedEnvironment& machine, Duration time) {
    machine.frozen = true;
    pair.run(time);
    machine.frozen = false;
    pair.run(2s);
  }
  void answer_ping(bool primarys) {
    Buffer reply(wire::kIpHeaderBytes + 8);
    wire::store_ip_header(reply.data(),
                          {.source = support::kClientAddress,
                           .destination = support::kServiceAddress,
                           .protocol = wire::kProtocolIcmp,
                           .total_bytes = reply.size()},
                          false);
    wire::store16(&reply[wire::kIpHeaderBytes + 4], primarys ? 0xab01 : 0xab02);
    a().frames_in.push_back(support::client_frame(wire::kEtherTypeIpv4, reply));
  }
  void give_late_packet() {
    wire::Segment segment = support::segment_from({support::kClientAddress, 9, 9});
    segment.flags = wire::kAck;
    a().node().on_frame(support::client_frame(wire::kEtherTypeIpv4, support::packet_of(segment)),
                        true, 150ms);
  }

  // The keeper gets no commit meanwhile, since a scripted machine can't load one.
  void outlive(char sick) {
    ScriptedEnvironment& machine = pair.machine(sick);
    machine.tail_held = true;
    ASSERT_NE(winner_within(1s), "nobody");
    send("one");
    pair.run(1s);
    if (machine.status().role == "primary") {
      EXPECT_EQ(received(), "");
    }
    pair.kill(sick);
    EXPECT_TRUE(serves_within(sick == 'A' ? 'B' : 'A', 1s));
  }

  uint64_t epoch() const { return pair.arbiter.record().epoch; }
  // Who is the primary once the epoch has changed, or nobody if `limit` passes first.
  std::string winner_within(Duration limit) {
    const uint64_t first = epoch();
    pair.run_until([&] { return epoch() != first; }, limit);
    return epoch() == first ? "nobody" : pair.arbiter.record().primary.name;
  }
};

TEST_F(SickMachine, PrimaryWhoseCardFailsIsReplacedAtOnce) {
  fail_card(a());
  EXPECT_EQ(winner_within(200ms), "B");
}

TEST_F(SickMachine, BackupWhoseCardFailsIsDroppedThoughItIsNearerToTheArbiter) {
  fail_card(b());
  a().arbiter_cut = true;
  EXPECT_EQ(winner_within(300ms), "nobody");
  a().arbiter_cut = false;
  EXPECT_EQ(winner_within(100ms), "A");
}

TEST_F(SickMachine, WhenOnlyTheLinkFailsThePrimaryStaysAndWaitsForNothing) {
  cut_link();
  EXPECT_EQ(winner_within(120ms + kGrace), "A");
}

TEST_F(SickMachine, BackupThatIsWellTakesOverAtOnce) {
  pair.kill('A');
  EXPECT_EQ(winner_within(140ms + kGrace), "B");
}

TEST_F(SickMachine, PrimaryThatIsCutOffStillOutlivesADeadBackup) {
  a().probes_lost_percent = 100;
  pair.kill('B');
  EXPECT_EQ(winner_within(900ms), "A");
}

TEST_F(SickMachine, AndSuchABackupADeadPrimary) {
  b().probes_lost_percent = 100;
  pair.kill('A');
  EXPECT_EQ(winner_within(900ms), "B");
}

TEST_F(SickMachine, GatewayThatIsDownChangesNoRoleAndDelaysNoTakeover) {
  a().probes_lost_percent = b().probes_lost_percent = 100;
  EXPECT_EQ(winner_within(10s), "nobody");
  pair.kill('A');
  EXPECT_EQ(winner_within(140ms + kGrace), "B");
}

TEST_F(SickMachine, NorDoesOneThatAnswersOnlyAPingASecond) {
  for (int second = 0; second < 30; ++second) {
    answer_ping(/*primarys=*/second % 4 == 0);  // most go to the backup's pings
    ASSERT_EQ(winner_within(1s), "nobody");
  }
}

TEST_F(SickMachine, NorOneThatOnlyBeginsToIgnorePingsWhileThePairIsIdle) {
  a().gateway_forwards = true;
  for (int ping = 0; ping < 20; ++ping) {
    answer_ping(/*primarys=*/true);
    ASSERT_EQ(winner_within(100ms), "nobody");
  }
  EXPECT_EQ(winner_within(2s), "nobody");
  a().gateway_forwards = false;  // as it seems to a primary that has gone deaf
  EXPECT_EQ(winner_within(600ms), "B");
}

TEST_F(SickMachine, NorOneThatForwardsNothingBackEither) {
  for (int ping = 0; ping < 20; ++ping) {
    answer_ping(/*primarys=*/true);
    ASSERT_EQ(winner_within(100ms), "nobody");
  }
  support::known_bug(117, [&] { EXPECT_EQ(winner_within(2s), "nobody"); });
}

TEST_F(SickMachine, MutePrimaryKeepsABackupThatIsLeavingThoughTheGatewayFalters) {
  std::string winner = "nobody";
  for (int ping = 0; ping < 50 && winner == "nobody"; ++ping) {
    if (ping == 20) b().node().leave();
    a().probes_lost_percent = b().probes_lost_percent = ping >= 27 && ping < 30 ? 100 : 0;
    if (ping < 20) answer_ping(/*primarys=*/true);
    answer_ping(/*primarys=*/false);
    winner = winner_within(100ms);
  }
  EXPECT_EQ(winner, "B");
}

TEST_F(SickMachine, PrimaryThatLosesFramesYields) {
  a().probes_lost_percent = 36;
  EXPECT_EQ(winner_within(1400ms), "B");
  EXPECT_EQ(pair.arbiter.record().reason, "the primary's network was losing frames");
}

TEST_F(SickMachine, AndDoesNotDropItsBackupForASilenceMeanwhile) {
  a().probes_lost_percent = 36;
  pair.run(100ms);
  cut_link();
  EXPECT_EQ(winner_within(200ms), "B");
}

TEST_F(SickMachine, NorIfTheFewAnswersThatItGetsHaveLainUnread) {
  a().probes_lost_percent = 100;
  cut_link();
  Buffer answer;
  wire::append_frame(answer, {{}, support::kClientMac, wire::kEtherTypeArp});
  wire::append_arp(answer, {true, support::kClientMac, support::kClientAddress, {}, {}});
  for (int step = 0; step < 20 && epoch() == 1; ++step, pair.run(10ms)) {
    if (step % 3 == 0) a().node().on_frame(answer, false, 10ms);
  }
  EXPECT_EQ(pair.arbiter.record().primary.name, "B");
}

TEST_F(SickMachine, BackupThatLosesFramesSendsByWayOfThePrimaryUntilItIsMended) {
  b().probes_lost_percent = 36;
  ASSERT_TRUE(pair.run_until([&] { return !a().status().is_protected; }, 1400ms));
  b().frames_lost = true;
  send("x");
  EXPECT_TRUE(receives_within("x", 50ms));
  b().frames_lost = false;
  b().probes_lost_percent = 0;
  EXPECT_TRUE(pair.run_until([&] { return a().status().is_protected; }, 4s));
  EXPECT_EQ(epoch(), 1U);
}

TEST_F(SickMachine, BackupThatOnlyADetourHasMadeHeardIsNoProtection) {
  b().frames_lost = true;
  send("x");
  a().guest().timers_are_due = b().guest().timers_are_due = true;
  ASSERT_TRUE(receives_within("x", 1500ms));
  send("y");
  pair.run(100ms);
  EXPECT_FALSE(a().status().is_protected);
  EXPECT_FALSE(b().status().is_protected);
}

// At the main load some client loses three segments in a row within two seconds.
TEST_F(SickMachine, BackupThatLosesAFewFramesIsFoundWithinASecond) {
  b().probes_lost_percent = 10;
  auto is_found = [&] { return !a().status().is_protected; };
  EXPECT_TRUE(pair.run_until(is_found, 1s));
}

// Heartbeats and ordinary probes are small enough to pass, but the image is not.
struct SlowImage : SickMachine {
  std::string winner() {
    b().image_held = true;
    send("?");
    return winner_within(1s);
  }
};

TEST_F(SlowImage, OutputThatWasSlowToBeComparedIsStillNotHeldForASecond) {
  b().reports_held = b().image_held = true;
  send("?");
  pair.run(500ms);
  b().reports_held = false;
  EXPECT_TRUE(receives_within("A", 450ms));
}

TEST_F(SlowImage, PrimaryWhoseCardLosesOnlyLargeFramesYields) {
  a().large_probes_lost_percent = 8;
  EXPECT_EQ(winner(), "B");
}

TEST_F(SlowImage, AndStaysOutForAWhileThoughSmallProbesPass) {
  a().large_probes_lost_percent = 8;
  ASSERT_EQ(winner(), "B");
  b().image_held = false;
  auto has_joined = [&] { return pair.arbiter.record().backup.has_value(); };
  EXPECT_FALSE(pair.run_until(has_joined, 2500ms));
  a().large_probes_lost_percent = 0;
  EXPECT_TRUE(pair.run_until(has_joined, 2s));
}

TEST_F(SlowImage, AndOneWhoseCardHasFallenBackToALowSpeed) {
  a().card_takes_per_byte = 80ns;
  EXPECT_EQ(winner(), "B");
}

TEST_F(SlowImage, EvenIfAPolicerCutsTheTrainsShort) {
  a().card_takes_per_byte = 800ns;
  a().large_probes_lost_percent = b().large_probes_lost_percent = 100;
  EXPECT_EQ(winner(), "B");
}

TEST_F(SlowImage, OrIfItStillCarries200Megabits) {
  a().card_takes_per_byte = 40ns;
  EXPECT_EQ(winner(), "B");
}

TEST_F(SlowImage, ButNotIfTheBackupsIsNoBetter) {
  a().large_probes_lost_percent = b().large_probes_lost_percent = 30;
  a().card_takes_per_byte = b().card_takes_per_byte = 80ns;
  EXPECT_EQ(winner(), "A");
}

// Both trains pass a thin uplink, where the backup's meets the answers that it sends.
TEST_F(SlowImage, NorIfTheBackupsTrainIsSpacedByOtherFrames) {
  a().card_takes_per_byte = 80ns;
  b().card_takes_per_frame = 200us;
  EXPECT_EQ(winner(), "A");
}

TEST_F(SlowImage, NorIfItsLargeFramesAreLost) {
  a().card_takes_per_byte = 80ns;
  b().large_probes_lost_percent = 100;
  EXPECT_EQ(winner(), "A");
}

TEST_F(SlowImage, NorIfTheGatewayIgnoresLargeProbes) {
  a().large_probes_lost_percent = b().large_probes_lost_percent = 100;
  EXPECT_EQ(winner(), "A");
}

TEST_F(SlowImage, NorIfBothAreSlowBehindAPolicer) {
  a().card_takes_per_byte = b().card_takes_per_byte = 800ns;
  a().large_probes_lost_percent = b().large_probes_lost_percent = 100;
  EXPECT_EQ(winner(), "A");
}

TEST_F(SlowImage, NorForALimitOnPacketsBehindOne) {
  a().card_takes_per_frame = 200us;
  a().large_probes_lost_percent = b().large_probes_lost_percent = 100;
  EXPECT_EQ(winner(), "A");
}

TEST_F(SlowImage, NorForALimitOnPackets) {
  a().card_takes_per_frame = 200us;
  EXPECT_EQ(winner(), "A");
}

TEST_F(SlowImage, SlowCardIsNoProtectionUntilItIsFastAgain) {
  a().card_takes_per_byte = 800ns;
  ASSERT_EQ(winner(), "B");
  b().image_held = false;
  EXPECT_FALSE(pair.run_until([&] { return b().status().is_protected; }, 30s));
  EXPECT_TRUE(pair.arbiter.record().backup);
  a().card_takes_per_byte = {};
  pair.run(3s);
  EXPECT_TRUE(pair.run_until_protected());
}

struct SlowLink : SlowImage {
  void SetUp() override {
    SlowImage::SetUp();
    b().spare = Warmth::kWarm;
    pair.run(100ms);
    a().control_delay = 40ms;
  }
  // Each seat's word to the primary waits so long in a queue.
  std::string winner_behind(Duration queue) {
    std::deque<std::deque<Buffer>> queued(queue / 1ms);
    const uint64_t first = epoch();
    b().image_held = true;
    send("?");
    for (const Time end = pair.now() + 2s; epoch() == first && pair.now() < end; pair.run(1ms)) {
      queued.push_back(std::move(a().words_in));
      a().words_in = std::move(queued.front());
      queued.pop_front();
    }
    return epoch() == first ? "nobody" : pair.arbiter.record().primary.name;
  }
};

TEST_F(SlowLink, PrimaryWhoseWayToTheThirdSeatIsQueuedTooYields) {
  EXPECT_EQ(winner_behind(50ms), "B");
}

TEST_F(SlowLink, ButNotIfThatWayIsPrompt) { EXPECT_EQ(winner_behind(0ms), "A"); }

TEST_F(SlowLink, NorIfOnlyTheThirdSeatIsLate) {
  a().control_delay = {};
  EXPECT_EQ(winner_behind(50ms), "A");
}

TEST_F(SlowLink, NorWithoutASpareToTakeItsPlace) {
  b().spare = Warmth::kNone;
  pair.run(4s);
  EXPECT_EQ(winner_behind(50ms), "A");
}

// ARP passes throughout.
struct OnlyIpIsLost : SlowImage {
  void SetUp() override {
    SlowImage::SetUp();
    a().pings_lost_percent = b().pings_lost_percent = 0;
    pair.run(2s);
  }
};

TEST_F(OnlyIpIsLost, PrimaryWhoseCardPassesNoneIsReplaced) {
  a().pings_lost_percent = 100;
  cut_link();
  EXPECT_EQ(winner_within(200ms), "B");
}

TEST_F(OnlyIpIsLost, AndOneWhoseCardLosesSomeIfThePairMustPart) {
  a().pings_lost_percent = 36;
  EXPECT_EQ(winner(), "B");
}

TEST_F(OnlyIpIsLost, ButNotIfItsBackupsCardIsKnownToBeBad) {
  a().pings_lost_percent = b().pings_lost_percent = 36;
  b().large_probes_lost_percent = 15;
  EXPECT_EQ(winner(), "A");
}

TEST_F(OnlyIpIsLost, AndOneThatLosesMuchOfItThoughTheLinkIsSound) {
  a().pings_lost_percent = 50;
  support::known_bug(66, [&] { EXPECT_EQ(winner_within(2s), "B"); });
}

TEST_F(OnlyIpIsLost, PrimaryStaysThoughAPolicerPassesOnlyTheFirstQuickPings) {
  cut_link();
  pair.run(65ms);
  a().pings_lost_percent = 100;
  EXPECT_EQ(winner_within(55ms + kGrace), "A");
}

TEST_F(OnlyIpIsLost, ButOnTheLinkAloneThePrimaryStaysAndWaitsForNothing) {
  cut_link();
  EXPECT_EQ(winner_within(120ms + kGrace), "A");
}

// Only there can IP be lost while ARP passes. The primary is slow to reach the arbiter.
struct OnOneEthernet : SickMachine {
  OnOneEthernet() : SickMachine({.replicas_are_neighbours = true}) {}
  void SetUp() override {
    a().is_neighbour = b().is_neighbour = true;
    a().pings_lost_percent = b().pings_lost_percent = 0;
    SickMachine::SetUp();
    pair.run(2s);
    a().arbiter_cut = true;
  }
  void bounce_none_of_the_primarys_pings() {
    a().arbiter_cut = false;
    a().neighbours_ip_lost_percent = 100;
    cut_link();
    pair.run(65ms);
    a().pings_lost_percent = 100;
  }
  void limit_pings_beside_a_lossy_backup() {
    b().neighbours_ip_lost_percent = 20;
    cut_link();
    pair.run(70ms);
    a().pings_lost_percent = 100;
  }
  void expect_primary_to_stay() {
    EXPECT_EQ(winner_within(300ms), "nobody");
    a().arbiter_cut = false;
    EXPECT_EQ(winner_within(100ms), "A");
  }
};

TEST_F(OnOneEthernet, BackupWhoseCardPassesNoIpIsDroppedThoughItIsNearerToTheArbiter) {
  b().frames_lost = true;
  cut_link();
  expect_primary_to_stay();
}

TEST_F(OnOneEthernet, AlsoIfThePrimaryHappensToLoseItsLastPings) {
  b().frames_lost = true;
  b().neighbours_ip_lost_percent = 100;
  cut_link();
  pair.run(60ms);
  a().pings_lost_percent = 100;
  expect_primary_to_stay();
}

TEST_F(OnOneEthernet, AndOneThatLosesAFifthOfItOnTheWayIn) {
  b().neighbours_ip_lost_percent = 20;
  cut_link();
  expect_primary_to_stay();
}

TEST_F(OnOneEthernet, AndOneThatStillHearsItsPrimary) {
  b().frames_lost = a().control_held = true;
  expect_primary_to_stay();
}

TEST_F(OnOneEthernet, ButOneWhoseCardIsSoundTakesOverAtOnce) {
  cut_link();
  EXPECT_EQ(winner_within(140ms + kGrace), "B");
}

TEST_F(OnOneEthernet, AlsoIfThePrimaryReadsItsPingsTooLateToBounceThem) {
  cut_link();
  pair.run(40ms);
  a().frozen = true;
  pair.run(65ms);
  a().frozen = false;
  EXPECT_EQ(winner_within(35ms + kGrace), "B");
}

TEST_F(OnOneEthernet, OrIfItsLeaseEndsWhileItIsBouncingThem) {
  cut_link();
  pair.run(40ms);
  a().frozen = true;
  pair.run(15ms);
  a().frozen = false;
  a().sending_takes = 60ms;
  pair.run(1ms);
  a().sending_takes = {};
  EXPECT_EQ(winner_within(84ms + kGrace), "B");
}

TEST_F(OnOneEthernet, AlsoIfItIsThePrimarysCardThatPassesNoIp) {
  a().frames_lost = true;
  cut_link();
  EXPECT_EQ(winner_within(140ms + kGrace), "B");
}

TEST_F(OnOneEthernet, OrLosesOnlySomeSoThatItsFirstQuickPingPasses) {
  a().arbiter_cut = false;
  a().neighbours_ip_lost_percent = 20;
  cut_link();
  pair.run(65ms);
  a().pings_lost_percent = 100;
  EXPECT_EQ(winner_within(75ms + kGrace), "B");
}

TEST_F(OnOneEthernet, OrSoLittleThatAFewPingsWouldAllPass) {
  a().arbiter_cut = false;
  a().neighbours_ip_lost_percent = 20;
  cut_link();
  pair.run(60ms);
  a().pings_lost_percent = 100;
  pair.run(4ms);
  a().pings_lost_percent = 0;
  EXPECT_EQ(winner_within(75ms + kGrace), "B");
}

TEST_F(OnOneEthernet, EvenIfNoneOfItsPingsIsBounced) {
  bounce_none_of_the_primarys_pings();
  support::known_bug(9, [&] { EXPECT_EQ(winner_within(75ms + kGrace), "B"); });
}

// Nothing shows which machine is sick here, so the verdict is wrong.
TEST_F(OnOneEthernet, APrimaryNoneOfWhosePingsIsBouncedTakesNothingWithIt) {
  bounce_none_of_the_primarys_pings();
  outlive('A');
}

TEST_F(OnOneEthernet, OrIfTheGatewayForwardsBackWhatItsCardPasses) {
  a().arbiter_cut = false;
  a().gateway_forwards = true;
  a().neighbours_ip_lost_percent = 30;
  cut_link();
  pair.run(60ms);
  a().pings_lost_percent = 100;
  EXPECT_EQ(winner_within(80ms + kGrace), "B");
}

TEST_F(OnOneEthernet, LossyBackupIsDroppedIfAGatewayThatLimitsPingsForwardsBack) {
  a().gateway_forwards = true;
  b().neighbours_ip_lost_percent = 20;
  cut_link();
  pair.run(60ms);
  a().pings_lost_percent = 100;
  expect_primary_to_stay();
}

TEST_F(OnOneEthernet, LossyBackupIsDroppedThoughTheGatewayLimitsPings) {
  limit_pings_beside_a_lossy_backup();
  support::known_bug(9, [&] { expect_primary_to_stay(); });
}

TEST_F(OnOneEthernet, ALossyBackupBehindAGatewayThatLimitsPingsTakesNothingWithIt) {
  a().arbiter_cut = false;
  limit_pings_beside_a_lossy_backup();
  outlive('B');
}

struct GatewayOnlyForwards : OnOneEthernet {
  void SetUp() override {
    OnOneEthernet::SetUp();
    a().pings_lost_percent = b().pings_lost_percent = 100;
    a().gateway_forwards = true;
    a().arbiter_cut = false;
    ASSERT_EQ(winner_within(5s), "nobody");
  }
};

TEST_F(GatewayOnlyForwards, LossyBackupIsDropped) {
  a().arbiter_cut = true;
  b().neighbours_ip_lost_percent = 20;
  cut_link();
  expect_primary_to_stay();
}

TEST_F(GatewayOnlyForwards, LossyPrimaryYields) {
  a().neighbours_ip_lost_percent = 30;
  cut_link();
  EXPECT_EQ(winner_within(140ms + kGrace), "B");
}

TEST_F(GatewayOnlyForwards, SoundPrimaryDropsASilentBackupAtOnce) {
  cut_link();
  EXPECT_EQ(winner_within(120ms + kGrace), "A");
}

TEST_F(OnOneEthernet, PingThatTheLeaseWouldOvertakeIsNotHeldAgainstThePrimary) {
  a().neighbours_ip_lost_percent = 20;
  a().sending_takes = 9ms;
  a().control_held = true;
  pair.run(12ms);
  b().control_held = b().stream_held = true;
  a().control_held = false;  // so its last ack is late
  pair.run(1ms);
  cut_link();
  expect_primary_to_stay();
}

TEST_F(OnOneEthernet, PolicerOfPingsAloneCastsNoDoubtOnThePrimary) {
  a().arbiter_cut = false;
  cut_link();
  pair.run(65ms);
  a().pings_lost_percent = 100;
  EXPECT_EQ(winner_within(55ms + kGrace), "A");
}

TEST_F(OnOneEthernet, BackupThatLosesIpStillReplacesAPrimaryThatNeverReachesTheArbiter) {
  b().frames_lost = true;
  cut_link();
  EXPECT_EQ(winner_within(800ms), "B");
}

TEST_F(SickMachine, LossThatBothSufferChangesNoRole) {
  for (int percent : {2, 10, 36}) {
    a().probes_lost_percent = b().probes_lost_percent = percent;
    EXPECT_EQ(winner_within(30s), "nobody");
  }
}

TEST_F(SickMachine, LossThatGoesWithTheRoleDoesNotSwapItForEver) {
  for (const Time end = pair.now() + 60s; pair.now() < end; pair.run(10ms)) {
    const bool a_leads = pair.arbiter.record().primary.name == "A";
    a().probes_lost_percent = a_leads ? 36 : 0;
    b().probes_lost_percent = a_leads ? 0 : 36;
  }
  EXPECT_LE(epoch(), 5U);
}

TEST_F(SickMachine, PrimaryThatStuttersYieldsOnceClientsWait) {
  stutter({&a()}, 1s);
  EXPECT_EQ(pair.arbiter.record().primary.name, "B");
  EXPECT_EQ(pair.arbiter.record().reason, "the primary's machine kept standing still");
}

// Timers fire as a machine wakes, so under a stutter each repeat would meet the same fate.
TEST_F(SickMachine, RepeatThatOvertakesAHeartbeatAfterAPauseStillLeaves) {
  b().frames_lost = true;
  send("x");
  pair.run(5ms);
  b().frames_lost = false;
  b().stream_held = true;
  a().guest().timers_are_due = b().guest().timers_are_due = true;
  pair.run(55ms);
  a().frozen = true;
  pair.run(100ms);
  b().stream_held = false;
  pair.run(2ms);
  ASSERT_EQ(received(), "");
  a().frozen = false;
  EXPECT_TRUE(receives_within("x", 30ms));
  EXPECT_EQ(epoch(), 1U);
}

TEST_F(SickMachine, BackupThatStuttersIsDroppedOnceClientsWait) {
  stutter({&b()}, 1s);
  EXPECT_EQ(epoch(), 2U);
  EXPECT_EQ(pair.arbiter.record().primary.name, "A");
}

TEST_F(SickMachine, AndIsKeptOutWhileItDoesButNotForEver) {
  stutter({&b()}, 1s);
  auto stutter_until_joined = [&](Duration limit) {
    for (const Time end = pair.now() + limit; pair.now() < end;) {
      b().frozen = true;
      pair.run(70ms);
      b().frozen = false;
      if (pair.run_until([&] { return pair.arbiter.record().backup.has_value(); }, 20ms))
        return true;
    }
    return false;
  };
  EXPECT_FALSE(stutter_until_joined(9s));
  EXPECT_TRUE(stutter_until_joined(9s));
}

TEST_F(SickMachine, MainLoopThatASurgeKeepsBusyDoesNotStutter) {
  for (ScriptedEnvironment* machine : {&b(), &a()}) {
    machine->is_only_busy = true;
    for (int round = 0; round < 200; ++round) {
      machine->frozen = true;
      pair.run(15ms);
      machine->frozen = false;
      for (int step = 0; step < 3; ++step, pair.run(1ms)) give_late_packet();
    }
    ASSERT_EQ(epoch(), 1U);
    pair.run(2s);
  }
}

TEST_F(SickMachine, ButOneDoesWhoseKernelCountsItsPausesAsWork) {
  b().is_only_busy = true;
  stutter({&b()}, 2s);
  EXPECT_EQ(epoch(), 2U);
}

TEST_F(SickMachine, StutterThatBothSufferChangesNoRole) {
  stutter({&a(), &b()}, 10s);
  EXPECT_EQ(epoch(), 1U);
}

TEST_F(SickMachine, PrimaryWhoseGuestHasJustHungDoesNotDropABackupThatIsFalselySilent) {
  a().guest_hung = true;
  send("x");
  cut_link();
  EXPECT_EQ(winner_within(200ms), "B");
}

TEST_F(SickMachine, NorDoesSuchABackupReplaceThePrimary) {
  b().guest_hung = true;
  send("x");
  pair.run(5ms);
  cut_link();
  a().arbiter_cut = true;
  EXPECT_EQ(winner_within(1s), "nobody");
}

// Or the twin would stay too busy for the primary to be found much slower.
TEST_F(SickMachine, TwinsTimersDoNotBuryAGuestThatIsBehind) {
  b().guest().next_timer_ns = 0;
  pair.run(100ms);
  a().guest_hung = true;
  pair.run(100ms);
  EXPECT_LE(a().guest().inbox.size(), 4U);
}

TEST_F(SickMachine, PrimaryThatIsHeldAtACutStillDropsADeadBackup) {
  a().guest().runaway_threads = 1;
  send("?");
  pair.run(250ms);
  pair.kill('B');
  EXPECT_TRUE(receives_within("A", 1200ms));
}

TEST_F(SickMachine, HelperThreadThatHasJustSpunInTheTwinTooIsNoHang) {
  a().guest().runaway_threads = b().guest().runaway_threads = 1;
  ASSERT_EQ(ask("x"), "x");
  a().guest().runaway_threads = b().guest().runaway_threads = 0;
  ASSERT_EQ(ask("y"), "y");
  a().guest_hung = true;
  ASSERT_TRUE(a().node().request_checkpoint());
  pair.run(10ms);
  a().guest().runaway_threads = 1;
  a().guest_hung = false;
  EXPECT_EQ(winner_within(2s), "nobody");
}

TEST_F(SickMachine, LonePrimaryWhoseGuestIsFrozenSaysThatItDoesNotServe) {
  pair.kill('B');
  ASSERT_EQ(winner_within(1s), "A");
  a().guest_hung = true;
  pair.run(2500ms);
  EXPECT_FALSE(a().status().serving);
  a().guest_hung = false;
  EXPECT_TRUE(serves_within('A', 10ms));
}

TEST_F(SickMachine, PauseThatWasAFalseAlarmIsBorneTheNextTimeButNotForEver) {
  auto pause_backup = [&] {
    b().frozen = true;
    pair.run(150ms + kGrace);
    b().frozen = false;
    pair.run(2s);
    EXPECT_TRUE(pair.run_until_protected());
  };
  pause_backup();
  ASSERT_EQ(epoch(), 2U);
  pause_backup();
  EXPECT_EQ(epoch(), 2U);
  pair.run(30s);
  pair.kill('A');
  EXPECT_EQ(winner_within(140ms + kGrace), "B");
}

TEST_F(SickMachine, TakeoverSoonAfterAPauseIsAsQuickAsAny) {
  for (int pauses = 0; pauses < 2; ++pauses) {
    b().frozen = true;
    pair.run(150ms);
    b().frozen = false;
    pair.run(2s);
    ASSERT_TRUE(pair.run_until_protected());
  }
  const uint64_t before = epoch();
  auto has_taken_over = [&] { return epoch() > before; };
  pair.kill('A');
  EXPECT_TRUE(pair.run_until(has_taken_over, 200ms));
}

TEST_F(SickMachine, FirstPauseOfABackupWhoseMachineStillAnswersIsBorne) {
  b().kernel_runs = true;
  send("x");
  pause(b(), 350ms);
  EXPECT_EQ(received(), "x");
  pair.kill('A');
  EXPECT_EQ(winner_within(200ms), "B");
  EXPECT_EQ(epoch(), 2U);
}

TEST_F(SickMachine, AndItsLateAcksAreNotTakenForAFullNetwork) {
  b().kernel_runs = b().frozen = true;
  pair.run(380ms);
  b().frozen = false;
  for (int step = 0; step < 100; ++step, pair.run(1ms)) ASSERT_FALSE(a().status().congested);
}

TEST_F(SickMachine, NorAreThoseOfAShorterPause) {
  b().kernel_runs = b().frozen = true;
  pair.run(85ms);
  b().frozen = false;
  for (int step = 0; step < 100; ++step, pair.run(1ms)) ASSERT_FALSE(a().status().congested);
}

TEST_F(SickMachine, AndATakeoverJustAfterItIsAsQuickAsAny) {
  b().kernel_runs = b().frozen = true;
  pair.run(350ms);
  b().frozen = false;
  pair.run(20ms);
  pair.kill('A');
  EXPECT_EQ(winner_within(200ms), "B");
}

TEST_F(SickMachine, ButNotOneThatLasts) {
  b().kernel_runs = b().frozen = true;
  EXPECT_EQ(winner_within(420ms), "A");
}

TEST_F(SickMachine, NorOneThatEndsInItsDeath) {
  b().kernel_runs = b().frozen = true;
  pair.run(150ms);
  pair.kill('B');
  EXPECT_EQ(winner_within(90ms), "A");
}

TEST_F(SickMachine, BackupKeepsItsPlaceThroughAFirstPauseOfItsWholeMachine) {
  pause(b(), 150ms);
  EXPECT_EQ(epoch(), 1U);
}

TEST_F(SickMachine, AndSoDoesEitherReplicaWheneverThatBegins) {
  for (int phase_ms = 0; phase_ms < 20; ++phase_ms) {
    pair.run(tuning::kPauseIsRememberedFor + phase_ms / 2 * 1ms);
    pause(phase_ms % 2 == 0 ? a() : b(), 150ms);
    ASSERT_EQ(epoch(), 1U) << phase_ms;
  }
}

TEST_F(SickMachine, BackupKeepsItsPlaceThroughOneLongCopy) {
  a().copy_held = true;
  send("?");
  pair.run(700ms);
  EXPECT_EQ(epoch(), 1U);
}

TEST_F(SickMachine, PrimaryThatPausesIsReplacedAsQuicklyThoughItHasPausedBefore) {
  a().kernel_runs = true;
  pause(a(), 100ms);
  pause(a(), 140ms);
  ASSERT_EQ(epoch(), 1U);
  a().frozen = true;
  EXPECT_EQ(winner_within(200ms), "B");
}

TEST_F(SickMachine, PausesThatBothSufferInTurnChangeNoRole) {
  a().kernel_runs = b().kernel_runs = true;
  for (int turn = 0; turn < 10; ++turn) {
    pause(b(), 250ms);
    pause(a(), 300ms);
  }
  EXPECT_EQ(epoch(), 1U);
}

TEST_F(SickMachine, PrimaryWhoseOwnCopyingIsStarvedDoesNotDropItsBackup) {
  a().copy_held = a().copier_starved = true;
  send("?");
  EXPECT_EQ(winner_within(2s), "B");
}

struct GatewayIsDown : SickMachine {
  static constexpr wire::Ipv4Address kGateway{0xc61200fe};

  GatewayIsDown() : SickMachine({.probed_gateway = kGateway, .replicas_are_neighbours = true}) {}
  void SetUp() override {
    SickMachine::SetUp();
    a().gateway = b().gateway = support::kClientAddress;
    ASSERT_EQ(winner_within(2s), "nobody");
  }
};

TEST_F(GatewayIsDown, ClientStandsInSoThatAPrimaryWhoseCardFailsIsStillReplaced) {
  fail_card(a());
  EXPECT_EQ(winner_within(200ms), "B");
}

TEST_F(GatewayIsDown, AndOneThatIsCutOffFromClients) {
  a().probes_lost_percent = 100;
  EXPECT_EQ(winner_within(500ms), "B");
}

TEST_F(GatewayIsDown, UntilItAnswersAgain) {
  a().gateway = b().gateway = kGateway;
  ASSERT_EQ(winner_within(2s), "nobody");
  fail_card(a());
  EXPECT_EQ(winner_within(200ms), "B");
}

struct FastProfile : SickMachine {
  FastProfile() : SickMachine({.heartbeat = kFastHeartbeat, .peer_timeout = kFastPeerTimeout}) {}
};

TEST_F(FastProfile, CardThatHasOnlyJustBegunToLoseFramesShowsBeforeTheBackupIsDropped) {
  a().probes_lost_percent = 50;
  cut_link();
  EXPECT_EQ(winner_within(50ms), "B");
}

TEST_F(FastProfile, AndBeforeABackupTakesOverThatStillHearsItsPrimary) {
  b().probes_lost_percent = 50;
  a().control_held = a().arbiter_cut = true;
  EXPECT_EQ(winner_within(100ms), "nobody");
  a().arbiter_cut = false;
  EXPECT_EQ(winner_within(100ms), "A");
}

TEST_F(FastProfile, BackupThatIsWellStillReplacesSuchAPrimaryAtOnce) {
  a().control_held = a().arbiter_cut = true;
  EXPECT_EQ(winner_within(30ms), "B");
}

struct PatientWithGuests : SickMachine {
  PatientWithGuests() : SickMachine({.guest_timeout = 900ms}) {}
};

TEST_F(PatientWithGuests, PrimaryWhoseGuestIsFrozenDoesNotDropItsBackupMeanwhile) {
  a().guest_hung = b().guest_hung = true;  // so the twin is as busy
  a().faults = 1;
  send("x");
  for (int step = 0; step < 800; ++step, pair.run(1ms)) {
    a().faults += 10;
    b().guest_hung = step % 10 != 0;
  }
  EXPECT_EQ(epoch(), 1U);
  b().guest_hung = false;
  EXPECT_EQ(winner_within(1s), "B");
}

struct SlowHeartbeat : SickMachine {
  SlowHeartbeat()
      : SickMachine({.heartbeat = 125ms, .peer_timeout = 375ms, .guest_timeout = 375ms}) {}
};

TEST_F(SlowHeartbeat, PrimaryThatIsCutOffFromClientsYields) {
  a().probes_lost_percent = 100;
  EXPECT_EQ(winner_within(1s), "B");
}

struct ShortHold : support::PairFixture {
  ShortHold() : PairFixture({.heartbeat = 30ms, .lag_limit = 10ms, .hold_limit = 20ms}) {}
};

TEST_F(ShortHold, LeasesStillLastFromOneHeartbeatToTheNext) {
  std::string sent;
  for (int count = 0; count < 100; ++count) {
    send("x");
    ASSERT_TRUE(receives_within(sent += "x", 5ms));
  }
}

struct Periodic : SickMachine {
  Periodic() : SickMachine({.mode = Mode::kPeriodic}) {}
};

TEST_F(Periodic, RequestThatComputesForLongCostsOneFailoverAtMost) {
  a().guest().runaway_threads = 1;
  send("x");
  ASSERT_EQ(winner_within(1s), "B");
  ASSERT_TRUE(pair.run_until_protected());
  b().guest().runaway_threads = 1;
  ASSERT_TRUE(b().node().request_checkpoint());
  EXPECT_EQ(winner_within(2s), "nobody");
}

TEST_F(Periodic, ButADeadlockIsNoSuchRequest) {
  a().guest().runaway_threads = 1;
  send("x");
  ASSERT_EQ(winner_within(1s), "B");
  ASSERT_TRUE(pair.run_until_protected());
  b().guest().runaway_threads = b().guest().deadlocks = 1;
  ASSERT_TRUE(b().node().request_checkpoint());
  EXPECT_EQ(winner_within(1s), "A");
}

struct PeriodicRequestThatComputes : Periodic {
  void compute_for(Duration time) {
    a().guest().runaway_threads = 1;
    send("x");
    for (; time > 0ms && epoch() == 1; time -= 1ms, pair.run(1ms))
      a().guest_ran = a().guest_ran.value_or(0s) + 1ms;
  }
};

TEST_F(PeriodicRequestThatComputes, CostsNoFailoverWhileTheBoundLeavesTime) {
  compute_for(700ms);
  ASSERT_EQ(epoch(), 1U);
  a().guest().runaway_threads = 0;
  EXPECT_TRUE(receives_within("x", 100ms));
}

TEST_F(PeriodicRequestThatComputes, IsAHangWithinASecond) {
  compute_for(1s);
  EXPECT_EQ(pair.arbiter.record().primary.name, "B");
}

struct PeriodicRequestThatTouchesPages : Periodic {
  void work_for(Duration time) {
    a().guest().runaway_threads = 1;
    send("x");
    for (; time > 0ms; time -= 10ms) {
      a().faults += 100;
      pair.run(10ms);
    }
  }
};

TEST_F(PeriodicRequestThatTouchesPages, CostsNoFailover) {
  work_for(3s);
  a().guest().runaway_threads = 0;
  EXPECT_TRUE(receives_within("x", 100ms));
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

TEST_F(PeriodicRequestThatTouchesPages, IsNotCopiedIfItThenHangs) {
  work_for(550ms);
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
  EXPECT_EQ(winner_within(500ms), "B");
}

TEST_F(Periodic, FirstCheckpointAfterASwitchoverIsGuardedToo) {
  ASSERT_FALSE(a().node().request_switchover());
  ASSERT_EQ(winner_within(1s), "B");
  ASSERT_TRUE(pair.run_until_protected());
  b().guest().runaway_threads = 1;
  ASSERT_TRUE(b().node().request_checkpoint());
  EXPECT_EQ(winner_within(1s), "A");
}

TEST_F(Periodic, PrimaryWhoseGuestIsStarvedOfTheProcessorYields) {
  for (int step = 0; step < 1000 && epoch() == 1; ++step, pair.run(1ms)) {
    a().guest_hung = step % 20 != 0;
    a().guest_ran = a().guest_ran.value_or(0s) + 50us;
    give_late_packet();
  }
  EXPECT_EQ(pair.arbiter.record().primary.name, "B");
}

}  // namespace
}  // namespace abreast::replica
