#include "replica/seat.h"

#include <gtest/gtest.h>

#include "support/scripted_machine.h"

namespace abreast::replica {
namespace {

using support::ScriptedArbiter;
using Trust = Seat::Trust;

const Member kUs{"A", "a:1", 11};
const Member kThem{"B", "b:1", 22};
const Record kPaired{.lineage = 7, .epoch = 3, .primary = kUs, .backup = kThem};
const Record kWeAreAlone{.lineage = 7, .epoch = 4, .primary = kUs};
const Record kTheyTookOver{.lineage = 7, .epoch = 4, .primary = kThem};

class SeatTest : public ::testing::Test {
 protected:
  // The seat's next request, which nobody has seen yet.
  ArbiterRequest next_request() {
    for (int i = 0; i < 10000 && machine.requests.empty(); ++i) {
      clocks.now += 1ms;
      seat.advance(100ms);
    }
    return std::exchange(machine.requests, {}).at(0);
  }
  void exchange() { seat.on_reply(arbiter.answer(next_request())); }
  bool vouched() const { return seat.vouched_at() != Time::min(); }

  ScriptedArbiter arbiter{encode_record(kPaired), 5};
  Clocks clocks{Time(1h)};
  support::ScriptedMachine machine{{.name = "A"}, 1, arbiter, clocks.now};
  uint64_t last_request_id = 0;
  Seat seat{machine, clocks, last_request_id, kPaired, 5};
};

TEST_F(SeatTest, IsVouchedForFromWhenAWriteWasSent) {
  EXPECT_FALSE(vouched());
  ArbiterRequest request = next_request();
  Time sent = clocks.now;
  clocks.now += 10s;
  seat.on_reply(arbiter.answer(request));
  EXPECT_EQ(seat.vouched_at(), sent);
  EXPECT_EQ(arbiter.version, 6);
}

TEST_F(SeatTest, ArbiterMustAnswerAfterASwapIsWanted) {
  ArbiterRequest earlier = next_request();
  clocks.now += 1ms;
  EXPECT_FALSE(seat.arbiter_answers());
  seat.on_reply(arbiter.answer(earlier));
  EXPECT_FALSE(seat.arbiter_answers());
  exchange();
  EXPECT_TRUE(seat.arbiter_answers());
}

TEST_F(SeatTest, UnknownOutcomeIsSettledWhetherOrNotTheSwapHappened) {
  seat.swap(kWeAreAlone);
  seat.on_reply({.id = next_request().id});
  EXPECT_TRUE(seat.swapping());
  seat.on_reply({.id = arbiter.answer(next_request()).id});
  EXPECT_TRUE(seat.swapping());
  EXPECT_EQ(seat.record(), kPaired);

  exchange();
  EXPECT_FALSE(seat.swapping());
  EXPECT_EQ(seat.record(), kWeAreAlone);
  EXPECT_FALSE(vouched()) << "a refusal is only a read";
  exchange();
  EXPECT_TRUE(vouched());
}

TEST_F(SeatTest, SwapThatLostEndsWithTheWinnersRecord) {
  seat.swap(kWeAreAlone);
  ArbiterRequest delayed = next_request();
  arbiter.write(kTheyTookOver);
  exchange();
  EXPECT_FALSE(seat.swapping());
  seat.on_reply(arbiter.answer(delayed));
  EXPECT_EQ(seat.record(), kTheyTookOver);
  EXPECT_EQ(arbiter.record(), kTheyTookOver);
}

TEST_F(SeatTest, LateAnswerAboutAnOldRecordChangesNothing) {
  ArbiterReply late = arbiter.answer(next_request());
  seat.swap(kWeAreAlone);
  exchange();
  seat.on_reply(late);
  EXPECT_EQ(seat.record(), kWeAreAlone);
  EXPECT_EQ(seat.trust(), Trust::kSound);
}

TEST_F(SeatTest, SilentArbiterGetsFewRequestsButAlwaysAnother) {
  seat.swap(kWeAreAlone);
  for (Time end = clocks.now + 1s; clocks.now < end; clocks.now += 1ms) seat.advance(100ms);
  EXPECT_LE(std::exchange(machine.requests, {}).size(), 8U);
  exchange();
  EXPECT_EQ(seat.record(), kWeAreAlone);
}

TEST_F(SeatTest, WipedArbiterStaysEmptyUntilTheRecordIsRestored) {
  exchange();
  arbiter = {};
  for (int i = 0; i < 5; ++i) exchange();
  EXPECT_EQ(seat.trust(), Trust::kWiped);
  EXPECT_FALSE(vouched());
  EXPECT_FALSE(arbiter.text);

  seat.restore();
  exchange();
  EXPECT_EQ(seat.trust(), Trust::kSound);
  EXPECT_EQ(arbiter.record().restoration, 1U);
  EXPECT_TRUE(vouched());
}

TEST_F(SeatTest, RollbackToTheVerySameRecordIsNoticedAndStopsSwaps) {
  ScriptedArbiter earlier = arbiter;
  exchange();
  arbiter = earlier;
  seat.swap(kWeAreAlone);
  exchange();
  arbiter.version += 100;  // someone else's writes must not hide it
  for (int i = 0; i < 5; ++i) exchange();
  EXPECT_EQ(seat.trust(), Trust::kRolledBack);
  EXPECT_FALSE(vouched());
  EXPECT_EQ(arbiter.record(), kPaired);
}

TEST_F(SeatTest, RollbackToAnEarlierEpochIsNotAdopted) {
  seat.swap(kWeAreAlone);
  exchange();
  arbiter.write(kPaired);
  exchange();
  EXPECT_EQ(seat.trust(), Trust::kRolledBack);
  EXPECT_EQ(seat.record(), kWeAreAlone);

  arbiter.write(kTheyTookOver);
  exchange();
  EXPECT_EQ(seat.trust(), Trust::kForeign);
}

TEST_F(SeatTest, PeersRestorationIsAdopted) {
  arbiter = {};
  exchange();
  Record restored = kPaired;
  restored.restoration = 1;
  arbiter.write(restored);
  exchange();
  EXPECT_EQ(seat.trust(), Trust::kSound);
  EXPECT_EQ(seat.record(), restored);
}

TEST_F(SeatTest, AnotherLineageIsForeign) {
  arbiter.write({.lineage = 8, .epoch = 9, .primary = kUs});
  exchange();
  EXPECT_EQ(seat.trust(), Trust::kForeign);
  EXPECT_EQ(seat.record(), kPaired);
}

TEST_F(SeatTest, TextThatIsNoRecordIsForeign) {
  arbiter.text = "{}";
  exchange();
  EXPECT_EQ(seat.trust(), Trust::kForeign);
}

}  // namespace
}  // namespace abreast::replica
