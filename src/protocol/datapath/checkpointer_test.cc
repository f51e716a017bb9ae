#include "protocol/datapath/checkpointer.h"

#include <gtest/gtest.h>

#include "support/scripted_environment.h"

namespace abreast::replica {
namespace {

// A heartbeat may leave before the next advance(), with a lease that is worked out from this wait.
TEST(Checkpointer, OutputThatMissedACutKeepsItsAgeThroughTheConfirmation) {
  const Settings settings{.name = "A", .mode = Mode::kPeriodic};
  Clocks clocks{Time(1h), Time(1h)};
  support::ScriptedArbiter arbiter;
  support::ScriptedEnvironment environment{settings, 1, arbiter, clocks.now};
  const Secret secret{};
  Guest guest{environment, environment, secret, 1};
  ServiceClock service_clock;
  Batcher batcher{environment, guest, clocks, service_clock};
  const Peer peer{environment, clocks, settings, 1, std::nullopt};
  const Controller controller{settings};
  Checkpointer::Counts counts;
  Checkpointer checkpointer(environment, guest, clocks, settings, batcher, peer, controller, counts,
                            Checkpointer::Start::kCopying);
  checkpointer.on_image(ImageEvent::kReadyToCut);
  checkpointer.cut({}, false);
  ASSERT_TRUE(checkpointer.capture([] {}));

  checkpointer.need();
  checkpointer.advance();
  clocks.advance_to(clocks.now + 500ms, 1s);
  ASSERT_TRUE(checkpointer.on_confirm(1));
  EXPECT_EQ(checkpointer.output_wait() + checkpointer.head_start(),
            500ms - settings.checkpoint_spacing);
}

}  // namespace
}  // namespace abreast::replica
