// What a worker asked of the server, and what came of it.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/time.h"

namespace abreast::load {

enum class Kind : uint8_t {
  kPurchase,
  kRefund,
  kInquiry,
  kMistypedCard,  // An inquiry with a wrong check digit.
  kEcho,
  kConnect,
  kRedial,
  kSamePortRedial,
  kHangUp,  // Our FIN, answered by the server's.
};

enum class Phase : uint8_t { kOpening, kWarmUp, kMeasured, kClosing };

enum class Outcome : uint8_t { kWaiting, kAnswered, kLost };

inline constexpr int64_t kMaxBalanceCents = 999'999'999'999;

// Has no padding, since it crosses between processes as bytes.
struct Exchange {
  Time intended;
  Time sent;      // No later than the first byte left.
  Time answered;  // No earlier than the last byte came. If lost, when it was given up.

  uint64_t card = 0;
  int64_t amount_cents = 0;
  uint32_t connection = 0;  // Unique across workers. It is also the terminal's number.
  uint32_t trace = 0;
  Kind kind = Kind::kEcho;
  Phase phase = Phase::kMeasured;
  bool hardware_code = false;
  bool chip_data = false;
  bool is_large = false;

  Outcome outcome = Outcome::kWaiting;
  bool approved = false;
  std::array<char, 6> approval_code{};
  std::array<uint8_t, 3> unused{};
  uint64_t sequence = 0;
  int64_t balance_cents = 0;
  uint64_t digest = 0;

  bool moves_money() const { return kind == Kind::kPurchase || kind == Kind::kRefund; }
  bool reaches_card() const { return moves_money() || kind == Kind::kInquiry; }
  bool is_message() const { return kind <= Kind::kEcho; }
  bool is_connect() const { return !is_message() && kind != Kind::kHangUp; }
};

// Each of these fails a run.
enum class Failure : uint8_t { kWrong, kReset, kUnanswered, kConnect, kStall };
inline constexpr size_t kFailureKinds = 5;

struct Problem {
  Failure failure;
  std::string description;
};

}  // namespace abreast::load
