#include "protocol/durable/own_disk.h"

#include <gtest/gtest.h>

#include "protocol/roles/role.h"
#include "protocol/store/store.h"
#include "support/scripted_pair.h"

namespace abreast::replica {
namespace {

class DiskThatSyncs : public testing::Test {
 protected:
  DiskThatSyncs() {
    replica.clocks = {pair.now(), pair.now()};
    for (int count = 0; count < 100; ++count) save(4096, 10ms);
  }

  void wait_for(Duration time) {
    for (const Time end = replica.clocks.now + time; replica.clocks.now < end;) {
      replica.clocks.awake = replica.clocks.now += 1ms;
      replica.disk.advance();
    }
  }
  // Its health just before the sync ends.
  DiskHealth save(uint64_t bytes, Duration sync_takes) {
    replica.disk.describe({}, {.batch = ++batch}, guest);
    replica.disk.on_given();
    machine.stored.written_bytes += bytes;
    wait_for(sync_takes);
    machine.stored.saved_ticket = machine.stored.saved.batch = batch;
    return replica.disk.saved().state;
  }

  struct Machine : support::ScriptedEnvironment {
    using ScriptedEnvironment::ScriptedEnvironment;
    const store::Status& store_status() override { return stored; }
    store::Status stored;
  };
  support::ScriptedPair pair{Settings{}};
  Machine machine{{.name = "C"}, 3, pair.arbiter, pair.now()};
  Replica replica{machine, {.name = "C", .stores = true}};
  Guest guest{machine, machine, replica.secret, 16};
  uint64_t batch = 0;
};

TEST_F(DiskThatSyncs, IsSlowIfALittleTakesLong) { EXPECT_EQ(save(4096, 650ms), DiskHealth::kSlow); }

TEST_F(DiskThatSyncs, ButNotIfItHasMuchToWrite) {
  EXPECT_EQ(save(200 << 20, 800ms), DiskHealth::kLate);
}

TEST_F(DiskThatSyncs, NorIfItTakesAGibAt25MibASecond) {  // bug 227
  const uint64_t part = store::Tuning{}.max_unsynced_bytes;
  replica.disk.describe({}, {.batch = ++batch}, guest);
  replica.disk.on_given();
  // The store tells of each part once that is synced. The first has the disk's cache to itself.
  for (uint64_t done = 0; done < 1 << 30; done += part, machine.stored.written_bytes += part) {
    wait_for(1000ms * part / ((done == 0 ? 30 : 25) << 20));
    ASSERT_NE(replica.disk.saved().state, DiskHealth::kSlow) << done;
  }
}

TEST_F(DiskThatSyncs, UnlessClientsWouldWaitForTooLong) {
  EXPECT_EQ(save(1 << 30, 900ms), DiskHealth::kSlow);
}

TEST_F(DiskThatSyncs, GainsNothingByAWriteThatIsLongOver) {
  save(1 << 30, 10ms);
  for (int count = 0; count < 100; ++count) save(4096, 10ms);
  EXPECT_EQ(save(4096, 650ms), DiskHealth::kSlow);
}

}  // namespace
}  // namespace abreast::replica
