#include "io/link/seat_lines.h"

#include <gmock/gmock.h>

#include "io/socket/test_network.h"

namespace abreast::io {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Seat {
  explicit Seat(const config::Link& link, Lane lane = Lane::kMessages)
      : broker(link, nullptr),
        lines(broker, lane,
              {.on_message =
                   [this](SeatLines::LineId, const config::SocketAddress& seat, Bytes message) {
                     heard_from = seat;
                     heard.push_back(as_text(message));
                   },
               .on_end = [this](SeatLines::LineId id) { ended.push_back(id); },
               .has_room = [this](SeatLines::LineId) { return has_room; }}) {}

  void turn() {
    lines.read(is_ready(lines.fd(), POLLIN));
    lines.flush(Clock::now());
  }

  LinkBroker broker;
  SeatLines lines;
  config::SocketAddress address = broker.address();
  config::SocketAddress heard_from;
  std::vector<std::string> heard;
  std::vector<SeatLines::LineId> ended;
  bool has_room = true;
};

class Seats : public testing::Test {
 protected:
  static void SetUpTestSuite() { enter_private_network(); }

  template <typename Condition>
  auto until(Condition condition) {
    return eventually([&] {
      a_.turn();
      if (b_) b_->turn();
      return condition();
    });
  }

  void pass_time(Duration time) {
    until([end = Clock::now() + time] { return Clock::now() >= end; });
  }

  SeatLines::LineId line(Seat& from, const Seat& to) {
    return *until([&] { return from.lines.line_to(to.address); });
  }

  // Says it again and again, as a seat does, until it has arrived.
  void tell(Seat& from, Seat& to, const std::string& text) {
    until([&] {
      from.lines.send(from.lines.line_to(to.address).value_or(0), {text_bytes(text)});
      return std::ranges::count(to.heard, text) > 0;
    });
  }

  TestAuthority authority_;
  config::Link of_b_ = authority_.issue("b");
  Seat a_{authority_.issue("a")};
  std::optional<Seat> b_{of_b_};
};

TEST_F(Seats, ASeatThatDialsNobodyAnswersOnTheLineThatCame) {
  a_.lines.keep_dialled({b_->address});
  a_.lines.send(line(a_, *b_), {text_bytes("ask")});
  until([&] { return !b_->heard.empty(); });
  EXPECT_EQ(b_->heard_from, a_.address);
  b_->lines.send(line(*b_, a_), {text_bytes("answer")});
  until([&] { return !a_.heard.empty(); });
  EXPECT_THAT(a_.heard, ElementsAre("answer"));
  EXPECT_EQ(a_.heard_from, b_->address);
}

TEST_F(Seats, TwoThatDialEachOtherKeepTheirOrderAndTheirLines) {
  a_.lines.keep_dialled({b_->address});
  b_->lines.keep_dialled({a_.address});
  const SeatLines::LineId first = line(a_, *b_);
  std::vector<std::string> sent;
  until([&] {
    a_.lines.send(*a_.lines.line_to(b_->address),
                  {text_bytes(sent.emplace_back(std::to_string(sent.size())))});
    return sent.size() == 300;
  });
  until([&] { return b_->heard.size() == sent.size(); });
  EXPECT_EQ(b_->heard, sent);
  EXPECT_EQ(a_.lines.line_to(b_->address), first);
  EXPECT_TRUE(a_.ended.empty() && b_->ended.empty());
}

TEST_F(Seats, ASeatThatComesBackIsDialledAgain) {
  of_b_.address = b_->address;
  a_.lines.keep_dialled({b_->address});
  const SeatLines::LineId first = line(a_, *b_);
  b_.reset();
  until([&] { return a_.lines.trouble_with(of_b_.address) == "Connection refused"; });
  EXPECT_THAT(a_.ended, ElementsAre(first));
  b_.emplace(of_b_);
  tell(a_, *b_, "again");
  EXPECT_EQ(a_.lines.trouble_with(b_->address), "");
}

TEST_F(Seats, ALineThatThePathHasForgottenIsReplaced) {
  a_.lines.keep_dialled({b_->address});
  const SeatLines::LineId first = line(a_, *b_);
  // Only that connection's packets are lost.
  shell(
      fmt::format("port=$(ss -Htn dport = {} | awk '{{sub(/.*:/, \"\", $4); print $4}}') && "
                  "nft \"table ip forgetful {{ chain in {{ type filter hook input priority 0; "
                  "tcp sport $port drop; }}; }}\"",
                  b_->address.port));
  tell(a_, *b_, "by another");
  EXPECT_THAT(a_.ended, ElementsAre(first));
  shell("nft delete table ip forgetful");
}

TEST_F(Seats, ASeatThatReadsNothingHoldsItsSenderBackAndKeepsItsLine) {
  a_.lines.keep_dialled({b_->address});
  const SeatLines::LineId id = line(a_, *b_);
  b_->has_room = false;
  constexpr size_t kMessages = 32;
  const std::string frame(1 << 20, 'x');
  for (size_t count = 0; count < kMessages; ++count) a_.lines.send(id, {text_bytes(frame)});
  pass_time(1s);
  EXPECT_GT(a_.lines.unsent_bytes(id), 0U);
  EXPECT_TRUE(b_->heard.empty());
  EXPECT_FALSE(b_->lines.has_more() || is_ready(b_->lines.fd(), POLLIN));

  b_->has_room = true;
  until([&] { return b_->heard.size() == kMessages; });
  EXPECT_TRUE(a_.ended.empty());
}

TEST_F(Seats, WhatWasSentBeforeALineEndedIsStillDelivered) {
  a_.lines.keep_dialled({b_->address});
  const SeatLines::LineId id = line(a_, *b_);
  for (int count = 0; count < 200; ++count) a_.lines.send(id, {text_bytes("word")});
  a_.lines.end(id);
  until([&] { return !b_->ended.empty(); });
  EXPECT_EQ(b_->heard.size(), 200U);
}

TEST_F(Seats, EachLaneHasLinesOfItsOwn) {
  bool was_heard = false;
  SeatLines tails_of_a(a_.broker, Lane::kTails, {});
  SeatLines tails_of_b(b_->broker, Lane::kTails,
                       {.on_message = [&](auto, const auto&, Bytes) { was_heard = true; }});
  tails_of_a.keep_dialled({b_->address});
  until([&] {
    tails_of_a.send(tails_of_a.line_to(b_->address).value_or(0), {text_bytes("frame")});
    for (SeatLines* lines : {&tails_of_a, &tails_of_b}) {
      lines->read(true);
      lines->flush(Clock::now());
    }
    return was_heard;
  });
  EXPECT_FALSE(a_.lines.line_to(b_->address) || b_->lines.line_to(a_.address));
}

TEST_F(Seats, ASeatOfAnotherAuthorityGetsNoLineAndIsToldWhy) {
  b_.emplace(TestAuthority().issue("b"));
  b_->lines.keep_dialled({a_.address});
  until([&] { return !b_->lines.trouble_with(a_.address).empty(); });
  EXPECT_THAT(b_->lines.trouble_with(a_.address), HasSubstr("certificate was refused"));
  EXPECT_FALSE(a_.lines.line_to(b_->address));
}

}  // namespace
}  // namespace abreast::io
