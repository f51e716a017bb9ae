#include "guest/tcp/stack.h"

#include "guest/core/machine.h"
#include "guest/tcp/input.h"
#include "guest/tcp/lookahead.h"
#include "guest/tcp/sender.h"
#include "guest/tcp/table.h"
#include "guest/tcp/timers.h"

namespace abreast::guest::tcp {
namespace {

// More than TCP is likely to need of the heap during the next batch. The same in both twins.
size_t memory_estimate_bytes() {
  constexpr size_t kSpareBytes = 12 << 20;
  constexpr size_t kBytesPerConnection = 1024;
  return kSpareBytes + table::size() * kBytesPerConnection + 3 * total_buffered_bytes();
}

// Takes many at once, so that their cache misses overlap. The further behind the guest is, the
// larger its batches are, and so the quicker it gets. Returns how many it took.
size_t take_some_packets(size_t most) {
  std::array<wire::InPacket, Lookahead::kMaxPackets> records;
  std::array<Bytes, Lookahead::kMaxPackets> packets;
  MutableBytes room = machine().record;
  size_t count = 0;
  for (; count < std::min(most, packets.size()) && room.size() >= wire::kMaxRecordBytes; ++count) {
    Reader record(receive_record(room));
    room = room.subspan(record.rest().size());
    records[count] = take_record<wire::InPacket>(record);
    packets[count] = record.rest();
  }
  Lookahead lookahead({packets.data(), count});
  for (size_t index = 0; index < count; ++index) {
    lookahead.advance();
    receive(records[index], packets[index]);
  }
  return count;
}

}  // namespace

void start() {
  start_lwip();
  table::start();
}

void take_packets(const wire::Batch& batch) {
  heap::reserve(memory_estimate_bytes());
  if ((batch.flags & wire::Batch::kResend) != 0) resend_everything();
  for (size_t left = batch.packet_count; left > 0;) left -= take_some_packets(left);
  // After the packets, which may make a retransmission needless.
  fire_timers((batch.flags & wire::Batch::kBacklog) != 0);
}

}  // namespace abreast::guest::tcp
