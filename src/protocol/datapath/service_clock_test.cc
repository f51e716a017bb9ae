#include "protocol/datapath/service_clock.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

TEST(ServiceClock, LosesNoTimeToALateStampAfterALongSilence) {
  const Time start(1h);
  ServiceClock clock;
  clock.follow(0, start);
  clock.follow(Duration(3s).count(), start + 5s);
  EXPECT_GT(Duration(clock.stamp(start + 5s)), 5s - 20ms);
}

}  // namespace
}  // namespace abreast::replica
