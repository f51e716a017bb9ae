#include "memory/open_pages.h"

#include <gmock/gmock.h>

namespace abreast::memory {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct OpenPagesTest : testing::Test {
  PageList ask(size_t most = SIZE_MAX) {
    PageList asked;
    pages.start_closing(now, most, asked);
    return asked;
  }
  PageList close_all() {
    PageList closed;
    pages.closed(pages.closing(), closed);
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

  OpenPages pages{8};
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

}  // namespace
}  // namespace abreast::memory
