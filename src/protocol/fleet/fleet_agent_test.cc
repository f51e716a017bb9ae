#include "protocol/fleet/fleet_agent.h"

#include <gmock/gmock.h>

namespace abreast::fleet {
namespace {

using Role = Report::Role;

// One agent, a registry whose changes apply at once, and a lone primary that offers "pay"'s place.
class FleetAgentTest : public testing::Test {
 protected:
  void run(Duration duration) {
    for (Time end = now + duration; now < end; now += 50ms) step();
  }
  // How long it took, or the limit.
  Duration run_until_order(const Order& wanted, Duration limit = 20s) {
    Time start = now;
    for (step(); order != wanted && now < start + limit; step()) now += 50ms;
    return now - start;
  }
  void step() {
    if (offered_epoch != 0) {
      registry[offer_key("pay")] = encode_notice({"p", offering_host, 1, offered_epoch, ++beat});
    }
    if (other_is_offered)
      registry[offer_key("other")] = encode_notice({"q", offering_host, 3, 1, ++beat});
    if (rival_lives) registry[claim_key("pay")] = encode_notice({"rival", "r", 2, 1, ++beat});
    sight.registry = arbiter_is_up ? std::optional(registry) : std::nullopt;
    Plan plan = agent.step(now, sight);
    sight.replica_failed = false;
    order = plan.order;
    replica_is_idle = plan.replica_is_idle;
    doubts_join = plan.doubts_join;
    for (const Change& change : plan.changes) {
      if (change.to) registry[change.key] = *change.to;
      if (!change.to) registry.erase(change.key);
    }
  }
  void become(Role role) { sight.replica = {"pay", role, offered_epoch}; }

  const Order claimed{"pay", 1};
  FleetAgent agent{{"s", "here"}, 99};
  Sight sight{.services = {"pay", "other"}};
  VacancyRegistry registry;
  Order order;
  bool replica_is_idle = false;
  bool doubts_join = false;
  Time now{1h};
  uint64_t offered_epoch = 1;
  std::string offering_host = "there";
  uint64_t beat = 0;
  bool other_is_offered = false;
  bool rival_lives = false;
  bool arbiter_is_up = true;
};

TEST_F(FleetAgentTest, ASpareThatIsCalledToReviveAServiceStaysWithItAndTakesNoPlace) {
  sight.to_revive = "other";
  step();
  sight.replica = {"other", Role::kSpare};
  run(60s);
  EXPECT_EQ(order, Order{"other"});
  sight.to_revive.reset();
  EXPECT_LT(run_until_order(claimed), 1s);
}

TEST_F(FleetAgentTest, ASpareThatItsServiceNeedsStaysAndTakesOnlyThatOnesPlace) {
  sight.replica = {.service = "other", .role = Role::kSpare, .is_needed = true};
  run(60s);
  EXPECT_EQ(order, Order{"other"});
  other_is_offered = true;
  EXPECT_LT(run_until_order({"other", 1}), 1s);
}

auto about(Duration duration) {
  return testing::AllOf(testing::Ge(duration), testing::Le(duration + 200ms));
}

TEST_F(FleetAgentTest, ClaimsAfterTheGraceAndTidiesUpOnceEnrolled) {
  EXPECT_THAT(run_until_order(claimed), about(500ms));
  become(Role::kJoining);
  run(1min);
  EXPECT_EQ(order, claimed);
  become(Role::kMember);
  run(200ms);
  EXPECT_TRUE(registry.contains(claim_key("pay"))) << "the offer still stands";
  offered_epoch = 0;
  registry.erase(offer_key("pay"));
  run(200ms);
  EXPECT_FALSE(registry.contains(claim_key("pay")));
  EXPECT_FALSE(agent.wants_registry(sight.replica));
}

TEST_F(FleetAgentTest, TakesOverAClaimOnlyOnceItStopsChanging) {
  rival_lives = true;
  EXPECT_EQ(run_until_order(claimed), 20s);
  rival_lives = false;
  EXPECT_THAT(run_until_order(claimed), about(2s));
}

TEST_F(FleetAgentTest, AnOutageOfTheArbiterAgesNoClaim) {
  rival_lives = true;
  run(1s);
  rival_lives = arbiter_is_up = false;
  run(1min);
  arbiter_is_up = true;
  EXPECT_GT(run_until_order(claimed), 1500ms);
}

TEST_F(FleetAgentTest, YieldsAClaimThatWasTakenOver) {
  run_until_order(claimed);
  become(Role::kSpare);
  rival_lives = true;
  step();
  EXPECT_EQ(order.join_epoch, 0);
}

TEST_F(FleetAgentTest, PassesOverItsOwnHostUnknownServicesAndDeadPrimaries) {
  offering_host = "here";
  EXPECT_EQ(run_until_order(claimed), 20s);
  offering_host = "there";
  sight.services = {"other"};
  EXPECT_EQ(run_until_order(claimed), 20s);
  offered_epoch = 0;
  run(3s);
  sight.services = {"pay"};
  EXPECT_EQ(run_until_order(claimed), 20s);
}

TEST_F(FleetAgentTest, LeavesAPlaceThatItFailedAtToOthersForLongerEachTime) {
  run_until_order(claimed);
  for (Duration wait : {1500ms, 2500ms, 4500ms, 8500ms, 8500ms}) {
    sight.replica_failed = true;
    step();
    EXPECT_FALSE(registry.contains(claim_key("pay")));
    EXPECT_THAT(run_until_order(claimed), about(wait));
  }
}

TEST_F(FleetAgentTest, AndForFarLongerIfEachTryIsAJoinThatCostsItsCopies) {
  sight.has_copies = true;
  for (int wait_s : {1, 2, 4, 8, 16, 32, 64, 128, 256, 256}) {
    run_until_order(claimed);
    become(Role::kJoining);
    step();
    sight.replica.reset();
    sight.replica_failed = true;
    step();
    EXPECT_THAT(run_until_order(claimed, 10min), about(wait_s * 1s + 500ms));
  }
}

TEST_F(FleetAgentTest, DoubtsAJoinOnlyAtAPlaceThatItHasFailedAt) {
  for (const bool has_failed : {false, true, true}) {
    run_until_order(claimed);
    become(Role::kJoining);
    step();
    EXPECT_EQ(doubts_join, has_failed);
    sight.replica.reset();
    sight.replica_failed = true;
    step();
  }
  run_until_order(claimed);
  become(Role::kMember);
  step();
  EXPECT_FALSE(doubts_join);
}

TEST_F(FleetAgentTest, ClaimThatHasYetToJoinMakesWayForAPairThatCountsOnItsCopy) {
  sight.warm = {"other"};
  run_until_order(claimed);
  become(Role::kSpare);
  other_is_offered = true;
  EXPECT_LE(run_until_order({"other", 1}), 100ms);
  EXPECT_FALSE(registry.contains(claim_key("pay")));
}

TEST_F(FleetAgentTest, ButNotIfItIsWarmTooUntilItHasFailedThere) {
  sight.warm = {"pay", "other"};
  run_until_order(claimed);
  sight.warm = {"other"};
  become(Role::kSpare);
  other_is_offered = true;
  EXPECT_THAT(run_until_order({"other", 1}), about(4s));
}

TEST_F(FleetAgentTest, CopiesAreBegunBesideAReplicaOnlyOnceItIsGettingNowhere) {
  run_until_order(claimed);
  become(Role::kSpare);
  run(1s);
  EXPECT_FALSE(replica_is_idle);
  run(2s);
  EXPECT_TRUE(replica_is_idle);
  become(Role::kJoining);
  step();
  EXPECT_FALSE(replica_is_idle);
}

TEST_F(FleetAgentTest, GivesUpIfItsReplicaNeverGetsToJoinButKeepsTheImage) {
  run_until_order(claimed);
  become(Role::kSpare);
  EXPECT_THAT(run_until_order({"pay"}), about(4s));
  EXPECT_FALSE(registry.contains(claim_key("pay")));
}

TEST_F(FleetAgentTest, DroppedBackupGoesFirstUnlessItKeepsBeingDropped) {
  for (Duration wait : {0ms, 1500ms}) {
    become(Role::kMember);
    run(1s);
    ++offered_epoch;
    become(Role::kSpare);
    EXPECT_THAT(run_until_order({"pay", offered_epoch}), about(wait));
  }
}

TEST_F(FleetAgentTest, OrUnlessThePrimaryWaitsForAWarmSpare) {
  become(Role::kMember);
  run(1s);
  sight.replica = {"pay", Role::kSpare, ++offered_epoch, false, /*has_standby=*/true};
  EXPECT_THAT(run_until_order({"pay", offered_epoch}), about(400ms));
}

// The spare has claimed, could not reach the primary, and has had the standby take over.
class SecondPlaceTest : public FleetAgentTest {
 protected:
  Duration wait_for_second_claim(bool is_warm) {
    if (is_warm) sight.warm = {"pay"};
    run_until_order({"pay", ++offered_epoch});
    sight.warm.clear();
    sight.replica = {"pay", Role::kSpare, offered_epoch, false, /*has_standby=*/true};
    run(200ms);
    sight.replica->epoch = ++offered_epoch;
    return run_until_order({"pay", offered_epoch});
  }
  void be_dropped_twice_and_return_to_the_pool() {
    for (Role role : {Role::kMember, Role::kSpare, Role::kMember, Role::kSpare}) {
      become(role);
      step();
    }
    sight.replica.reset();
  }
};

TEST_F(SecondPlaceTest, WarmSpareClaimsAtOnce) { EXPECT_LE(wait_for_second_claim(true), 100ms); }

TEST_F(SecondPlaceTest, ColdSpareLetsAWarmOneGoFirst) {
  EXPECT_THAT(wait_for_second_claim(false), about(400ms));
}

TEST_F(SecondPlaceTest, DropsOfAnEarlierReplicaDoNotCountAgainstAWarmSpare) {
  be_dropped_twice_and_return_to_the_pool();
  EXPECT_LE(wait_for_second_claim(true), 100ms);
}

TEST_F(SecondPlaceTest, NorAgainstAColdOne) {
  be_dropped_twice_and_return_to_the_pool();
  EXPECT_THAT(wait_for_second_claim(false), about(400ms));
}

TEST_F(FleetAgentTest, DroppedBackupWhosePlaceIsFilledReturnsToThePool) {
  offered_epoch = 0;
  become(Role::kMember);
  step();
  become(Role::kSpare);
  EXPECT_THAT(run_until_order({}), about(1950ms));
}

TEST_F(FleetAgentTest, LonePrimaryOffersItsPlaceUntilItIsFilled) {
  offered_epoch = 0;
  sight.replica = {"pay", Role::kMember, 7, true};
  step();
  std::string first = registry.at(offer_key("pay"));
  EXPECT_EQ(decode_notice(first).value_or(Notice{}).epoch, 7);
  run(500ms);
  EXPECT_NE(registry.at(offer_key("pay")), first);
  sight.replica = {"pay", Role::kMember, 7, false};
  step();
  EXPECT_TRUE(registry.empty());
}

TEST_F(FleetAgentTest, StartsItsOwnServiceFirstButIsNotHeldByAStalePermit) {
  sight.permit = "other";
  step();
  EXPECT_EQ(order, Order{"other"});
  sight.replica = {"other", Role::kSpare};
  EXPECT_THAT(run_until_order(claimed), about(4s));
}

}  // namespace
}  // namespace abreast::fleet
