// A block of one runtime's state, into the next one's reader. What it takes must survive being
// written back, with bodies of any length.
#include "fuzz/entry.h"
#include "guest/state_records.h"

void abreast::fuzz(Bytes input) {
  using namespace guest::state;
  static std::array<uint8_t, kMaxBlockBytes> room;
  static Bytes written;
  for (Reader block(input); const auto record = take_record(block);) {
    if (record->tail.size() > kMaxTailBytes) continue;
    const auto body = record->as<Connection>();
    Writer writer(room, [](Bytes bytes) { written = bytes; });
    writer.add(body, record->tail);
    writer.flush();
    Reader again(written);
    const auto copy = take_record(again);
    ABREAST_CHECK(copy && again.done() && std::ranges::equal(copy->tail, record->tail));
    ABREAST_CHECK(std::ranges::equal(copy->body, bytes_of(body)));
  }
}
