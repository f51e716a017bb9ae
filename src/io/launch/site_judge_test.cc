#include "io/launch/site_judge.h"

#include <gtest/gtest.h>

#include <memory>

namespace abreast::launch {
namespace {

using guest::ChanceSites;
using enum ChanceSites::Verdict;

ChanceSites::Verdict judge(Buffer code, size_t opcode_at) {
  code.resize(opcode_at + ChanceSites::kLongestInstruction);
  return judge_site(code, opcode_at);
}

TEST(SiteJudge, OnlyTheStartOfAnInstructionDraws) {
  EXPECT_EQ(judge({0x0f, 0xc7, 0xf8}, 0), kDraws);                 // rdseed
  EXPECT_EQ(judge({0x55, 0x48, 0x0f, 0xc7, 0xf0}, 2), kDraws);     // push; rdrand
  EXPECT_EQ(judge({0xe8, 0x0f, 0xc7, 0xf0, 0xff}, 1), kHarmless);  // call
  EXPECT_EQ(judge({0xb8, 0x0f, 0xc7, 0xf0, 0x00}, 1), kHarmless);  // mov
}

TEST(SiteJudge, WhatCannotBeDecodedOrEmulatedIsUnknown) {
  EXPECT_EQ(judge({0x06, 0x0f, 0xc7, 0xf0}, 1), kUnknown);
  EXPECT_EQ(judge({0x2e, 0x0f, 0xc7, 0xf0}, 1), kUnknown);
}

TEST(SiteJudge, SoIsALookAtTheProcessorsNumberButNotItsBytesAlone) {
  EXPECT_EQ(judge({0x55, 0x0f, 0x03, 0xc0}, 1), kUnknown);         // push; lsl
  EXPECT_EQ(judge({0xb8, 0x0f, 0x03, 0xc0, 0x00}, 1), kHarmless);  // mov
  EXPECT_EQ(judge({0x06, 0x0f, 0x03, 0xc0}, 1), kHarmless);
}

TEST(SiteJudge, CpuidIsJudgedAsADrawIs) {                          // bug 346
  EXPECT_EQ(judge({0x55, 0x0f, 0xa2}, 1), kDraws);                 // push; cpuid
  EXPECT_EQ(judge({0xb8, 0x0f, 0xa2, 0x00, 0x00}, 1), kHarmless);  // mov
  EXPECT_EQ(judge({0x48, 0x0f, 0xa2}, 1), kUnknown);
  EXPECT_EQ(judge({0x06, 0x0f, 0xa2}, 1), kUnknown);
}

TEST(SiteJudge, AGuestCannotLeadItOutsideTheSharedCode) {
  const auto shared = std::make_unique<ChanceSites>();
  shared->count = UINT32_MAX;
  shared->sites[0] = {.opcode_at = UINT32_MAX};
  shared->sites[1] = {.function_at = 2, .opcode_at = 1};
  judge_sites(*shared);
  EXPECT_EQ(shared->sites[0].verdict, kUnknown);
  EXPECT_EQ(shared->sites[1].verdict, kUnknown);
}

}  // namespace
}  // namespace abreast::launch
