#include "load/codec.h"

#include <fmt/format.h>

#include <charconv>

namespace abreast::load {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kMerchant = "TOLLBRIDGE00042";
constexpr std::string_view kCurrency = "840";
constexpr std::string_view kChipData =
    "9F2608C2C12B098F3DA6E39F2701809F100706010A03A0A8009F3704F4A1B2C39F3602001C95050000008000"
    "9A032401159C01009F02060000000012345F2A02084082021C009F1A020840";

// A field's bit in the first bitmap, or field 64 + n's in the second.
constexpr uint64_t bit(int field) { return uint64_t{1} << (64 - field); }
template <typename... Fields>
constexpr uint64_t bits(Fields... fields) {
  return (bit(fields) | ...);
}
constexpr uint64_t kNetworkCodeBit = bit(70 - 64);

void append_big_endian(uint64_t value, int bytes, std::string& output) {
  while (bytes-- > 0) output += static_cast<char>(value >> 8 * bytes);
}

uint64_t read_big_endian(std::string_view bytes) {
  uint64_t value = 0;
  for (char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

std::string padded(uint64_t number, int width) { return fmt::format("{:0{}}", number, width); }

// Field 2, with its length.
std::string card_field(const Exchange& exchange) {
  std::string field = "164" + padded(exchange.card, 14);
  int sum = exchange.kind == Kind::kMistypedCard ? 1 : 0;
  for (size_t i = 2; i < field.size(); ++i) {
    int digit = field[i] - '0';
    sum += i % 2 == 0 ? "0246813579"[digit] - '0' : digit;
  }
  return field += kDigits[(10 - sum % 10) % 10];
}

std::string_view processing_code(Kind kind) {
  if (kind == Kind::kPurchase) return "000000";
  return kind == Kind::kRefund ? "200000" : "310000";
}

std::string_view response_code(const Exchange& exchange) {
  if (exchange.kind == Kind::kMistypedCard) return "14";
  if (!exchange.moves_money() || exchange.approved) return "00";
  return exchange.kind == Kind::kPurchase ? "51" : "13";
}

// Valid until the next call.
std::string_view clock_field(std::time_t second) {
  thread_local std::time_t cached_second = -1;
  thread_local std::array<char, 11> text;
  if (second != cached_second) {
    std::tm parts{};
    std::strftime(text.data(), text.size(), "%m%d%H%M%S", gmtime_r(&second, &parts));
    cached_second = second;
  }
  return {text.data(), text.size() - 1};
}

bool is_plausible(std::string_view field, ClockRange clock) {
  if (field == clock_field(clock.likeliest)) return true;
  for (std::time_t second = clock.earliest; second <= clock.latest; ++second) {
    if (field == clock_field(second)) return true;
  }
  return false;
}

// Walks through an answer, and remembers the first thing that is not as it should be.
class Cursor {
 public:
  explicit Cursor(std::string_view answer) : rest_(answer) {}

  std::string_view take(size_t bytes) {
    require(rest_.size() >= bytes, "it is cut short");
    std::string_view taken = rest_.substr(0, bytes);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  void expect(std::string_view name, std::string_view wanted) {
    std::string_view found = take(wanted.size());
    if (found != wanted) fail(fmt::format("{} is {:?}, not {:?}", name, found, wanted));
  }

  std::string_view take_text(std::string_view name, size_t bytes, std::string_view alphabet) {
    std::string_view text = take(bytes);
    if (text.find_first_not_of(alphabet) != std::string_view::npos) {
      fail(fmt::format("{} is {:?}, which has a character out of place", name, text));
    }
    return text;
  }

  uint64_t take_number(std::string_view name, size_t digits, int base = 10) {
    std::string_view text = take_text(name, digits, base == 10 ? kDigits : "0123456789abcdef");
    uint64_t number = 0;
    std::from_chars(text.begin(), text.end(), number, base);
    return number;
  }

  void require(bool condition, std::string_view complaint) {
    if (!condition) fail(std::string(complaint));
  }
  void fail(std::string complaint) {
    if (!flaw_) flaw_ = std::move(complaint);
  }
  std::optional<std::string> finish() {
    require(rest_.empty(), "it has bytes after its last field");
    return std::move(flaw_);
  }

 private:
  std::string_view rest_;
  std::optional<std::string> flaw_;
};

void read_bitmaps(Cursor& cursor, Exchange& exchange) {
  uint64_t first = read_big_endian(cursor.take(8));
  uint64_t second = (first & bit(1)) != 0 ? read_big_endian(cursor.take(8)) : 0;
  first &= ~bit(1);
  exchange.approved = exchange.moves_money() && (first & bit(38)) != 0;

  uint64_t wanted = bits(7, 11, 39, 41);
  if (exchange.kind != Kind::kEcho) wanted |= bits(2, 3);
  if (exchange.reaches_card()) wanted |= bits(54, 62);
  if (exchange.moves_money()) wanted |= bits(4, 49);
  if (exchange.approved) wanted |= bit(38);
  if (exchange.kind == Kind::kInquiry) wanted |= bit(63);
  uint64_t wanted_second = exchange.kind == Kind::kEcho ? kNetworkCodeBit : 0;
  if (first != wanted || second != wanted_second) {
    cursor.fail(fmt::format("the bitmaps are {:016x} {:016x}, not {:016x} {:016x}", first, second,
                            wanted, wanted_second));
  }
}

void read_card_state(Cursor& cursor, Exchange& exchange) {
  cursor.expect("the start of field 54", "0200002840C");
  exchange.balance_cents = static_cast<int64_t>(cursor.take_number("field 54", 12));
  cursor.expect("the length of field 62", "010");
  exchange.sequence = cursor.take_number("field 62", 10);
  if (exchange.kind != Kind::kInquiry) return;
  cursor.expect("the length of field 63", "016");
  exchange.digest = cursor.take_number("field 63", 16, 16);
}

}  // namespace

void write_request(const Exchange& exchange, std::time_t now, std::string& output) {
  bool is_echo = exchange.kind == Kind::kEcho;
  uint64_t bitmap = bits(7, 11, 41) | (is_echo ? bit(1) : bits(2, 3));
  if (exchange.moves_money()) bitmap |= bits(4, 42, 49);
  if (exchange.hardware_code) bitmap |= bit(48);
  if (exchange.chip_data) bitmap |= bit(55);
  if (exchange.is_large) bitmap |= bits(55, 62, 63);
  // Some terminals always send the second bitmap.
  if (exchange.connection % 4 == 3) bitmap |= bit(1);

  thread_local std::string body;
  body = is_echo ? "0800" : "0100";
  append_big_endian(bitmap, 8, body);
  if ((bitmap & bit(1)) != 0) append_big_endian(is_echo ? kNetworkCodeBit : 0, 8, body);
  if (!is_echo) body.append(card_field(exchange)).append(processing_code(exchange.kind));
  if (exchange.moves_money()) body += padded(exchange.amount_cents, 12);
  body.append(clock_field(now)).append(padded(exchange.trace, 6));
  body += padded(exchange.connection, 8);
  if (exchange.moves_money()) body += kMerchant;
  if (exchange.hardware_code) body += "002HW";
  if (exchange.moves_money()) body += kCurrency;
  if (exchange.is_large) {
    // The server ignores these three fields, each of which is as long as a field can be.
    for (char filler : {'F', '0', 'Z'}) body.append("999").append(999, filler);
  } else if (exchange.chip_data) {
    body.append(padded(kChipData.size(), 3)).append(kChipData);
  }
  if (is_echo) body += "301";

  append_big_endian(body.size(), 2, output);
  output += body;
}

std::optional<std::string_view> take_message(std::string_view& stream) {
  size_t length = read_big_endian(stream.substr(0, 2));
  if (stream.size() < 2 + length) return std::nullopt;
  std::string_view message = stream.substr(2, length);
  stream.remove_prefix(2 + length);
  return message;
}

std::optional<std::string> read_answer(std::string_view answer, ClockRange clock,
                                       Exchange& exchange) {
  bool is_echo = exchange.kind == Kind::kEcho;
  Cursor cursor(answer);
  cursor.expect("the type", is_echo ? "0810" : "0110");
  read_bitmaps(cursor, exchange);
  if (!is_echo) {
    cursor.expect("field 2", card_field(exchange));
    cursor.expect("field 3", processing_code(exchange.kind));
  }
  if (exchange.moves_money()) cursor.expect("field 4", padded(exchange.amount_cents, 12));
  if (std::string_view field = cursor.take(10); !is_plausible(field, clock)) {
    cursor.fail(fmt::format("field 7 is {:?} at {}", field, clock_field(clock.likeliest)));
  }
  cursor.expect("field 11", padded(exchange.trace, 6));
  if (exchange.approved) {
    cursor.take_text("field 38", 6, "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ")
        .copy(exchange.approval_code.data(), exchange.approval_code.size());
  }
  cursor.expect("field 39", response_code(exchange));
  cursor.expect("field 41", padded(exchange.connection, 8));
  if (exchange.moves_money()) cursor.expect("field 49", kCurrency);
  if (exchange.reaches_card()) read_card_state(cursor, exchange);
  if (is_echo) cursor.expect("field 70", "301");
  return cursor.finish();
}

}  // namespace abreast::load
