#include "memory/open_pages.h"

#include <gmock/gmock.h>

namespace abreast::memory {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct OpenPagesTest : testing::Test {
  PageList ask(size_t most = SIZE_MAX) {
    Extents stretches;
    pages.start_closing(now, most, stretches);
    PageList asked;
    for (Extent stretch : stretches) asked.push_back(stretch.first);
    return asked;
  }
  Extents sweep(const PageList& written, size_t most = SIZE_MAX) {
    for (PageNumber page : written) pages.opened(page, now);
    Extents stretches;
    pages.start_sweep(now, most, stretches);
    return stretches;
  }
  PageList close_all() {
    PageList closed;
    pages.closed(pages.stretches_closing(), closed);
    return closed;
  }
  PageList open() const {
    PageList list;
    pages.append_open(list);
    return list;
  }
  void write_every(Duration step, int times) {
    for (; times > 0; --times, now += step) pages.opened(3, now), ask(), close_all();
  }

  OpenPages pages{10'000, 100};
  Time now{1h};
};

TEST_F(OpenPagesTest, APageIsOpenUntilTheGuestHasClosedIt) {
  pages.opened(1, now);
  pages.opened(2, now);
  EXPECT_THAT(ask(1), ElementsAre(1));
  EXPECT_THAT(open(), ElementsAre(1, 2));
  EXPECT_THAT(close_all(), ElementsAre(1));
  EXPECT_THAT(open(), ElementsAre(2));
}

TEST_F(OpenPagesTest, AFaultHeardOfBeforeTheClosingKeepsThePageOpen) {
  pages.opened(1, now);
  ask();
  pages.opened(1, now);
  close_all();
  EXPECT_THAT(open(), ElementsAre(1));
}

TEST_F(OpenPagesTest, APageThatKeepsComingBackIsLeftOpenForAWhile) {
  write_every(500us, 3);
  EXPECT_THAT(open(), ElementsAre(3));
  EXPECT_THAT(ask(), IsEmpty());
  now += 1s;
  EXPECT_THAT(ask(), ElementsAre(3));
}

TEST_F(OpenPagesTest, APageThatComesBackSlowlyIsNot) {
  write_every(20ms, 10);
  EXPECT_THAT(open(), IsEmpty());
}

TEST_F(OpenPagesTest, BusyPagesAreClosedBeforeACut) {
  write_every(500us, 3);
  pages.close_busy_pages_too();
  EXPECT_THAT(ask(), ElementsAre(3));
}

TEST_F(OpenPagesTest, ASweepTakesNeighboursTogetherAndOthersSingly) {
  EXPECT_THAT(
      sweep({900, 9000, 200, 5000, 500, 5001}),
      ElementsAre(Extent{200, 901}, Extent{5000, 5001}, Extent{5001, 5002}, Extent{9000, 9001}));
  PageList closed;
  pages.closed(2, closed);
  EXPECT_THAT(closed, ElementsAre(200, 500, 900, 5000));
  EXPECT_THAT(open(), ElementsAre(5001, 9000));
}

TEST_F(OpenPagesTest, ASweepKeepsOutOfThePagesThatItMayNotCover) {
  EXPECT_THAT(sweep({98, 99, 100, 101, 102}),
              ElementsAre(Extent{98, 99}, Extent{99, 100}, Extent{100, 103}));
}

TEST_F(OpenPagesTest, WhatASweepHasNoRoomForStaysOpen) {
  sweep({1000, 3000, 5000}, 2);
  EXPECT_THAT(close_all(), ElementsAre(1000, 3000));
  EXPECT_THAT(open(), ElementsAre(5000));
}

}  // namespace
}  // namespace abreast::memory
