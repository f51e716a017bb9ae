// What a replica tells its operator must be so.
#include <gmock/gmock.h>

#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using testing::HasSubstr;
using testing::Not;

struct StatusTest : support::PairFixture {
  explicit StatusTest(Settings settings = {}) : PairFixture(std::move(settings)) {}

  // B is then a spare, and its place is taken. Only the test writes the record.
  void replace_backup() {
    Record record = pair.arbiter.record();
    ++record.epoch;
    record.backup->name = "D";
    pair.kill('A');
    pair.arbiter.write(record);
    ASSERT_TRUE(pair.run_until([&] { return b().status().role == "spare"; }));
  }
};

TEST(Status, OnlyAClockThatDiffersIsSaidTo) {
  support::ScriptedPair pair({.peer_timeout = 600ms});
  support::ScriptedEnvironment& joiner = pair.machine('B');
  ASSERT_TRUE(pair.run_until([&] { return joiner.status().role == "joining"; }));
  joiner.frozen = true;
  pair.run(400ms);
  joiner.frozen = false;
  ASSERT_TRUE(pair.run_until_protected());
  pair.run(3s);
  EXPECT_THAT(joiner.logged, Not(HasSubstr("clock")));

  joiner.wall.lead += 5s;
  pair.run(3s);
  EXPECT_THAT(joiner.logged, HasSubstr("clock is 5.0 s ahead of the primary's"));
  joiner.wall.lead -= 5s;
  pair.run(3s);
  EXPECT_THAT(joiner.logged, HasSubstr("clock agrees"));
}

TEST_F(StatusTest, TheArbitersOwnErrorIsShownWhileItLasts) {
  b().arbiter_cut = true;
  pair.run(2s);
  EXPECT_THAT(b().node().arbiter_trouble(), HasSubstr("no route"));
  EXPECT_THAT(b().logged, HasSubstr("no route"));
  b().arbiter_cut = false;
  ASSERT_TRUE(pair.run_until_protected());
  EXPECT_EQ(b().node().arbiter_trouble(), "");
}

TEST(Status, AnArbiterThatHasNeverTakenAWriteCountsAsSilent) {
  support::ScriptedPair pair;
  support::ScriptedEnvironment& first = pair.machine('A');
  ASSERT_TRUE(pair.run_until([&] { return first.status().role != "spare"; }));
  first.arbiter_cut = true;
  pair.run(11s);
  EXPECT_GT(first.status().arbiter_silent_for, 10s);
}

TEST_F(StatusTest, ASpareSpeaksOfDiscardingOnlyOnceNobodyWritesTheRecord) {
  replace_backup();
  for (int touch = 0; touch < 20; ++touch) {
    pair.arbiter.write(pair.arbiter.record());
    pair.run(250ms);
  }
  EXPECT_THAT(b().logged, Not(HasSubstr("--discard-state")));
  pair.run(3s);
  EXPECT_THAT(b().status().note, HasSubstr("--discard-state"));
}

struct ColdSpare : StatusTest {
  ColdSpare() : StatusTest({.warm_spare = false}) {}
};

TEST_F(ColdSpare, KeepsItsShadowOnlyWhileItsPlaceIsOpen) {
  b().node().on_guest_record({});
  pair.run(50ms);
  ASSERT_TRUE(pair.run_until_protected());
  EXPECT_EQ(b().shadows_discarded, 0);
  replace_backup();
  pair.run(1s);
  EXPECT_EQ(b().shadows_discarded, 1);
}

}  // namespace
}  // namespace abreast::replica
