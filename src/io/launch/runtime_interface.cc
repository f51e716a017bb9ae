#include "io/launch/runtime_interface.h"

#include <algorithm>

#include "guest/control.h"
#include "protocol/wire/guest_records.h"

namespace abreast::launch {

// A change that only lets the interface grow adds the previous release's here: see
// docs/compatibility.md.
std::set<std::string> hosted_interfaces() {
  return {GUEST_INTERFACE, kInexactReplayInterface, kNarrowSackInterface};
}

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

Bytes keep_from_log(Bytes record, Buffer& room) {
  if (record.size() < sizeof(wire::Consumed) ||
      record[0] != static_cast<uint8_t>(wire::RecordKind::kConsumed)) {
    return record;
  }
  room.assign(record.begin(), record.end());
  room[offsetof(wire::Consumed, repeats)] = static_cast<uint8_t>(wire::Repeats::kNever);
  return room;
}

std::string interface_of(const GuestFile& runtime) {
  constexpr std::string_view kMark = "guest interface ";
  std::string_view text(reinterpret_cast<const char*>(runtime.bytes().data()),
                        runtime.bytes().size());
  const size_t at = text.find(kMark);
  if (at == text.npos) return "";
  text.remove_prefix(at + kMark.size());
  return std::string(text.substr(0, text.find('\0')));
}

std::string interface_of(const GuestFiles& files) {
  const std::string path = "/proc/self/fd/" + std::to_string(guest::kRuntimeFd);
  const auto runtime = std::ranges::find(files, path, &GuestFile::path);
  return runtime == files.end() ? "" : interface_of(*runtime);
}

}  // namespace abreast::launch
