// When a replica may send to clients.
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

bool has_lease(support::ScriptedEnvironment& machine) {
  const size_t sent = machine.frames_out.size();
  machine.send_frame(Buffer(machine.frames_out.at(0)), 0);
  return machine.frames_out.size() > sent;
}

class LoneLease : public support::PairFixture {
 protected:
  // It falls silent while that is so, and no longer.
  void expect_silence_while(bool& is_cut_off) {
    pair.kill('B');
    ASSERT_EQ(ask("x"), "x");
    pair.run(2s);
    ASSERT_TRUE(has_lease(a()));
    is_cut_off = true;
    pair.run(751ms);
    EXPECT_FALSE(has_lease(a()));
    is_cut_off = false;
    EXPECT_TRUE(pair.run_until([&] { return has_lease(a()); }));
  }
};

TEST_F(LoneLease, NeedsASecondSeatsWord) { expect_silence_while(a().keeper_cut); }

TEST_F(LoneLease, NeedsTheArbitersWord) { expect_silence_while(a().arbiter_cut); }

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
