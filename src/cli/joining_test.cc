#include "cli/joining.h"

#include <gmock/gmock.h>

namespace abreast::cli {
namespace {

using testing::HasSubstr;

// What 0.4.0 on the machine a makes of a replica's testimony, as that crosses the link.
std::string verdict_on(const std::optional<replica::Versions>& versions, const char* name = "b",
                       bool stores = true, bool has_keeper = false, bool in_fleet = false) {
  const Installed installed{
      "a", {"0.4.0", {40, 41}, 2}, {"of 0.3", "of 0.4"}, stores, has_keeper, in_fleet};
  const replica::Member member{name, "192.0.2.1:7400", 1};
  const std::string text = encode_testimony(replica::Testimony{
      .witness = member, .record = replica::Record{.primary = member}, .versions = versions});
  return obstacle_to_upgrade(installed, replica::decode_testimony(text).value()).value_or("");
}

TEST(Joining, ThePreviousReleaseAndTheNextAreJoined) {
  EXPECT_EQ(verdict_on({{"0.3.0", {39, 40}, 1, "of 0.3"}}, "a"), "");
  EXPECT_EQ(verdict_on({{"0.5.0", {41, 42}, 3, "of 0.4"}}), "");
}

TEST(Joining, NoReleaseMayBeSkipped) {
  EXPECT_THAT(verdict_on({{"0.2.0", {39, 39}, 1, "of 0.2"}}), HasSubstr("in between"));
  EXPECT_THAT(verdict_on({{"0.6.0", {42, 43}, 2, "of 0.4"}}), HasSubstr("Install that one"));
}

TEST(Joining, AServiceOfTheFirstReleaseHasToBeStopped) {  // bug 1130
  for (const std::string& verdict :
       {verdict_on({{"0.1.0", {27, 27}, 1, "of 0.1"}}), verdict_on(std::nullopt)}) {
    EXPECT_THAT(verdict, HasSubstr("runs 0.1.0"));
    EXPECT_THAT(verdict, HasSubstr("`abreast stop`"));
    EXPECT_THAT(verdict, testing::Not(HasSubstr("in between")));
  }
}

TEST(Joining, AServiceFromBeforeSeatsIsToldWhichStepComesNext) {
  const replica::Versions old{"0.2.0", {28, 28}, 1, "of 0.3"};
  EXPECT_THAT(verdict_on(old, "b", false), HasSubstr("first turn storage on"));
  EXPECT_THAT(verdict_on(old, "b", true), HasSubstr("add a keeper. Then run `abreast stop`"));
  EXPECT_THAT(verdict_on(old, "b", true, true), HasSubstr("no seats. Run `abreast stop`"));
  EXPECT_THAT(verdict_on(old, "b", false, false, true), HasSubstr("Give each service a keeper"));
  EXPECT_THAT(verdict_on(old, "b", false, true, true), HasSubstr("no seats. Restart each machine"));
}

TEST(Joining, ARuntimeThatIsTwoReleasesOldNeedsADeployFirst) {
  EXPECT_THAT(verdict_on({{"0.3.0", {39, 40}, 1, "of 0.2"}}), HasSubstr("`abreast deploy`"));
}

TEST(Joining, ThereIsNoWayBackFromALaterFormatOfThisMachinesStore) {
  EXPECT_THAT(verdict_on({{"0.5.0", {41, 42}, 3, "of 0.4"}}, "a"), HasSubstr("later format"));
}

}  // namespace
}  // namespace abreast::cli
