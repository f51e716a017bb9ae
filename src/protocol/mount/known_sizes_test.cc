#include "protocol/mount/known_sizes.h"

#include <gtest/gtest.h>

namespace abreast::mount {
namespace {

using Match = KnownSizes::Match;
constexpr uint64_t kFile = 7;

TEST(KnownSizes, AnOlderSizeStaysInDoubtUntilAWritePassesIt) {
  KnownSizes sizes;
  sizes.note_entry(kFile, 10);
  sizes.note_status(kFile, 30);
  sizes.note_write(kFile, 5);
  EXPECT_EQ(sizes.match(kFile, 5), Match::kNone);
  EXPECT_EQ(sizes.match(kFile, 10), Match::kOne);
  sizes.note_write(kFile, 20);
  EXPECT_EQ(sizes.match(kFile, 10), Match::kNone);
  EXPECT_EQ(sizes.match(kFile, 20), Match::kOne);
  EXPECT_EQ(sizes.match(kFile, 30), Match::kOne);
}

TEST(KnownSizes, SettlingKeepsWhatWasToldMeanwhile) {
  KnownSizes sizes;
  sizes.note_entry(kFile, 10);
  const uint64_t since = sizes.now();
  sizes.note_status(kFile, 30);
  sizes.settle(kFile, 20, since);
  EXPECT_EQ(sizes.match(kFile, 10), Match::kNone);
  EXPECT_EQ(sizes.match(kFile, 20), Match::kOne);
  EXPECT_EQ(sizes.match(kFile, 30), Match::kOne);
}

TEST(KnownSizes, ASizeThatFindsNoRoomLeavesEveryOffsetInDoubt) {
  KnownSizes sizes;
  sizes.note_entry(kFile, 1000);
  for (int64_t size = 0; size < int64_t{KnownSizes::kMaxSizesOfFile}; ++size)
    sizes.note_status(kFile, size);
  EXPECT_EQ(sizes.match(kFile, 0), Match::kOne);
  EXPECT_EQ(sizes.match(kFile, 1000), Match::kPerhapsAnOldOne);
  sizes.settle(kFile, 5, sizes.now());
  EXPECT_EQ(sizes.match(kFile, 1000), Match::kNone);
}

TEST(KnownSizes, AFileIsKeptUntilTheKernelHasForgottenEachEntry) {
  KnownSizes sizes;
  sizes.note_entry(kFile, 10);
  sizes.note_entry(kFile, 10);
  sizes.forget(kFile, 1);
  EXPECT_EQ(sizes.match(kFile, 10), Match::kOne);
  sizes.forget(kFile, 1);
  sizes.note_entry(kFile, 20);
  EXPECT_EQ(sizes.match(kFile, 10), Match::kNone);
}

}  // namespace
}  // namespace abreast::mount
