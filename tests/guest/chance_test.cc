// What a guest reports of each batch, for the input log.
#include <gtest/gtest.h>

#include "driver.h"

namespace abreast::launch {
namespace {

using wire::Repeats;

GuestProcess::Options drawing(const std::string& action) {
  auto options = options_for({"drawing_server", action});
  options.reports_draws = true;
  return options;
}

Repeats act_once(Driver& driver) {
  driver.skip(2ms);
  driver.run();
  return driver.repeats();
}

Repeats repeats_of(const GuestProcess::Options& options) {
  Driver driver(options);
  driver.run();
  return act_once(driver);
}

TEST(Chance, TwinsDrawForThemselvesAndAReplayDrawsWhatItIsGiven) {
  Driver first(drawing("draw")), twin(drawing("draw")), replay(drawing("draw"));
  for (Driver* each : {&first, &twin, &replay}) each->run();
  EXPECT_EQ(act_once(first), Repeats::kExactly);
  ASSERT_EQ(first.draws().size(), 7);
  act_once(twin);
  EXPECT_NE(twin.log(), first.log());
  for (const uint64_t value : first.draws())
    replay.give({.kind = wire::Order::kDraw, .value = value});
  act_once(replay);
  EXPECT_EQ(replay.log(), first.log());
  for (Driver* each : {&first, &replay}) act_once(*each);
  EXPECT_NE(replay.log(), first.log());
}

TEST(Chance, ABatchThatDependsOnTheMachineNeverRepeats) {
  for (const char* action : {"read", "spin", "flood"})
    EXPECT_EQ(repeats_of(drawing(action)), Repeats::kNever) << action;
}

TEST(Chance, NorDoesOneInWhichThreadsMayRace) {
  auto several = drawing("draw"), shuffled = drawing("draw");
  several.cores = 2;
  shuffled.inject = Inject::kAll;
  EXPECT_EQ(repeats_of(several), Repeats::kNever);
  EXPECT_EQ(repeats_of(shuffled), Repeats::kNever);
}

TEST(Chance, CodeThatHasNotBeenReadMayDrawUnseen) {
  EXPECT_EQ(repeats_of(drawing("map")), Repeats::kAsFarAsSeen);
  EXPECT_EQ(repeats_of(options_for({"drawing_server", "draw"})), Repeats::kAsFarAsSeen);
}

}  // namespace
}  // namespace abreast::launch
