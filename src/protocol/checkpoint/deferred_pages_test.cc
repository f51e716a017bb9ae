#include "protocol/checkpoint/deferred_pages.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace abreast::checkpoint {
namespace {

PageList exchanged(DeferredPages& deferred, PageList pages) {
  static Time now{1h};
  LineMasks lines;
  deferred.exchange(pages, lines, now += 1ms);
  return pages;
}

TEST(DeferredPages, LetsGoOfThoseWrittenLongestAgo) {
  DeferredPages deferred;
  deferred.set_limits(5, 1s);
  for (PageNumber page : {9, 8, 7, 6, 5, 9}) EXPECT_EQ(exchanged(deferred, {page}), PageList{});
  EXPECT_EQ(exchanged(deferred, {4}), (PageList{7, 8}));
}

TEST(DeferredPages, LetsGoOfThoseThatAreNotWrittenAgain) {
  DeferredPages deferred;
  deferred.set_limits(100, 2ms);
  EXPECT_EQ(exchanged(deferred, {1, 2}), PageList{});
  EXPECT_EQ(exchanged(deferred, {2}), PageList{});
  EXPECT_EQ(exchanged(deferred, {2}), PageList{1});
}

TEST(DeferredPages, HoldsNothingWithoutALimit) {
  DeferredPages deferred;
  EXPECT_EQ(exchanged(deferred, {2, 1}), (PageList{2, 1}));
}

TEST(DeferredPages, GivesAllLinesThatWereWrittenMeanwhile) {
  DeferredPages deferred;
  deferred.set_limits(100, 1s);
  PageList pages{1, 2, 1, 3};
  LineMasks lines{0b1, 0b10, 0b100};
  deferred.exchange(pages, lines, Time{1h});
  pages = {2, 4};
  lines = {0b1000};
  deferred.release_into(pages, lines);
  EXPECT_EQ(pages, (PageList{2, 4, 1, 3}));
  EXPECT_EQ(lines, (LineMasks{0b1010, kAllLines, 0b101, kAllLines}));
}

RC_GTEST_PROP(DeferredPages, GivesEveryPageAfterItsLastWriteAndKeepsToItsLimit, ()) {
  const auto limit = *rc::gen::inRange<size_t>(0, 40);
  DeferredPages deferred;
  deferred.set_limits(limit, 5ms);
  std::set<PageNumber> unsent;
  for (const auto& round : *rc::gen::arbitrary<std::vector<std::vector<uint8_t>>>()) {
    unsent.insert(round.begin(), round.end());
    for (PageNumber page : exchanged(deferred, {round.begin(), round.end()})) unsent.erase(page);
    RC_ASSERT(deferred.size() == unsent.size() && unsent.size() <= limit);
  }
  PageList rest;
  LineMasks lines;
  deferred.release_into(rest, lines);
  RC_ASSERT(rest == PageList(unsent.begin(), unsent.end()));
}

}  // namespace
}  // namespace abreast::checkpoint
