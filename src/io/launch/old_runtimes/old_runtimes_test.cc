#include "io/launch/old_runtimes/old_runtimes.h"

#include <gtest/gtest.h>

#include "io/launch/runtime_interface.h"
#include "protocol/wire/guest_records.h"

namespace abreast::launch {
namespace {

TEST(OldRuntimes, ThePacketsOfTheFirstRuntimeWithStorageAreUnderstood) {
  const std::string interface(runtime_of_0_1_0().interface);
  EXPECT_TRUE(hosted_interfaces().contains(interface));
  // The kind, the incarnation, the end that was written, an echo, a SACK block, a window and a
  // packet.
  const std::array<uint32_t, 13> old{
      3, 0, 77, 0, 88, 0, 99, 0, 20 << 16 | 10, 0, 0, 2 << 24 | 70000, 0x45};
  Buffer room;
  Reader reader(runtime_with(interface).adapt_record(bytes_of(old), room));
  const wire::OutPacket header = reader.take<wire::OutPacket>().value_or(wire::OutPacket{});
  wire::SackBlocks sack;
  sack.add(10, 20);
  EXPECT_EQ(std::tuple(header.incarnation, header.written_end, header.echo),
            std::tuple(77, 88, 99));
  EXPECT_TRUE(header.sack == sack && header.window_bytes == 70000 && header.window_shift == 2);
  EXPECT_EQ(reader.take<uint32_t>(), 0x45);
  EXPECT_TRUE(reader.done());
}

TEST(OldRuntimes, NoBatchOfARuntimeWhoseReplaysAreInexactIsLogged) {  // bugs 1203 and 1204
  Buffer room;
  const wire::Consumed old{.batch = 7, .repeats = wire::Repeats::kExactly};
  for (const Runtime& runtime : {runtime_of_0_1_0(), runtime_of_0_2_0()}) {
    const auto told = Reader(runtime.adapt_record(bytes_of(old), room)).take<wire::Consumed>();
    EXPECT_TRUE(told && told->batch == 7 && told->repeats == wire::Repeats::kNever);
  }
  const wire::OutPacket packet;
  EXPECT_EQ(runtime_of_0_2_0().adapt_record(bytes_of(packet), room).data(),
            bytes_of(packet).data());
}

}  // namespace
}  // namespace abreast::launch
