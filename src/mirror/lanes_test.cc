#include "mirror/lanes.h"

#include <gmock/gmock.h>

#include "base/poll.h"
#include "mirror/thread_crew.h"
#include "net/test_network.h"

namespace abreast::mirror {
namespace {

using net::TlsStream;
using testing::ElementsAre;
using testing::HasSubstr;

// The parameter says whether the crew has helpers.
class LanesTest : public testing::TestWithParam<bool> {
 protected:
  LanesTest() {
    std::vector<TlsStream> near_ends;
    while (near_ends.size() < net::kLanes) {
      auto [near, far] = net::connect_streams(context_);
      near_ends.push_back(std::move(near));
      far_.push_back(std::move(far));
    }
    lanes_.emplace(std::move(near_ends), crew_);
  }

  void send(size_t lane, const std::string& part) {
    far_[lane].send({net::text_bytes(part)});
    far_[lane].flush();
  }

  // Sleeps as the mirror's thread does, so a wait that is missing shows.
  bool wake_up() {
    std::vector<pollfd> waits;
    lanes_->add_waits(waits);
    return eventually([&] { return poll_until(waits, Time{}); });
  }

  std::vector<std::string> receive() {
    std::optional<std::vector<Bytes>> parts;
    while (!(parts = lanes_->receive())) wake_up();
    std::vector<std::string> texts;
    std::ranges::transform(*parts, std::back_inserter(texts), net::as_text);
    return texts;
  }

  net::TestAuthority authority_;
  net::TlsContext context_{authority_.issue("a")};
  ThreadCrew crew_{GetParam() ? 50us : 0us};
  std::vector<TlsStream> far_;
  std::optional<Lanes> lanes_;
};

TEST_P(LanesTest, GivesNothingUntilTheSlowestPartIsWhole) {
  const std::string slow(1 << 20, 's');
  send(0, "quick");
  send(0, "of the next delta");
  send(1, "of the next delta too");
  far_[3].send({net::text_bytes(slow)});
  lanes_->await(0b1001);
  for (constexpr size_t kPiece = 10'000; far_[3].unsent_bytes() > kPiece;) {
    far_[3].flush(kPiece);
    ASSERT_FALSE(lanes_->receive());
  }
  eventually([&] {
    far_[3].flush();
    return lanes_->receive();
  });
  EXPECT_TRUE(receive() == (std::vector<std::string>{"quick", slow}));

  lanes_->await(0b0011);
  EXPECT_THAT(receive(), ElementsAre("of the next delta", "of the next delta too"));
  lanes_->await({});
  EXPECT_THAT(receive(), ElementsAre());
}

TEST_P(LanesTest, WakesForALatePartAndNotForAnEarlyOne) {
  send(1, "early");
  lanes_->await(0b0100);
  EXPECT_FALSE(lanes_->receive());
  std::vector<pollfd> waits;
  lanes_->add_waits(waits);
  EXPECT_FALSE(poll_until(waits, Clock::now() + 10ms));
  send(2, "late");
  wake_up();
  EXPECT_THAT(receive(), ElementsAre("late"));
}

TEST_P(LanesTest, ALaneThatEndsHalfWayThroughAPartIsAnError) {
  send(0, "whole");
  far_[3].send({Buffer(100'000)});
  far_[3].flush(50'000);
  far_.pop_back();
  lanes_->await(0b1001);
  EXPECT_THAT(error_from([&] { receive(); }), HasSubstr("closed"));
}

TEST_P(LanesTest, SendsEachLanesPartsInOrderThoughTheFarEndIsSlow) {
  constexpr uint8_t kParts = 8;
  auto part = [](size_t lane, uint8_t number) { return Buffer(1 << 20, lane * kParts + number); };
  for (size_t lane = 0; lane < net::kLanes; ++lane) {
    for (uint8_t number = 0; number < kParts; ++number) lanes_->queue(lane, part(lane, number));
  }
  lanes_->flush();
  EXPECT_GT(lanes_->undelivered_bytes(), lanes_->unsent_bytes());
  for (size_t lane = 0; lane < net::kLanes; ++lane) {
    for (uint8_t number = 0; number < kParts; ++number) {
      auto message = eventually([&] {
        lanes_->flush();
        return far_[lane].receive();
      });
      ASSERT_TRUE(std::ranges::equal(*message, part(lane, number)));
    }
  }
  EXPECT_EQ(lanes_->unsent_bytes(), 0);
}

TEST_P(LanesTest, SendingIntoALaneThatHasEndedIsAnError) {
  far_.pop_back();
  eventually([&] {
    lanes_->queue(net::kLanes - 1, Buffer(1000));
    return !error_from([&] { lanes_->flush(); }).empty();
  });
}

INSTANTIATE_TEST_SUITE_P(Helpers, LanesTest, testing::Bool());

}  // namespace
}  // namespace abreast::mirror
