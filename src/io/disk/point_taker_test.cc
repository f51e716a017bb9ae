#include "io/disk/point_taker.h"

#include <gmock/gmock.h>

#include <fstream>

#include "io/disk/folder.h"
#include "protocol/store/segment.h"

namespace abreast::disk {
namespace {

namespace fs = std::filesystem;
using Kind = store::SavedState::Kind;
using testing::ElementsAre;

constexpr uint64_t kLineage = 7;
constexpr size_t kFileBytes = 2 << 20;  // enough for a blank

bool comes_true(const std::function<bool()>& condition) {
  for (const Time end = Clock::now() + 60s; !condition(); std::this_thread::sleep_for(1ms)) {
    if (Clock::now() > end) return false;
  }
  return true;
}

// As a base, it is removed only once the threads that work in it have ended.
class InAPointsFolder : public testing::Test {
 protected:
  ~InAPointsFolder() override { fs::remove_all(path_); }

  const fs::path path_ = fs::temp_directory_path() / ("abreast-points-" + std::to_string(getpid()));
};

class PointTakerTest : public InAPointsFolder {
 protected:
  void start(PointRules rules = {.every = 1h, .greatest_age = 1h}) {
    taker_.emplace(path_, rules);
    folder_.before_removal = [this] { taker_->await_links(); };
  }
  static std::string name_of(uint8_t number) { return store::SegmentName{kLineage, number}.text(); }
  // Each state is one segment, which is full of its number, and was taken in that second.
  void replace_state(uint8_t number, Kind kind) {
    folder_.create(name_of(number), Buffer(kFileBytes, number));
    folder_.remove(name_of(number - 1));
    taker_->note({kind, kLineage, {{0, 1, number}, 0, Duration(number * 1s).count()}});
  }
  std::vector<uint64_t> batches() const {
    std::vector<uint64_t> all;
    for (const Point& point : points_.list()) all.push_back(point.mark.position.batch);
    return all;
  }
  bool comes_to(const std::vector<uint64_t>& wanted) const {
    return comes_true([&] { return batches() == wanted; });
  }

  Folder folder_{path_};
  const PointsFolder points_{path_};
  std::optional<PointTaker> taker_;
};

TEST_F(PointTakerTest, APointOutlastsTheReuseOfTheStoresFiles) {
  start();
  replace_state(1, Kind::kSynced);
  taker_->ask(Occasion::kDeploy);
  taker_->heed_asking();
  for (uint8_t number = 2; number < 9; ++number) replace_state(number, Kind::kSynced);
  ASSERT_TRUE(comes_true([&] { return folder_.blank_bytes() > 0; }));
  ASSERT_TRUE(comes_to({1}));
  const Point point = points_.list().front();
  EXPECT_EQ(point.occasion, Occasion::kDeploy);
  EXPECT_EQ(point.name(), "1970-01-01T00:00:01.000Z");
  std::ifstream file(points_.folder_of(point) / name_of(1));
  EXPECT_TRUE(Buffer(std::istreambuf_iterator<char>(file), {}) == Buffer(kFileBytes, 1));
}

TEST_F(PointTakerTest, TheOldestMakeWayWithinTheBudget) {
  start({.every = 0s, .greatest_age = 1h, .budget_bytes = 5 * kFileBytes / 2});
  for (uint8_t number = 1; number <= 4; ++number) {
    replace_state(number, Kind::kSynced);
    taker_->await_links();  // or it may have the next file too
  }
  EXPECT_TRUE(comes_to({3, 4}));
  EXPECT_TRUE(comes_true([&] { return points_.files_of_all().size() == 4; }));  // with their labels
  EXPECT_TRUE(comes_true([&] { return taker_->own_bytes() / kFileBytes == 1; }));
}

TEST_F(PointTakerTest, AllMakeWayForAStoreThatMayFillTheDisk) {
  start();
  replace_state(1, Kind::kFound);
  ASSERT_TRUE(comes_to({1}));
  taker_->set_most_stored_bytes(fs::space(path_).capacity);
  EXPECT_TRUE(comes_true([&] { return fs::is_empty(path_ / "points"); }));
  EXPECT_EQ(folder_.size(name_of(1)), kFileBytes);
}

TEST_F(PointTakerTest, NoneOutlivesTheGreatestAge) {
  start();
  replace_state(1, Kind::kFound);
  ASSERT_TRUE(comes_to({1}));
  start({.every = 1h, .greatest_age = 1ms});
  EXPECT_TRUE(comes_true([&] { return fs::is_empty(path_ / "points"); }));
}

TEST_F(PointTakerTest, AnEndedLineageIsListedBeforeTheStoreRemovesIt) {
  start();
  replace_state(1, Kind::kEnded);
  folder_.remove(name_of(1));
  EXPECT_THAT(batches(), ElementsAre(1));
}

TEST_F(PointTakerTest, AnEndedLineageIsListedWhateverTheSettingsWhileTheStoreKeepsIt) {
  for (const PointRules& rules : {PointRules{.every = 1h, .greatest_age = 1h, .budget_bytes = 1},
                                  PointRules{.every = 1h, .greatest_age = 0h}}) {
    start(rules);
    taker_->set_most_stored_bytes(fs::space(path_).capacity);
    replace_state(1, Kind::kEnded);
    taker_.reset();  // which has pruned by then
    EXPECT_THAT(batches(), ElementsAre(1));
    start(rules);                                                      // as after a power cut
    ASSERT_TRUE(comes_true([&] { return taker_->own_bytes() > 0; }));  // its label
    EXPECT_THAT(batches(), ElementsAre(1));
    replace_state(2, Kind::kSynced);
    EXPECT_TRUE(comes_to({}));
  }
}

TEST_F(PointTakerTest, OneCommitMakesOnePoint) {
  start();
  replace_state(1, Kind::kFound);
  taker_->ask(Occasion::kRestart);
  taker_->heed_asking();
  replace_state(2, Kind::kFound);
  taker_.reset();
  ASSERT_THAT(batches(), ElementsAre(1, 2));
  EXPECT_EQ(points_.list().front().occasion, Occasion::kRestart);
}

}  // namespace
}  // namespace abreast::disk
