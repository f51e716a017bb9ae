// When a backup's receiver judges an offer, beside a real guest. The test plays the sender.
#include <gtest/gtest.h>

#include "client.h"
#include "mirror/receiver.h"
#include "net/test_network.h"

namespace abreast::mirror {
namespace {

using Kind = BulkHeader::Kind;

constexpr uint64_t kEpoch = 1;
constexpr uint64_t kNoSuchBatch = UINT64_MAX;

class Offers : public testing::Test {
 protected:
  enum Moment { kJoining, kRunning, kPeriodic };

  Offers() { guest_.run(wire::Batch::kCut); }

  void start_receiving(Moment moment) {
    auto [near, far] = net::connect_streams(context_);
    sender_.emplace(std::move(near));
    checkpoint_ = moment == kJoining ? 1 : 2;
    if (moment != kJoining) image_.restart([] {});
    receiver_.emplace(Worker::Setup{.image = image_,
                                    .bulk = std::move(far),
                                    .epoch = kEpoch,
                                    .backup_runs = moment != kPeriodic,
                                    .doorbell = doorbell_,
                                    .turned = moment != kJoining},
                      verdicts_);
    send(Kind::kExtents, 0);
  }

  void send(Kind kind, uint64_t number, Bytes body = {}) {
    sender_->send({bytes_of(BulkHeader{kind, kEpoch, checkpoint_, number}), body});
    sender_->flush();
  }

  void offer_after(uint64_t batch) {
    Buffer offers;
    memory::append_offers(image_.image(), PageList{0}, 0, offers);
    send(Kind::kOffers, batch, offers);
  }

  bool stays_unanswered() {
    std::this_thread::sleep_for(100ms);
    return !sender_->receive() && !receiver_->poll();
  }

  bool is_answered() {
    Reader answer(*eventually([&] { return sender_->receive(); }));
    return answer.take<BulkHeader>().value_or(BulkHeader{}).kind == Kind::kWants;
  }

  launch::Driver guest_{launch::sample_options()};
  Mapping shadow_{guest_.process().image_bytes()};
  TrackedImage image_{guest_.process(), shadow_.bytes(), config::Tracking::kAuto};
  net::TestAuthority authority_;
  net::TlsContext context_{authority_.issue("a")};
  Doorbell doorbell_;
  Verdicts verdicts_;
  uint64_t checkpoint_ = 0;
  std::optional<net::TlsStream> sender_;
  std::optional<Receiver> receiver_;
};

TEST_F(Offers, WaitForTheGuestAndTheCheckpointWaitsBehindThem) {
  start_receiving(kRunning);
  offer_after(guest_.last_batch() + 2);
  send(Kind::kEnd, 0);
  guest_.run();
  ASSERT_TRUE(stays_unanswered());
  guest_.run(wire::Batch::kCut);
  EXPECT_TRUE(is_answered());
  EXPECT_EQ(eventually([&] { return receiver_->poll(); })->event, replica::ImageEvent::kArrived);
}

// The first offers after a join name the cut, and an idle service may have no batch after that.
TEST_F(Offers, AGuestThatWasOverwrittenHasComeAsFarAsItsImage) {
  launch::Driver primary(launch::sample_options());
  primary.run();
  primary.run(wire::Batch::kCut);
  guest_.overwrite_with(primary);
  start_receiving(kRunning);
  offer_after(primary.last_batch());
  guest_.process().resume();
  EXPECT_TRUE(is_answered());
}

TEST_F(Offers, DoNotWaitForAGuestThatIsNotMeantToRun) {
  for (Moment moment : {kJoining, kPeriodic}) {
    start_receiving(moment);
    offer_after(kNoSuchBatch);
    EXPECT_TRUE(is_answered());
    receiver_.reset();
  }
}

// A takeover has to stop the receiver first.
TEST_F(Offers, OneThatWaitsForEverDoesNotKeepTheReceiverFromStopping) {
  start_receiving(kRunning);
  offer_after(kNoSuchBatch);
  EXPECT_TRUE(stays_unanswered());
  receiver_.reset();
}

}  // namespace
}  // namespace abreast::mirror
