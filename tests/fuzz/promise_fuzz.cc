// What a seat finds on its disk: as the promise's file, and as the oath in a sound file. Each is
// refused, or survives being written back.
#include "fuzz/entry.h"
#include "protocol/seats/oath.h"
#include "protocol/store/memory_disk.h"
#include "protocol/store/promise_file.h"
#include "protocol/store/segment.h"
#include "support/packets.h"

namespace abreast {
namespace {

void read_as_file(Bytes input) {
  store::MemoryDisk disk;
  disk.create("promise", input);
  std::optional<store::Promise> promise;
  try {
    promise = store::read_promise_file(disk);
  } catch (const store::Unusable&) {
    return;
  }
  // A file that is there must never pass for none: the seat would have forgotten in silence.
  ABREAST_CHECK(promise.has_value());
  store::write_promise_file(disk, *promise);
  ABREAST_CHECK(store::read_promise_file(disk) == promise);
}

void read_as_oath(std::string_view text) {
  const std::optional<replica::Oath> oath = replica::decode_oath(text);
  if (!oath) return;
  ABREAST_CHECK(replica::decode_oath(replica::encode_oath(*oath)) == oath);
}

}  // namespace

void fuzz(Bytes input) {
  read_as_file(input);
  read_as_oath(support::as_text(input));
}

}  // namespace abreast
