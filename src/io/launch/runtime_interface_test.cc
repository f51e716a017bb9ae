#include "io/launch/runtime_interface.h"

#include <gtest/gtest.h>

#include "protocol/wire/guest_records.h"

namespace abreast::launch {
namespace {

TEST(RuntimeInterface, ThePacketsOfTheFirstRuntimeWithStorageAreUnderstood) {
  EXPECT_TRUE(hosted_interfaces().contains(kNarrowSackInterface));
  // The kind, the incarnation, the end that was written, an echo, a SACK block, a window and a
  // packet.
  const std::array<uint32_t, 13> old{
      3, 0, 77, 0, 88, 0, 99, 0, 20 << 16 | 10, 0, 0, 2 << 24 | 70000, 0x45};
  Buffer room;
  Reader reader(widen_sack(bytes_of(old), room));
  const wire::OutPacket header = reader.take<wire::OutPacket>().value_or(wire::OutPacket{});
  wire::SackBlocks sack;
  sack.add(10, 20);
  EXPECT_EQ(std::tuple(header.incarnation, header.written_end, header.echo),
            std::tuple(77, 88, 99));
  EXPECT_TRUE(header.sack == sack && header.window_bytes == 70000 && header.window_shift == 2);
  EXPECT_EQ(reader.take<uint32_t>(), 0x45);
  EXPECT_TRUE(reader.done());
}

TEST(RuntimeInterface, NoBatchOfARuntimeWhoseReplaysAreInexactIsLogged) {  // bugs 1203 and 1204
  Buffer room;
  const wire::Consumed old{.batch = 7, .repeats = wire::Repeats::kExactly};
  const auto told = Reader(keep_from_log(bytes_of(old), room)).take<wire::Consumed>();
  EXPECT_TRUE(told && told->batch == 7 && told->repeats == wire::Repeats::kNever);
  const wire::OutPacket packet;
  EXPECT_EQ(keep_from_log(bytes_of(packet), room).data(), bytes_of(packet).data());
}

}  // namespace
}  // namespace abreast::launch
