#include "guest/tcp/stack.h"

#include "guest/core/machine.h"
#include "guest/tcp/input.h"
#include "guest/tcp/lookahead.h"
#include "guest/tcp/output.h"
#include "guest/tcp/sender.h"
#include "guest/tcp/table.h"
#include "guest/tcp/timers.h"

namespace abreast::guest::tcp {
namespace {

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
  if ((batch.flags & wire::Batch::kRevived) != 0) reset_everything();
  if ((batch.flags & wire::Batch::kResend) != 0) {
    const UnaskedRepeats unasked;
    resend_everything((batch.flags & wire::Batch::kTableIsKnown) == 0);
    begin_roll_call();
  }
  for (size_t left = batch.packet_count; left > 0;) left -= take_some_packets(left);
  // After the packets, which may make a retransmission needless.
  const UnaskedRepeats unasked;
  fire_timers((batch.flags & wire::Batch::kBacklog) != 0);
}

}  // namespace abreast::guest::tcp
