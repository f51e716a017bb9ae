#include "support/messages.h"

#include <gtest/gtest.h>

#include "protocol/link/own_versions.h"
#include "support/scripted_environment.h"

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
        std::holds_alternative<Detour>(body) || std::holds_alternative<Relay>(body) ||
        std::holds_alternative<BatchFacts>(body) || std::holds_alternative<Heartbeat>(body) ||
        std::holds_alternative<HeartbeatAck>(body) || std::holds_alternative<CrashSuspects>(body)) {
      continue;
    }
    Buffer bytes = encode({4, 9, body});
    EXPECT_FALSE(decode_message(Bytes(bytes).first(bytes.size() - 1))) << body.index();
    bytes.push_back(1);
    EXPECT_FALSE(decode_message(bytes)) << body.index();
  }
}

constexpr size_t kHeadBytesAt = 6;
constexpr size_t kEnvelopeBytes = 24;

// As a release would send it whose first section is longer by `more`.
Buffer with_head_grown(const Body& body, int more) {
  Buffer bytes = encode({4, 9, body});
  const size_t end = kEnvelopeBytes + bytes[kHeadBytesAt];
  const Buffer rest(bytes.begin() + static_cast<ptrdiff_t>(end), bytes.end());
  bytes.resize(end);
  bytes.resize(end + more, 0xff);
  bytes[kHeadBytesAt] += more;
  append(bytes, rest);
  return bytes;
}

TEST(Messages, FieldsOfALaterReleaseArePassedOver) {
  for (const Body& body :
       std::vector<Body>{Cut{7, 8}, Confirm{}, Reports{12, support::as_bytes("text")},
                         Heartbeat{.sent_ns = 1, .echo = {.pings = 5}}}) {
    EXPECT_EQ(encode(decode_message(with_head_grown(body, 8)).value()), encode({4, 9, body}));
  }
}

TEST(Messages, FieldsThatAnEarlierReleaseLacksHaveTheirDefaults) {
  const Buffer bytes = with_head_grown(
      HeartbeatAck{.sent_ns = 1, .obstacle = Obstacle::kNone, .echo = {.pings = 5}}, -16);
  EXPECT_EQ(encode(decode_message(bytes).value()),
            encode({4, 9, HeartbeatAck{.sent_ns = 1, .echo = {.pings = 5}}}));
}

TEST(Messages, HeartbeatThatEndsBeforeItsHealthSectionIsRefused) {
  for (const Body& body : std::vector<Body>{Heartbeat{}, HeartbeatAck{}}) {
    const Buffer bytes = encode({4, 9, body});
    EXPECT_FALSE(decode_message(Bytes(bytes).first(kEnvelopeBytes + bytes[kHeadBytesAt] - 1)));
  }
}

TEST(Messages, AnotherVersionOrAnUnknownKindIsRefused) {
  for (size_t at : {0, 4}) {
    Buffer bytes = encode({4, 9, Withdraw{}});
    bytes[at] += std::variant_size_v<Body>;
    EXPECT_FALSE(decode_message(bytes));
  }
}

TEST(Messages, AReleaseIsUnderstoodIfItSharesAnyVersion) {
  const auto from = [](uint32_t oldest, uint32_t newest) {
    Buffer bytes = encode({4, 9, Withdraw{}});
    bytes[0] = oldest;
    bytes[2] = newest - oldest;
    EXPECT_NE(decode_message(bytes).has_value(), version_mismatch(bytes).has_value());
    return decode_message(bytes);
  };
  const auto [oldest, newest] = own_link_versions();
  EXPECT_TRUE(from(oldest - 1, oldest));
  EXPECT_TRUE(from(newest, newest + 1));
  EXPECT_FALSE(from(oldest - 2, oldest - 1));
  EXPECT_FALSE(from(newest + 1, newest + 2));
}

TEST(Messages, OnlyTheUpperHalfOfTheKindsMayBePassedOver) {
  Buffer bytes = encode({4, 9, Withdraw{}});
  bytes[5] = 0x7f;
  EXPECT_FALSE(is_optional(bytes));
  bytes[5] = 0x80;
  EXPECT_TRUE(is_optional(bytes));
  bytes[1] = 1;  // of another version
  EXPECT_FALSE(is_optional(bytes));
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
  record.standby = Member{"d", "d:1", 6};
  record.disks = {{"A", "10.0.0.1:7400", {0, 1, 5}}};
  EXPECT_EQ(decode_record(encode_record(record)), record);
}

// The arbiter compares text, so a replica could not swap a record that it would write otherwise.
TEST(Record, OfTheFirstReleaseOpensAndIsWrittenAsItWas) {
  const std::string text =
      R"({"backup":{"address":"b:1","incarnation":3,"name":"b"},"epoch":2,"lineage":7,)"
      R"("primary":{"address":"a:1","host":"h","incarnation":5,"name":"a"},)"
      R"("reason":"the primary was silent","restoration":1})";
  const Record record = decode_record(text).value();
  EXPECT_EQ(record.backup, (Member{"b", "b:1", 3}));
  EXPECT_EQ(encode_record(record), text);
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
