// Deltas and the restorer together, with whole images as the oracle.
#include "memory/restorer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "memory/delta.h"
#include "memory/packed_line.h"

namespace abreast::memory {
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
  Buffer take_delta() {
    Buffer delta;
    append_delta(image(), take_written(), delta);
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
  void review() { restorer.review(backup.take_written()); }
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

TEST(Delta, HoldsOnlyTheWordsThatChanged) {
  Memory memory(8);
  memory.write(5, 1);
  memory.write(kPageBytes - 1, 1);
  memory.write(kPageBytes, 0);
  EXPECT_EQ(memory.take_delta().size(), sizeof(PageHeader) + 2 * (sizeof(WordMask) + kWordBytes));
  memory.write(5, 1);
  EXPECT_EQ(memory.take_delta(), Buffer{});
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
}  // namespace abreast::memory
