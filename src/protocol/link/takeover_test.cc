#include "protocol/link/takeover.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

TEST(TakeoverTest, CountsOnlyTheResetsSoonAfterIt) {
  TakeoverWatch watch(2, Time(1000ms), 40);
  EXPECT_FALSE(watch.result(0, 0));
  watch.serving(Time(1130ms), 40);
  watch.serving(Time(4s), 43);
  watch.serving(Time(60s), 90);
  Takeover takeover = watch.result(0, 0).value_or(Takeover{});
  EXPECT_EQ(takeover.gap, 130ms);
  EXPECT_EQ(takeover.resets, 3U);
}

}  // namespace
}  // namespace abreast::replica
