#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using HistoryTest = support::PairFixture;

std::string story(const History& history) {
  std::string text;
  for (const Event& event : history) {
    text += event.kind + std::to_string(event.epoch) + event.primary + event.backup + " ";
  }
  return text;
}

TEST_F(HistoryTest, OutlivesBothOfTheProcessesThatSawItBegin) {
  for (char victim : {'A', 'B', 'B'}) {
    pair.kill(victim);
    pair.run(300ms);
    pair.restart(victim);
    ASSERT_TRUE(pair.run_until_protected());
  }
  EXPECT_EQ(story(b().node().history()),
            "started1A protected1AB failover2B protected2BA failover3A protected3AB alone4A "
            "protected4AB ");
  EXPECT_EQ(a().node().history(), b().node().history());
  EXPECT_EQ(b().node().history()[2].reason, "the primary was silent");
}

TEST(History, KeepsOnlyTheLatest) {
  History history;
  for (uint64_t epoch = 1; epoch <= 2 * kMaxEvents; ++epoch)
    note_record(history, {.epoch = epoch}, 0);
  EXPECT_EQ(history.size(), kMaxEvents);
  EXPECT_EQ(history.back().epoch, 2 * kMaxEvents);
}

TEST(History, MakesNoFailoverOfChangesThatItMissed) {
  History history;
  note_record(history, {.epoch = 1, .primary = {"A"}, .backup = Member{"B"}}, 0);
  note_record(history, {.epoch = 4, .primary = {"C"}, .reason = "the backup was asked to stop"}, 0);
  EXPECT_EQ(story(history), "started1AB missed4C ");
}

TEST_F(HistoryTest, MiscompareSaysWhereAndWhy) {
  send("xy?");
  ASSERT_TRUE(receives_within("xyA", 50ms));
  ASSERT_EQ(a().node().miscompares().size(), 1U);
  const Miscompare& found = a().node().miscompares().front();
  EXPECT_EQ(found.position, client->received.size() - 1);
  EXPECT_EQ(found.cause, lockstep::Cause::kBytes);
  EXPECT_NE(found.tuple.client_port, 0);
}

}  // namespace
}  // namespace abreast::replica
