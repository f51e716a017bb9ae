// Deltas, hashes and the restorer, shared among real threads, with whole images as the oracle.
#include "io/dirty/thread_pool.h"

#include <gtest/gtest.h>

#include <random>

#include "base/test_support.h"
#include "protocol/checkpoint/restorer.h"

namespace abreast::dirty {
namespace {

using namespace checkpoint;

constexpr size_t kPages = 512;
constexpr checkpoint::PageHashKey kKey{7};

struct Side {
  Image image() { return {live, shadow}; }

  Buffer live = Buffer(kPages * kPageBytes);
  Buffer shadow = live;
};

struct PoolTest : testing::Test {
  void scribble(uint8_t* bytes, size_t count) {
    std::generate_n(bytes, count, [&] { return static_cast<uint8_t>(random()); });
  }
  // Offers the primary's shadow of `pages`, sends those that are missed, and says how many were.
  size_t offer(const PageList& pages) {
    Buffer hashes;
    append_hashes(primary.image(), pages, kKey, hashes);
    PageList misses = restorer.judge_hashes(hashes, kKey).value_or(pages);
    DeltaWriter writer;
    append_replacements(primary.image(), misses, writer);
    Buffer fill;
    writer.finish(fill);
    EXPECT_TRUE(restorer.apply({fill}));
    return misses.size();
  }

  std::mt19937 random{1};
  ThreadPool pool{10us};
  Side primary;
  Side backup;
  Restorer restorer{backup.image(), pool};
};

TEST_F(PoolTest, EachShareIsDoneOnceWhoeverGetsToIt) {
  std::array<int, WorkerPool::kMaxWorkers> done{};
  for (int job = 1; job <= 20000; ++job) {
    pool.run(kPages, [&](Share share) { ++done[share.worker]; });
    ASSERT_EQ(done, (std::array{job, job, job, job}));
  }
}

TEST_F(PoolTest, SmallJobsAreSharedOnlyOnceTheyKeepAThreadBusy) {
  auto is_shared = [&] {
    std::atomic<size_t> workers = 0;
    pool.run(100, [&](Share share) {
      workers = share.workers;
      std::this_thread::sleep_for(50ms);
    });
    return workers > 1;
  };
  EXPECT_FALSE(is_shared());
  eventually(is_shared);
}

TEST_F(PoolTest, AnOldShadowIsSentOnlyThePagesThatDiffer) {
  scribble(primary.live.data(), primary.live.size() / 2);
  primary.shadow = primary.live;
  std::ranges::copy(primary.live, backup.shadow.begin());
  backup.shadow[5] ^= 1;
  backup.shadow.back() ^= 1;
  backup.live.back() = 9;  // or its own zeros would do
  PageList all(kPages);
  std::iota(all.begin(), all.end(), 0);
  EXPECT_EQ(offer(all), 2);
  restorer.install();
  EXPECT_EQ(backup.live, primary.live);
}

TEST_F(PoolTest, TwinsComeOutEqualWhateverEitherWrote) {
  size_t offered = 0;
  size_t misses = 0;
  for (int round = 0; round < 20; ++round) {
    PageList primary_wrote;  // some more than once
    PageList backup_wrote;
    for (size_t count = 0; count < kPages; ++count) {
      PageNumber page = random() % kPages;
      size_t bytes = random() % 2 == 0 ? kPageBytes : random() % kPageBytes;
      auto who = random() % 3;
      if (who != 0) scribble(primary.image().live_page(primary_wrote.emplace_back(page)), bytes);
      if (who != 1) backup_wrote.push_back(page);
      if (who == 0) scribble(backup.image().live_page(page), bytes);
      if (who == 2)
        std::copy_n(primary.image().live_page(page), bytes, backup.image().live_page(page));
    }
    Buffer live_before = backup.live;
    std::array<DeltaWriter, WorkerPool::kMaxWorkers> deltas;
    std::array<PageList, WorkerPool::kMaxWorkers> rewritten;
    pool.run(primary_wrote.size(), [&](Share share) {
      append_delta(primary.image(), {primary_wrote}, deltas[share.worker], &rewritten[share.worker],
                   share);
    });
    if (round % 2 == 0) restorer.review({backup_wrote});
    Buffer delta;
    PageList whole;
    for (DeltaWriter& part : deltas) part.finish(delta, 0);
    for (const PageList& part : rewritten) whole.insert(whole.end(), part.begin(), part.end());
    ASSERT_TRUE(restorer.apply({delta}));
    offered += whole.size();
    misses += offer(whole);
    if (round % 2 != 0) restorer.review({backup_wrote});
    ASSERT_EQ(backup.live, live_before);
    restorer.install();
    ASSERT_EQ(backup.live, primary.live);
  }
  EXPECT_GT(misses, 0);
  EXPECT_LT(misses, offered);
}

}  // namespace
}  // namespace abreast::dirty
