#include "authorizer/iso8583.h"

#include <algorithm>
#include <chrono>

namespace authorizer {
namespace {

constexpr size_t kTypeBytes = 4;
constexpr size_t kBitmapBytes = 8;
constexpr int kSecondBitmapBit = 1;

struct Form {
  uint8_t number;
  uint8_t fixed_bytes;
  uint8_t length_digits;
};

// Indexed by Field.
constexpr std::array<Form, kFieldCount> kForms{{
    {2, 0, 2},
    {3, 6, 0},
    {4, 12, 0},
    {7, 10, 0},
    {11, 6, 0},
    {38, 6, 0},
    {39, 2, 0},
    {41, 8, 0},
    {42, 15, 0},
    {48, 0, 3},
    {49, 3, 0},
    {54, 0, 3},
    {55, 0, 3},
    {62, 0, 3},
    {63, 0, 3},
    {70, 3, 0},
}};

// Both bitmaps. Bits are numbered from 1, starting at the top of the first byte.
class Bitmap {
 public:
  void set(int bit) { bits_ |= mask(bit); }
  bool take(int bit) {
    bool was_set = (bits_ & mask(bit)) != 0;
    bits_ &= ~mask(bit);
    return was_set;
  }
  bool any_before(int bit) const { return bits_ >> (128 - bit) > 1; }
  bool empty() const { return bits_ == 0; }
  bool needs_second() const { return static_cast<uint64_t>(bits_) != 0; }

  void load(size_t offset, std::string_view bytes) {
    for (char byte : bytes) bits_ |= Bits{static_cast<uint8_t>(byte)} << shift(offset++);
  }
  void store(size_t bytes, std::string& output) const {
    for (size_t i = 0; i < bytes; ++i) output += static_cast<char>(bits_ >> shift(i));
  }

 private:
  using Bits = __uint128_t;
  static Bits mask(int bit) { return Bits{1} << (128 - bit); }
  static size_t shift(size_t byte) { return 120 - 8 * byte; }
  Bits bits_ = 0;
};

std::optional<std::string_view> take(std::string_view& rest, size_t bytes) {
  if (rest.size() < bytes) return std::nullopt;
  std::string_view taken = rest.substr(0, bytes);
  rest.remove_prefix(bytes);
  return taken;
}

std::optional<std::string_view> take_field(std::string_view& rest, Form form) {
  if (form.length_digits == 0) return take(rest, form.fixed_bytes);
  auto length = parse_number(take(rest, form.length_digits).value_or(""));
  return length ? take(rest, *length) : std::nullopt;
}

bool parse_fields(std::string_view rest, Message& message) {
  Bitmap bitmap;
  bitmap.load(0, take(rest, kBitmapBytes).value_or(""));
  if (bitmap.take(kSecondBitmapBit)) {
    auto second = take(rest, kBitmapBytes);
    if (!second) return false;
    bitmap.load(kBitmapBytes, *second);
  }
  for (size_t field = 0; field < kFieldCount; ++field) {
    // A field that we don't know has no known length, so nothing after it can be found.
    if (bitmap.any_before(kForms[field].number)) return false;
    if (!bitmap.take(kForms[field].number)) continue;
    message.fields[field] = take_field(rest, kForms[field]);
    if (!message.fields[field]) return false;
  }
  return bitmap.empty() && rest.empty();
}

}  // namespace

bool Message::has(std::initializer_list<Field> wanted) const {
  return std::all_of(wanted.begin(), wanted.end(),
                     [this](Field field) { return fields[field].has_value(); });
}

void Message::echo(const Message& request, std::initializer_list<Field> echoed) {
  for (Field field : echoed) fields[field] = request.fields[field];
}

Frame first_frame(std::string_view stream) {
  if (stream.size() < kLengthBytes) return {Frame::Status::kIncomplete};
  size_t length = static_cast<uint8_t>(stream[0]) << 8 | static_cast<uint8_t>(stream[1]);
  if (length < kMinMessageBytes || length > kMaxMessageBytes) return {Frame::Status::kBadLength};
  if (stream.size() < kLengthBytes + length) return {Frame::Status::kIncomplete};
  return {Frame::Status::kWhole, stream.substr(kLengthBytes, length)};
}

Message parse(std::string_view body) {
  Message message{.type = body.substr(0, kTypeBytes)};
  message.well_formed = parse_fields(body.substr(kTypeBytes), message);
  return message;
}

void encode(const Message& message, std::string& output) {
  Bitmap bitmap;
  for (size_t field = 0; field < kFieldCount; ++field) {
    if (message.fields[field]) bitmap.set(kForms[field].number);
  }
  if (bitmap.needs_second()) bitmap.set(kSecondBitmapBit);

  size_t start = output.size();
  output.append(kLengthBytes, '\0').append(message.type);
  bitmap.store(bitmap.needs_second() ? 2 * kBitmapBytes : kBitmapBytes, output);
  for (size_t field = 0; field < kFieldCount; ++field) {
    const auto& value = message.fields[field];
    if (!value) continue;
    output += Digits<3>(value->size()).view().substr(3 - kForms[field].length_digits);
    output += *value;
  }
  size_t length = output.size() - start - kLengthBytes;
  output[start] = static_cast<char>(length >> 8);
  output[start + 1] = static_cast<char>(length);
}

std::optional<uint64_t> parse_number(std::string_view text) {
  if (text.empty() || text.size() > 19) return std::nullopt;
  uint64_t number = 0;
  for (char digit : text) {
    if (digit < '0' || digit > '9') return std::nullopt;
    number = number * 10 + (digit - '0');
  }
  return number;
}

Digits<10> format_clock(int64_t unix_seconds) {
  using namespace std::chrono;
  sys_seconds time{seconds{unix_seconds}};
  sys_days midnight = floor<days>(time);
  year_month_day date{midnight};
  hh_mm_ss clock{time - midnight};
  uint64_t number = unsigned{date.month()} * 100 + unsigned{date.day()};
  number = number * 100 + clock.hours().count();
  number = number * 100 + clock.minutes().count();
  return Digits<10>(number * 100 + clock.seconds().count());
}

}  // namespace authorizer
