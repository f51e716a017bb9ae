// Whole replicas. tests/prior_art has failovers and checkpoints, and tests/sim all else at random.
#include "support/messages.h"
#include "support/pair_fixture.h"
#include "support/routers.h"

namespace abreast::replica {
namespace {

using support::kGrace;
using NodeTest = support::PairFixture;

TEST_F(NodeTest, PrimaryWhoseGuestWritesNonsenseStepsDown) {
  a().node().on_guest_record(Buffer{0xff});
  ASSERT_TRUE(serves_within('B', 50ms));
  EXPECT_EQ(ask("?"), "B");
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_EQ(pair.arbiter.record().reason, "the primary's guest died or was stopped");
}

TEST_F(NodeTest, BackupWhoseGuestWritesNonsenseJoinsAgain) {
  b().node().on_guest_record({});
  EXPECT_EQ(ask("?"), "A");
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_EQ(pair.arbiter.record().epoch, 2U);
  EXPECT_EQ(pair.arbiter.record().reason, "the backup's guest died or was stopped");
}

TEST_F(NodeTest, PrimaryWhoseGuestHangsStepsDown) {
  a().guest_hung = true;
  send("?");
  EXPECT_TRUE(receives_within("B", 500ms));
}

TEST_F(NodeTest, PrimaryWithNoRoomForItsShadowTakesNoJoinerUntilItHas) {
  ASSERT_EQ(ask("x"), "x");
  pair.kill('B');
  ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }));
  a().node().set_room_for_shadow(false);
  pair.restart('B');
  EXPECT_FALSE(pair.run_until([&] { return pair.arbiter.record().backup.has_value(); }));
  a().node().set_room_for_shadow(true);
  EXPECT_TRUE(pair.run_until([&] { return pair.arbiter.record().backup.has_value(); }));
}

TEST_F(NodeTest, PrimaryThatIsHeardButHearsNothingIsReplacedInTime) {
  a().control_held = a().stream_held = a().arbiter_cut = true;
  EXPECT_TRUE(serves_within('B', 170ms + kGrace));
}

TEST_F(NodeTest, PrimaryThatHearsOnlyTheArbiterStays) {
  a().control_held = a().stream_held = true;
  pair.run(300ms);
  EXPECT_EQ(pair.arbiter.record().primary.name, "A");
}

TEST_F(NodeTest, PrimaryWithAThreadThatHangsIsNotCopied) {
  a().guest().runaway_threads = 1;
  EXPECT_EQ(ask("x"), "x");
  send("?");
  EXPECT_TRUE(receives_within("xB", 600ms));
}

TEST_F(NodeTest, PrimaryThatFinishesItsWorkALittleLaterIsCopied) {
  a().guest().runaway_threads = 1;
  send("?");
  pair.run(250ms);
  a().guest().runaway_threads = 0;
  EXPECT_TRUE(receives_within("A", 20ms));
}

TEST_F(NodeTest, ThreadsThatSpinInBothTwinsDelayNothing) {
  a().guest().runaway_threads = b().guest().runaway_threads = 2;
  send("?");
  EXPECT_TRUE(receives_within("A", 20ms));
}

TEST_F(NodeTest, PrimaryWithAThreadThatSpinsStillDropsABackupThatHangsAtTheCut) {
  a().guest().runaway_threads = b().guest().runaway_threads = 1;
  pair.run(100ms);
  b().guest_hung = true;
  ASSERT_TRUE(a().node().request_checkpoint());
  pair.run(5ms);
  send("?");
  EXPECT_TRUE(receives_within("A", 1s));
}

TEST_F(NodeTest, AnswerThatTheBackupSentBeforeItFoundItselfCutOffIsSentAgain) {
  b().frames_lost = true;
  send("?");
  ASSERT_FALSE(receives_within("A", 50ms));
  b().frames_lost = false;
  HeartbeatAck cut_off{.obstacle = Obstacle::kBackupCutOff, .detours = 1};
  a().node().on_message(support::encode({pair.arbiter.record().epoch, 0, cut_off}));
  EXPECT_TRUE(receives_within("A", 50ms));
  EXPECT_TRUE(pair.arbiter.record().backup);
}

TEST_F(NodeTest, JoinerIsGivenUpOnlyOnceItsCopyStandsStill) {
  pair.kill('B');
  pair.run(500ms);
  a().copy_held = true;
  pair.restart('B');
  for (int turn = 0; turn < 4; ++turn) {
    pair.run(tuning::kResyncIsStuckAfter / 2);
    ASSERT_EQ(b().status().role, "joining");
    ++a().resynced;
  }
  auto is_given_up = [&] { return b().status().role == "spare"; };
  EXPECT_TRUE(pair.run_until(is_given_up, tuning::kResyncIsStuckAfter + 1s));
  a().copy_held = false;
  EXPECT_TRUE(pair.run_until_protected());
}

// As when a large image has to be compared whole.
TEST_F(NodeTest, CaptureThatTakesLongCostsNoBackup) {
  const size_t captures = a().captures.size();
  b().image_held = true;
  send("?");
  ASSERT_TRUE(pair.run_until([&] { return a().captures.size() > captures; }));
  a().copy_held = true;
  EXPECT_FALSE(pair.run_until([&] { return !pair.arbiter.record().backup; }));
  a().copy_held = b().image_held = false;
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

TEST_F(NodeTest, JoinerWhoseFirstCutComesBeforeAnyHeartbeatDoesNotGiveUp) {
  pair.kill('B');
  pair.run(1s);
  pair.restart('B');
  a().stream_held = true;  // and with it the joiner's hello
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "joining"; }));
  b().control_held = true;
  pair.run(150ms);
  a().stream_held = false;
  EXPECT_FALSE(pair.run_until([&] { return b().status().role == "spare"; }, 40ms));
  b().control_held = false;
  EXPECT_TRUE(pair.run_until_protected());
}

// These guests have no timers, so their repeats have to be asked for.
void have_guests_repeat(support::ScriptedPair& pair) {
  pair.machine('A').node().on_message(
      support::encode({pair.arbiter.record().epoch, 0, HeartbeatAck{.detours = 1}}));
}

TEST_F(NodeTest, AfterADetourTheBackupSendsOnceItsLastFrameHasLeftThePrimary) {
  b().frames_lost = a().frames_held = true;
  send("x");
  pair.run(5ms);
  have_guests_repeat(pair);
  ASSERT_TRUE(receives_within("x", 1s));
  b().frames_lost = false;
  pair.run(550ms);  // the client acknowledges nothing, so the detour is given up
  send("y");
  EXPECT_FALSE(receives_within("xy", 300ms));
  a().frames_held = false;
  EXPECT_TRUE(receives_within("xy", 15ms));
}

TEST_F(NodeTest, AnswerThatADetourLostIsSentAgainAsThatEnds) {
  a().frames_lost = b().frames_lost = true;
  send("x");
  pair.run(5ms);
  have_guests_repeat(pair);
  pair.run(700ms);  // by now the detour is being tried
  b().frames_lost = false;
  ASSERT_FALSE(receives_within("x", 50ms));
  EXPECT_TRUE(receives_within("x", 500ms));
}

TEST_F(NodeTest, MuteBackupIsFoundThoughTheGuestsNeverHaveRoomForAllInput) {
  b().frames_lost = true;
  send("x");
  pair.run(5ms);
  a().guest_ring_full = b().guest_ring_full = true;
  have_guests_repeat(pair);
  support::Client stranger = *client;
  stranger.tuple = {support::kClientAddress, 50000, support::kServicePort};
  for (Duration passed{}; passed < 2s && received().empty(); passed += 3ms) {
    while (a().frames_in.size() < 1000) pair.send(stranger, "");
    a().room_for_one_batch = b().room_for_one_batch = true;
    pair.run(3ms);
  }
  EXPECT_EQ(received(), "x");
}

// As with many downloads, whose every ACK draws far more than itself.
TEST_F(NodeTest, InputWaitsWhileMuchOutputIsOnItsWayToTheBackup) {
  const std::string text(50'000, 'x');
  for (int count = 0; count < 10; ++count) ASSERT_EQ(pair.ask(pair.connect(), text), text);
  b().stream_held = true;
  int rounds = 0;
  for (; rounds < 40 && a().node().wants_frames(); ++rounds) {
    a().guest().timers_are_due = true;
    send("");
    pair.run(2ms);
  }
  EXPECT_LT(rounds * 10 * text.size(), 6U << 20);
  b().stream_held = false;
  EXPECT_EQ(ask("y"), "y");
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

std::vector<wire::Batch> waiting_batches(const support::EchoGuest& guest) {
  std::vector<wire::Batch> batches;
  for (const Buffer& record : guest.inbox) {
    if (static_cast<wire::RecordKind>(record.at(0)) == wire::RecordKind::kBatch)
      batches.push_back(Reader(record).take<wire::Batch>().value_or(wire::Batch{}));
  }
  return batches;
}

TEST_F(NodeTest, TimersThatAreFarBehindGetABatchAheadOfThePackets) {
  a().guest().next_timer_ns = 0;
  ASSERT_EQ(ask("x"), "x");
  a().guest_hung = true;
  pair.run(40ms);
  const size_t before = waiting_batches(a().guest()).size();
  send("y");
  pair.run(5ms);
  const std::vector<wire::Batch> batches = waiting_batches(a().guest());
  ASSERT_EQ(batches.size(), before + 2);
  EXPECT_EQ(batches[before].packet_count, 0U);
  EXPECT_EQ(batches.back().packet_count, 1U);
  EXPECT_EQ(batches.back().stamp_ns, batches[before].stamp_ns);
}

TEST_F(NodeTest, CutOfAGuestThatIsHeldForItsImageBringsItNoTime) {
  auto next_batch = [&] {
    a().guest_hung = true;
    EXPECT_TRUE(pair.run_until([&] { return !a().guest().inbox.empty(); }));
    a().guest_hung = false;
    return waiting_batches(a().guest()).at(0);
  };
  a().copy_held = true;
  send("?");
  pair.run(400ms);
  a().copy_held = false;
  const wire::Batch cut = next_batch();
  ASSERT_NE(cut.flags & wire::Batch::kCut, 0);
  ASSERT_TRUE(receives_within("A", 20ms));
  EXPECT_GT(Duration(next_batch().stamp_ns - cut.stamp_ns), 150ms);
}

// As when images are verified: a checkpoint may take seconds, while input is pushed back.
struct PatientPair : support::PairFixture {
  PatientPair() : PairFixture({.hold_limit = 60s}) {}
};

TEST_F(PatientPair, ReplyThatThePrimaryLeavesUnreadCastsNoDoubtOnTheBackup) {
  ASSERT_EQ(ask("x"), "x");
  have_guests_repeat(pair);  // so some client must show that it hears the backup
  b().image_held = true;
  ASSERT_TRUE(a().node().request_checkpoint());
  ASSERT_TRUE(pair.run_until([&] { return !a().node().wants_frames(); }));
  send("");
  pair.run(2s);
  b().image_held = false;
  pair.run(50ms);

  b().frames_lost = true;
  send("y");
  EXPECT_FALSE(receives_within("xy", 50ms)) << "The answer took the detour.";
}

TEST_F(PatientPair, BusyPrimaryDoesNotCrawlBesideATwinThatIsBeingOverwritten) {
  b().guest_hung = true;  // or it would never have been busy, and have no share to compare
  pair.run(60ms);
  b().guest_hung = false;
  b().install_held = true;
  ASSERT_TRUE(a().node().request_checkpoint());
  pair.run(20ms);
  a().guest_hung = true;
  send("y");
  pair.run(1s);
  b().install_held = false;
  pair.run(20ms);
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
  // Now its twin has shown that it does better.
  EXPECT_TRUE(serves_within('B', 400ms));
}

size_t resets_from(const support::ScriptedEnvironment& machine) {
  return machine.status().resets_sent;
}

TEST_F(NodeTest, ResetThatThePrimaryNeverReportedIsSentByItsSuccessor) {
  a().guest_hung = true;
  send("!");
  pair.run(5ms);
  ASSERT_EQ(resets_from(a()) + resets_from(b()), 0U);
  pair.kill('A');
  ASSERT_TRUE(serves_within('B', 200ms));
  pair.run(5ms);
  EXPECT_EQ(resets_from(b()), 1U);
}

TEST_F(NodeTest, HoweverLongTheTakeoverHadToWaitForTheArbiter) {
  a().guest_hung = b().arbiter_cut = true;
  send("!");
  pair.run(2s);
  ASSERT_EQ(resets_from(a()) + resets_from(b()), 0U);
  b().arbiter_cut = false;
  ASSERT_TRUE(serves_within('B', 1s));
  pair.run(5ms);
  EXPECT_EQ(resets_from(b()), 1U);
}

TEST_F(NodeTest, ResetThatOnlyThePrimaryMadeLeavesOnceACheckpointHoldsIt) {
  b().guest().aborts = false;
  b().image_held = true;
  send("!");
  pair.run(20ms);
  ASSERT_EQ(resets_from(a()) + resets_from(b()), 0U);
  pair.kill('A');
  b().image_held = false;
  pair.run(5ms);
  ASSERT_TRUE(b().guest().image.empty());
  EXPECT_EQ(resets_from(b()), 1U);
}

TEST_F(NodeTest, EvenIfTheBackupsLeaseHadRunOutByThen) {
  b().guest().aborts = false;
  b().image_held = true;
  send("!");
  pair.run(20ms);
  pair.kill('A');
  pair.run(105ms);
  b().image_held = false;
  pair.run(5ms);
  ASSERT_TRUE(b().guest().image.empty());
  ASSERT_EQ(resets_from(b()), 0U);
  ASSERT_TRUE(serves_within('B', 200ms));
  pair.run(5ms);
  EXPECT_EQ(resets_from(b()), 1U);
}

TEST_F(NodeTest, ResetThatDiesWithTheBackupIsSentByThePrimary) {
  pair.kill('B');
  send("!");
  pair.run(300ms);
  EXPECT_GE(resets_from(a()), 1U);
}

TEST_F(NodeTest, SoIsOneThatTheBackupLostOnItsWayOut) {
  b().frames_lost = true;
  send("!");
  pair.run(60ms);
  pair.kill('B');
  pair.run(130ms + kGrace);
  EXPECT_EQ(resets_from(a()), 1U);
}

TEST_F(NodeTest, EvenIfThatWasSecondsBeforeItWasGivenUp) {
  b().frames_lost = true;
  send("!");
  pair.run(6s);
  pair.kill('B');
  pair.run(130ms + kGrace);
  EXPECT_EQ(resets_from(a()), 1U);
}

TEST_F(NodeTest, ResetThatAMuteBackupLostIsSentAgainByTheDetour) {
  b().frames_lost = true;
  send("!");
  pair.run(5ms);
  b().frames_lost = false;
  client = &pair.connect();
  b().frames_lost = true;
  send("x");
  pair.run(5ms);
  have_guests_repeat(pair);
  ASSERT_TRUE(pair.run_until([&] { return client->received == "x"; }, 1s));
  pair.run(60ms);
  EXPECT_EQ(resets_from(a()), 1U);
}

// A client that has missed the last bytes only asks what the RST means, and that may be lost too.
TEST_F(NodeTest, AfterAFailureAResetIsSentThreeTimesAlsoIfABackupHasJoinedMeanwhile) {
  send("!");
  pair.run(60ms);
  pair.kill('B');
  pair.run(300ms);
  ASSERT_EQ(resets_from(a()), 1U);
  pair.restart('B');
  pair.run(20s);
  EXPECT_GE(resets_from(b()), 1U);
  EXPECT_EQ(resets_from(a()) + resets_from(b()), 3U);
}

TEST_F(NodeTest, ResetThatALonePrimaryHoldsAtAJoinersFirstCutOutlivesThatJoiner) {
  pair.kill('B');
  pair.run(2s);
  a().guest_hung = a().arbiter_cut = true;
  send("!");
  pair.run(1s);
  a().guest_hung = false;
  pair.restart('B');
  size_t captures = a().captures.size();
  ASSERT_TRUE(pair.run_until([&] { return a().captures.size() > captures; }));
  pair.kill('B');
  pair.run(200ms);
  ASSERT_EQ(resets_from(a()), 0U);
  a().arbiter_cut = false;
  pair.run(1s);
  EXPECT_EQ(resets_from(a()), 1U);
}

class ResetHeldThroughAnOutage : public NodeTest {
 protected:
  // The guests make it while neither replica has a lease, and then the link is back for a moment.
  void SetUp() override {
    NodeTest::SetUp();
    a().guest_hung = b().guest_hung = true;
    send("!");
    pair.run(5ms);
    set_cut(true);
    pair.run(150ms);
    a().guest_hung = b().guest_hung = false;
    pair.run(2s);
    b().frames_lost = true;
    a().control_held = a().stream_held = b().control_held = b().stream_held = false;
    pair.run(30ms);
  }
  void set_cut(bool cut) {
    for (auto* each : {&a(), &b()})
      each->control_held = each->stream_held = each->arbiter_cut = cut;
  }
};

TEST_F(ResetHeldThroughAnOutage, OutlivesTheBackup) {
  set_cut(false);
  pair.kill('B');
  pair.run(500ms);
  EXPECT_GE(resets_from(a()), 1U);
}

TEST_F(ResetHeldThroughAnOutage, OutlivesThePrimary) {
  set_cut(false);
  size_t lost = resets_from(b());
  pair.kill('A');
  pair.run(500ms);
  EXPECT_GT(resets_from(b()), lost);
}

TEST_F(NodeTest, AfterAnOutageThePrimaryStaysThoughTheBackupReachesTheArbiterFirst) {
  a().control_held = b().control_held = a().arbiter_cut = b().arbiter_cut = true;
  pair.run(2s);
  send("waited");
  b().arbiter_cut = false;
  pair.run(200ms);
  a().arbiter_cut = false;
  EXPECT_TRUE(receives_within("waited", 300ms));
  EXPECT_EQ(pair.arbiter.record().primary.name, "A");
}

TEST_F(NodeTest, ResetFromLongBeforeIsNotSentAgain) {
  send("!");
  pair.run(11s);
  ASSERT_EQ(resets_from(b()), 1U);
  pair.kill('A');
  ASSERT_TRUE(serves_within('B', 200ms));
  pair.run(5ms);
  EXPECT_EQ(resets_from(b()), 1U);
}

TEST_F(NodeTest, NorIsOneThatACheckpointUndid) {
  a().guest().aborts = false;
  send("!");
  ASSERT_TRUE(receives_within("!", 50ms));
  pair.kill('A');
  ASSERT_TRUE(serves_within('B', 200ms));
  EXPECT_EQ(ask("?"), "B");
  EXPECT_EQ(resets_from(b()), 0U);
}

size_t segments_from(const support::ScriptedEnvironment& machine) {
  return std::ranges::count_if(machine.frames_out, [](const Buffer& frame) {
    return wire::parse_frame(frame).value_or(wire::Frame{}).type == wire::kEtherTypeIpv4;
  });
}

// The names of clients' connections have 63 bits, which must last however often the pair flaps.
TEST_F(NodeTest, FailoversUseUpNamesOfConnectionsNoFasterThanTheClockRunsAndRepeatNone) {
  const Time began = pair.now();
  const wire::Incarnation first = a().guest().image.at(pair.connect().tuple).incarnation;
  wire::Incarnation last = first;
  for (char primary : {'A', 'B', 'A', 'B'}) {
    pair.kill(primary);
    pair.restart(primary);
    pair.run(1s);
    ASSERT_TRUE(pair.run_until_protected());
    const wire::Tuple tuple = pair.connect().tuple;
    const wire::Incarnation name = a().guest().image.at(tuple).incarnation;
    EXPECT_LT(std::exchange(last, name), name);
  }
  EXPECT_LE(Duration(last - first), pair.now() - began);
}

TEST_F(NodeTest, ThePrimaryAnswersAPingButOnlyWithALeaseAndNotAFlood) {
  Buffer frame;
  wire::append_frame(frame, {wire::kBroadcastMac, support::kClientMac, wire::kEtherTypeIpv4});
  const Buffer ping =
      support::icmp_about(support::packet_of({.source = support::kServiceAddress}), 0x0800, 7);
  append(frame, ping);
  auto replies_to = [&](int pings) {
    const size_t before = a().frames_out.size(), backups_before = segments_from(b());
    for (int sent = 0; sent < pings; ++sent) pair.send_frame(frame);
    pair.run(5ms);
    EXPECT_EQ(segments_from(b()), backups_before);
    return std::count_if(a().frames_out.begin() + std::ptrdiff_t(before), a().frames_out.end(),
                         [&](const Buffer& sent) {
                           Bytes packet = Bytes(sent).subspan(wire::kEthernetHeaderBytes);
                           return packet.size() == ping.size() && packet[20] == 0 &&
                                  wire::checksum(packet.subspan(20)) == 0 &&
                                  wire::load32(&packet[16]) == wire::load32(&ping[12]) &&
                                  std::ranges::equal(packet.subspan(24), Bytes(ping).subspan(24));
                         });
  };
  EXPECT_EQ(replies_to(1), 1);
  EXPECT_LT(replies_to(500), 100);
  a().control_held = b().control_held = a().arbiter_cut = b().arbiter_cut = true;
  pair.run(1s);
  EXPECT_EQ(replies_to(1), 0);
}

TEST_F(NodeTest, TheServicesTimestampCountsSecondsWhicheverMachineSends) {
  a().guest().has_timestamps = b().guest().has_timestamps = true;
  client = &pair.connect();
  auto timestamp_from = [&](support::ScriptedEnvironment& machine) {
    pair.run(5s);
    const size_t before = machine.frames_out.size();
    EXPECT_EQ(ask("x"), "x");
    uint32_t timestamp = 0;
    for (Bytes frame : std::span(machine.frames_out).subspan(before)) {
      auto packet = wire::parse_packet(frame.subspan(wire::kEthernetHeaderBytes));
      if (packet && packet->segment.timestamps) timestamp = packet->segment.timestamps->value;
    }
    return timestamp;
  };
  const uint32_t first = timestamp_from(b());
  EXPECT_NEAR(timestamp_from(b()) - first, 5, 1);
  pair.kill('B');
  EXPECT_NEAR(timestamp_from(a()) - first, 10, 1);
}

TEST_F(NodeTest, OnlyTheBackupOfAPairSendsSegments) {
  EXPECT_EQ(ask("?"), "A");
  EXPECT_EQ(segments_from(a()), 0U);
}

TEST_F(NodeTest, PrimaryReleasesOnlyOnceTheBackupThatItDropsHasStopped) {
  b().guest_hung = true;
  send("x");
  ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }));
  b().control_held = true;  // so it never hears that the link is down
  b().arbiter_cut = true;
  b().guest_hung = false;
  size_t before = segments_from(b());
  EXPECT_TRUE(receives_within("x", 20ms));
  pair.run(20ms);
  EXPECT_EQ(segments_from(b()), before);
}

TEST_F(NodeTest, NorBeforeTheLeaseOfOneThatCannotBeToldHasRunOut) {
  b().arbiter_cut = b().control_held = true;
  a().node().on_message(support::encode({1, 1, HeartbeatAck{.leaving = Leaving::kAsked}}));
  EXPECT_FALSE(pair.run_until([&] { return !pair.arbiter.record().backup; }, 90ms + kGrace));
  EXPECT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }, 30ms));
}

TEST_F(NodeTest, BackupWhoseAcksAllComeTooLateForALeaseIsDropped) {
  pair.run(2s);
  b().frozen = true;
  for (int beat = 0; beat < 100 && pair.arbiter.record().backup; ++beat) {
    a().node().on_message(support::encode({1, 1, HeartbeatAck{.timeout_ns = INT64_MAX}}));
    pair.run(10ms);
  }
  EXPECT_FALSE(pair.arbiter.record().backup);
}

TEST_F(NodeTest, AnswerThatTheBackupLostOnItsWayOutIsSentAgainAtOnce) {
  b().frames_lost = true;
  send("x");
  pair.run(10ms);
  pair.kill('B');
  EXPECT_TRUE(receives_within("x", 130ms + kGrace));
}

TEST_F(NodeTest, AndOnceMoreIfThePrimarysLeaseHadRunOutByThen) {
  b().frames_lost = true;
  send("x");
  pair.run(60ms);
  pair.kill('B');
  pair.run(80ms + kGrace);
  a().guest_hung = true;
  ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }));
  pair.run(20ms);
  a().arbiter_cut = true;
  pair.run(1s);
  a().guest_hung = false;
  pair.run(5ms);
  ASSERT_EQ(received(), "");
  a().arbiter_cut = false;
  EXPECT_TRUE(receives_within("x", 500ms));
}

TEST_F(NodeTest, BackupWhoseGuestIsStoppedIsDropped) {
  b().node().on_image(ImageEvent::kGuestStopped, 0);
  ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }));
  EXPECT_EQ(pair.arbiter.record().reason, "the backup's guest was stopped");
}

TEST_F(NodeTest, JoinerStaysOutOfTheRecordUntilItHasCheckedItsFiles) {
  pair.restart('B');
  b().install_held = true;
  ASSERT_TRUE(pair.run_until([&] { return b().installing; }));
  const auto is_enrolled = [&] { return pair.arbiter.record().backup.has_value(); };
  EXPECT_FALSE(pair.run_until(is_enrolled, 100ms));
  b().node().on_guest_unlike_twin("its files differ");
  b().install_held = false;
  EXPECT_FALSE(pair.run_until(is_enrolled));
  EXPECT_EQ(ask("x"), "x");
}

TEST_F(NodeTest, QuestionAboutAFileWaitsForAnInstallAndItsAnswerEndsWithTheBackup) {
  b().install_held = true;
  a().node().request_checkpoint();
  ASSERT_TRUE(pair.run_until([&] { return b().installing; }));
  a().node().on_guest_question({.number = 7});
  pair.run(5ms);
  EXPECT_TRUE(b().guest().questions.empty());
  b().install_held = false;
  pair.run(5ms);
  EXPECT_EQ(b().guest().questions, std::vector{7});

  b().node().on_guest_answer({.has_backup = 1, .is_given = 1, .has_file = 1, .number = 7});
  pair.run(5ms);
  for (const wire::FileAnswer told : {a().guest().file_answer, b().guest().file_answer})
    EXPECT_TRUE(told.has_backup && told.has_file && told.number == 7);
  pair.kill('B');
  ASSERT_TRUE(pair.run_until([&] { return !a().guest().file_answer.has_backup; }));
  EXPECT_FALSE(pair.arbiter.record().backup);
  const wire::FileAnswer alone = a().guest().file_answer;
  EXPECT_TRUE(alone.is_given && !alone.has_file && alone.number == 0) << "A keeper has commits.";
}

TEST_F(NodeTest, NoAnswerLeavesWhileTheServerHasAFileThatNoOtherMachineCouldRead) {
  pair.kill('B');
  ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }));
  ASSERT_EQ(ask("x"), "x");
  a().guest().has_sole_file = true;
  send("y");
  EXPECT_FALSE(receives_within("xy", 3s));
  EXPECT_NE(a().node().status().note.find("no other machine is known to have"), std::string::npos);
  a().guest().has_sole_file = false;
  EXPECT_TRUE(receives_within("xy", 1s));
}

// As when a new build's first checkpoint follows its trial.
TEST_F(NodeTest, NorFromAPairWhoseBackupHasSuchACheckpointAtOnce) {
  a().guest_hung = true;
  a().node().request_checkpoint();
  send("?");
  pair.run(5ms);
  a().guest().has_sole_file = true;
  a().guest_hung = false;
  b().stream_held = true;
  pair.run(5ms);
  const auto place_of = [&]<typename Body>(Body) {
    return std::ranges::find_if(b().held_stream(), [](const Buffer& bytes) {
      return std::holds_alternative<Body>(decode_message(bytes).value().body);
    });
  };
  ASSERT_TRUE(place_of(Cut{}) != b().held_stream().end());
  EXPECT_TRUE(place_of(Clearance{}) < place_of(Cut{}));
  b().stream_held = false;
  EXPECT_FALSE(receives_within("A", 200ms));
  a().guest().has_sole_file = false;
  EXPECT_TRUE(receives_within("A", 200ms));
}

TEST_F(NodeTest, BackupThatIsUnfitKeepsItsStateUntilTheRecordHasChanged) {
  a().arbiter_cut = b().arbiter_cut = true;
  b().node().on_image(ImageEvent::kGuestStopped, 0);
  b().node().on_guest_unlike_twin("its files differ");
  pair.run(100ms);
  pair.kill('A');
  pair.run(1s);
  b().arbiter_cut = false;
  ASSERT_TRUE(serves_within('B', 2s));
  EXPECT_EQ(ask("x"), "x");
}

TEST_F(NodeTest, LoneReplicaThatLosesItsGuestDoesNotStartEmpty) {
  pair.kill('B');
  pair.run(300ms);
  a().node().on_guest_lost("exited");
  EXPECT_FALSE(serves_within('A', 2s));
  pair.restart('A');
  pair.restart('B');
  EXPECT_FALSE(serves_within('A', 2s) || serves_within('B', 2s));
}

TEST_F(NodeTest, HealthyPairNeedsNoArbiterButALoneReplicaDoes) {
  a().arbiter_cut = b().arbiter_cut = true;
  pair.run(2s);
  EXPECT_EQ(ask("?"), "A");
  pair.kill('B');
  EXPECT_EQ(ask("x"), "");
  a().arbiter_cut = false;
  EXPECT_TRUE(receives_within("Ax", 100ms));
}

Restoration restore(support::ScriptedPair& pair, char name, bool confirmed) {
  return pair.machine(name).node().restore_record(confirmed);
}

TEST_F(NodeTest, ReplacedPrimaryIsRevivedOnlyIfConfirmedAndReleasesNothingThatItHeld) {
  a().control_held = a().stream_held = a().arbiter_cut = a().keeper_cut = true;
  send("?");
  ASSERT_TRUE(receives_within("B", 1s));
  pair.kill('B');
  pair.arbiter = {};
  a().arbiter_cut = false;
  pair.run(3s);
  EXPECT_EQ(restore(pair, 'A', false), Restoration::kNeedsConfirmation);
  EXPECT_FALSE(serves_within('A', 1s));
  size_t frames_before = a().frames_out.size();
  EXPECT_EQ(restore(pair, 'A', true), Restoration::kUnderWay);
  pair.run(100ms);
  a().keeper_cut = false;
  ASSERT_TRUE(serves_within('A', 1s));
  pair.run(100ms);
  EXPECT_EQ(resets_from(a()), 1U);
  for (const Buffer& bytes : std::span(a().frames_out).subspan(frames_before)) {
    auto packet = wire::parse_packet(wire::parse_frame(bytes).value().payload);
    EXPECT_TRUE(!packet || packet->segment.has(wire::kRst));
  }
}

TEST_F(NodeTest, PrimaryWhoseRevivalIsUnansweredDoesNotServeWithItsOldBackup) {
  b().frozen = a().keeper_cut = b().keeper_cut = true;
  pair.run(1s);
  pair.arbiter = {};
  pair.run(1s);
  a().arbiter_cut = true;
  ASSERT_EQ(restore(pair, 'A', true), Restoration::kUnderWay);
  b().frozen = false;
  EXPECT_FALSE(serves_within('A', 1s));
  a().arbiter_cut = false;
  EXPECT_TRUE(serves_within('A', 1s));
  EXPECT_EQ(pair.arbiter.record().reason, kRevivedReason);
}

TEST_F(NodeTest, JoinerWithoutACheckpointIsNeverInTheRecord) {
  pair.restart('B');
  b().image_held = true;
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "joining"; }));
  EXPECT_FALSE(pair.run_until([&] { return pair.arbiter.record().backup.has_value(); }, 300ms));
  pair.kill('A');
  EXPECT_FALSE(serves_within('B', 2s));
}

TEST_F(NodeTest, NorIsOneWhoseHeartbeatsAreOverdue) {
  pair.restart('B');
  b().image_held = true;
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "joining"; }));
  pair.run(20ms);
  b().control_held = true;
  pair.run(70ms);
  b().image_held = false;
  EXPECT_FALSE(pair.run_until([&] { return pair.arbiter.record().backup.has_value(); }, 100ms));
}

TEST_F(NodeTest, ResyncOutlastsASilenceThatABackupWouldNot) {
  pair.restart('B');
  a().copy_held = true;
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "joining"; }));
  pair.run(50ms);
  a().control_held = b().control_held = true;
  pair.run(150ms);
  a().copy_held = false;
  EXPECT_EQ(ask("no client waits"), "no client waits");
  EXPECT_FALSE(pair.run_until([&] { return b().status().role != "joining"; }, 600ms));
  a().control_held = b().control_held = false;
  EXPECT_TRUE(pair.run_until_protected());
}

struct DistantJoiner : NodeTest {
  // Its first answer takes one round trip.
  void join_from(Duration distance) {
    pair.restart('B');
    a().link_distance = distance;
    a().copy_held = true;
    a().logged.clear();
    ASSERT_TRUE(pair.run_until([&] { return a().logged.ends_with("Resyncing B.\n"); }));
    a().logged.clear();
    a().control_held = true;
    pair.run(distance);
    a().copy_held = a().control_held = false;
  }
};

TEST_F(DistantJoiner, IsNotTakenForSilent) {
  join_from(130ms);
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_EQ(a().logged.find("could not join"), std::string::npos) << a().logged;
}

TEST_F(DistantJoiner, IsToldIfItIsTooFarAway) {
  join_from(400ms);
  EXPECT_NE(a().logged.find("too far away"), std::string::npos) << a().logged;
}

TEST_F(NodeTest, TwinThatDiffersStopsWithASentence) {
  pair.restart('B');
  b().fingerprint.hashes["programs"] = {2};
  pair.run(1s);
  EXPECT_EQ(b().failure, "This machine cannot be the twin of A: the two guests' programs differ.");
}

TEST_F(NodeTest, SpareDialsOnlyInTheEpochThatItIsGiven) {
  pair.restart('B');
  b().node().join_only_in(1);
  pair.run(1s);
  EXPECT_EQ(b().status().role, "spare");
  EXPECT_TRUE(a().status().wants_backup);
  b().node().join_only_in(2);
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_FALSE(a().status().wants_backup);
}

// Gives how long B waits to dial A, once that has brought the service back from its disk.
Duration wait_to_join_after_power_cut(std::vector<Disk> disks) {
  support::ScriptedPair pair;
  EXPECT_TRUE(pair.run_until_protected());
  Record record = pair.arbiter.record();
  record.disks = std::move(disks);
  ++record.revision;
  pair.kill('A');
  pair.restart('B');
  pair.arbiter.write(record);
  pair.run(5s);
  ++record.epoch;
  record.backup.reset();
  record.disks.resize(1);
  Duration waited{};
  for (; pair.machine('B').status().note.find("Cannot join") == std::string::npos && waited < 10s;
       waited += 100ms) {
    pair.arbiter.write(record);
    pair.run(100ms);
  }
  return waited;
}

TEST(AfterAPowerCut, AnEmptySpareLeavesThePlaceToTheOtherDiskForAWhile) {
  const Duration waited = wait_to_join_after_power_cut({{"A", "A"}, {"C", "C"}});
  EXPECT_GT(waited, 1s);
  EXPECT_LT(waited, 3s);
}

TEST(AfterAPowerCut, NobodyElseWaitsToJoin) {
  EXPECT_LT(wait_to_join_after_power_cut({{"A", "A"}, {"B", "B"}}), 1s);
  EXPECT_LT(wait_to_join_after_power_cut({{"A", "A"}}), 1s);
}

TEST(Hosts, TwoReplicasOnOneNeverPair) {
  support::ScriptedPair pair({.host = "shared"});
  EXPECT_FALSE(pair.run_until_protected());
  EXPECT_TRUE(pair.machine('A').status().serving);
  EXPECT_EQ(pair.machine('B').status().note, "The primary is on this host too, shared.");

  // A spare that read an older record would dial all the same.
  Node& primary = pair.machine('A').node();
  primary.on_link_up();
  primary.on_message(support::encode({1, 0, Hello{{"C", "C", 1, "shared"}}}));
  primary.advance();
  EXPECT_TRUE(primary.accepts_link());
}

TEST_F(NodeTest, SpareThatReachesAnotherServiceJustHangsUp) {
  pair.restart('B');
  b().stream_held = true;
  pair.run(500ms);
  b().node().on_message(support::encode({1, 0, Welcome{.record = {.lineage = 1}}}));
  EXPECT_FALSE(b().failure);
  b().stream_held = false;
  EXPECT_TRUE(pair.run_until_protected());
}

class PeriodicNodeTest : public support::PairFixture {
 protected:
  PeriodicNodeTest() : PairFixture({.mode = Mode::kPeriodic}) {}
};

TEST_F(PeriodicNodeTest, PrimaryStepsDownForAThreadThatHangsUnlessTheBackupJoinedWithIt) {
  a().guest().runaway_threads = b().guest().runaway_threads = 1;
  send("?");
  ASSERT_TRUE(serves_within('B', 600ms));
  ASSERT_TRUE(pair.run_until_protected());
  EXPECT_EQ(pair.ask(pair.connect(), "?"), "B");
  EXPECT_TRUE(b().status().is_protected);
}

TEST_F(PeriodicNodeTest, ReleasesOnlyWhatACheckpointHolds) {
  EXPECT_EQ(ask("?"), "A");
  pair.run(20ms);
  b().image_held = true;
  send("x");
  pair.run(50ms);
  pair.kill('A');
  ASSERT_TRUE(serves_within('B', 200ms));
  EXPECT_EQ(b().guest().image.at(client->tuple).sent, client->received);
}

}  // namespace
}  // namespace abreast::replica
