#include "protocol/membership/record_from_disks.h"

#include <gmock/gmock.h>

#include "protocol/membership/history.h"

namespace abreast::replica {
namespace {

using testing::HasSubstr;

Record pair_of(const std::string& primary, const std::string& backup, uint64_t epoch) {
  return {.lineage = 1,
          .epoch = epoch,
          .primary = {primary, primary, 7},
          .backup = Member{backup, backup, 8},
          .disks = {{primary, primary}, {backup, backup}}};
}

Testimony spare(const std::string& name, const std::optional<Record>& kept) {
  return {.witness = {name, name}, .latest_seen = kept};
}

std::string doubt_of(const RecordFromDisks& disks) {
  EXPECT_TRUE(disks.is_needed());
  return disks.doubt().value_or("");
}

class FromDisks : public testing::Test {
 protected:
  const Record first = pair_of("a", "b", 1);
  const Record last = pair_of("a", "c", 2);
};

TEST_F(FromDisks, TheLastRecordIsProvenByAllTheMachinesThatItNames) {
  for (const std::optional<Record>& found : {std::optional(first), std::optional<Record>()}) {
    const RecordFromDisks disks(found, {}, {spare("b", first), spare("a", last), spare("c", last)});
    EXPECT_EQ(doubt_of(disks), "");
    const Record restored = disks.restored();
    EXPECT_TRUE(restored.is_later_than(last));
    EXPECT_EQ(restored.disks, last.disks);
    EXPECT_FALSE(restored.names(last.primary) || restored.backup);
  }
}

TEST_F(FromDisks, NotWhileOneIsSilent) {
  EXPECT_THAT(doubt_of({first, {}, {spare("a", last), spare("b", first)}}),
              HasSubstr("c is silent"));
  EXPECT_THAT(doubt_of({std::nullopt, {}, {spare("b", first)}}), HasSubstr("a is silent"));
}

TEST_F(FromDisks, NorWhileTheSpareIsThatThePairHad) {  // bug 960
  std::vector machines{spare("a", first), spare("b", first)};
  EXPECT_EQ(doubt_of({std::nullopt, {}, machines}), "");
  machines[1].had_spare = true;
  EXPECT_THAT(doubt_of({std::nullopt, {}, machines}), HasSubstr("spare is silent"));
  machines.push_back(spare("c", std::nullopt));
  EXPECT_THAT(doubt_of({std::nullopt, {}, machines}), HasSubstr("spare is silent"));
  machines.back().latest_seen = first;
  EXPECT_EQ(doubt_of({std::nullopt, {}, machines}), "");
}

TEST_F(FromDisks, NorDoesAnEarlierSpareSpeakForThatOne) {  // bug 1170
  std::vector machines{spare("a", first), spare("b", first), spare("d", first)};
  machines[1].had_spare = true;
  machines[1].feeds = Feeds{.warmed = {first.epoch, 2}};
  const auto doubt_with = [&](std::optional<Feeds> feeds) {
    machines[2].feeds = feeds;
    machines[2] = decode_testimony(encode_testimony(machines[2])).value();
    return doubt_of({std::nullopt, {}, machines});
  };
  EXPECT_THAT(doubt_with(Feeds{}), HasSubstr("spare is silent"));
  EXPECT_THAT(doubt_with(Feeds{.taken = {first.epoch, 1}}), HasSubstr("spare is silent"));
  EXPECT_EQ(doubt_with(Feeds{.taken = {first.epoch, 2}}), "");
  EXPECT_EQ(doubt_with(Feeds{.taken = {first.epoch, 3}}), "");
  EXPECT_EQ(doubt_with(std::nullopt), "") << "an earlier release can't tell";
}

TEST_F(FromDisks, NorIfACheckpointShowsThatThereWasALaterRecord) {
  std::vector machines{spare("a", first), spare("b", first)};
  machines[1].checkpoint = {0, first.epoch + 1, 9};
  EXPECT_THAT(doubt_of({std::nullopt, {}, machines}), HasSubstr("b has gone on"));
}

TEST_F(FromDisks, NorIfOneKnowsOnlyWhatTheArbiterHasSinceToldIt) {
  EXPECT_THAT(doubt_of({first, {}, {spare("a", last), spare("c", first)}}),
              HasSubstr("c is silent"));
}

TEST_F(FromDisks, NorIfANoticeTellsOfALaterRecord) {
  EXPECT_NE(doubt_of({std::nullopt, {last}, {spare("a", first), spare("b", first)}}), "");
}

TEST_F(FromDisks, NorIfADiskThatItDoesNotListIsTheFurthest) {
  Record kept = last;
  kept.disks.pop_back();
  std::vector<Testimony> spares{spare("c", kept), spare("a", kept)};
  spares[0].checkpoint = spares[1].checkpoint = {0, 2, 10};
  EXPECT_EQ(doubt_of({std::nullopt, {}, spares}), "");
  spares[0].checkpoint = {0, 2, 11};
  EXPECT_THAT(doubt_of({std::nullopt, {}, spares}), HasSubstr("c has a later checkpoint"));
}

TEST_F(FromDisks, NorBesideAnotherHistory) {
  Record other = first;
  other.lineage = 2;
  EXPECT_THAT(doubt_of({first, {}, {spare("a", last), spare("c", last), spare("b", other)}}),
              HasSubstr("another history"));
}

TEST_F(FromDisks, ARevivalListsOnlyTheDisksThatAreThere) {
  const RecordFromDisks disks(last, {}, {spare("b", last)});
  EXPECT_NE(doubt_of(disks), "");
  EXPECT_EQ(disks.revived().disks, (std::vector<Disk>{{"b", "b"}}));
  EXPECT_EQ(disks.revived().reason, kRevivedReason);
}

TEST_F(FromDisks, AndOfThoseOnlyTheOnesThatMayHaveACheckpoint) {
  std::vector<Testimony> spares{spare("a", last), spare("b", last), spare("c", last)};
  spares[0].cannot_revive = 0;
  spares[1].cannot_revive = last.lineage + 1;
  spares[2].cannot_revive = last.lineage;
  const RecordFromDisks disks(std::nullopt, {}, spares);
  EXPECT_THAT(doubt_of(disks), HasSubstr("a disk that counts"));
  EXPECT_EQ(disks.revived().disks, (std::vector<Disk>{{"b", "b"}}));
}

TEST_F(FromDisks, NothingIsWrittenOverARecordFromWhichADiskCanServe) {
  Testimony ready = spare("a", last);
  ready.stored.emplace();
  EXPECT_FALSE(RecordFromDisks(last, {}, {ready, spare("c", last)}).is_needed());
}

TEST_F(FromDisks, ButOnlyARevivalGoesOnWithoutAMachineThatIsSilent) {
  Testimony ready = spare("a", last);
  ready.stored.emplace();
  EXPECT_EQ(doubt_of({last, {}, {ready}}), "c is silent");
}

}  // namespace
}  // namespace abreast::replica
