#include "protocol/seats/reported_output.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

TEST(ReportedOutput, HasJustTheMarksOfWhatWasSent) {
  const OutputMark first = OutputMark{}.after(bytes_of(1));
  ReportedOutput reported;
  EXPECT_TRUE(reported.has({}));
  EXPECT_FALSE(reported.has(first));
  for (const int message : {1, 2, 3}) reported.add(bytes_of(message));
  EXPECT_TRUE(reported.has(first));
  EXPECT_TRUE(reported.has(first.after(bytes_of(2))));
  EXPECT_FALSE(reported.has(first.after(bytes_of(9))));
  EXPECT_FALSE(reported.has(first.after(bytes_of(9)).after(bytes_of(3))));
}

TEST(ReportedOutput, HoldsNothingAgainstAMarkThatIsTooOld) {
  const OutputMark other = OutputMark{}.after(bytes_of(9));
  ReportedOutput reported;
  for (size_t count = 0; count < ReportedOutput::kMostMarks; ++count) reported.add(bytes_of(1));
  EXPECT_FALSE(reported.has(other));
  reported.add(bytes_of(1));
  EXPECT_TRUE(reported.has(other));
}

}  // namespace
}  // namespace abreast::replica
