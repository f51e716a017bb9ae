#include "memory/extent.h"

#include <gtest/gtest.h>

namespace abreast::memory {
namespace {

TEST(Extent, MergingFillsTheSmallestHolesAndLosesNoPage) {
  const Extents extents{{0, 2}, {3, 4}, {100, 101}, {105, 110}};
  EXPECT_EQ(merge_to_at_most(extents, 4), extents);
  EXPECT_EQ(merge_to_at_most(extents, 3), (Extents{{0, 4}, {100, 101}, {105, 110}}));
  EXPECT_EQ(merge_to_at_most(extents, 2), (Extents{{0, 4}, {100, 110}}));
  EXPECT_EQ(merge_to_at_most(extents, 1), (Extents{{0, 110}}));
}

}  // namespace
}  // namespace abreast::memory
