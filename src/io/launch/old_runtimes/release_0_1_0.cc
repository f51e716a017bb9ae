// The runtime of the first builds with storage, such as 94e9f9b8.
#include "io/launch/old_runtimes/old_runtimes.h"
#include "protocol/wire/guest_records.h"

namespace abreast::launch {
namespace {

// Its OutPacket has SACK blocks of 16 bits.
Bytes widen_sack(Bytes record, Buffer& room) {
  struct NarrowOutPacket {
    std::array<uint8_t, 32> before_sack;
    std::array<std::array<uint16_t, 2>, 3> sack;
    uint32_t window_bytes : 24;
    uint32_t window_shift : 8;
  };
  static_assert(offsetof(wire::OutPacket, sack) == offsetof(NarrowOutPacket, sack));
  if (record.empty() || record[0] != static_cast<uint8_t>(wire::RecordKind::kOutPacket))
    return record;
  Reader reader(record);
  const std::optional<NarrowOutPacket> narrow = reader.take<NarrowOutPacket>();
  if (!narrow) return record;
  wire::OutPacket header;
  copy_bytes(narrow->before_sack, reinterpret_cast<uint8_t*>(&header));
  for (const auto& [start, end] : narrow->sack) header.sack.add(start, end);
  header.window_bytes = narrow->window_bytes;
  header.window_shift = narrow->window_shift;
  room.clear();
  append(room, bytes_of(header));
  append(room, record.subspan(sizeof *narrow));
  return room;
}

// It also has the flaws of the next.
Bytes adapt(Bytes record, Buffer& room) {
  return runtime_of_0_2_0().adapt_record(widen_sack(record, room), room);
}

}  // namespace

Runtime runtime_of_0_1_0() {
  return {.interface = "1b6974d4001c84b096e2e36c7a7b4e403bff93a9a582fa72a16cbe5a3f28b80f",
          .adapt_record = adapt,
          .can_unmap = false,
          .heeds_conditions_of_writes = false,
          .keeps_store_in_restart = false,
          .outlasts_server = false};
}

}  // namespace abreast::launch
