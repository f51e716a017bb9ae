// One machine releases at a time, also when the primary puts a living backup out.
#include <gtest/gtest.h>

#include "support/scripted_pair.h"

namespace abreast::replica {
namespace {

bool has_lease(support::ScriptedEnvironment& machine) {
  const size_t sent = machine.frames_out.size();
  machine.send_frame(Buffer(machine.frames_out.at(0)), 0);
  return machine.frames_out.size() > sent;
}

// The control channel fails at each moment in turn, and so at last just ahead of the verdict.
TEST(Dismissal, OneThatTheBackupMissesTakesEffectOnlyOnceItsLeaseHasEnded) {
  for (Duration sound_for = 0ms;; sound_for += 20ms) {
    ASSERT_LT(sound_for, 2s);
    support::ScriptedPair pair;
    ASSERT_TRUE(pair.run_until_protected());
    support::Client& client = pair.connect();
    support::ScriptedEnvironment& backup = pair.machine('B');
    const auto is_out = [&] { return !pair.arbiter.record().backup; };
    backup.stream_held = true;
    pair.send(client, "x");
    if (pair.run_until(is_out, sound_for)) break;
    backup.control_held = true;
    ASSERT_TRUE(pair.run_until(is_out));
    if (pair.arbiter.record().primary.name == "A") {
      EXPECT_FALSE(has_lease(backup)) << "after " << to_milliseconds(sound_for);
    }
  }
}

}  // namespace
}  // namespace abreast::replica
