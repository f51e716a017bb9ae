// The subset of ISO 8583:1987 that docs/testing/protocol.md describes. No I/O.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

namespace authorizer {

// In the order of the wire.
enum Field : uint8_t {
  kCardNumber,
  kProcessingCode,
  kAmount,
  kClock,
  kTrace,
  kApprovalCode,
  kResponseCode,
  kTerminal,
  kMerchant,
  kOptions,
  kCurrency,
  kBalance,
  kChipData,
  kSequence,
  kRecord,
  kNetworkCode,
  kFieldCount,
};

inline constexpr size_t kLengthBytes = 2;
inline constexpr size_t kMinMessageBytes = 12;
inline constexpr size_t kMaxMessageBytes = 4096;

// Views only: whatever the type and the fields point into must outlive the message.
struct Message {
  std::string_view type;
  std::array<std::optional<std::string_view>, kFieldCount> fields;
  // If false, `fields` holds those that came before the flaw.
  bool well_formed = true;

  bool has(std::initializer_list<Field> wanted) const;
  // Empty if the field is absent.
  std::string_view operator[](Field field) const { return fields[field].value_or(""); }
  void echo(const Message& request, std::initializer_list<Field> echoed);
};

struct Frame {
  enum class Status { kWhole, kIncomplete, kBadLength } status;
  std::string_view body;  // Without the length. Set only if whole.
};

// Looks at the first message of a stream.
Frame first_frame(std::string_view stream);

// `body` must be that of a whole frame. Its bytes may be anything.
Message parse(std::string_view body);

// Appends the message, with its length. Every field must fit its form.
void encode(const Message& message, std::string& output);

// Gives nothing unless `text` is 1 to 19 digits.
std::optional<uint64_t> parse_number(std::string_view text);

// The last kWidth decimal digits of a number.
template <size_t kWidth>
class Digits {
 public:
  explicit Digits(uint64_t number) {
    for (size_t i = kWidth; i-- > 0; number /= 10) text_[i] = static_cast<char>('0' + number % 10);
  }
  std::string_view view() const { return {text_.data(), kWidth}; }

 private:
  std::array<char, kWidth> text_;
};

// Field 7: MMDDhhmmss in UTC.
Digits<10> format_clock(int64_t unix_seconds);

}  // namespace authorizer
