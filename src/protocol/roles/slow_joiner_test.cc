// The primary A, the loser B, and the cold spare C, whose copy only trickles.
#include <gtest/gtest.h>

#include "protocol/flow/joiners_turn.h"
#include "support/scripted_pair.h"

namespace abreast::replica {
namespace {

class SlowJoinerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(pair.run_until_protected());
    pair.ask(pair.connect(), "one");
    pair.machine('B').frozen = true;
    ASSERT_TRUE(pair.run_until([&] { return is_joining('C'); }));
    pair.machine('A').copy_held = true;
  }

  bool is_joining(char name) { return pair.machine(name).status().role == "joining"; }
  // Says whether that machine has come to join.
  bool trickle_until_joining(char name, Duration most) {
    return pair.run_until(
        [&] {
          ++pair.machine('A').resynced;
          return is_joining(name);
        },
        most);
  }

  support::ScriptedPair pair{{.warm_spare = false}, /*has_spare=*/true};
};

TEST_F(SlowJoinerTest, MakesWayForTheLoserOnceThatIsBack) {
  EXPECT_FALSE(trickle_until_joining('B', 3 * JoinersTurn::kLasts));
  ASSERT_TRUE(is_joining('C'));
  pair.machine('B').frozen = false;
  EXPECT_FALSE(trickle_until_joining('B', JoinersTurn::kLasts));
  EXPECT_TRUE(trickle_until_joining('B', JoinersTurn::kStaysAwayFor));
  pair.machine('A').copy_held = false;
  EXPECT_TRUE(pair.run_until_protected());
}

TEST_F(SlowJoinerTest, MakesWayForAnyMachineIfTheGuestOutrunsItButOnlyOnce) {
  pair.restart('B');
  EXPECT_FALSE(trickle_until_joining('B', 2 * JoinersTurn::kLasts));
  pair.machine('A').node().on_image(ImageEvent::kOutrun, 0);
  ASSERT_TRUE(trickle_until_joining('B', JoinersTurn::kLasts + JoinersTurn::kStaysAwayFor));
  pair.run(JoinersTurn::kStaysAwayFor);
  pair.machine('A').node().on_image(ImageEvent::kOutrun, 0);
  EXPECT_FALSE(trickle_until_joining('C', 3 * JoinersTurn::kLasts));
  pair.machine('A').copy_held = false;
  EXPECT_TRUE(pair.run_until_protected());
}

}  // namespace
}  // namespace abreast::replica
