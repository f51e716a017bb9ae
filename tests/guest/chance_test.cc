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

// `other` has none of the settings of `first`, and is given its state.
class OtherSurroundings : public testing::Test {
 protected:
  static GuestProcess::Options allowed_to_dial() {
    auto options = drawing("dial");
    options.destinations = {wire::Destination::parse("198.19.0.1:8583").value()};
    options.mtu_bytes = 1000;
    return options;
  }

  // The first number and the MSS of each SYN.
  static std::vector<std::pair<uint32_t, uint16_t>> dial(Driver& driver) {
    driver.skip(2ms);
    std::vector<std::pair<uint32_t, uint16_t>> syns;
    for (const Sent& sent : driver.run().packets)
      syns.emplace_back(sent.segment.sequence.value, sent.segment.options.mss);
    return syns;
  }

  std::unique_ptr<Driver> copy_to(const GuestProcess::Options& options) {
    auto other = std::make_unique<Driver>(options);
    for (Driver* each : {&first_, other.get()}) each->run(wire::Batch::kCut);
    other->overwrite_with(first_);
    return other;
  }

  Driver first_{allowed_to_dial()};
};

TEST_F(OtherSurroundings, AReplayGoesByThoseOfItsCheckpoint) {  // bugs 1203 and 1204
  const auto replay = copy_to(drawing("dial"));
  const auto logged = dial(first_);
  ASSERT_EQ(logged.size(), 1);
  EXPECT_EQ(first_.repeats(), Repeats::kExactly);
  replay->give({.kind = wire::Order::kReplay});
  EXPECT_EQ(dial(*replay), logged);
  EXPECT_EQ(replay->log(), "EINPROGRESS ");
}

TEST_F(OtherSurroundings, AnyOtherBatchTakesTheMachinesAndIsNotLogged) {
  const auto other = copy_to(drawing("dial"));
  EXPECT_TRUE(dial(*other).empty());
  EXPECT_NE(other->log().find("ENETUNREACH"), std::string::npos);
  EXPECT_EQ(other->repeats(), Repeats::kNever);
  EXPECT_EQ(act_once(*other), Repeats::kExactly);
}

TEST_F(OtherSurroundings, ATwinStillInjectsForItself) {
  const auto twin = copy_to(allowed_to_dial());
  EXPECT_NE(dial(*twin), dial(first_));
}

TEST(Chance, AReplayOnASlowerProcessorIsNotPreempted) {
  Driver live(drawing("compute")), replay(drawing("compute"));
  for (Driver* each : {&live, &replay}) each->run();
  replay.give({.kind = wire::Order::kReplay});
  for (Driver* each : {&live, &replay}) act_once(*each);
  EXPECT_EQ(live.runaway_threads(), 1);
  EXPECT_EQ(replay.runaway_threads(), 0);
  EXPECT_EQ(replay.draws().size(), 7);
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
