#include "io/link/seat_lines.h"

#include <gmock/gmock.h>

#include "io/link/tail_lines.h"
#include "io/socket/test_network.h"

namespace abreast::io {
namespace {

using testing::HasSubstr;

struct Seat {
  explicit Seat(const config::Link& link, bool listens = true)
      : broker(link, nullptr, listens),
        lines(broker, Lane::kMessages, [this](const config::SocketAddress& seat, Bytes message) {
          heard_from = seat;
          heard.push_back(as_text(message));
        }) {}

  void turn() {
    if (reads) lines.read(is_ready(lines.fd(), POLLIN));
    lines.flush(Clock::now());
  }

  LinkBroker broker;
  SeatLines lines;
  config::SocketAddress address = broker.address();
  config::SocketAddress heard_from;
  std::vector<std::string> heard;
  bool reads = true;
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

  // Says it again and again, as a seat does, until it has arrived.
  void tell(Seat& from, Seat& to, const std::string& text) {
    until([&] {
      from.lines.send(to.address, text_bytes(text));
      return std::ranges::count(to.heard, text) > 0;
    });
    from.lines.send(to.address, text_bytes("over"));
    until([&] { return to.heard.back() == "over"; });
    to.heard.clear();
  }

  TestAuthority authority_;
  config::Link of_b_ = authority_.issue("b");
  Seat a_{authority_.issue("a")};
  std::optional<Seat> b_{of_b_};
};

TEST_F(Seats, ASeatThatDialsNobodyAnswersOnTheLineThatCame) {
  a_.lines.keep_dialled({b_->address});
  tell(a_, *b_, "ask");
  EXPECT_EQ(b_->heard_from, a_.address);
  tell(*b_, a_, "answer");
  EXPECT_EQ(a_.heard_from, b_->address);
}

TEST_F(Seats, TwoThatDialEachOtherKeepTheirOrderAndTheirLines) {
  a_.lines.keep_dialled({b_->address});
  b_->lines.keep_dialled({a_.address});
  tell(a_, *b_, "first");
  std::vector<std::string> sent;
  until([&] {
    a_.lines.send(b_->address, text_bytes(sent.emplace_back(std::to_string(sent.size()))));
    return sent.size() == 300;
  });
  until([&] { return b_->heard.size() == sent.size(); });
  EXPECT_EQ(b_->heard, sent);
  EXPECT_EQ(a_.lines.lines_ended() + b_->lines.lines_ended(), 0U);
}

TEST_F(Seats, ASeatThatComesBackIsDialledAgain) {
  of_b_.address = b_->address;
  a_.lines.keep_dialled({b_->address});
  tell(a_, *b_, "first");
  b_.reset();
  until([&] { return a_.lines.trouble_with(of_b_.address) == "Connection refused"; });
  b_.emplace(of_b_);
  tell(a_, *b_, "again");
  EXPECT_EQ(a_.lines.trouble_with(b_->address), "");
}

TEST_F(Seats, OneThatListensLateIsAnsweredAtItsAddress) {
  b_.emplace(of_b_, false);
  b_->lines.keep_dialled({a_.address});
  pass_time(300ms);
  b_->broker.listen();
  b_->address = b_->broker.address();
  tell(*b_, a_, "late");
  EXPECT_EQ(a_.heard_from, b_->address);
}

TEST_F(Seats, ALineThatThePathHasForgottenIsReplaced) {
  a_.lines.keep_dialled({b_->address});
  tell(a_, *b_, "first");
  // Only that connection's packets are lost.
  shell(
      fmt::format("port=$(ss -Htn dport = {} | awk '{{sub(/.*:/, \"\", $4); print $4}}') && "
                  "nft \"table ip forgetful {{ chain in {{ type filter hook input priority 0; "
                  "tcp sport $port drop; }}; }}\"",
                  b_->address.port));
  tell(a_, *b_, "by another");
  EXPECT_EQ(a_.lines.lines_ended(), 1U);
  shell("nft delete table ip forgetful");
}

TEST_F(Seats, WordsAndTailsTakeTheSecondPathOnceTheFirstIsDead) {
  of_b_.second_address = config::SocketAddress{{0x7f000002}, 0};
  b_.emplace(of_b_);
  std::atomic<int> arrived = 0;
  TailLines of_a(a_.broker);
  of_a.start([](const std::string&, const Buffer&) {});
  TailLines of_b(b_->broker);
  of_b.start([&](const std::string& from, const Buffer&) { arrived += from == a_.address.text(); });
  a_.lines.keep_dialled({b_->address});
  tell(a_, *b_, "so b has a line before it would dial");
  b_->lines.keep_dialled({a_.address});
  of_a.keep_dialled({b_->address});
  of_b.keep_dialled({a_.address});
  until([&] { return system("test $(ss -Htn state established dst 127.0.0.2 | wc -l) = 2") == 0; });
  pass_time(100ms);
  of_a.send(b_->address.text(), Buffer(1));
  until([&] { return arrived == 1; });

  shell(
      "nft 'table ip dead { chain in { type filter hook input priority 0; "
      "ip saddr 127.0.0.1 ip daddr 127.0.0.1 drop; }; }'");
  pass_time(200ms);
  a_.lines.send(b_->address, text_bytes("there"));
  b_->lines.send(a_.address, text_bytes("back"));
  until([&] { return !a_.heard.empty() && !b_->heard.empty(); });
  EXPECT_EQ(a_.heard_from, b_->address);
  EXPECT_EQ(b_->heard_from, a_.address);
  until([&] { return a_.lines.trouble_with(b_->address) == "there was no answer"; });
  EXPECT_EQ(arrived, 1);
  of_a.send(b_->address.text(), Buffer(1));
  until([&] { return arrived == 2; });

  // The first path's copies come late, and are dropped.
  shell("nft delete table ip dead");
  until([&] { return a_.lines.trouble_with(b_->address).empty(); });
  pass_time(100ms);
  EXPECT_THAT(b_->heard, testing::ElementsAre("there"));
}

TEST_F(Seats, ASeatThatIsBusyKeepsItsLineAndOnlySoMuchWaitsForIt) {
  a_.lines.keep_dialled({b_->address});
  tell(a_, *b_, "first");
  b_->reads = false;
  const std::string frame(1 << 20, 'x');
  for (size_t count = 0; count < 32; ++count) a_.lines.send(b_->address, text_bytes(frame));
  pass_time(1s);
  a_.lines.send(b_->address, text_bytes("dropped"), 1 << 16);
  a_.lines.send(b_->address, text_bytes("last"));

  b_->reads = true;
  until([&] { return !b_->heard.empty() && b_->heard.back() == "last"; });
  EXPECT_EQ(b_->heard.size(), 33U);
  EXPECT_EQ(a_.lines.lines_ended(), 0U);
}

TEST_F(Seats, WhatASeatSentBeforeItEndedIsStillDelivered) {
  a_.lines.keep_dialled({b_->address});
  tell(a_, *b_, "first");
  for (int count = 0; count < 200; ++count) b_->lines.send(a_.address, text_bytes("word"));
  b_->lines.flush(Clock::now());
  b_.reset();
  until([&] { return a_.lines.lines_ended() == 1; });
  EXPECT_EQ(a_.heard.size(), 200U);
}

TEST_F(Seats, ASeatOfAnotherAuthorityIsNotHeardAndIsToldWhy) {
  b_.emplace(TestAuthority().issue("b"));
  b_->lines.keep_dialled({a_.address});
  until([&] {
    b_->lines.send(a_.address, text_bytes("word"));
    return !b_->lines.trouble_with(a_.address).empty();
  });
  EXPECT_THAT(b_->lines.trouble_with(a_.address), HasSubstr("certificate was refused"));
  EXPECT_TRUE(a_.heard.empty());
}

TEST_F(Seats, TailsGoBothWaysByLinesOfTheirOwnWhileTheMainLoopsStandStill) {
  const Buffer frame(SeatLines::kMaxSentBytes, 'x');
  Mailbox<std::pair<std::string, Buffer>> back(1);
  TailLines of_a(a_.broker);
  of_a.start([&](const std::string& from, Buffer bytes) { back.post({from, std::move(bytes)}); });
  TailLines of_b(b_->broker);
  of_b.start([&](const std::string& from, Buffer bytes) { of_b.send(from, std::move(bytes)); });
  of_a.keep_dialled({b_->address});
  const auto echo = eventually([&] {
    of_a.send(b_->address.text(), frame);
    std::this_thread::sleep_for(50ms);
    return back.take();
  });
  EXPECT_EQ(echo->first, b_->address.text());
  EXPECT_TRUE(echo->second == frame);
  pass_time(10ms);
  EXPECT_TRUE(a_.heard.empty() && b_->heard.empty());
}

}  // namespace
}  // namespace abreast::io
