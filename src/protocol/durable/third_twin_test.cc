#include "protocol/durable/third_twin.h"

#include <gtest/gtest.h>

#include "protocol/durable/input_log.h"
#include "protocol/flow/tuning.h"
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using wire::kAck, wire::kFin, wire::kRst, wire::kSyn;

struct Said {
  uint32_t place = 0;
  std::string text;
  uint8_t flags = kAck;
  uint32_t ack = 0;
};

// The stream's numbers wrap after two bytes.
bool matches(const std::vector<Said>& claimed, const std::vector<Said>& replayed) {
  constexpr wire::Sequence kFirst{UINT32_MAX - 1};
  Buffer claims;
  for (const auto& [place, text, flags, ack] : claimed) {
    const auto bytes = static_cast<uint32_t>(text.size());
    append(claims, bytes_of(Claim{1, {}, kFirst + place, kFirst + ack, flags, bytes}));
    append(claims, support::as_bytes(text));
  }
  ThirdTwin twin;
  EXPECT_TRUE(twin.expect(claims));
  for (const auto* one_try : {&claimed, &replayed}) {
    twin.begin_try();
    for (const auto& [place, text, flags, ack] : *one_try) {
      twin.take({.incarnation = 1, .flags = flags, .sequence = kFirst + place, .ack = kFirst + ack},
                support::as_bytes(text));
    }
  }
  return twin.matches();
}

TEST(ThirdTwin, SegmentsMayBeCutAndRepeatedInAnyWayAndSayMore) {
  EXPECT_TRUE(matches({{1, "bc"}, {2, "cde"}}, {{0, "ab"}, {2, "cd"}, {1, "bcdef"}}));
}

TEST(ThirdTwin, EachClaimedByteMustBeMade) {
  EXPECT_FALSE(matches({{0, "abcd"}}, {{0, "abXd"}}));
  EXPECT_FALSE(matches({{0, "abcd"}}, {{0, "abc"}}));
  EXPECT_FALSE(matches({{0, "abcd"}}, {{0, "abc", kAck | kFin}, {4, ""}}));
}

TEST(ThirdTwin, SoMustEachEventAndAck) {
  for (const uint8_t event : {kSyn, kFin, kRst}) {
    EXPECT_TRUE(matches({{0, "", event}}, {{0, "", event}}));
    EXPECT_FALSE(matches({{0, "", event}}, {{0, ""}}));
  }
  EXPECT_FALSE(matches({{0, "a", kFin}}, {{0, "ab", kFin}}));
  EXPECT_TRUE(matches({{0, "", kAck, 1}}, {{0, "", kAck, 5}}));
  EXPECT_FALSE(matches({{0, "", kAck, 5}}, {{0, "", kAck, 1}}));
}

// Says whether the rate was high at the end.
bool is_high_at_one_in(uint64_t answers, MiscompareRate& rate) {
  for (uint64_t count = 1; count <= 100'000; ++count) {
    rate.on_answer();
    rate.on_miscompares(count % answers == 0 ? 1 : 0, {});
    rate.is_high({});
  }
  return rate.is_high({});
}

TEST(MiscompareRate, ItIsHighAtOneInFiftyUntilThatHasPassed) {
  MiscompareRate rate;
  EXPECT_FALSE(is_high_at_one_in(1000, rate));
  EXPECT_TRUE(is_high_at_one_in(50, rate));
  EXPECT_FALSE(is_high_at_one_in(1000, rate));
  EXPECT_TRUE(is_high_at_one_in(50, rate));
  EXPECT_FALSE(rate.is_high(Time(2 * tuning::kMiscomparesAreForgottenAfter)));
}

}  // namespace
}  // namespace abreast::replica
