#include "load/codec.h"

#include <gtest/gtest.h>

#include "authorizer/service.h"

namespace abreast::load {
namespace {

constexpr std::time_t kNow = 1'704'067'200;  // The first second of a year.
constexpr ClockRange kClock{kNow - 2, kNow, kNow + 2};

std::string real_answer(const Exchange& request, std::time_t server_time = kNow) {
  constexpr auto kNotRandom = [] { return uint64_t{123'456'789}; };
  static authorizer::Service service(100, {kNotRandom, kNotRandom});
  std::string input;
  std::string output;
  write_request(request, kNow, input);
  std::string_view unread = input;
  authorizer::Download download;
  service.respond(unread, download, server_time, output);
  return output.substr(2);
}

std::vector<Exchange> every_sort_of_request() {
  return {
      {.card = 1, .amount_cents = 5, .connection = 3, .kind = Kind::kPurchase, .chip_data = true},
      {.card = 25, .amount_cents = 5, .trace = 9, .kind = Kind::kPurchase, .hardware_code = true},
      {.card = 37, .amount_cents = kMaxBalanceCents, .kind = Kind::kPurchase},
      {.card = 48, .amount_cents = 5, .kind = Kind::kRefund},
      {.card = 59, .amount_cents = kMaxBalanceCents, .kind = Kind::kRefund},
      {.card = 99, .kind = Kind::kInquiry},
      {.card = 7, .kind = Kind::kMistypedCard},
      {.kind = Kind::kEcho},
      {.card = 2, .amount_cents = 5, .kind = Kind::kPurchase, .chip_data = true, .is_large = true},
      {.kind = Kind::kEcho, .is_large = true},
  };
}

// What is handed on to the ledger.
auto findings(const Exchange& exchange) {
  return std::tuple(exchange.approved, exchange.approval_code, exchange.sequence,
                    exchange.balance_cents, exchange.digest);
}

TEST(Codec, EveryDamagedByteIsRejectedOrReachesTheLedger) {
  constexpr ClockRange kExactClock{kNow, kNow, kNow};
  for (const Exchange& request : every_sort_of_request()) {
    const std::string answer = real_answer(request);
    Exchange sound = request;
    ASSERT_EQ(read_answer(answer, kExactClock, sound), std::nullopt);
    for (size_t bit = 0; bit < 8 * answer.size(); ++bit) {
      std::string damaged = answer;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
      Exchange seen = request;
      EXPECT_TRUE(read_answer(damaged, kExactClock, seen) || findings(seen) != findings(sound))
          << "bit " << bit << " of " << answer;
    }
  }
}

TEST(Codec, AnAnswerMustHaveItsExactLength) {
  for (Exchange request : every_sort_of_request()) {
    std::string answer = real_answer(request);
    EXPECT_TRUE(read_answer(answer + "0", kClock, request));
    for (size_t size = 0; size < answer.size(); ++size) {
      EXPECT_TRUE(read_answer(answer.substr(0, size), kClock, request));
    }
  }
}

TEST(Codec, AnEmptySecondBitmapIsAllowed) {
  Exchange inquiry{.kind = Kind::kInquiry};
  std::string answer = real_answer(inquiry).insert(12, 8, '\0');
  answer[4] = static_cast<char>(answer[4] | 0x80);
  EXPECT_EQ(read_answer(answer, kClock, inquiry), std::nullopt);
}

TEST(Codec, TheServersClockMustBeWithinTheRange) {
  Exchange echo{.kind = Kind::kEcho};
  for (int offset = -4; offset <= 4; ++offset) {
    EXPECT_EQ(read_answer(real_answer(echo, kNow + offset), kClock, echo).has_value(),
              std::abs(offset) > 2);
  }
}

}  // namespace
}  // namespace abreast::load
