#include "sim/ends.h"

#include <gtest/gtest.h>

namespace abreast::sim {
namespace {

struct EndsTest : testing::Test {
  void end(Ends& ends, wire::Incarnation first, wire::Incarnation last, uint32_t received = 0) {
    for (wire::Incarnation each = first; each <= last; ++each) {
      ends.add(
          {.incarnation = each, .received = received}, older,
          [](auto& field) -> auto& { return field; });
    }
  }

  OlderEnds older;
  Ends primarys{};
  Ends backups{};
};

TEST_F(EndsTest, NoneIsEverForgottenAndACheckpointBringsThemAll) {
  end(primarys, 1, 1000);
  backups = primarys;
  for (wire::Incarnation each = 1; each <= 1000; ++each)
    EXPECT_NE(backups.find(each, older), nullptr) << each;
  EXPECT_EQ(backups.find(1001, older), nullptr);
}

TEST_F(EndsTest, AGuestIsNotCreditedWithItsTwins) {
  end(primarys, 1, 2, 33);
  end(backups, 2, 3, 17);
  for (Ends* ends : {&primarys, &backups}) end(*ends, 4, 1000);
  EXPECT_EQ(backups.find(1, older), nullptr);
  EXPECT_EQ(primarys.find(2, older)->received, 33U);
  EXPECT_EQ(backups.find(2, older)->received, 17U);
}

}  // namespace
}  // namespace abreast::sim
