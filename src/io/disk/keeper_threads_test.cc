#include "io/disk/keeper_threads.h"

#include <gmock/gmock.h>

#include "base/poll.h"
#include "protocol/checkpoint/no_link.h"
#include "protocol/checkpoint/test_pair.h"
#include "protocol/store/loader.h"

namespace abreast::disk {
namespace {

constexpr size_t kPages = 2048;
constexpr store::Term kTerm{0xabc, 0, 1};

// The parameter says whether the keeper has storage.
class KeeperThreadsTest : public testing::TestWithParam<bool> {
 protected:
  ~KeeperThreadsTest() override {
    connect(nullptr, nullptr);
    keeper_.reset();
    primary_.reset();
    std::filesystem::remove_all(folder_);
  }

  void connect(KeeperThreads* primary, KeeperThreads* keeper) {
    const std::lock_guard lock(mutex_);
    ends_ = {{"primary", primary}, {"keeper", keeper}};
  }
  void start(std::optional<KeeperThreads>& threads, const std::string& address, bool stores) {
    threads.emplace(
        KeeperThreads::Setup{.folder = stores ? std::optional(folder_) : std::nullopt,
                             .key = {address == "primary" ? uint8_t{7} : uint8_t{0}},
                             .own_address = address,
                             .send =
                                 [this, address](const std::string& to, Buffer message) {
                                   EXPECT_LE(message.size(), 4 << 20);
                                   const std::lock_guard lock(mutex_);
                                   if (KeeperThreads* end = ends_[to])
                                     end->keeping().deliver(address, std::move(message));
                                 },
                             .doorbell = doorbell_});
    threads->keeping().write_promise({kTerm, "text"});
    // Only the doorbell wakes it.
    std::array<pollfd, 1> watched{{{doorbell_.fd(), POLLIN}}};
    for (; !threads->keeping().keeper_status().promise; doorbell_.clear())
      ASSERT_TRUE(poll_until(watched, Clock::now() + 60s));
  }
  static bool drive(checkpoint::ImageEndpoint& endpoint, const std::function<bool()>& is_done) {
    for (const Time end = Clock::now() + 60s; !is_done();) {
      const Time now = Clock::now();
      if (now > end) return false;
      std::this_thread::sleep_until(std::min(endpoint.step(now).until, now + 1ms));
    }
    return true;
  }

  const std::filesystem::path folder_ =
      std::filesystem::path(testing::TempDir()) / ("keeper-test-" + std::to_string(getpid()));
  Doorbell doorbell_;
  std::mutex mutex_;
  std::map<std::string, KeeperThreads*> ends_;
  std::optional<KeeperThreads> primary_;
  std::optional<KeeperThreads> keeper_;
};

INSTANTIATE_TEST_SUITE_P(, KeeperThreadsTest, testing::Bool());

TEST_P(KeeperThreadsTest, GivesBackTheLastCommitWithATableThatNoMessageHolds) {
  start(primary_, "primary", false);
  start(keeper_, "keeper", GetParam());
  connect(&primary_.value(), &keeper_.value());
  store::Keeping& keeping = primary_->keeping();
  checkpoint::NoLink no_link;
  checkpoint::WorkerPool& pool = checkpoint::WorkerPool::alone();
  checkpoint::TestImage guest(kPages);
  store::Table table;
  store::Position last;
  {
    store::Journals journals(keeping, guest);
    checkpoint::ImageSender sender({guest, no_link, pool, 1}, {}, 1, false);
    keeping.start_keeping("keeper", kTerm);
    for (uint64_t batch = 1; batch <= 20; ++batch) {
      guest.write(batch * 300'000, Buffer(1 << 20, batch));
      store::Manifest manifest{.mark = {last = {0, 1, batch}}};
      for (uint64_t tuple = 0; tuple < (batch == 1 ? 300'000 : 10); ++tuple)
        manifest.rows.push_back(table[tuple] = {tuple, batch, 1});
      keeping.describe_checkpoint(manifest);
      sender.save();
      ASSERT_TRUE(drive(sender, [&] { return sender.take_news().has_value(); }));
    }
    ASSERT_TRUE(drive(sender, [&] { return keeping.kept_status().kept == last; }));
    keeping.stop_keeping();
  }
  if (GetParam()) {
    connect(nullptr, nullptr);
    start(keeper_, "keeper", true);
    connect(&primary_.value(), &keeper_.value());
  }
  const store::Holding holding = keeper_->keeping().keeper_status().holding;
  ASSERT_EQ(holding, (store::Holding{true, store::Reach::only(last)}));

  checkpoint::TestImage next(kPages);
  store::Journals journals(keeping, next);
  store::Loader loader({next, no_link, pool, 1}, journals,
                       store::LoadPlan{store::LoadPlan::Base::kKeeper, "keeper", {}, holding});
  std::optional<checkpoint::ImageNews> news;
  ASSERT_TRUE(drive(loader, [&] { return (news = loader.take_news()).has_value(); }));
  EXPECT_EQ(news->failure, std::nullopt);
  EXPECT_TRUE(next.live == guest.live);
  EXPECT_TRUE(keeping.take_loaded_connections().table == table);
}

}  // namespace
}  // namespace abreast::disk
