// A primary without a backup that can't answer makes way for a machine that can.
#include <gmock/gmock.h>

#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

// A has put B out. The keeper gets no commit, since a scripted machine can't load one.
class LonePrimary : public support::PairFixture {
 protected:
  LonePrimary() : PairFixture({.probed_gateway = support::kClientAddress}) {}

  void SetUp() override {
    a().probes_lost_percent = b().probes_lost_percent = 0;
    PairFixture::SetUp();
    pair.run(1s);
    a().tail_held = b().frozen = true;
    ASSERT_TRUE(pair.run_until([&] { return !record().backup; }));
  }
  void wake_loser_beyond_a_dead_link() {
    b().frozen = false;
    for (auto* each : {&a(), &b()}) each->control_held = each->stream_held = true;
    pair.run(5s);
    ASSERT_EQ(record().primary.name, "A");
  }
  void lose_clients() {
    a().frames_lost = true;
    a().probes_lost_percent = 100;
  }
  Record record() const { return pair.arbiter.record(); }
};

TEST_F(LonePrimary, MakesWayOnceItHasLostTheArbiter) {
  wake_loser_beyond_a_dead_link();
  a().arbiter_cut = true;
  ASSERT_TRUE(serves_within('B', 2s));
  EXPECT_EQ(a().keeper_address, "");
  EXPECT_EQ(ask("two"), "two");
}

TEST_F(LonePrimary, EvenForAJoinerThatItCannotEnrol) {
  b().frozen = false;
  b().image_held = true;
  ASSERT_TRUE(pair.run_until([&] { return b().status().role == "joining"; }));
  a().arbiter_cut = true;
  b().image_held = false;
  ASSERT_TRUE(serves_within('B', 3s));
  EXPECT_EQ(ask("two"), "two");
}

TEST_F(LonePrimary, MakesWayOnceItHasLostTheClients) {
  wake_loser_beyond_a_dead_link();
  lose_clients();
  ASSERT_TRUE(serves_within('B', 2s));
  EXPECT_EQ(ask("two"), "two");
}

TEST_F(LonePrimary, ServesAgainIfTheArbiterIsBackBeforeAnyOtherMachine) {
  a().tail_held = false;
  a().arbiter_cut = true;
  pair.run(10s);
  EXPECT_THAT(a().status().note, testing::HasSubstr("etcd does not answer"));
  a().arbiter_cut = false;
  ASSERT_TRUE(serves_within('A', 300ms));
  EXPECT_EQ(ask("two"), "two");
}

TEST_F(LonePrimary, OrTheGateway) {
  a().tail_held = false;
  lose_clients();
  pair.run(10s);
  EXPECT_THAT(a().status().note, testing::HasSubstr("nor any client can be heard"));
  a().frames_lost = false;
  a().probes_lost_percent = 0;
  ASSERT_TRUE(serves_within('A', 300ms));
  EXPECT_EQ(ask("two"), "two");
}

TEST_F(LonePrimary, OrAClientThatNeedsNoGateway) {
  a().tail_held = false;
  a().probes_lost_percent = 100;
  pair.run(10s);
  send("two");
  EXPECT_TRUE(receives_within("two", 200ms));
}

}  // namespace
}  // namespace abreast::replica
