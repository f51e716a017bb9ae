#include "base/vigil.h"

#include <gtest/gtest.h>

namespace abreast {
namespace {

struct TestClock {
  static Time now() { return time; }
  static inline Time time{1h};
};

// For how long it polls, if the next job comes after `gap`.
Duration polled(Vigil& vigil, Duration gap) {
  const Time began = TestClock::time;
  Duration slept{};
  vigil.wait<TestClock>([&] { return (TestClock::time += 10us) >= began + gap; },
                        [&] { TestClock::time += slept = began + gap - TestClock::time; });
  return gap - slept;
}

TEST(Vigil, StaysAwakeOnlyWhileBurstsComeCloseTogether) {
  Vigil vigil(200us);
  EXPECT_EQ(polled(vigil, 600us), 200us);
  EXPECT_EQ(polled(vigil, 600us), 600us);
  EXPECT_EQ(polled(vigil, 5ms), 1ms);
  EXPECT_EQ(polled(vigil, 20us), 20us);
  EXPECT_EQ(polled(vigil, 5ms), 200us);
}

TEST(Vigil, OnlyLooksOnceOnAMachineThatDoesNotSpin) {
  Vigil vigil({});
  for (int count = 0; count < 3; ++count) EXPECT_EQ(polled(vigil, 50us), 10us);
}

}  // namespace
}  // namespace abreast
