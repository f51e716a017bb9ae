// tests/sim has switchovers among faults at random. These pin down each step's outcome.
#include <gmock/gmock.h>

#include "support/messages.h"
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using State = Switchover::State;
using ::testing::HasSubstr;

class SwitchoverTest : public support::PairFixture {
 protected:
  using PairFixture::PairFixture;

  bool reaches(char name, State state) {
    return pair.run_until([&] { return pair.machine(name).node().switchover().state() == state; },
                          3s);
  }
  bool switch_over(char name) {
    return !pair.machine(name).node().request_switchover() && reaches(name, State::kDone);
  }
  bool pause() { return !a().node().request_switchover() && reaches('A', State::kPaused); }
  bool may_end(char name) {
    return pair.run_until([&] { return pair.machine(name).node().may_end(); }, 1s);
  }
};

TEST_F(SwitchoverTest, ExchangesTheRolesAndKeepsBothGuests) {
  ASSERT_TRUE(switch_over('A'));
  EXPECT_EQ(pair.arbiter.record().epoch, 2U);
  EXPECT_EQ(pair.arbiter.record().backup.value_or(Member{}).name, "A");
  EXPECT_EQ(a().guests_started + b().guests_started, 2);
  EXPECT_EQ(ask("?"), "B");
  EXPECT_EQ(a().node().history().back().kind, "switchover");
}

TEST_F(SwitchoverTest, AnswersDoNotWaitForAnyHeartbeat) {
  ASSERT_TRUE(pause());
  a().control_held = b().control_held = true;
  ASSERT_TRUE(serves_within('B', 20ms));
  send("?");
  EXPECT_TRUE(receives_within("B", 20ms));
}

TEST(Switchover, WaitsForABatchThatIsOwed) {
  support::ScriptedPair pair({.pause_when_alone = true});
  ASSERT_TRUE(pair.run_until_protected());
  pair.restart('B');
  ASSERT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }));
  support::ScriptedEnvironment& a = pair.machine('A');
  support::ScriptedEnvironment& b = pair.machine('B');
  // A enrols B, but hears that it has only once B is ready for the switchover.
  ASSERT_TRUE(pair.run_until([&] {
    return std::ranges::any_of(a.requests, [&](const ArbiterRequest& request) {
      return decode_record(request.next).value_or(Record{}).backup.has_value();
    });
  }));
  for (const auto& request : a.requests) pair.arbiter.answer(request);
  a.arbiter_cut = true;
  ASSERT_TRUE(pair.run_until([&] { return !b.node().request_switchover(); }));
  pair.run(50ms);
  b.control_held = b.image_held = true;
  a.arbiter_cut = false;
  pair.run(40ms);
  b.control_held = false;
  pair.run(20ms);
  b.image_held = false;
  pair.run(300ms);
  EXPECT_TRUE(b.status().role == "primary" && b.status().is_protected);
  EXPECT_EQ(pair.arbiter.record().reason, kSwitchoverReason);
}

// The answer to the new primary's first probe is flooded to the old one before that has stepped
// down.
TEST(Switchover, OneAfterAnotherDoesNotHideAMachineThatCannotSend) {
  constexpr wire::MacAddress kShared = {2, 0, 0, 0, 1, 0};
  constexpr wire::Ipv4Address kGateway{0xc6120002};
  support::ScriptedPair pair({.shared_mac = kShared, .probed_gateway = kGateway});
  auto answer = [&](char hearer, const wire::MacAddress& to) {
    Buffer& frame = pair.machine(hearer).frames_in.emplace_back();
    wire::append_frame(frame, {to, support::kClientMac, wire::kEtherTypeArp});
    wire::append_arp(frame, {true, support::kClientMac, kGateway, to, {}});
  };
  auto answer_probes_of = [&](char name) {
    answer(name, {2, 0, 0, 0, 0, static_cast<uint8_t>(name)});
    if (pair.machine(name).status().role != "primary") return;
    for (char hearer : {'A', 'B'}) answer(hearer, kShared);
  };
  ASSERT_TRUE(pair.run_until([&] {
    for (char name : {'A', 'B'}) answer_probes_of(name);
    return pair.machine('A').status().is_protected && pair.machine('B').status().is_protected;
  }));

  auto finds_a_cut_off = [&] {
    answer_probes_of('B');
    pair.machine('B').node().request_switchover();
    return pair.machine('A').status().obstacle == Obstacle::kBackupCutOff;
  };
  EXPECT_TRUE(pair.run_until(finds_a_cut_off, 500ms));
  EXPECT_GT(pair.arbiter.record().epoch, 2U);
}

TEST_F(SwitchoverTest, BackupMayAskForItAndCanTakeOverAfterwards) {
  ASSERT_TRUE(switch_over('B'));
  EXPECT_EQ(ask("?"), "B");
  pair.kill('B');
  ASSERT_TRUE(serves_within('A', 200ms));
  EXPECT_EQ(ask("?"), "A");
}

TEST_F(SwitchoverTest, PrimaryThatDoubtsTheArbiterDoesNotSwitchOver) {
  b().arbiter_cut = true;
  ASSERT_FALSE(a().node().request_switchover());
  pair.arbiter = {};
  // A repairs the record, but never hears that it has.
  ASSERT_TRUE(pair.run_until([&] { return a().status().record_lost && !a().requests.empty(); }));
  for (const auto& request : std::exchange(a().requests, {})) pair.arbiter.answer(request);
  ASSERT_TRUE(pair.arbiter.text);
  a().arbiter_cut = true;
  b().arbiter_cut = false;
  pair.run(500ms);
  EXPECT_EQ(pair.arbiter.record().primary.name, "A");
  EXPECT_EQ(ask("?"), "A");
}

// The scripted client never sends anything again.
TEST_F(SwitchoverTest, PacketsThatReachOnlyTheOldPrimaryAreRelayed) {
  ASSERT_FALSE(a().node().request_switchover());
  std::string sent;
  for (int step = 0; step < 100; ++step) {
    sent += static_cast<char>('a' + step % 26);
    send(sent.substr(sent.size() - 1));
    b().frames_in.clear();
    pair.run(1ms);
  }
  EXPECT_TRUE(receives_within(sent, 20ms)) << received();
  EXPECT_TRUE(b().status().serving);
}

TEST_F(SwitchoverTest, WaitsUntilTheLastOutputHasLeft) {
  b().frames_held = true;
  ASSERT_TRUE(pause());
  pair.run(50ms);
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
  b().frames_held = false;
  EXPECT_TRUE(reaches('A', State::kDone));
}

TEST_F(SwitchoverTest, ExchangesThePlacesAsSoonAsTheLastCheckpointIsInstalled) {
  b().install_held = true;
  ASSERT_TRUE(pause());
  pair.run(20ms);
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
  b().install_held = false;
  constexpr Duration kVoteAndBothPromisesTake = 6ms;  // in steps
  pair.run(5ms + kVoteAndBothPromisesTake);
  EXPECT_EQ(a().status().role, "backup");
  EXPECT_EQ(ask("?"), "B");
  EXPECT_EQ(pair.arbiter.record().epoch, 2U);
}

TEST_F(SwitchoverTest, OutlastsALastCheckpointThatIsSlowToInstall) {
  b().install_held = true;
  ASSERT_TRUE(pause());
  pair.run(300ms);
  b().install_held = false;
  ASSERT_TRUE(pair.run_until_protected());
  pair.run(300ms);
  EXPECT_EQ(pair.arbiter.record().primary.name, "B");
  EXPECT_EQ(pair.arbiter.record().epoch, 2U);
}

TEST_F(SwitchoverTest, IsRefusedWithoutABackup) {
  pair.kill('B');
  pair.run(300ms);
  EXPECT_THAT(a().node().request_switchover().value_or(""), HasSubstr("it has no backup"));
}

TEST_F(SwitchoverTest, DoesNotPauseWhileTheBackupCannotReachTheArbiter) {
  b().arbiter_cut = true;
  ASSERT_FALSE(a().node().request_switchover());
  pair.run(100ms);
  send("?");
  EXPECT_TRUE(receives_within("A", 20ms));
  EXPECT_TRUE(reaches('A', State::kFailed));
  EXPECT_EQ(a().status().obstacle, Obstacle::kBackupWithoutArbiter);
  b().arbiter_cut = false;
  EXPECT_TRUE(pair.run_until_protected());
  EXPECT_EQ(pair.arbiter.record().epoch, 1U);
}

TEST_F(SwitchoverTest, ALimitThatCouldNotReachTheNewPrimaryIsRefused) {
  ASSERT_TRUE(a().node().give({}));
  ASSERT_TRUE(pause());
  EXPECT_FALSE(a().node().give({}));
  ASSERT_TRUE(reaches('A', State::kDone));
  EXPECT_TRUE(b().node().give({}));
}

TEST_F(SwitchoverTest, TableOfOneThatWasCalledOffIsForgotten) {
  support::Client& other = pair.connect();
  ASSERT_EQ(pair.ask(other, "hi"), "hi");
  b().arbiter_cut = true;
  ASSERT_FALSE(a().node().request_switchover());
  ASSERT_TRUE(reaches('A', State::kFailed));
  b().arbiter_cut = false;
  pair.send(other, "", wire::kRst);
  pair.run(500ms);
  ASSERT_EQ(a().status().connections, 1U);

  ASSERT_TRUE(switch_over('A'));
  EXPECT_EQ(b().status().connections, 1U);
  EXPECT_EQ(ask("?"), "B");
}

TEST_F(SwitchoverTest, PrimaryCarriesOnIfTheBackupNeverHearsOfItsDemotion) {
  ASSERT_TRUE(pause());
  a().stream_held = true;  // so the confirmation waits
  pair.run(20ms);
  b().stream_held = true;
  a().stream_held = false;
  ASSERT_TRUE(reaches('A', State::kFailed));
  EXPECT_EQ(ask("?"), "A");
}

TEST_F(SwitchoverTest, OldPrimaryTakesOverIfTheNewOneDiesWithoutAWord) {
  ASSERT_TRUE(pause());
  ASSERT_TRUE(pair.run_until([&] { return pair.arbiter.record().epoch == 2; }));
  a().control_held = true;
  pair.kill('B');
  ASSERT_TRUE(serves_within('A', 300ms));
  EXPECT_EQ(ask("?"), "A");
}

TEST_F(SwitchoverTest, PrimaryThatIsLeavingHandsOverFirst) {
  a().node().leave();
  EXPECT_FALSE(a().node().may_end());
  ASSERT_TRUE(may_end('A'));
  EXPECT_EQ(pair.arbiter.record().primary.name, "B");
  EXPECT_EQ(pair.arbiter.record().reason, "the backup was asked to stop");
}

struct BesideWarmSpare : SwitchoverTest {
  void stop_primary() {
    b().spare = Warmth::kWarm;
    pair.run(50ms);
    a().spare = Warmth::kWarming;
    a().node().leave();
    pair.run(5s);
  }
};

TEST_F(BesideWarmSpare, PrimaryThatIsLeavingStaysAsTheBackupUntilTheSpareIsWarmAgain) {
  stop_primary();
  ASSERT_EQ(a().status().role, "backup");
  EXPECT_EQ(a().feed_pace, checkpoint::FeedPace::kHurried);
  a().spare = Warmth::kWarm;
  EXPECT_TRUE(pair.run_until([&] { return !pair.arbiter.record().backup; }, 1s));
}

TEST_F(BesideWarmSpare, ButNotForEver) {
  stop_primary();
  EXPECT_TRUE(pair.run_until([&] { return a().node().may_end(); }, 20s));
}

TEST_F(SwitchoverTest, BackupThatIsLeavingStaysUntilItIsOutOfTheRecord) {
  a().arbiter_cut = true;
  b().node().leave();
  EXPECT_FALSE(may_end('B'));
  EXPECT_EQ(ask("?"), "A");
  a().arbiter_cut = false;
  EXPECT_TRUE(may_end('B'));
}

TEST_F(SwitchoverTest, BackupThatIsLeavingTakesOverFromAGuestThatHasJustHung) {
  a().guest_hung = true;
  b().node().leave();
  ASSERT_TRUE(serves_within('B', 1s));
  EXPECT_FALSE(b().node().may_end());
  EXPECT_EQ(ask("?"), "B");
}

// A guest that runs for a moment now and then answers some requests, ever later.
struct Crawl : SwitchoverTest {
  void crawl(support::ScriptedEnvironment& machine, Duration time) {
    for (const Time end = pair.now() + time; pair.now() < end; pair.run(1ms)) {
      machine.guest_hung = ++steps % 20 != 0;
      wire::Segment segment = support::segment_from({support::kClientAddress, 9, 9});
      segment.flags = wire::kAck;
      a().node().on_frame(support::client_frame(wire::kEtherTypeIpv4, support::packet_of(segment)),
                          true, steps * 900us);
    }
  }
  int steps = 0;
};

TEST_F(Crawl, BackupThatIsLeavingStaysBesideAGuestThatHasJustBegunTo) {
  b().node().leave();
  crawl(a(), 1s);
  EXPECT_FALSE(b().node().may_end());
}

TEST_F(Crawl, PrimaryThatIsLeavingDoesNotHandOverToOne) {
  a().node().leave();
  crawl(b(), 1s);
  EXPECT_EQ(pair.arbiter.record().primary.name, "A");
  EXPECT_FALSE(a().node().may_end());
}

TEST_F(SwitchoverTest, LonePrimaryThatIsLeavingWaitsForABackup) {
  pair.kill('B');
  a().node().leave();
  EXPECT_FALSE(may_end('A'));
  EXPECT_THAT(a().status().note, HasSubstr("Asked to stop"));
  pair.restart('B');
  ASSERT_TRUE(may_end('A'));
  EXPECT_EQ(ask("?"), "B");
}

TEST_F(SwitchoverTest, JoinerOfAnotherVersionSaysSo) {
  pair.restart('B');
  Buffer welcome = support::encode({1, 0, Welcome{}});
  ++welcome[0];
  b().node().on_message(welcome);
  EXPECT_THAT(b().failure.value_or(""), HasSubstr("version " + std::to_string(kLinkVersion + 1)));
}

class PeriodicSwitchoverTest : public SwitchoverTest {
 protected:
  PeriodicSwitchoverTest() : SwitchoverTest({.mode = Mode::kPeriodic}) {}
};

TEST_F(PeriodicSwitchoverTest, GoesThereAndBack) {
  ASSERT_TRUE(switch_over('A'));
  EXPECT_EQ(ask("?"), "B");
  ASSERT_TRUE(switch_over('A'));
  EXPECT_EQ(ask("?"), "A");
}

}  // namespace
}  // namespace abreast::replica
