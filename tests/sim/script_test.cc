#include "sim/script.h"

#include <gmock/gmock.h>

#include "sim/run.h"
#include "sim/scenario.h"

namespace abreast::sim {
namespace {

using testing::HasSubstr;

TEST(Script, OverrulesOnlyWhatItNames) {
  Script script("# Why.\n weather = calm\nlength = 1.000001 ms  # exact\nailment = none\n");
  EXPECT_EQ(script.choose("weather", Weather::kOverload), Weather::kCalm);
  EXPECT_EQ(script.choose<Duration>("length", 5s), 1'000'001ns);
  EXPECT_EQ(script.choose("ailment", std::optional(Ailment::kLoss)), std::nullopt);
  EXPECT_EQ(script.choose("clients", 4), 4);
  EXPECT_EQ(script.text(), "weather = calm\nlength = 1.000001 ms\nailment = none\nclients = 4\n");
}

TEST(Script, RefusesWhatItCannotRead) {
  EXPECT_THROW(Script("weather"), std::invalid_argument);
  EXPECT_THROW(Script("seed = many"), std::invalid_argument);
  EXPECT_THROW(Script("weather = fine").choose("weather", Weather::kCalm), std::invalid_argument);
  EXPECT_THROW(Script("length = 3").choose<Duration>("length", 1s), std::invalid_argument);
  EXPECT_THROW(Script("clients = 3 or 4").choose("clients", 1), std::invalid_argument);
  EXPECT_THROW(Script::load("/no/such/script"), std::invalid_argument);
}

TEST(Script, MisspeltNameIsNotIgnored) {
  Coverage coverage;
  EXPECT_THROW(run(1, Script("weather = calm\nmashines = 3"), false, coverage),
               std::invalid_argument);
}

TEST(Script, ItsFaultStrikesWhateverTheSeed) {
  const Script script(R"(
      weather = single faults
      ailment = none
      faults = 1
      between_switchovers = 0 ms
      fault.1.step = none
      fault.1.within = 900 ms
      fault.1.kind = power
      fault.1.victim = primary
      fault.1.length = 2000 ms)");
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Coverage coverage;
    EXPECT_THAT(run(seed, script, false, coverage).script, HasSubstr("fault.1.victim = primary"));
    EXPECT_EQ(coverage.faults_by_step["at random"]["power"], 1) << seed;
  }
}

}  // namespace
}  // namespace abreast::sim
