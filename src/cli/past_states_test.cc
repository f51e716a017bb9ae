#include "cli/past_states.h"

#include <gmock/gmock.h>

#include "base/time.h"
#include "io/disk/folder.h"
#include "io/disk/point.h"
#include "protocol/store/writer.h"

namespace abreast::cli {
namespace {

namespace fs = std::filesystem;

constexpr store::Key kKey{1, 2, 3};
constexpr uint64_t kLineage = 7;
constexpr Duration kMidnight = 1'700'006'400s;  // of 2023-11-15

Duration parsed(const std::string& text) {
  return Duration(parse_time(text, (kMidnight + 24h).count())) - kMidnight;
}

TEST(TimeToRewindTo, IsADateOrSoLongAgo) {
  EXPECT_EQ(parsed("2023-11-15T01:02:03.004Z"), 1h + 2min + 3s + 5ms - 1ns);
  EXPECT_EQ(parsed("2023-11-15 01:02 UTC"), 1h + 2min + 1ms - 1ns);
  EXPECT_EQ(parsed("10 minutes ago"), 24h - 10min);
  EXPECT_EQ(parsed("90s ago"), 24h - 90s);
  for (const char* text : {"", "10", "yesterday", "2023-02-30 01:02Z", "2023-11-15 25:00Z",
                           "2023-11-17 00:00Z", "../points"}) {
    EXPECT_THROW(parsed(text), Error) << text;
  }
}

// A commit in each of the first 30 seconds, with a point at 5, and compactions after 10 and 20.
class PastStates : public testing::Test {
 protected:
  PastStates() {
    disk::Folder folder(path_);
    const store::Described described{.description = "the service"};
    store::Writer writer(folder, kKey, described, kLineage, {}, 16 << 10);
    for (uint64_t second = 1; second <= 30; ++second) {
      if (second % 10 == 1) {
        writer.begin_base(second > 1);
        writer.end_base();
      }
      const store::Mark mark{{0, 1, second}, 0, Duration(kMidnight + second * 1s).count()};
      Buffer entries;
      writer.commit(entries, mark);
      writer.sync();
      if (second != 5) continue;
      points_.link({kLineage, mark});
      points_.publish({kLineage, mark});
    }
  }
  ~PastStates() override { fs::remove_all(path_); }

  uint64_t found(const std::string& seconds, const store::Key& key = kKey) const {
    return find_past_state(path_, key, "2023-11-15T00:00:" + seconds + "Z")
        .survey.found.mark.position.batch;
  }

  const fs::path path_ = fs::temp_directory_path() / ("abreast-past-" + std::to_string(getpid()));
  const disk::PointsFolder points_{path_};
};

TEST_F(PastStates, AreTheLatestThatAreWholeAndNoLater) {
  EXPECT_EQ(found("05.000"), 5U);
  EXPECT_EQ(found("03.500"), 3U);
  EXPECT_EQ(found("21.000"), 21U);
  EXPECT_EQ(found("27.999"), 27U);
  EXPECT_EQ(found("32.000"), 30U);
  EXPECT_THROW(found("00.999"), Error);
}

TEST_F(PastStates, AreNotTakenForAMuchLaterTime) {
  EXPECT_THROW(found("19.000"), Error);
  EXPECT_THAT([&] { found("59.000"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("--to 2023-11-15T00:00:30.000Z")));
}

TEST_F(PastStates, NeedTheKeyAndEverySegment) {
  EXPECT_THROW(found("05.000", {9}), Error);
  EXPECT_THROW(found("27.000", {9}), Error);
  fs::remove(points_.folder_of(points_.list().at(0)) / store::SegmentName{kLineage, 1}.text());
  EXPECT_THROW(found("05.000"), Error);
}

}  // namespace
}  // namespace abreast::cli
