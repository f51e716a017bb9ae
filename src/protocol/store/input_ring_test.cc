#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "protocol/store/memory_ring_disk.h"

namespace abreast::store {
namespace {

constexpr Key kKey{7};
constexpr uint64_t kLineage = 9;
constexpr uint64_t kBlocks = 16;
constexpr Run kRun{.epoch = 2, .first_batch = 1};

class InputRingTest : public ::testing::Test {
 protected:
  InputRingTest() { start(); }

  void start() {
    ring.emplace(disk, kKey, kBlocks * kBlockBytes, [] {});
    ring->open(kLineage, {});
    ring->step(now);
  }

  // Its entries are that many bytes, each with the batch's number. Says whether it was synced.
  bool log(uint8_t batch, uint64_t checkpoint, size_t bytes = 1, const store::Run& run = kRun) {
    if (!ring->append({run, batch, batch}, Buffer(bytes, batch), run.at(checkpoint))) return false;
    ring->step(now);
    return ring->status().synced.last_batch == batch;
  }

  LoggedInput after(const Position& checkpoint, const Key& key = kKey) {
    return read_logged_input(disk, key, kLineage, checkpoint);
  }

  Buffer& file() { return disk.files.begin()->second; }

  MemoryRingDisk disk;
  std::optional<InputRing> ring;
  Time now{};
};

TEST_F(InputRingTest, ItGivesWhatFollowsTheCheckpointHoweverOftenItHasWrapped) {
  for (uint8_t batch = 1; batch <= 100; ++batch)
    ASSERT_TRUE(log(batch, std::max(batch - 3, 0), batch < 98 ? 1 + batch % 3 * kBlockBytes : 1));
  EXPECT_EQ(after(kRun.at(97)).entries, (Buffer{98, 99, 100}));
  EXPECT_EQ(after(kRun.at(97)).damage, "");
  EXPECT_EQ(after(kRun.at(100)).entries, Buffer{});
  EXPECT_NE(after(kRun.at(50)).damage, "");
}

TEST_F(InputRingTest, AFullRingEndsTheRunAndKeepsAllThatItHad) {
  for (uint8_t batch = 1; batch <= kBlocks; ++batch) ASSERT_TRUE(log(batch, 0));
  EXPECT_FALSE(log(kBlocks + 1, 0));
  EXPECT_EQ(after(kRun.at(0)).entries.size(), kBlocks);
  EXPECT_FALSE(log(kBlocks + 2, kBlocks));
  EXPECT_TRUE(log(kBlocks + 3, kBlocks, 1, {.epoch = 2, .first_batch = kBlocks + 3}));
  EXPECT_EQ(after(kRun.at(kBlocks)).entries, Buffer{});
  EXPECT_EQ(after(kRun.at(kBlocks + 2)).entries, Buffer{kBlocks + 3});
}

TEST_F(InputRingTest, ATornFrameIsTheEndButOneBeforeASoundFrameIsDamage) {
  std::mt19937 random(1);
  for (int turn = 0; turn < 50; ++turn) {
    disk = {};
    start();
    ASSERT_TRUE(log(1, 0) && log(2, 0));
    disk.fails = true;
    ASSERT_FALSE(log(3, 0, 2 * kBlockBytes));
    disk.lose_power([&](uint64_t limit) { return random() % limit; });
    const LoggedInput found = after(kRun.at(0));
    EXPECT_EQ(found.damage, "");
    EXPECT_TRUE(found.entries.size() == 2 || found.entries.size() == 2 + 2 * kBlockBytes);
  }
  file()[104] ^= 1;
  EXPECT_NE(after(kRun.at(0)).damage, "");
}

TEST_F(InputRingTest, AFrameMayBeTornAtAnyByteOfItsHeader) {
  ASSERT_TRUE(log(1, 0) && log(2, 0, 64));
  for (size_t arrived = 104; arrived > 0; --arrived) {
    std::fill(file().begin() + kBlockBytes + arrived, file().end(), 0);
    EXPECT_EQ(after(kRun.at(0)).damage, "") << arrived;
    EXPECT_EQ(after(kRun.at(0)).entries, Buffer{1});
  }
}

TEST_F(InputRingTest, AfterAFailureOnlyALaterRunIsWritten) {
  disk.fails = true;
  EXPECT_FALSE(log(1, 0));
  disk.fails = false;
  now += 2s;
  EXPECT_FALSE(log(2, 0));
  EXPECT_TRUE(log(3, 0, 1, {.epoch = 2, .first_batch = 3}));
}

TEST_F(InputRingTest, NothingShowsToAnotherEpochOrWithoutTheKey) {
  ASSERT_TRUE(log(1, 0, 64));
  EXPECT_EQ(std::search_n(file().begin(), file().end(), 8, 1), file().end());
  EXPECT_EQ(after({.epoch = 3}).entries, Buffer{});
  EXPECT_EQ(after(kRun.at(0), Key{8}).entries, Buffer{});
}

TEST_F(InputRingTest, OneThatTheFirstReleaseWithStorageWroteOpensWhole) {
  std::ifstream sample(SAMPLES "/1.inputs", std::ios::binary);
  disk.files["0000000000000009.inputs"] = Buffer(std::istreambuf_iterator<char>(sample), {});
  EXPECT_EQ(after(kRun.at(0)).entries, (Buffer{1, 2, 3}));
}

TEST_F(InputRingTest, TheRingOfAServiceThatHasEndedIsRemoved) {
  ASSERT_TRUE(log(1, 0));
  ring->open(kLineage + 1, {kLineage});
  ring->step(now);
  EXPECT_TRUE(disk.files.empty());
}

}  // namespace
}  // namespace abreast::store
