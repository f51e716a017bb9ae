// Clients behind NATs and slow lines, and with stacks that stray from the RFCs.
#include <gmock/gmock.h>

#include <deque>

#include "client.h"
#include "support/known_bug.h"

namespace abreast::launch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint8_t kFailure = wire::Batch::kResend | wire::Batch::kTableIsKnown;

struct RealClient : testing::Test, Session {
  explicit RealClient(const GuestProcess::Options& options = sample_options(Inject::kNone))
      : Session(options) {}

  std::vector<wire::Incarnation> closed_by_reset(const Client& sender, int32_t from_next) {
    wire::Segment reset = sender.segment(wire::kRst);
    reset.sequence = reset.sequence + from_next;
    sender.queue(reset);
    return guest.run().closed;
  }
};

TEST_F(RealClient, ThatIsIdleIsSentNothingWhateverFailsAndHoweverLongItWaits) {
  Client uploader(guest, 2);
  uploader.connect();
  uploader.send(std::string(60000, 'x'));  // its window narrows, and reopens
  guest.run();
  guest.wait(3s);
  EXPECT_THAT(guest.run(kFailure).packets, IsEmpty());
  const Output output = guest.wait(24h);
  EXPECT_THAT(output.packets, IsEmpty());
  EXPECT_THAT(output.closed, IsEmpty());
  EXPECT_EQ(client.ask("peers"), "2\n");
}

TEST_F(RealClient, IsToldOfAWindowThatReopenedJustBeforeALongOutage) {  // bug 681
  Client uploader(guest, 2);
  uploader.connect();
  uploader.send(std::string(60000, 'x'));
  guest.run();
  guest.skip(10s);
  const auto packets = guest.run(kFailure).packets;
  ASSERT_THAT(packets, testing::Not(IsEmpty()));
  EXPECT_FALSE(packets.back().quiet());
  EXPECT_GT(packets.back().segment.window, 60000);
}

TEST_F(RealClient, IsToldAgainIfThatRepeatMayNotHaveLeftButNotForEver) {  // bug 681
  Client uploader(guest, 2);
  uploader.connect();
  uploader.send(std::string(60000, 'x'));
  guest.run();
  guest.skip(10s);
  guest.run(kFailure);
  guest.wait(5s);
  const auto packets = guest.run(kFailure).packets;
  ASSERT_THAT(packets, testing::Not(IsEmpty()));
  EXPECT_FALSE(packets.back().quiet());
  guest.wait(3min);
  EXPECT_THAT(guest.run(kFailure).packets, IsEmpty());
}

TEST_F(RealClient, IsNotResetByWhatANatAnswersToAQuestion) {
  EXPECT_THAT(closed_by_reset(client, -2), IsEmpty());
  client.send("stream\n", wire::kAck | wire::kFin);
  guest.run();
  EXPECT_THAT(closed_by_reset(client, -2), IsEmpty());
}

TEST_F(RealClient, MayResetWithTheNumberOfItsFin) {
  client.ask("stream");
  EXPECT_THAT(closed_by_reset(client, -1), IsEmpty());
  client.send({}, wire::kAck | wire::kFin);
  guest.run();
  EXPECT_THAT(closed_by_reset(client, -1), ElementsAre(1));
}

TEST_F(RealClient, MayResetAtTheEndOfWhatItHasSentBeyondAGap) {
  Client selective(guest, 2);
  wire::Segment syn = selective.segment(wire::kSyn);
  syn.options.permits_sack = 1;
  selective.queue(syn);
  selective.run();
  selective.next = selective.next + 1;
  selective.acknowledge();
  for (int piece = 0; piece < 2; ++piece) {
    selective.next = selective.next + 10;
    selective.send("late");
  }
  EXPECT_THAT(closed_by_reset(selective, -14), IsEmpty());
  EXPECT_THAT(closed_by_reset(selective, 0), ElementsAre(2));
}

TEST_F(RealClient, MaySendItsFinIntoAShutWindow) {
  client.ask("deaf");
  for (size_t room = 1000; room > 0;) {
    client.send(std::string(std::min<size_t>(room, 1460), 'x'));
    guest.run();
    room = guest.run(wire::Batch::kResend).packets.at(0).segment.window;
  }
  client.send({}, wire::kAck | wire::kFin);
  EXPECT_EQ(guest.run().packets.at(0).segment.ack, client.next);
}

// A client with timestamps, whose clock ticks each millisecond, dials again from its port.
class Redial : public RealClient {
 protected:
  using RealClient::RealClient;

  void SetUp() override {
    again.tuple = old.tuple;
    again.next = old.next + 1'000'000;
    dial(old);
    old.next = old.next + 1;
    old.acknowledge();
    guest.wait(10min);
  }

  // Gives the connections that ended.
  std::vector<wire::Incarnation> dial(Client& dialler, int32_t clocks_error_ms = 0) {
    return send_syn(dialler, clocks_error_ms).closed;
  }
  Output send_syn(Client& dialler, int32_t clocks_error_ms = 0) {
    wire::Segment syn = dialler.segment(wire::kSyn);
    const int64_t clock_ms = (guest.now_ns() - kFirstStampNs) / 1'000'000 + 77'000;
    syn.timestamps = {.value = static_cast<uint32_t>(clock_ms + clocks_error_ms)};
    dialler.queue(syn);
    return dialler.run();
  }

  Client old{guest, 2};
  Client again{guest, 3};
};

// The RST has closed the entry in its NAT, and only another SYN opens one.
TEST_F(Redial, IsChallengedAndAnsweredOnlyOnceItHasRepeatedItsSyn) {
  EXPECT_THAT(dial(again), IsEmpty());
  old.send({}, wire::kRst);
  EXPECT_THAT(again.run().closed, ElementsAre(2));
  again.wait(1s);
  ASSERT_FALSE(again.opened);
  dial(again);
  again.next = again.next + 1;
  EXPECT_EQ(again.ask("hello"), "hello\n");
}

TEST_F(Redial, WhoseResetDiedWithThePrimaryIsAnsweredAtOnce) {
  guest.run(kFailure);
  guest.wait(1s);
  dial(again);
  ASSERT_TRUE(again.opened);
  again.next = again.next + 1;
  again.acknowledge();
  EXPECT_THAT(again.run().closed, ElementsAre(2));
  EXPECT_EQ(again.ask("hello"), "hello\n");
}

TEST_F(Redial, ThatIsForgedAfterAFailureHasOneGuessAtTheClientsClock) {
  guest.run(kFailure);
  EXPECT_THAT(dial(again, 4000), IsEmpty());
  EXPECT_THAT(dial(again), IsEmpty());
  EXPECT_EQ(old.ask("hello"), "hello\n");
}

// The guest is told just what it is when the client's RST has died with the primary.
TEST_F(Redial, ThatIsForgedByOneWhoKnowsTheClientsClockEndsNoConnection) {
  guest.run(kFailure);
  EXPECT_THAT(dial(again), IsEmpty());
  again.next = again.next + 1;
  again.acknowledge(1);  // a guess
  EXPECT_THAT(again.run().closed, IsEmpty());
  EXPECT_EQ(old.ask("hello"), "hello\n");
  old.acknowledge();
  EXPECT_THAT(guest.wait(10min).closed, ElementsAre(3));
}

TEST_F(Redial, GoesOnIfTheOldConnectionEndsDuringItsHandshake) {
  guest.run(kFailure);
  dial(again);
  old.send({}, wire::kRst);
  const auto output = again.run();
  EXPECT_THAT(output.closed, ElementsAre(2));
  ASSERT_EQ(output.packets.size(), 1U);
  EXPECT_TRUE(output.packets[0].segment.has(wire::kSyn));
  EXPECT_EQ(output.packets[0].record.flags, 0);
  again.next = again.next + 1;
  EXPECT_EQ(again.ask("hello"), "hello\n");
}

class RedialAtAFullTable : public Redial {  // bug 954
 protected:
  RedialAtAFullTable() : Redial(with_room_for_two()) {}

  static GuestProcess::Options with_room_for_two() {
    auto options = sample_options(Inject::kNone);
    options.limits[Limit::kConnections] = 2;
    return options;
  }
};

TEST_F(RedialAtAFullTable, IsChallengedAfterAFailureToo) {
  guest.run(kFailure);
  guest.wait(1s);
  const Output output = send_syn(again);
  EXPECT_THAT(output.closed, IsEmpty());
  ASSERT_EQ(output.packets.size(), 1U);
  EXPECT_EQ(output.packets[0].record.incarnation, 2U);
  EXPECT_EQ(output.packets[0].segment.flags, wire::kAck);
  old.send({}, wire::kRst);
  guest.run();
  dial(again);
  again.next = again.next + 1;
  EXPECT_EQ(again.ask("hello"), "hello\n");
}

// Downloads share one line, on which nothing but a full queue loses anything.
class Line {
 public:
  Line(Driver& guest, Duration round_trip, Duration per_byte, size_t queue_bytes)
      : guest_(guest), round_trip_(round_trip), per_byte_(per_byte), queue_bytes_(queue_bytes) {}

  // Says how long it took for all to have so many bytes.
  Duration download(uint32_t clients, size_t bytes) {
    for (uint32_t number = 2; number < 2 + clients; ++number) {
      tills_.emplace_back(guest_, number).window_shift = 7;
      tills_.back().send_syn();
    }
    auto is_done = [&](const Client& till) { return till.received.size() == bytes; };
    for (; !std::ranges::all_of(tills_, is_done) && now_ < 10min; now_ += 10ms) {
      for (const Sent& sent : guest_.run().packets) send(sent);
      guest_.skip(10ms);
      for (; !on_the_way_.empty() && on_the_way_.front().first <= now_; on_the_way_.pop_front()) {
        const Sent& sent = on_the_way_.front().second;
        Client& till = tills_.at(sent.record.incarnation - 2);
        const bool was_open = till.opened;
        till.take(sent);
        till.send(was_open ? "" : "send " + std::to_string(bytes) + "\n");
      }
    }
    return now_;
  }

  size_t carried_bytes = 0;

 private:
  void send(const Sent& sent) {
    const size_t bytes = sent.payload.size() + 40;
    if (sent.quiet() || free_at_ + bytes * per_byte_ > now_ + queue_bytes_ * per_byte_) return;
    free_at_ = std::max(free_at_, now_) + bytes * per_byte_;
    carried_bytes += sent.payload.size();
    on_the_way_.emplace_back(free_at_ + round_trip_, sent);
  }

  Driver& guest_;
  Duration round_trip_;
  Duration per_byte_;
  size_t queue_bytes_;
  Duration now_{};
  Duration free_at_{};
  std::vector<Client> tills_;
  std::deque<std::pair<Duration, Sent>> on_the_way_;
};

TEST_F(RealClient, ThatIsFarAwayIsSentEachByteOnceInSlowStart) {
  Line line(guest, 1200ms, 10ns, 1 << 20);
  EXPECT_LT(line.download(1, 400'000), 6.5 * 1200ms);  // the handshake, and five windows
  EXPECT_EQ(line.carried_bytes, 400'000U);
}

TEST_F(RealClient, WhoseRoundTripOutlastsItsHandshakesTimersIsSoonSentEachByteOnce) {
  Line line(guest, 5s, 10ns, 1 << 20);
  EXPECT_LT(line.download(1, 400'000), 3min);
  EXPECT_LT(line.carried_bytes, 440'000U);
}

TEST(ThinLine, IsNotFilledWithRepeatsOfLargeAnswersOrOfSmallOnes) {
  for (auto [tills, bytes] : {std::pair(30U, 20'000U), std::pair(100U, 4000U)}) {
    Session session(sample_options(Inject::kNone));
    Line line(session.guest, 10ms, 62'500ns, 64'000);  // 128 kbit/s
    EXPECT_LT(line.download(tills, bytes), 2min) << bytes;
    EXPECT_LT(line.carried_bytes, tills * bytes * 3 / 2) << bytes;
  }
}

TEST_F(RealClient, IsNotSentTheRestOfAFlightThatTimedOutAsEagerlyAsALoneAnswer) {
  client.send("send 10000\n");
  client.run();
  guest.wait(3500ms);
  client.acknowledge(size_t{6} * 1460);
  guest.run();
  EXPECT_THAT(guest.wait(1500ms).packets, IsEmpty());
  EXPECT_THAT(guest.wait(3s).packets, testing::Not(IsEmpty()));
}

TEST_F(RealClient, GetsItsShortTimerBackAfterAnOutageOfThePair) {
  client.send("send 10000\n");
  guest.run();
  guest.wait(2500ms);
  client.run(kFailure);
  client.ask("hello");
  client.send("hello\n");
  guest.run();
  EXPECT_EQ(guest.wait(230ms).packets.size(), 1U);
}

}  // namespace
}  // namespace abreast::launch
