#include "support/messages.h"

#include <gtest/gtest.h>

namespace abreast::replica {
namespace {

using support::encode;

TEST(Messages, EveryKindComesBackAsItWasSent) {
  std::vector<Body> bodies = support::sample_bodies();
  ASSERT_EQ(bodies.size(), std::variant_size_v<Body>);
  for (size_t kind = 0; kind < bodies.size(); ++kind) {
    Buffer bytes = encode({4, 9, bodies[kind]});
    Message message = decode_message(bytes).value();
    EXPECT_EQ(message.body.index(), kind);
    EXPECT_EQ(message.epoch, 4U);
    EXPECT_EQ(message.checkpoint, 9U);
    EXPECT_EQ(encode(message), bytes);
  }
}

TEST(Messages, WrongLengthIsRefused) {
  for (const Body& body : support::sample_bodies()) {
    // These end in bytes of any length.
    if (std::holds_alternative<Input>(body) || std::holds_alternative<Reports>(body) ||
        std::holds_alternative<Detour>(body) || std::holds_alternative<Relay>(body)) {
      continue;
    }
    Buffer bytes = encode({4, 9, body});
    EXPECT_FALSE(decode_message(Bytes(bytes).first(bytes.size() - 1))) << body.index();
    bytes.push_back(1);
    EXPECT_FALSE(decode_message(bytes)) << body.index();
  }
}

TEST(Messages, AnotherVersionOrAnUnknownKindIsRefused) {
  for (size_t at : {0, 4}) {
    Buffer bytes = encode({4, 9, Withdraw{}});
    bytes[at] += std::variant_size_v<Body>;
    EXPECT_FALSE(decode_message(bytes));
  }
}

TEST(Messages, TextThatIsNotUtf8EndsNoPrimary) {
  const Record record{.reason = "\xe9"};
  EXPECT_TRUE(decode_record(encode_record(record)));
  EXPECT_TRUE(decode_message(encode({4, 9, Welcome{.fingerprint = {.files = "/srv/caf\xe9"}}})));
}

TEST(Record, ComesBackAsItWasWritten) {
  Record record{UINT64_MAX, 1, 2, {"a", "a:1", UINT64_MAX - 1}, std::nullopt, "\"why\""};
  EXPECT_EQ(decode_record(encode_record(record)), record);
  record.backup = {"b", "b:1", 3};
  EXPECT_EQ(decode_record(encode_record(record)), record);
}

TEST(Record, NumberTooLargeToHoldIsRefused) {
  std::string text = encode_record({.epoch = 12345});
  EXPECT_FALSE(decode_record(text.replace(text.find("12345"), 5, "1e300")));
}

TEST(Record, OtherTextIsRefused) {
  for (const char* text : {"", "null", "[]", "{}", R"({"lineage":"1"})", "\xff"}) {
    EXPECT_FALSE(decode_record(text)) << text;
  }
}

}  // namespace
}  // namespace abreast::replica
