#include "authorizer/service.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

namespace authorizer {
namespace {

using Fields = std::map<Field, std::string>;

constexpr const char* kCard1 = "4000000000000010";

Fields operator+(const Fields& base, Fields changes) {
  changes.insert(base.begin(), base.end());
  return changes;
}

Fields common() { return {{kClock, "0101000000"}, {kTrace, "000003"}, {kTerminal, "TERMINAL"}}; }
Fields inquiry() { return common() + Fields{{kCardNumber, kCard1}, {kProcessingCode, "310000"}}; }
Fields payment(const char* action, const char* amount) {
  return inquiry() + Fields{{kProcessingCode, action},
                            {kAmount, amount},
                            {kMerchant, "MERCHANT0000001"},
                            {kCurrency, "840"}};
}
Fields purchase(const char* amount = "000000000100") { return payment("000000", amount); }
Fields bare(const char* code) { return common() + Fields{{kResponseCode, code}}; }

std::string framed(std::string_view type, const Fields& fields) {
  Message message{.type = type};
  for (const auto& [field, value] : fields) message.fields[field] = value;
  std::string output;
  encode(message, output);
  return output;
}

class ServiceTest : public testing::Test {
 protected:
  std::string respond(std::string_view input) {
    std::string output;
    next_ = service_.respond(input, download_, 0, output);
    unread_ = input;
    return output;
  }

  Fields ask(const Fields& request, const char* type = "0100", const char* answer_type = "0110") {
    std::string output = respond(framed(type, request));
    Message message = parse(std::string_view(output).substr(kLengthBytes));
    EXPECT_TRUE(message.well_formed);
    EXPECT_EQ(message.type, answer_type);
    Fields fields;
    for (uint8_t field = 0; field < kFieldCount; ++field) {
      if (message.fields[field]) fields[Field{field}] = message[Field{field}];
    }
    return fields;
  }

  Service service_{2, {[] { return uint64_t{10}; }, [] { return uint64_t{35}; }}};
  Download download_;
  Service::Next next_{};
  std::string unread_;
};

TEST_F(ServiceTest, AnApprovalShowsInTheBalanceAndTheDigest) {
  Fields standing{
      {kBalance, "0002840C099999999900"}, {kSequence, "0000000001"}, {kResponseCode, "00"}};
  Fields approval = purchase() + standing + Fields{{kApprovalCode, "A00000"}};
  approval.erase(kMerchant);
  EXPECT_EQ(ask(inquiry())[kRecord], "cbf29ce484222325");
  EXPECT_EQ(ask(purchase() + Fields{{kChipData, "9F26"}}), approval);
  EXPECT_EQ(ask(inquiry()), (inquiry() + standing + Fields{{kRecord, "cb42d35ff83088d4"}}));
}

TEST_F(ServiceTest, OnlyTheOptionHwUsesTheProcessorsGenerator) {
  EXPECT_EQ(ask(purchase() + Fields{{kOptions, "HW"}})[kApprovalCode], "Z00000");
  EXPECT_EQ(ask(purchase() + Fields{{kOptions, "HWX"}})[kApprovalCode], "A00000");
}

TEST_F(ServiceTest, TheBalanceStaysWithinTwelveDigitsAndDeclinesAreCounted) {
  Fields declined = ask(purchase("100000000001"));
  EXPECT_EQ(declined[kResponseCode], "51");
  EXPECT_FALSE(declined.contains(kApprovalCode));
  EXPECT_EQ(ask(payment("200000", "900000000000"))[kResponseCode], "13");
  EXPECT_EQ(ask(inquiry())[kRecord], "cbf29ce484222325");
  EXPECT_EQ(ask(payment("200000", "899999999999"))[kBalance], "0002840C999999999999");
  EXPECT_EQ(ask(purchase("999999999999"))[kBalance], "0002840C000000000000");
  EXPECT_EQ(ask(inquiry())[kSequence], "0000000004");
}

TEST_F(ServiceTest, UnknownCardsGet14) {
  for (const char* number :
       {"4000000000000028", "4000000000000011", "5000000000000009", "42", ""}) {
    Fields echoed{{kCardNumber, number}, {kProcessingCode, "000000"}};
    EXPECT_EQ(ask(purchase() + echoed), bare("14") + echoed);
  }
}

TEST_F(ServiceTest, AnUnknownProcessingCodeGets12) {
  EXPECT_EQ(ask(payment("010000", "000000000100")), bare("12"));
}

TEST_F(ServiceTest, EachMissingFieldGets30AndChangesNothing) {
  for (const auto& [field, value] : purchase()) {
    Fields request = purchase();
    Fields wanted = bare("30");
    request.erase(field);
    if (field != kClock) wanted.erase(field);
    EXPECT_EQ(ask(request), wanted) << int{field};
  }
  EXPECT_EQ(ask(purchase("-00000000100")), bare("30"));
  EXPECT_EQ(ask(inquiry())[kSequence], "0000000000");
}

TEST_F(ServiceTest, Echoes) {
  Fields code{{kNetworkCode, "301"}};
  EXPECT_EQ(ask(common() + code, "0800", "0810"), bare("00") + code);
  EXPECT_EQ(ask(common(), "0800", "0810"), bare("30"));
}

TEST_F(ServiceTest, AnEchoNeedsNoTerminal) {
  Fields echo{{kClock, "0101000000"}, {kTrace, "000003"}, {kNetworkCode, "301"}};
  Fields accepted{{kResponseCode, "00"}};
  EXPECT_EQ(ask(echo, "0800", "0810"), echo + accepted);
}

TEST_F(ServiceTest, ABadCountOfRecordsGets30) {
  for (const char* count : {"0000", "12", "00001", "00x1"}) {
    EXPECT_EQ(ask(common() + Fields{{kOptions, count}}, "0300", "0310"), bare("30"));
  }
}

TEST_F(ServiceTest, ADownloadIsMadeInBoundedPiecesAndLaterRequestsWaitForIt) {
  std::string wanted;
  for (int record = 0; record < 100; ++record) {
    std::string letters;
    for (int j = 0; j < 999; ++j) letters += static_cast<char>('A' + (3 + 7 * record + j) % 26);
    wanted += framed("0310", bare("00") + Fields{{kRecord, letters}});
  }
  wanted += framed("0810", bare("30"));

  unread_ = framed("0300", common() + Fields{{kOptions, "0100"}}) + framed("0800", common());
  std::string all;
  do {
    std::string piece = respond(unread_);
    EXPECT_LT(piece.size(), Service::kOutputLimitBytes + kMaxMessageBytes);
    all += piece;
  } while (next_ == Service::Next::kRespond);
  EXPECT_EQ(all, wanted);
}

TEST_F(ServiceTest, AnUnknownTypeClosesAfterTheEarlierAnswers) {
  std::string echo = framed("0800", common());
  EXPECT_EQ(respond(echo + framed("0200", purchase()) + echo), framed("0810", bare("30")));
  EXPECT_EQ(next_, Service::Next::kClose);
}

TEST(Service, DamagedStreamsGetOnlyWellFormedResponses) {
  std::string sound = framed("0100", purchase() + Fields{{kOptions, "HW"}}) +
                      framed("0100", inquiry()) +
                      framed("0300", common() + Fields{{kOptions, "0002"}});
  std::mt19937 random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::vector<uint8_t> stream(sound.begin(), sound.end());
    for (int flips = 0; flips <= round % 4; ++flips) {
      stream[random() % stream.size()] ^= 1 << random() % 8;
    }
    LLVMFuzzerTestOneInput(stream.data(), stream.size());
  }
}

}  // namespace
}  // namespace authorizer
