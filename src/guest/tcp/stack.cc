#include "guest/tcp/stack.h"

#include "guest/core/immortal.h"
#include "guest/core/machine.h"
#include "guest/tcp/input.h"
#include "guest/tcp/lookahead.h"
#include "protocol/wire/mount_address.h"

namespace abreast::guest::tcp {
namespace {

Immortal<Stack> the_stack;

}  // namespace

Stack& only_stack() { return *the_stack; }

// Takes many at once, so that their cache misses overlap. The further behind the guest is, the
// larger its batches are, and so the quicker it gets. Returns how many it took.
size_t Stack::take_some_packets(size_t most) {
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
  Lookahead lookahead(table, {packets.data(), count});
  for (size_t index = 0; index < count; ++index) {
    receive(*this, records[index], packets[index], lookahead.advance());
  }
  return count;
}

void Stack::start() { table.start(); }

void Stack::reset_everything() const {
  table.for_each([](Connection& connection) {
    Focus focus(connection);
    // What the server has yet to read, another replica may have acted on already.
    connection.unread.clear();
    connection.abort(connection.block.in_time_wait() ? 0 : ECONNRESET, !connection.dialling());
  });
}

void Stack::close_left_open() {
  while (!left_open.empty()) {
    Connection& connection = left_open.front();
    left_open.pop_front();
    connection.options.linger_s = 0;
    connection.options.reset_on_close |= wire::is_mount(connection.tuple.client);
    connection.release();
  }
}

void Stack::take_packets(const wire::Batch& batch) {
  const bool has_backlog = (batch.flags & wire::Batch::kBacklog) != 0;
  if (has_backlog) flight_budget.note_backlog();
  close_left_open();
  if ((batch.flags & wire::Batch::kRevived) != 0) reset_everything();
  if ((batch.flags & wire::Batch::kResend) != 0) {
    const Output::UnaskedRepeats unasked(output);
    sender.resend_everything(*this, (batch.flags & wire::Batch::kTableIsKnown) == 0, last_batch_ns);
    timers.begin_roll_call(*this);
  }
  last_batch_ns = now_ns();
  for (size_t left = batch.packet_count; left > 0;) left -= take_some_packets(left);
  // After the packets, which may make a retransmission needless.
  const Output::UnaskedRepeats unasked(output);
  timers.fire(*this, has_backlog);
}

}  // namespace abreast::guest::tcp
