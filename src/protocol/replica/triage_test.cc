// Whole pairs with one sick machine, which must be the one that goes.
#include "protocol/wire/big_endian.h"
#include "support/known_bug.h"
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using support::ScriptedEnvironment;

Settings with_gateway(Settings settings = {}) {
  settings.probed_gateway = support::kClientAddress;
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
  void give_late_packet() {
    wire::Segment segment = support::segment_from({support::kClientAddress, 9, 9});
    segment.flags = wire::kAck;
    a().node().on_frame(support::client_frame(wire::kEtherTypeIpv4, support::packet_of(segment)),
                        true, 150ms);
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
  EXPECT_EQ(winner_within(120ms), "A");
}

TEST_F(SickMachine, BackupThatIsWellTakesOverAtOnce) {
  pair.kill('A');
  EXPECT_EQ(winner_within(140ms), "B");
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
  EXPECT_EQ(winner_within(140ms), "B");
}

TEST_F(SickMachine, NorDoesOneThatAnswersOnlyAPingASecond) {
  for (int second = 0; second < 30; ++second) {
    Buffer reply(wire::kIpHeaderBytes + 8);
    wire::store_ip_header(reply.data(),
                          {.source = support::kClientAddress,
                           .destination = support::kServiceAddress,
                           .protocol = wire::kProtocolIcmp,
                           .total_bytes = reply.size()},
                          false);
    // Most go to the backup's pings.
    wire::store16(&reply[wire::kIpHeaderBytes + 4], second % 4 == 0 ? 0xab01 : 0xab02);
    a().frames_in.push_back(support::client_frame(wire::kEtherTypeIpv4, reply));
    ASSERT_EQ(winner_within(1s), "nobody");
  }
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

TEST_F(SickMachine, AndGoesOnIfItsBackupCannotTakeOver) {
  a().arbiter_cut = b().arbiter_cut = true;
  a().guest().runaway_threads = 1;
  send("?");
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
    pair.run(150ms);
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
  EXPECT_EQ(winner_within(140ms), "B");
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
  support::known_bug(103, [&] { EXPECT_TRUE(pair.run_until(has_taken_over, 200ms)); });
  EXPECT_TRUE(pair.run_until(has_taken_over, 1s));
}

TEST_F(SickMachine, PrimaryWhoseOwnCopyingIsStarvedDoesNotDropItsBackup) {
  a().copy_held = true;
  send("?");
  support::known_bug(7, [&] { EXPECT_EQ(winner_within(2s), "B"); });
}

struct FastProfile : SickMachine {
  FastProfile() : SickMachine({.heartbeat = kFastHeartbeat, .peer_timeout = kFastPeerTimeout}) {}
};

TEST_F(FastProfile, CardThatHasOnlyJustBegunToLoseFramesShowsBeforeTheBackupIsDropped) {
  a().probes_lost_percent = 50;
  cut_link();
  EXPECT_EQ(winner_within(50ms), "B");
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
