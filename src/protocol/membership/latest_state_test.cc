#include "protocol/membership/latest_state.h"

#include <gmock/gmock.h>

#include "protocol/membership/history.h"

namespace abreast::replica {
namespace {

using testing::HasSubstr;

class LatestStateTest : public testing::Test {
 protected:
  std::string flaw_of(const StoredState& state, const std::string& notice) const {
    LatestState latest(record_, "a");
    latest.read_notice(notice);
    return latest.flaw_of(state).value_or("");
  }

  Record record_{.lineage = 1, .epoch = 2, .disks = {{"a", "a", {0, 1, 5}}}};
  const std::string notice_ = encode_saved_notice({"a", 1, {0, 2, 10}, 20});
};

TEST_F(LatestStateTest, ADiskMustReachAsFarAsItsMachineSaidByCheckpointOrByLog) {
  EXPECT_THAT(flaw_of({"a", {0, 2, 9}, 20}, notice_), HasSubstr("lost checkpoints"));
  EXPECT_THAT(flaw_of({"a", {0, 2, 10}, 19}, notice_), HasSubstr("input log"));
  EXPECT_THAT(flaw_of({"a", {0, 2, 10}}, notice_), HasSubstr("input log"));
  EXPECT_EQ(flaw_of({"a", {0, 2, 10}, 20}, notice_), "");
  EXPECT_EQ(flaw_of({"a", {0, 2, 20}}, notice_), "");
}

TEST_F(LatestStateTest, TheNoticeOfAnEarlierReleaseIsHeeded) {
  const char* notice =
      R"({"machine":"a","lineage":1,"position":{"restoration":0,"epoch":2,"batch":10}})";
  EXPECT_THAT(flaw_of({"a", {0, 2, 9}}, notice), HasSubstr("lost checkpoints"));
  EXPECT_EQ(flaw_of({"a", {0, 2, 10}}, notice), "");
}

TEST_F(LatestStateTest, OnlyARevivalTakesAnotherMachinesDisk) {
  EXPECT_THAT(flaw_of({"b", {0, 2, 20}}, notice_), HasSubstr("another machine's"));
  ++record_.restoration;
  record_.reason = kRevivedReason;
  EXPECT_EQ(flaw_of({"b", {0, 2, 9}}, notice_), "");
}

TEST_F(LatestStateTest, AnyMachineWhoseDiskIsAheadShowsThatTheArbiterIsBehind) {
  LatestState latest(record_, "a");
  latest.hear({.witness = {"c"}, .latest_seen = record_});
  EXPECT_FALSE(latest.arbiter_is_behind());
  latest.hear({.witness = {"c"}, .latest_seen = record_, .disk_is_ahead = true});
  EXPECT_TRUE(latest.arbiter_is_behind());
}

}  // namespace
}  // namespace abreast::replica
