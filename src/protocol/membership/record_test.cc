#include "protocol/membership/record.h"

#include <gmock/gmock.h>

#include "protocol/membership/history.h"
#include "protocol/membership/latest_state.h"
#include "protocol/membership/revival.h"

namespace abreast::replica {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;
using testing::Optional;

const Record kSeated{.lineage = 1,
                     .epoch = 2,
                     .primary = {"a", "a:1", 5},
                     .disks = {{"a", "a:1"}},
                     .seats = {{"a", "a:1", 1}, {"b", "b:1", 2}, {"k", "k:1", 3, true, true}},
                     .revision = 4};

TEST(Record, SeatsSurviveItsText) { EXPECT_EQ(decode_record(encode_record(kSeated)), kSeated); }

TEST(Record, OneOfTheReleaseBeforeSeatsIsRead) {
  const Record record = decode_record(R"({"backup":null,"disks":[{"address":"a:1","machine":"a",
      "since":{"batch":5,"epoch":1,"restoration":0}}],"disks_changed":3,"epoch":2,"lineage":1,
      "primary":{"address":"a:1","incarnation":5,"name":"a"},"reason":"","restoration":0,
      "standby":{"attempt":1,"is_sick":false,"window_ms":900,
                 "member":{"address":"b:1","incarnation":6,"name":"b"}}})")
                            .value();
  EXPECT_TRUE(record.seats.empty());
  EXPECT_THAT(record.holders(), ElementsAre(Key("a"), Key("b")));
  EXPECT_EQ(flaw_of({"a", {0, 2, 9}}, "a", record, {}), std::nullopt);
  EXPECT_THAT(flaw_of({"a", {0, 1, 4}}, "a", record, {}), Optional(HasSubstr("lost checkpoints")));
  EXPECT_THAT(flaw_of({"b", {0, 2, 9}}, "b", record, {}), Optional(HasSubstr("older state")));
  EXPECT_THAT(flaw_of({"b", {0, 2, 9}}, "a", record, {}), Optional(HasSubstr("another machine")));
}

TEST(LatestState, AStateMustReachTheFloorUnlessARevivalHasGivenThatUp) {
  constexpr store::Position kFloor{0, 2, 10};
  EXPECT_THAT(flaw_of({"a", {0, 2, 9}}, "a", kSeated, kFloor), Optional(HasSubstr("put back")));
  EXPECT_EQ(flaw_of({"a", {0, 2, 10}}, "a", kSeated, kFloor), std::nullopt);
  Record revived = kSeated;
  ++revived.restoration;
  EXPECT_EQ(flaw_of({"a", {0, 2, 9}}, "a", revived, kFloor), std::nullopt);
  EXPECT_TRUE(flaw_of({"a", {0, 2, 9}}, "a", revived, {1, 3, 1}));
  revived.reason = kRevivedReason;
  revived.fork.least_commit = kFloor;
  EXPECT_THAT(flaw_of({"a", {0, 2, 9}}, "a", revived, kFloor), Optional(HasSubstr("was revived")));
  EXPECT_EQ(decode_record(encode_record(revived)), revived);
}

Testimony with_state(const std::string& name, const store::Position& position) {
  return {.witness = {name, name + ":1"}, .latest_seen = kSeated, .recoverable = {{position}}};
}

TEST(Revival, ChoosesTheFurthestOfAllThatAnswerAndNamesTheSilent) {  // bug 1201
  Testimony stranger = with_state("d", {0, 9, 9});
  stranger.latest_seen->lineage = 2;
  const Revival revival({kSeated},
                        {with_state("c", {0, 1, 10}), with_state("b", {0, 1, 210}), stranger});
  EXPECT_EQ(revival.furthest()->witness.name, "b");
  EXPECT_THAT(revival.silent(), ElementsAre("a", "k"));
  EXPECT_THAT(revival.revived().holders(), ElementsAre(Key("b"), Key("c")));
  EXPECT_TRUE(revival.revived().is_later_than(kSeated));
}

// The pair has lost power, and the third seat, which kept nothing, stays off.
struct WithoutSilent : testing::Test {
  static Record paired() {
    Record record = kSeated;
    record.backup = Member{"b", "b:1", 6};
    record.disks.push_back({"b", "b:1"});
    record.seats.back().keeps = false;
    return record;
  }
  static Testimony disk(const std::string& name, const store::Position& position) {
    Testimony testimony = with_state(name, position);
    testimony.latest_seen = paired();
    testimony.floor = testimony.last_commit = position;
    return testimony;
  }
  bool is_allowed() const { return Revival({record}, witnesses).lacks_only_bystanders(); }

  Record record = paired();
  std::vector<Testimony> witnesses{disk("a", {0, 2, 10}), disk("b", {0, 2, 9})};
};

TEST_F(WithoutSilent, BothHoldersComeBackAsFromAnyPowerCut) {
  ASSERT_TRUE(is_allowed());
  const Record next = Revival({record}, witnesses).without_silent();
  EXPECT_FALSE(is_revival({"a", {0, 2, 10}}, next));
  EXPECT_THAT(next.holders(), ElementsAre(Key("a"), Key("b")));
}

TEST_F(WithoutSilent, KeepsARevivalThatHasNoCheckpointYet) {
  record.restoration = record.revived_in = 1;
  record.reason = kRestartedReason;
  record = decode_record(encode_record(record)).value();
  EXPECT_TRUE(is_revival({"a", {0, 2, 10}}, record));
  EXPECT_FALSE(is_revival({"a", {1, 3, 1}}, record));
  EXPECT_EQ(Revival({record}, witnesses).without_silent().reason, kRevivedReason);
}

TEST_F(WithoutSilent, IsRefusedIfTheSilentSeatWasKeepingCommits) {
  record.seats.back().keeps = true;
  EXPECT_FALSE(is_allowed());
}

TEST_F(WithoutSilent, OrAReplicaIsSilent) {
  witnesses.front().witness = {"k", "k:1"};
  EXPECT_FALSE(is_allowed());
}

TEST_F(WithoutSilent, OrAnyFloorIsAheadOfTheDisks) {
  witnesses.back().floor = {0, 2, 11};
  EXPECT_FALSE(is_allowed());
}

TEST_F(WithoutSilent, OrOneOfTheTwoDisksIsEmpty) {
  witnesses.back() = {.witness = {"b", "b:1"}, .latest_seen = record};
  EXPECT_FALSE(is_allowed());
}

TEST(Revival, GoesByTheLatestRecordThatAnyMachineKnows) {
  Record earlier = kSeated;
  --earlier.epoch;
  EXPECT_EQ(Revival({earlier}, {with_state("b", {0, 1, 1})}).record(), kSeated);
  EXPECT_EQ(Revival({Record{.lineage = 1}}, {}).record(), std::nullopt);
}

}  // namespace
}  // namespace abreast::replica
