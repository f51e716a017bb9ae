// An order to restart the server must never cost the only copy of its files.
#include "support/pair_fixture.h"

namespace abreast::replica {
namespace {

using Restart = support::PairFixture;

TEST_F(Restart, IsNotObeyedByAReplicaWhoseDiskDoesNotCount) {
  const Record before = a().status().record.value_or(Record{});
  a().node().on_restart_order(RestartOrder{before.lineage, before.restarts});
  b().node().on_restart_order(RestartOrder{before.lineage, before.restarts});
  pair.run(1s);
  EXPECT_EQ(a().status().record, before);
  EXPECT_TRUE(a().status().is_protected);
}

TEST(RestartOrder, OutlastsFailoversButNotARestartOrTheService) {
  const RestartOrder order{.lineage = 7, .restarts = 1};
  Record record{.lineage = 7, .epoch = 9, .restarts = 1};
  EXPECT_TRUE(order.applies_to(decode_record(encode_record(record)).value_or(Record{})));
  ++record.restarts;
  EXPECT_FALSE(order.applies_to(record));
  EXPECT_FALSE(order.applies_to({.lineage = 8, .restarts = 1}));
}

}  // namespace
}  // namespace abreast::replica
