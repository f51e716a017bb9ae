#include "guest/core/log_output.h"

#include <linux/futex.h>
#include <unistd.h>

#include <algorithm>

#include "guest/core/clock.h"
#include "guest/core/machine.h"

namespace abreast::guest {
namespace {

// A line may be written in pieces, and is counted with its ending.
void drop(Bytes text) { control().log_lines_dropped += std::ranges::count(text, '\n'); }

}  // namespace

void write_to_console(Bytes text) {
  while (!text.empty()) {
    long count = kernel(SYS_write, STDERR_FILENO, text.data(), text.size());
    if (count <= 0) return drop(text);
    text = text.subspan(count);
  }
}

bool await_room_in_logs() {
  constexpr size_t kRoom = 2 * (kRingRecordOverhead + PATH_MAX) + kMaxLogWriteBytes;
  const int64_t until_ns = real_time_ns() + kSecond;
  while (!machine().log_writes.has_room(kRoom)) {
    if (real_time_ns() > until_ns) return false;
    pause_briefly();
  }
  return true;
}

void write_to_log(std::string_view path, Bytes text) {
  constexpr uint8_t kEndOfPath = 0;
  Bytes name(reinterpret_cast<const uint8_t*>(path.data()), path.size());
  RingWriter<kRingBytes>& ring = machine().log_writes;
  size_t records = 1 + text.size() / kMaxLogWriteBytes;
  if (!ring.has_room(records * (kRingRecordOverhead + name.size() + 1) + text.size())) {
    return drop(text);
  }
  do {
    Bytes piece = text.first(std::min(text.size(), kMaxLogWriteBytes));
    ring.write({name, bytes_of(kEndOfPath), piece});
    text = text.subspan(piece.size());
  } while (!text.empty());
  ring.publish();
  std::atomic<uint32_t>& asleep = control().log_writer_asleep;
  if (asleep != 0 && asleep.exchange(0) != 0) kernel(SYS_futex, &asleep, FUTEX_WAKE, 1);
}

}  // namespace abreast::guest
