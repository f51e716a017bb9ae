// Deltas and the restorer together, with whole images as the oracle.
#include "protocol/checkpoint/restorer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <set>

#include "protocol/checkpoint/delta.h"

namespace abreast::checkpoint {
namespace {

class Memory {
 public:
  explicit Memory(size_t pages) : live(pages * kPageBytes), shadow_(live) {}

  Image image() { return {live, shadow_}; }
  void write(size_t at, uint8_t value) {
    live.at(at) = value;
    written_.insert(at / kPageBytes);
  }
  std::vector<PageNumber> take_written() {
    std::set<PageNumber> pages = std::exchange(written_, {});
    return {pages.begin(), pages.end()};
  }
  Buffer take_delta(size_t compress_from_bytes = DeltaWriter::kNeverCompress) {
    DeltaWriter writer;
    append_delta(image(), {take_written()}, writer);
    Buffer delta;
    writer.finish(delta, compress_from_bytes);
    return delta;
  }

  Buffer live;

 private:
  Buffer shadow_;
  std::set<PageNumber> written_;
};

struct Pair {
  explicit Pair(size_t pages = 8) : primary(pages), backup(pages), restorer(backup.image()) {}

  bool copy() { return restorer.apply({primary.take_delta()}); }
  void review() { restorer.review({backup.take_written()}); }
  bool checkpoint_makes_twins() {
    if (!copy()) return false;
    review();
    restorer.install();
    return backup.live == primary.live && restorer.stale_bytes() == 0;
  }

  Memory primary;
  Memory backup;
  Restorer restorer;
};

TEST(Page, EveryByteBelongsToItsLine) {
  Buffer zeros(kPageBytes);
  for (size_t at = 0; at < kPageBytes; ++at) {
    Buffer page = zeros;
    page[at] = 0x80;
    ASSERT_EQ(differing_lines(page.data(), zeros.data()), LineMask{1} << at / kLineBytes);
  }
}

TEST(Delta, HoldsOnlyTheBytesThatChanged) {
  Memory memory(8);
  for (size_t at = 0; at < 8; ++at) memory.write(at, 0x55);
  memory.take_delta();
  memory.write(0, 0x56);
  const size_t of_one_word = memory.take_delta().size();
  memory.write(0, 0x55);
  memory.write(4, 0x50);
  memory.write(kPageBytes, 0);
  EXPECT_EQ(memory.take_delta().size(), of_one_word + 2);  // a token, and a difference
  memory.write(4, 0x50);
  EXPECT_EQ(memory.take_delta(), Buffer{});
}

TEST(Delta, OfObjectsThatChangeAlikeIsFarSmallerCompressed) {
  Pair pair(64);
  for (size_t object = 0; object < pair.primary.live.size(); object += 512) {
    for (size_t field : {8, 12, 100, 304}) pair.primary.write(object + field, field / 4);
  }
  const Buffer delta = pair.primary.take_delta(0);
  EXPECT_LT(delta.size(), 64 * 8);
  ASSERT_TRUE(pair.restorer.apply({delta}));
  EXPECT_TRUE(pair.checkpoint_makes_twins());
}

RC_GTEST_PROP(Delta, CarriesAnyWordsOverAnyOthers, (bool compresses)) {
  Pair pair(3);
  for (auto runs = *rc::gen::inRange(0, 60); runs > 0; --runs) {
    size_t at = *rc::gen::resize(100, rc::gen::inRange<size_t>(0, pair.primary.live.size()));
    const auto extreme = *rc::gen::element<uint8_t>(0, 0x7f, 0x80, 0xff);
    for (uint8_t byte : *rc::gen::arbitrary<Buffer>()) {
      pair.primary.write(at++ % pair.primary.live.size(), byte % 2 == 0 ? byte : extreme);
    }
    if (runs % 3 != 0) continue;
    RC_ASSERT(pair.restorer.apply({pair.primary.take_delta(compresses ? 0 : SIZE_MAX)}));
  }
  RC_ASSERT(pair.checkpoint_makes_twins());
}

TEST(Restorer, LeavesTheGuestUntouchedUntilInstall) {
  Pair pair;
  Buffer before = pair.backup.live;
  pair.primary.write(100, 1);
  ASSERT_TRUE(pair.copy());
  EXPECT_TRUE(pair.backup.live == before);
  EXPECT_EQ(pair.restorer.stale_bytes(), kLineBytes);
}

TEST(Restorer, PutsBackAPageThatOnlyTheBackupWrote) {
  Pair pair;
  pair.backup.write(3 * kPageBytes, 1);
  EXPECT_TRUE(pair.checkpoint_makes_twins());
}

TEST(Restorer, HasNothingToCopyWhereBothWroteTheSame) {
  Pair pair;
  pair.primary.write(100, 1);
  ASSERT_TRUE(pair.copy());
  pair.backup.write(100, 1);
  pair.review();
  EXPECT_EQ(pair.restorer.stale_bytes(), 0U);
}

// XXH3-128, a hash that is seeded but no MAC, takes these two for the same under 1 seed in 300.
TEST(Restorer, AsksForAPageThatWasCraftedToCollideWithItsOwn) {
  auto craft = [](Memory& memory, uint64_t at_512, uint64_t at_640) {
    for (MutableBytes copy : {memory.image().live, memory.image().shadow}) {
      copy_bytes(bytes_of(at_512), &copy[512]);
      copy_bytes(bytes_of(at_640), &copy[640]);
    }
  };
  constexpr uint64_t kHighHalf = uint64_t{0x84084a11} << 32;
  std::mt19937_64 random(1);
  int believed = 0;
  for (int links = 0; links < 20'000; ++links) {
    Pair pair(1);
    craft(pair.primary, 0, kHighHalf | 2);
    craft(pair.backup, 2, kHighHalf);
    PageHashKey key{};
    copy_bytes(bytes_of(random()), key.data());
    Buffer hashes;
    append_hashes(pair.primary.image(), PageList{0}, key, hashes);
    believed += pair.restorer.judge_hashes(hashes, key) == PageList{0} ? 0 : 1;
  }
  EXPECT_EQ(believed, 0);
}

TEST(PageHasher, DependsOnEveryByteAndOnTheKey) {
  PageHasher hash_of(PageHashKey{1});
  Buffer page(kPageBytes);
  std::set<PageHash> hashes{hash_of(page.data()), PageHasher(PageHashKey{2})(page.data())};
  for (uint8_t& byte : page) {
    byte = 1;
    hashes.insert(hash_of(page.data()));
  }
  EXPECT_EQ(hashes.size(), kPageBytes + 2);
}

TEST(Restorer, RefusesMalformedDeltas) {
  Memory larger(9);
  larger.write(8 * kPageBytes, 1);
  EXPECT_FALSE(Pair().restorer.apply({larger.take_delta()}));
  larger.write(0, 1);
  Buffer delta = larger.take_delta();
  for (size_t size = 1; size < delta.size(); ++size) {
    EXPECT_FALSE(Pair().restorer.apply({Bytes(delta).first(size)})) << size;
  }
}

TEST(Restorer, LosesNoPageWhenItGivesBackRoom) {
  constexpr size_t kPages = 40000;
  Pair pair(kPages);
  for (size_t step : {1, 100, 7}) {
    for (size_t page = 0; page < kPages; page += step) pair.backup.write(page * kPageBytes, 1);
    EXPECT_TRUE(pair.checkpoint_makes_twins());
  }
}

RC_GTEST_PROP(Restorer, AnyWritesCopiesAndReviewsEndInEqualImages, ()) {
  auto below = [](size_t end) { return *rc::gen::resize(100, rc::gen::inRange<size_t>(0, end)); };
  Pair pair(3);
  for (size_t steps = below(300); steps > 0; --steps) {
    // Few places and values, so that writes often meet and undo each other.
    size_t at = below(12) * 1023;
    size_t step = below(12);
    if (step < 6) pair.primary.write(at, below(2));
    if (step >= 3 && step < 9) pair.backup.write(at, below(2));
    if (step == 9) RC_ASSERT(pair.copy());
    if (step == 10) pair.review();
    if (step == 11) RC_ASSERT(pair.checkpoint_makes_twins());
  }
  RC_ASSERT(pair.checkpoint_makes_twins());
}

}  // namespace
}  // namespace abreast::checkpoint
