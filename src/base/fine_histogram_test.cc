#include "base/fine_histogram.h"

#include <gtest/gtest.h>

namespace abreast {
namespace {

TEST(FineHistogram, APercentileIsNeverTooLowAndWithinOnePercent) {
  for (Duration unit : {1ns, 37ns, 1000ns, 9'999'999ns}) {
    FineHistogram histogram;
    for (int i = 1; i <= 1000; ++i) histogram.add(i * unit);
    for (int rank : {1, 125, 500, 990, 999, 1000}) {
      Duration found = histogram.percentile(rank / 1000.0);
      EXPECT_GE(found, rank * unit);
      EXPECT_LE(found * 100, rank * unit * 101);
    }
    EXPECT_EQ(histogram.max(), 1000 * unit);
  }
}

}  // namespace
}  // namespace abreast
