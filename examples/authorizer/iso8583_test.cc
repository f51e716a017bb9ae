#include "authorizer/iso8583.h"

#include <gtest/gtest.h>

namespace authorizer {
namespace {

using namespace std::string_view_literals;

// Fields 2, 11 and 48.
constexpr auto kFramed =
    "\0\x1c"
    "0100"
    "\x40\x20\0\0\0\x01\0\0"
    "03123"
    "000007"
    "002HW"sv;

TEST(Iso8583, EncodesToTheByte) {
  Message message{.type = "0100"};
  message.fields[kOptions] = "HW";
  message.fields[kTrace] = "000007";
  message.fields[kCardNumber] = "123";
  std::string output;
  encode(message, output);
  EXPECT_EQ(output, kFramed);
}

TEST(Iso8583, Field70BringsTheSecondBitmap) {
  Message message{.type = "0810"};
  message.fields[kNetworkCode] = "301";
  std::string output;
  encode(message, output);
  EXPECT_EQ(output,
            "\0\x17"
            "0810"
            "\x80\0\0\0\0\0\0\0"
            "\x04\0\0\0\0\0\0\0"
            "301"sv);
}

TEST(Iso8583, AcceptsAnEmptySecondBitmap) {
  Message message = parse(
      "0100"
      "\x80\x20\0\0\0\0\0\0"
      "\0\0\0\0\0\0\0\0"
      "000007"sv);
  EXPECT_TRUE(message.well_formed);
  EXPECT_EQ(message[kTrace], "000007");
}

TEST(Iso8583, OnlyTheExactLengthIsWellFormed) {
  std::string body(kFramed.substr(kLengthBytes));
  EXPECT_TRUE(parse(body).well_formed);
  EXPECT_FALSE(parse(body + "0").well_formed);
  for (size_t size = kMinMessageBytes; size < body.size(); ++size) {
    EXPECT_FALSE(parse(body.substr(0, size)).well_formed) << size;
  }
}

TEST(Iso8583, KeepsOnlyTheFieldsBeforeAnUnknownOne) {
  // Fields 11, 12 and 41.
  Message message = parse(
      "0100"
      "\0\x30\0\0\0\x80\0\0"
      "000007"
      "120000"
      "TERMINAL"sv);
  EXPECT_FALSE(message.well_formed);
  EXPECT_EQ(message[kTrace], "000007");
  EXPECT_FALSE(message.has({kTerminal}));
}

TEST(Iso8583, JudgesALengthAsSoonAsItIsThere) {
  EXPECT_EQ(first_frame("\0"sv).status, Frame::Status::kIncomplete);
  EXPECT_EQ(first_frame("\0\x0b"sv).status, Frame::Status::kBadLength);
  EXPECT_EQ(first_frame("\0\x0c"sv).status, Frame::Status::kIncomplete);
  EXPECT_EQ(first_frame("\x10\0"sv).status, Frame::Status::kIncomplete);
  EXPECT_EQ(first_frame("\x10\x01"sv).status, Frame::Status::kBadLength);
}

TEST(Iso8583, FormatsTheClockInUtc) { EXPECT_EQ(format_clock(1'709'251'198).view(), "0229235958"); }

}  // namespace
}  // namespace authorizer
