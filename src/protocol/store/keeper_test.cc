#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "protocol/store/test_seats.h"

namespace abreast::store {
namespace {

using Base = LoadPlan::Base;
using Seat = TestSeats::Seat;
using State = KeptStatus::State;
using testing::HasSubstr;
using testing::Optional;

constexpr size_t kImageBytes = TestSeats::kPages * checkpoint::kPageBytes;

// The parameter says whether the machines have storage.
class KeeperTest : public testing::TestWithParam<bool>, public TestSeats {
 protected:
  KeeperTest() : TestSeats(1, GetParam()) {}

  // a and b become a pair with a full image, and both know of an anchor.
  Position pair_up() {
    write(a, 200);
    link(a, b);
    checkpoint();
    return clear_with_pair();
  }
  Position clear_with_pair() {
    write(a);
    const Position commit = checkpoint();
    run_until([&] { return has_saved(a, commit) && has_saved(b, commit); });
    for (Seat* seat : {&a, &b}) {
      (*seat)->keeping->pin_cleared(commit);
      (*seat)->keeping->pin_anchor(commit);
    }
    return commit;
  }
  void go_on_alone(Seat& winner, Seat& keeper) {
    hang_up();
    promise(keeper, ++epoch);
    serve_alone(winner);
    winner->keeping->start_keeping(keeper.address, term());
  }
  Position keep(Seat& seat) {
    write(seat);
    const Position commit = save(seat).value();
    EXPECT_TRUE(await_kept(seat, commit));
    seat->keeping->pin_cleared(commit);
    return commit;
  }
  Position grow_whole(Seat& seat) {
    seat->keeping->grow_tail(true);
    for (int count = 0; count < 500; ++count) {
      const Position commit = keep(seat);
      if (seat->keeping->kept_status().is_whole) return commit;
    }
    ADD_FAILURE() << "The tail stays a tail.";
    return {};
  }
  static Holding holding_of(const Seat& seat) { return seat->keeping->keeper_status().holding; }
  // With storage it has restarted, so that only its disk can serve.
  std::optional<std::string> rebuild(Seat& loser, Seat& keeper) {
    if (GetParam()) lose_power(loser);
    return load(loser, LoadPlan{GetParam() ? Base::kOwnDisk : Base::kOwnShadow, "", keeper.address,
                                holding_of(keeper)});
  }

  Seat& a = seats[0];
  Seat& b = seats[1];
  Seat& k = seats[2];
};

INSTANTIATE_TEST_SUITE_P(, KeeperTest, testing::Bool(),
                         [](const auto& each) { return each.param ? "WithStorage" : "InMemory"; });

TEST_P(KeeperTest, TheLostBackupAndATailRebuildThePrimarysLastCommit) {
  const Position anchor = pair_up();
  write(a);
  checkpoint(false);
  go_on_alone(a, k);
  keep(a);
  const Position last = keep(a);
  EXPECT_FALSE(holding_of(k).is_whole);
  EXPECT_EQ(holding_of(k).anchor(), anchor);
  EXPECT_EQ(holding_of(k).last(), last);
  destroy(a);
  ASSERT_EQ(rebuild(b, k), std::nullopt);
  EXPECT_TRUE(state_of(b) == states[last]);
}

TEST_P(KeeperTest, ADeposedPrimaryGoesBackThoughItHasCompactedSince) {
  pair_up();
  write(b);  // its drift
  go_on_alone(b, k);
  const Position last = keep(b);
  --epoch;
  serve_alone(a);
  for (int count = 0; count < 300; ++count) {
    write(a);
    save(a);
  }
  ++epoch;
  if (GetParam()) {
    ASSERT_GT(a->store->status().bases, 3);
  }
  destroy(b);
  ASSERT_EQ(rebuild(a, k), std::nullopt);
  EXPECT_TRUE(state_of(a) == states[last]);
}

TEST_P(KeeperTest, TheWayBackEndsAtTheLastCommitThatWasCleared) {
  const Position first = pair_up();
  Position last;
  for (int count = 0; count < 300; ++count) last = clear_with_pair();
  run_for(10ms);
  EXPECT_FALSE(a->keeping->shadow_fits({.reach = Reach::only(first)}));
  EXPECT_TRUE(a->keeping->shadow_fits({.reach = Reach::only(last)}));
  EXPECT_LT(a.own_disk.used_bytes(), 6 * kImageBytes);
}

TEST_P(KeeperTest, ATailsFirstCommitHasLinesAndNotPages) {
  pair_up();
  for (size_t page = 0; page < kPages; ++page)
    a->guest.write(page * checkpoint::kPageBytes + 70, Buffer(8, 0x5a));
  go_on_alone(a, k);
  await_kept(a, save(a).value());
  EXPECT_LT(sent_bytes, kImageBytes / 20);
}

TEST_P(KeeperTest, CommitsDoNotWaitForTheKeepersAnswers) {
  pair_up();
  go_on_alone(a, k);
  k.is_cut_off = true;
  for (int count = 0; count < 5; ++count) {
    a->guest.write(100, Buffer(8, count));
    ASSERT_TRUE(save(a, 5ms));
  }
  EXPECT_EQ(a->keeping->kept_status().kept, Position{});
}

TEST_P(KeeperTest, AGuestWaitsForAKeeperThatIsFarBehindUntilThatIsGivenUp) {
  pair_up();
  go_on_alone(a, k);
  k.is_cut_off = true;
  a->guest.write(0, Buffer(kImageBytes, 7));
  ASSERT_FALSE(save(a, 1s));
  a->keeping->stop_keeping();
  EXPECT_TRUE(run_until([&] { return a->sender->take_news().has_value(); }, 100ms));
}

TEST_P(KeeperTest, APromiseFencesAnEarlierEpochAlsoAfterARestart) {
  pair_up();
  go_on_alone(a, k);
  const Position last = keep(a);
  ASSERT_TRUE(promise(k, epoch + 1));
  for (int life = 0; life < 2; ++life) {
    write(a);
    save(a);
    run_for(200ms);
    EXPECT_EQ(holding_of(k).last(), last);
    EXPECT_EQ(a->keeping->kept_status().kept, last);
    EXPECT_EQ(a->keeping->kept_status().state, State::kRefused);
    EXPECT_EQ(a->keeping->kept_status().trouble, "It has promised epoch 3.");
    lose_power(k);
    EXPECT_THAT(k->keeping->keeper_status().promise,
                Optional(Promise{{kLineage, 0, 3}, "promise 3"}));
  }
  ++epoch;
  a->keeping->start_keeping(k.address, term());
  keep(a);
}

TEST_P(KeeperTest, TheStatusThatShowsAPromiseShowsAllThatTheEarlierEpochIsEverToldOf) {
  pair_up();
  for (int steps = 0; steps < 40; ++steps) {
    go_on_alone(a, k);
    keep(a);
    write(a);
    save(a);
    for (int count = 0; count < steps / 4; ++count) step();
    promise(k, epoch + 1);
    const Holding voted = holding_of(k);
    run_for(20ms);
    ASSERT_EQ(holding_of(k), voted);
    ASSERT_LE(a->keeping->kept_status().kept, voted.last());
  }
}

// A machine that is put back with its memory has sent commits that it doesn't remember. So here the
// keeper is given another commit than the one that the sender remembers, of the same size.
class RevertedSenderTest : public KeeperTest {
 protected:
  // Gives the last commit that the keeper has confirmed, whose batch is `ahead` of the sender's.
  Position revert(uint64_t ahead) {
    pair_up();
    go_on_alone(a, k);
    cleared = keep(a);
    on_delivery = [&](Buffer& message) {
      if (Reader(message).take<KeeperHeader>()->kind != KeeperHeader::Kind::kCommit) return;
      CommitNote note = *Reader(Bytes(message).subspan(sizeof(KeeperHeader))).take<CommitNote>();
      note.mark.position.batch += ahead;
      copy_bytes(bytes_of(note), &message[sizeof(KeeperHeader)]);
      message.back() ^= 1;
    };
    write(a);
    save(a);
    EXPECT_TRUE(run_until([&] { return holding_of(k).last() > cleared; }));
    on_delivery = [](Buffer&) {};
    return holding_of(k).last();
  }
  void expect_found_out(const Position& confirmed) {
    for (int count = 0; count < 10; ++count) {
      write(a, 1);
      save(a, 100ms);
      run_for(30ms);
    }
    EXPECT_EQ(holding_of(k).last(), confirmed);
    EXPECT_EQ(a->keeping->kept_status().kept, cleared);
    EXPECT_THAT(a->keeping->kept_status().forked_in, Optional(term()));
  }

  Position cleared;
};

INSTANTIATE_TEST_SUITE_P(, RevertedSenderTest, testing::Bool(),
                         [](const auto& each) { return each.param ? "WithStorage" : "InMemory"; });

TEST_P(RevertedSenderTest, KeeperGivesUpNoCommitThatItHasConfirmed) { expect_found_out(revert(3)); }

TEST_P(RevertedSenderTest, NorIfTheSendersNumbersHaveCaughtUp) { expect_found_out(revert(0)); }

TEST_P(RevertedSenderTest, NorAfterItsOwnRestart) {
  const Position confirmed = revert(30);
  lose_power(k);
  expect_found_out(confirmed);
}

TEST_P(RevertedSenderTest, NoOtherKeeperIsAskedUntilTheNextEpoch) {
  expect_found_out(revert(0));
  promise(b, epoch);
  a->keeping->start_keeping(b.address, term());
  save(a);
  run_for(100ms);
  EXPECT_TRUE(holding_of(b).is_empty());
  go_on_alone(a, k);
  keep(a);
}

// The machine loses power before it has found out, so only the disks can tell.
class RevertedDiskTest : public testing::Test, protected TestSeats {
 protected:
  RevertedDiskTest() : TestSeats(1, true) {
    cleared = Position{};
    write(a, 100);
    link(a, b);
    cleared = checkpoint();
    run_for(20ms);
  }

  void part() {
    write(a);
    a->keeping->pin_anchor(*(cleared = checkpoint()));
    hang_up();
    promise(k, ++epoch);
    serve_alone(a);
    a->keeping->start_keeping(k.address, term());
  }
  void commit() {
    write(a);
    save(a);
    run_for(20ms);
  }
  // Gives what puts the machine back to this moment, and has it make so many commits.
  auto snapshot() {
    return
        [this, disk = a.own_disk, then = std::tuple(epoch, batch, cleared, descent)](int commits) {
          a.process.reset();
          a.own_disk = disk;
          std::tie(epoch, batch, cleared, descent) = then;
          start(a);
          ASSERT_EQ(load(a, std::nullopt), std::nullopt);
          serve_alone(a);
          for (; commits > 0; --commits) commit();
          lose_power(a);
        };
  }
  Holding kept() { return k->keeping->keeper_status().holding; }
  bool disk_lacks_last_kept() {
    return a->store->status().found.value().descent.lacks(kept().last(), kept().last_stamp_ns);
  }
  std::optional<std::string> load_with_tail() {
    return load(a, LoadPlan{Base::kOwnDisk, "", k.address, kept()});
  }

  Seat& a = seats[0];
  Seat& b = seats[1];
  Seat& k = seats[2];
};

TEST_F(RevertedDiskTest, CommitsThatItHasMadeSinceAreNoBase) {
  part();
  commit();
  const auto revert = snapshot();
  commit();
  commit();
  const TestState told = state_of(a);
  revert(1);
  ASSERT_EQ(load_with_tail(), std::nullopt);
  EXPECT_TRUE(state_of(a) == told);
}

TEST_F(RevertedDiskTest, NorIsOneWithTheAnchorsPosition) {
  const auto revert = snapshot();
  part();
  commit();
  revert(1);
  ASSERT_EQ(a->store->status().found.value().mark.position, kept().anchor());
  EXPECT_THAT(load_with_tail(), Optional(HasSubstr("has no checkpoint")));
}

// The anchor is among the commits that the disk has left out, before the snapshot.
class GappedDiskTest : public RevertedDiskTest {
 protected:
  GappedDiskTest() {
    a->store->insist(false);
    a.disk_hangs = true;
    for (int count = 0; count < 40; ++count) {
      write(a, 10);
      checkpoint();
    }
    part();
    a.disk_hangs = false;
    run_for(200ms);
    a->store->insist(true);
    EXPECT_LT(a->store->status().saved, *cleared);
  }
};

TEST_F(GappedDiskTest, ACommitFromAfterARevertIsNoBaseThoughItDescendsFromTheAnchor) {
  const auto revert = snapshot();
  commit();
  commit();
  const TestState told = state_of(a);
  revert(1);
  ASSERT_FALSE(disk_lacks_last_kept());
  EXPECT_THAT(load_with_tail(), Optional(HasSubstr("Nothing shows")))
      << (state_of(a) == told ? "It loaded the true state." : "It loaded a state that never was.");
  EXPECT_EQ(a->store->status().unfit_tail, kept().last());
  ASSERT_EQ(load(b, LoadPlan{Base::kOwnDisk, "", k.address, kept()}), std::nullopt);
  EXPECT_TRUE(state_of(b) == told);
}

TEST_F(GappedDiskTest, OneThatTheTailNamesIsABase) {
  commit();
  a->store->insist(false);
  a.disk_hangs = true;
  commit();
  const TestState told = state_of(a);
  a.disk_hangs = false;
  lose_power(a);
  ASSERT_EQ(load_with_tail(), std::nullopt);
  EXPECT_TRUE(state_of(a) == told);
}

TEST_F(GappedDiskTest, AlsoIfAnEarlierOneIsFromBeforeTheTailBegan) {
  a->keeping->stop_keeping();
  commit();
  commit();
  a->keeping->start_keeping(k.address, term());
  commit();
  a->store->insist(false);
  a.disk_hangs = true;
  commit();
  const TestState told = state_of(a);
  a.disk_hangs = false;
  lose_power(a);
  ASSERT_EQ(load_with_tail(), std::nullopt);
  EXPECT_TRUE(state_of(a) == told);
}

TEST_F(GappedDiskTest, SoIsOneThatALaterCommitCallsCleared) {
  a->keeping->stop_keeping();
  commit();
  cleared = a->store->status().saved;
  commit();
  a->keeping->start_keeping(k.address, term());
  commit();
  const TestState told = state_of(a);
  lose_power(a);
  ASSERT_EQ(load_with_tail(), std::nullopt);
  EXPECT_TRUE(state_of(a) == told);
}

TEST_F(RevertedDiskTest, ACompactionLeavesABaseThatTheDiskVouchesFor) {
  part();
  commit();
  Reach reach = kept().reach;
  for (int count = 0; count < 150; ++count) {
    write(a, 10);
    commit();
    a->keeping->pin_cleared(*(cleared = a->store->status().saved));
    run_for(2ms);
    reach.extend(*cleared);
    MemoryDisk left = a.own_disk;
    ASSERT_TRUE(survey_base(left, kKey, kLineage, reach).is_vouched_for) << count;
  }
  EXPECT_GT(a->store->status().bases, 2U);
}

TEST_F(RevertedDiskTest, ItsLastCommitShowsTheForkOnceItHasCaughtUpWithTheKeepers) {
  part();
  const auto revert = snapshot();
  commit();
  commit();
  lose_power(a);
  EXPECT_FALSE(disk_lacks_last_kept());
  for (const int commits : {2, 3}) {
    revert(commits);
    EXPECT_TRUE(disk_lacks_last_kept()) << commits;
  }
}

TEST(DescentTest, KnowsItsFirstAndLastCommitsWhileNoneIsCleared) {
  Descent descent;
  for (int64_t batch = 1; batch <= 9000; ++batch)
    descent.extend(Position{0, 2, static_cast<uint64_t>(batch)}, -batch, {0, 2, 5});
  EXPECT_FALSE(descent.lacks({0, 2, 5}, 0));
  EXPECT_FALSE(descent.lacks({0, 2, 6}, -6));
  EXPECT_TRUE(descent.lacks({0, 2, 6}, -7));
  EXPECT_TRUE(descent.lacks({0, 2, 4000}, -4000));
  EXPECT_FALSE(descent.lacks({0, 2, 8900}, -8900));
  EXPECT_FALSE(descent.lacks({0, 2, 9001}, 0));
  EXPECT_FALSE(descent.lacks({0, 1, 7}, 0));
}

TEST_P(KeeperTest, ASeatWithNoPromiseKeepsNothing) {
  pair_up();
  destroy(k);
  hang_up();
  serve_alone(a);
  a->keeping->start_keeping(k.address, term());
  save(a);
  run_for(100ms);
  EXPECT_EQ(a->keeping->kept_status().state, State::kRefused);
  EXPECT_TRUE(k.log_disk.files.empty());
}

TEST_P(KeeperTest, ATailGrowsIntoAWholeLogThatNeedsNoOtherMachine) {
  pair_up();
  go_on_alone(a, k);
  const Position last = grow_whole(a);
  destroy(a);
  destroy(b);
  lose_power(k);
  write(b);
  ASSERT_EQ(load(b, LoadPlan{Base::kKeeper, k.address, std::nullopt, holding_of(k)}), std::nullopt);
  EXPECT_TRUE(state_of(b) == states[last]);
}

TEST_P(KeeperTest, ATailThatNobodyGrowsStaysWithinItsBound) {
  pair_up();
  go_on_alone(a, k);
  for (int count = 0; count < 1000; ++count) {
    keep(a);
    ASSERT_LT(k.log_disk.used_bytes(), 7 * kImageBytes);
  }
  EXPECT_TRUE(holding_of(k).is_whole);
}

TEST_P(KeeperTest, WithNoAnchorTheFirstCommitBringsTheImage) {
  write(a, 200);
  go_on_alone(a, k);
  const Position last = keep(a);
  ASSERT_TRUE(holding_of(k).is_whole);
  ASSERT_EQ(load(b, LoadPlan{Base::kKeeper, k.address, std::nullopt, holding_of(k)}), std::nullopt);
  EXPECT_TRUE(state_of(b) == states[last]);
}

TEST_P(KeeperTest, ARevivedStateHasNoAnchor) {
  pair_up();
  go_on_alone(a, k);
  keep(a);
  ++restoration;
  a->keeping->start_keeping(k.address, term());
  keep(a);
  EXPECT_TRUE(holding_of(k).is_whole);
}

TEST_P(KeeperTest, AJoinerHasNoAnchorUntilItIsGivenOne) {
  pair_up();
  run_for(5ms);
  ASSERT_TRUE(b->keeping->kept_status().bytes_since_anchor);
  link(a, b, true);
  checkpoint();
  run_for(5ms);
  EXPECT_FALSE(b->keeping->kept_status().bytes_since_anchor);
  clear_with_pair();
  run_for(5ms);
  EXPECT_TRUE(b->keeping->kept_status().bytes_since_anchor);
}

TEST_P(KeeperTest, AWholeLogGoesBackToMeetANewPrimaryThatIsBehindIt) {
  pair_up();
  a->keeping->start_keeping(k.address, term());
  a->keeping->grow_tail(true);
  while (!a->keeping->kept_status().is_whole) await_kept(a, clear_with_pair());
  await_kept(a, clear_with_pair());
  hang_up();
  serve_alone(a);
  write(a);
  await_kept(a, save(a).value());
  destroy(a);
  go_on_alone(b, k);
  const Position last = keep(b);
  ASSERT_TRUE(holding_of(k).is_whole);
  promise(a, epoch);
  ASSERT_EQ(load(a, LoadPlan{Base::kKeeper, k.address, std::nullopt, holding_of(k)}), std::nullopt);
  EXPECT_TRUE(state_of(a) == states[last]);
}

TEST_P(KeeperTest, AKeepersWholeLogAndTheLosersOwnTailRebuildTheLastCommit) {
  pair_up();
  go_on_alone(a, k);
  a->keeping->pin_anchor(grow_whole(a));
  write(a);
  await_kept(a, save(a).value());
  promise(b, epoch);
  a->keeping->start_keeping(b.address, term());
  const Position last = keep(a);
  ASSERT_FALSE(holding_of(b).is_whole);
  destroy(a);
  ASSERT_EQ(load(b, LoadPlan{Base::kKeeper, k.address, b.address, holding_of(b)}), std::nullopt);
  EXPECT_TRUE(state_of(b) == states[last]);
}

TEST_P(KeeperTest, AMachineThatHasLoadedATailSendsOnlyWhatIsNew) {
  pair_up();
  go_on_alone(a, k);
  a->guest.write(0, Buffer(kImageBytes / 2, 7));
  keep(a);
  ASSERT_EQ(rebuild(b, k), std::nullopt);
  go_on_alone(b, k);
  sent_bytes = 0;
  b->guest.write(9, Buffer(8, 1));
  const Position last = save(b).value();
  ASSERT_TRUE(await_kept(b, last));
  EXPECT_LT(sent_bytes, kImageBytes / 20);
  ASSERT_EQ(rebuild(a, k), std::nullopt);
  EXPECT_TRUE(state_of(a) == states[last]);
}

TEST_P(KeeperTest, ALoadThatBreaksOffLeavesTheBaseForAnother) {
  pair_up();
  write(a);
  checkpoint(false);
  write(b);
  go_on_alone(b, k);
  Position last;
  for (int count = 0; count < 20; ++count) last = keep(b);
  const LoadPlan plan{GetParam() ? Base::kOwnDisk : Base::kOwnShadow, "", k.address, holding_of(k)};
  int tries = 0;
  while (load(a, plan, ++tries * 100us)) ASSERT_LT(tries, 1000);
  EXPECT_GT(tries, 5);
  EXPECT_TRUE(state_of(a) == states[last]);
}

TEST(KeeperWithoutStorageTest, AShadowsWayBackOutlastsItsGuestButNotItsService) {
  for (const bool changes_service : {false, true}) {
    TestSeats test(1, false);
    auto& [a, b, k] = test.seats;
    test.write(a, 100);
    test.link(a, b);
    a->keeping->pin_anchor(test.checkpoint());
    test.start_guest(b);
    test.promise(k, ++test.epoch);
    test.write(a, 20);
    test.link(a, b);  // a join, which comes to no checkpoint
    test.run_for(20ms);
    test.start_guest(b);
    test.serve_alone(a);
    a->keeping->start_keeping(k.address, test.term());
    test.write(a);
    const Position last = test.save(a).value();
    ASSERT_TRUE(test.await_kept(a, last));
    const Holding holding = k->keeping->keeper_status().holding;
    ASSERT_FALSE(holding.is_whole);
    if (changes_service) b->keeping->write_promise({{TestSeats::kLineage + 1, 0, 1}, ""});
    EXPECT_EQ(test.load(b, LoadPlan{Base::kOwnShadow, "", k.address, holding}).has_value(),
              changes_service);
    EXPECT_EQ(test.state_of(b) == test.states[last], !changes_service);
  }
}

TEST_P(KeeperTest, ABaseThatTheTailDoesNotFitIsRefused) {
  pair_up();
  hang_up();
  serve_alone(a);
  write(a);
  a->keeping->pin_anchor(save(a).value());  // wrongly, since b lacks it
  go_on_alone(a, k);
  keep(a);
  EXPECT_FALSE(b->keeping->shadow_fits(holding_of(k)));
  EXPECT_THAT(rebuild(b, k), Optional(HasSubstr("has no checkpoint that")));
}

TEST_P(KeeperTest, AKeeperNeedsNoKeyAndShowsNothingOfTheImage) {
  k.key = {};
  start(k);
  pair_up();
  const std::string card = "4111111111111111";
  a->guest.write(640, bytes_of_text(card));
  go_on_alone(a, k);
  const Position last = save(a).value();
  await_kept(a, last);
  for (const Place& end : survey(k.log_disk, Keeper::kOpenKey, kLineage).chain) {
    SegmentReader segment(k.log_disk, Keeper::kOpenKey, {kLineage, end.segment});
    for (uint64_t at = kBlockBytes; at < end.offset;) {
      const SegmentReader::Frame frame = segment.read(at).value();
      const std::string text(frame.body.begin(), frame.body.end());
      EXPECT_THAT(text, testing::Not(testing::AnyOf(HasSubstr("11111111"), HasSubstr("as of"))));
      at = frame.end;
    }
  }
  b->keeping->survey_keeper(k.address, holding_of(k));
  ASSERT_TRUE(run_until([&] { return b->keeping->keeper_found().has_value(); }));
  EXPECT_EQ(b->keeping->keeper_found()->mark.position, last);
  EXPECT_EQ(b->keeping->keeper_found()->description, "as of " + std::to_string(last.batch / 4));
  b.key = {9};
  start(b);
  b->keeping->survey_keeper(k.address, holding_of(k));
  ASSERT_TRUE(run_until([&] { return b->keeping->keeper_found().has_value(); }));
  EXPECT_EQ(b->keeping->keeper_found()->condition, Condition::kWrongKey);
}

TEST_P(KeeperTest, AKeeperThatIsFullSaysSoAndKeepsWhatItHas) {
  k.room_bytes = 1 << 20;
  start(k);
  pair_up();
  go_on_alone(a, k);
  while (a->keeping->kept_status().state != State::kFailing) {
    ASSERT_LT(batch, 2000);
    write(a);
    save(a);  // and none is cleared, so the log keeps them all
    run_for(1ms);
    ASSERT_LE(k.log_disk.used_bytes(), k.room_bytes + 4 * kBlockBytes);
  }
  EXPECT_EQ(a->keeping->kept_status().trouble,
            "The keeper's log has filled its room of 1 MiB. See storage.keeper_mib.");
  EXPECT_EQ(k->keeping->keeper_status().trouble,
            "The keeper's log has filled its room of 1 MiB. See storage.keeper_mib.");
  a->keeping->stop_keeping();
  run_for(50ms);
  EXPECT_GE(holding_of(k).last(), a->keeping->kept_status().kept);
  EXPECT_TRUE(promise(k, ++epoch));
  ASSERT_EQ(rebuild(b, k), std::nullopt);
  EXPECT_TRUE(state_of(b) == states[holding_of(k).last()]);
}

TEST_P(KeeperTest, OneWithNoRoomForTheImageKeepsASmallTailForAnyTime) {
  k.room_bytes = 2 * kImageBytes;
  start(k);
  pair_up();
  go_on_alone(a, k);
  a->keeping->grow_tail(true);
  Position last;
  for (int count = 0; count < 500; ++count) {
    a->guest.write(count % 7 * checkpoint::kPageBytes, Buffer(300, count));
    last = save(a).value();
    ASSERT_TRUE(await_kept(a, last)) << count;
    a->keeping->pin_cleared(last);
    ASSERT_EQ(k->keeping->keeper_status().trouble, "") << count;
  }
  EXPECT_THAT(a->keeping->kept_status().trouble, HasSubstr("no room for the whole state"));
  destroy(a);
  ASSERT_EQ(rebuild(b, k), std::nullopt);
  EXPECT_TRUE(state_of(b) == states[last]);
}

TEST_P(KeeperTest, ATailGrowsAsFastAsTheKeeperTakesIt) {
  pair_up();
  go_on_alone(a, k);
  keep(a);
  a->keeping->grow_tail(true);
  const Duration if_paced = Duration(1s) * kImageBytes / kTuning.base_bytes_per_second;
  EXPECT_TRUE(run_until([&] { return a->keeping->kept_status().is_whole; }, if_paced / 2));
}

TEST_P(KeeperTest, AKeeperWhoseDiskHasFailedGoesOnOnceThatWorks) {
  pair_up();
  go_on_alone(a, k);
  keep(a);
  k.log_disk.fails = true;
  write(a);
  const Position last = save(a).value();
  ASSERT_TRUE(run_until([&] { return a->keeping->kept_status().state == State::kFailing; }));
  k.log_disk.fails = false;
  ASSERT_TRUE(await_kept(a, last));
  EXPECT_EQ(a->keeping->kept_status().state, State::kKeeping);
  EXPECT_EQ(k->keeping->keeper_status().trouble, "");
}

TEST_P(KeeperTest, AKeeperWithRoomForOnlyAFewFramesFindsOutThatItsDiskWorksAgain) {
  k.room_bytes = 4 * kTuning.frame_bytes;
  start(k);
  pair_up();
  go_on_alone(a, k);
  keep(a);
  k.log_disk.fails = true;
  save(a);
  ASSERT_TRUE(run_until([&] { return !k->keeping->keeper_status().trouble.empty(); }));
  a->keeping->stop_keeping();
  k.log_disk.fails = false;
  EXPECT_TRUE(run_until([&] { return k->keeping->keeper_status().trouble.empty(); }, 100ms));
}

TEST_P(KeeperTest, AKeeperThatNobodyUsesFindsOutThatItsDiskWorksAgain) {
  pair_up();
  go_on_alone(a, k);
  const Position last = keep(a);
  k.log_disk.fails = true;
  save(a);
  ASSERT_TRUE(run_until([&] { return a->keeping->kept_status().state == State::kFailing; }));
  a->keeping->stop_keeping();
  run_for(100ms);
  EXPECT_NE(k->keeping->keeper_status().trouble, "");
  k.log_disk.fails = false;
  run_for(100ms);
  EXPECT_EQ(k->keeping->keeper_status().trouble, "");
  EXPECT_EQ(holding_of(k).last(), last);
}

TEST_P(KeeperTest, ADamagedLogIsForgottenOnlyOnceTheSeatHasPromisedAnew) {
  pair_up();
  go_on_alone(a, k);
  keep(a);
  a->keeping->stop_keeping();
  k.log_disk.files.rbegin()->second.bytes.at(40) ^= 1;
  for (int life = 0; life < 2; ++life) {
    lose_power(k);
    run_for(100ms);
    EXPECT_TRUE(k->keeping->keeper_status().is_damaged);
    EXPECT_EQ(k->keeping->keeper_status().trouble, "");
  }
  ASSERT_TRUE(promise(k, ++epoch));
  lose_power(k);
  EXPECT_FALSE(k->keeping->keeper_status().is_damaged);
  EXPECT_TRUE(holding_of(k).is_empty());
}

TEST_P(KeeperTest, ACheckpointThatCouldNotBeSentIsAskedForAgain) {
  pair_up();
  go_on_alone(a, k);
  keep(a);
  EXPECT_FALSE(a->keeping->kept_status().wants_checkpoint);
  k.is_cut_off = true;
  write(a);
  save(a);
  write(a);
  run_for(5ms);
  k.is_cut_off = false;
  ASSERT_TRUE(run_until([&] { return a->keeping->kept_status().wants_checkpoint; }));
  keep(a);
  EXPECT_FALSE(a->keeping->kept_status().wants_checkpoint);
}

TEST_P(KeeperTest, WhatIsDiscardedStaysSoAndWhatIsLaterIsNotDiscarded) {
  const Position anchor = pair_up();
  go_on_alone(a, k);
  const Position last = grow_whole(a);
  a->keeping->stop_keeping();
  k->keeping->discard_held(anchor);
  run_for(10ms);
  ASSERT_EQ(holding_of(k).last(), last);
  k->keeping->discard_held(last);
  run_for(10ms);
  EXPECT_TRUE(holding_of(k).is_empty());
  EXPECT_LE(k.log_disk.used_bytes(), 2 * kBlockBytes);
  lose_power(k);
  EXPECT_TRUE(holding_of(k).is_empty());
  EXPECT_FALSE(k->keeping->keeper_status().is_damaged);
}

TEST_P(KeeperTest, NoPowerCutInASessionABaseOrADiscardCostsTheSeatOrACommit) {
  constexpr int kFatesOfUnsyncedChanges = 4;
  Position confirmed;
  size_t cuts = 0;
  k.promise_disk.before_change = k.log_disk.before_change = [&] {
    for (int fate = 0; fate < kFatesOfUnsyncedChanges && !HasFailure(); ++fate, ++cuts) {
      std::array<MemoryDisk, 2> left{k.promise_disk, k.log_disk};
      for (MemoryDisk& disk : left) {
        disk.before_change = [] {};
        disk.lose_power([&](uint64_t bound) { return random() % bound; });
      }
      Keeper next({.promise_disk = left[0], .log_disk = left[1], .tuning = kTuning});
      next.step(now);
      ASSERT_FALSE(next.status().is_damaged) << next.status().trouble;
      ASSERT_TRUE(next.status().promise);
      ASSERT_GE(next.status().holding.last(), confirmed);
    }
  };
  pair_up();
  for (int round = 0; round < 2; ++round) {
    go_on_alone(a, k);
    for (int count = 0; count < 5; ++count) confirmed = keep(a);
    a->keeping->stop_keeping();
    go_on_alone(a, k);
    confirmed = grow_whole(a);
    for (int count = 0; count < 40; ++count) confirmed = keep(a);
    a->keeping->stop_keeping();
    run_for(10ms);
    confirmed = {};
    k->keeping->discard_held(holding_of(k).last());
    ASSERT_TRUE(run_until([&] { return holding_of(k).is_empty(); }));
  }
  EXPECT_GT(cuts, 500);
}

TEST_P(KeeperTest, APromiseOfAnotherLineageRemovesTheLog) {
  pair_up();
  go_on_alone(a, k);
  keep(a);
  k->keeping->write_promise({{kLineage + 1, 0, 1}, ""});
  write(a);
  save(a);
  run_for(50ms);
  EXPECT_TRUE(holding_of(k).is_empty());
  EXPECT_TRUE(k.log_disk.files.empty());
  EXPECT_EQ(a->keeping->kept_status().state, State::kRefused);
}

TEST_P(KeeperTest, ASeatSaysWhenItHasForgottenSomething) {
  pair_up();
  go_on_alone(a, k);
  for (int count = 0; count < 3; ++count) keep(a);
  a->keeping->stop_keeping();
  for (MemoryDisk* disk : {&k.promise_disk, &k.log_disk}) {
    uint8_t& byte = disk->files.rbegin()->second.bytes.at(40);
    byte ^= 1;
    start(k);
    EXPECT_TRUE(k->keeping->keeper_status().is_open);
    EXPECT_TRUE(k->keeping->keeper_status().is_damaged);
    EXPECT_THAT(k->keeping->keeper_status().trouble, HasSubstr("is damaged"));
    byte ^= 1;
    start(k);
    EXPECT_FALSE(k->keeping->keeper_status().is_damaged);
  }
}

std::filesystem::path sample_of(uint32_t version) {
  return std::filesystem::path(SAMPLES) / (std::to_string(version) + ".keeper");
}

// The loser's store, whose last commit is of a history that ended, and the keeper's two folders.
std::map<std::string, MemoryDisk*> sample_disks(TestSeats& test) {
  return {{"store", &test.seats[0].own_disk},
          {"promise", &test.seats[2].promise_disk},
          {"kept", &test.seats[2].log_disk}};
}

TEST(KeepersSampleTest, OpensASampleOfEachVersion) {
  TestState expected{Buffer(kImageBytes), {{5, {5, 6, 7}}}};
  std::fill_n(&expected.image[checkpoint::kPageBytes], 100, 1);
  expected.image[70] = 3;
  for (uint32_t version = 1; version <= kFormatVersion; ++version) {
    TestSeats test(1, true);
    auto& [a, b, k] = test.seats;
    for (const auto& [folder, disk] : sample_disks(test)) {
      *disk = {};
      for (const auto& path : std::filesystem::directory_iterator(sample_of(version) / folder)) {
        std::ifstream file(path.path(), std::ios::binary);
        disk->create(path.path().filename(), Buffer(std::istreambuf_iterator<char>(file), {}));
      }
    }
    test.start(a);
    test.start(k);
    const KeeperStatus status = k->keeping->keeper_status();
    EXPECT_THAT(status.promise, Optional(Promise{{TestSeats::kLineage, 0, 2}, "promise 2"}));
    ASSERT_EQ(status.holding.anchor(), (Position{0, 1, 1}));
    ASSERT_EQ(status.holding.reach.ends, (std::vector<Position>{{0, 1, 1}, {0, 2, 3}}));
    EXPECT_LT(0, status.holding.reach.first_stamp_ns);
    EXPECT_LT(status.holding.reach.first_stamp_ns, status.holding.last_stamp_ns);
    ASSERT_FALSE(status.holding.is_whole);
    ASSERT_EQ(test.load(a, LoadPlan{Base::kOwnDisk, "", k.address, status.holding}), std::nullopt);
    EXPECT_TRUE(test.state_of(a) == expected);
  }
}

// Run by hand, and only for a version that has not been released.
TEST(KeepersSampleTest, DISABLED_WritesTheSampleOfThisVersion) {
  TestSeats test(1, true);
  auto& [a, b, k] = test.seats;
  test.cleared = Position{};
  a->guest.write(checkpoint::kPageBytes, Buffer(100, 1));
  test.link(a, b);
  b->keeping->pin_anchor(test.checkpoint());
  test.hang_up();
  test.serve_alone(a);
  a->guest.write(900, Buffer{2});
  test.save(a);
  test.promise(k, ++test.epoch);
  test.serve_alone(b);
  b->keeping->start_keeping(k.address, test.term());
  b->guest.write(70, Buffer{3});
  b->rows.push_back({5, 6, 7});
  ASSERT_TRUE(test.await_kept(b, test.save(b).value()));
  remove_all(sample_of(kFormatVersion));
  for (const auto& [folder, disk] : sample_disks(test)) {
    create_directories(sample_of(kFormatVersion) / folder);
    for (const auto& [name, file] : disk->files) {
      EXPECT_TRUE(std::ofstream(sample_of(kFormatVersion) / folder / name, std::ios::binary)
                  << std::string(file.bytes.begin(), file.bytes.end()));
    }
  }
}

// One service's life: the pair parts at any step, either goes on with the keeper, which loses power
// and messages, and then the winner is destroyed or the loser joins again.
class Life : public TestSeats {
 public:
  Life(uint64_t seed, bool stores) : TestSeats(seed, stores), stores_(stores) {}

  void live() {
    write(*primary_, 100);
    for (int round = 0; round < 6 && !testing::Test::HasFailure(); ++round) {
      pair_up();
      part();
      serve_with_keeper();
      if (chance(60)) lose_winner();
    }
  }

 private:
  Holding holding() const { return keeper_->keeping->keeper_status().holding; }

  void pair_up() {
    link(*primary_, *other_, other_has_state_);
    for (uint64_t count = 0, most = 1 + random() % 30; count < most; ++count) {
      write(*primary_);
      if (count > 0) write(*other_, 1);
      const Position commit = checkpoint();
      ASSERT_TRUE(
          run_until([&] { return has_saved(*primary_, commit) && has_saved(*other_, commit); }));
      cleared_ = commit;
      // Either may be the last to hear.
      for (Seat* seat : {primary_, other_}) {
        if (count > 0 && chance(40)) continue;
        (*seat)->keeping->pin_cleared(commit);
        (*seat)->keeping->pin_anchor(commit);
      }
      if (count == 0) (*primary_)->keeping->stop_keeping();
      if (chance(5)) keeper_->keeping->discard_held(commit);
    }
  }

  void part() {
    other_->disk_hangs = chance(30);
    primary_->disk_hangs = chance(30);
    for (Seat* seat : {primary_, other_}) {
      if (stores_) (*seat)->store->insist(!seat->disk_hangs);
    }
    for (uint64_t count = random() % 4; count > 0; --count) {
      write(*primary_);
      write(*other_, 1);
      checkpoint(count > 1 || chance(50));
    }
    write(*primary_);
    write(*other_);
    run_for(random() % 10 * 100us);
    hang_up();
    if (chance(50)) {
      std::swap(primary_, other_);
      serve_alone(*other_);
      for (uint64_t count = random() % 40; count > 0; --count) {
        write(*other_);
        save(*other_);
      }
    }
    for (Seat* seat : {primary_, other_}) {
      seat->disk_hangs = false;
      if (stores_) (*seat)->store->insist(true);
    }
    other_has_state_ = true;
  }

  void serve_with_keeper() {
    Seat& primary = *primary_;
    ASSERT_TRUE(promise(keeper_, ++epoch));
    serve_alone(primary);
    primary->keeping->start_keeping(keeper_.address, term());
    loss_per_mille = chance(50) ? 0 : 20;
    const Position before = cleared_;
    for (uint64_t count = 0, most = random() % 60; count < most || cleared_ == before; ++count) {
      ASSERT_LT(count, 2000);
      if (chance(10)) primary->keeping->grow_tail(chance(50));
      if (chance(3)) primary->keeping->start_keeping(keeper_.address, {kLineage, 0, ++epoch});
      write(primary);
      ASSERT_TRUE(save(primary));
      run_for(random() % 20 * 100us);
      if (chance(5)) lose_power(keeper_);
      const KeptStatus status = primary->keeping->kept_status();
      if (status.kept <= cleared_ || status.kept.epoch != epoch || !has_saved(primary, status.kept))
        continue;
      primary->keeping->pin_cleared(cleared_ = status.kept);
      if (status.is_whole) primary->keeping->pin_anchor(cleared_);
    }
  }

  void lose_winner() {
    destroy(*primary_);
    ASSERT_TRUE(promise(*primary_, epoch));
    std::swap(primary_, other_);
    other_has_state_ = false;
    if (chance(50)) lose_power(keeper_);
    ASSERT_TRUE(promise(keeper_, ++epoch));
    const bool uses_disk = stores_ && chance(60);
    if (uses_disk) lose_power(*primary_);
    if (!stores_ && chance(50)) start_guest(*primary_);
    ASSERT_GE(holding().last(), cleared_);
    ASSERT_EQ(load(*primary_, LoadPlan{uses_disk ? Base::kOwnDisk : Base::kOwnShadow, "",
                                       keeper_.address, holding()}),
              std::nullopt);
    ASSERT_TRUE(state_of(*primary_) == states.at(holding().last()));
    serve_with_keeper();
    if (!stores_ || chance(50)) return;
    // Its own log has gone on from what it loaded.
    (*primary_)->keeping->stop_keeping();
    lose_power(*primary_);
    const Position found = (*primary_)->store->status().found.value().mark.position;
    ASSERT_GE(found, cleared_);
    ASSERT_EQ(load(*primary_, std::nullopt), std::nullopt);
    ASSERT_TRUE(state_of(*primary_) == states.at(found));
    ASSERT_TRUE(promise(keeper_, ++epoch));
  }

  const bool stores_;
  Seat* primary_ = seats.data();
  Seat* other_ = &seats[1];
  Seat& keeper_ = seats[2];
  bool other_has_state_ = false;
  Position cleared_;
};

TEST_P(KeeperTest, TheOtherTwoHaveAllThatWasClearedWheneverTheWinnerIsLost) {
  for (uint64_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Life(seed, GetParam()).live();
  }
}

}  // namespace
}  // namespace abreast::store
