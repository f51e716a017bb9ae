#include "guest/threads/scheduler.h"

#include "guest/core/clock.h"
#include "guest/core/entropy.h"
#include "guest/core/heap.h"
#include "guest/core/kernel.h"
#include "guest/core/noted.h"
#include "guest/core/protection.h"
#include "guest/core/refusals.h"
#include "guest/core/timer.h"
#include "guest/core/window.h"
#include "guest/filesystem/disk_file.h"
#include "guest/tcp/lookahead.h"
#include "guest/tcp/stack.h"

namespace abreast::guest {
namespace {

constexpr uint32_t kBatchesPerInjectedDelay = 64;
constexpr uint32_t kMaxInjectedPauses = 128;  // a few microseconds

wire::Batch batch;

template <typename Record>
Record take_record(Reader& reader) {
  auto record = reader.take<Record>();
  if (!record || record->kind != Record{}.kind) die("The host sent a record out of turn.");
  return *record;
}

void inject_delay() {
  if (!injected_one_in(kBatchesPerInjectedDelay)) return;
  for (uint32_t left = injected_below(kMaxInjectedPauses); left > 0; --left) __builtin_ia32_pause();
}

// Takes many at once, so that their cache misses overlap. The further behind the guest is, the
// larger its batches are, and so the quicker it gets. Returns how many it took.
size_t take_packets(size_t most) {
  std::array<wire::InPacket, tcp::Lookahead::kMaxPackets> records;
  std::array<Bytes, tcp::Lookahead::kMaxPackets> packets;
  MutableBytes room = machine().record;
  size_t count = 0;
  for (; count < std::min(most, packets.size()) && room.size() >= wire::kMaxRecordBytes; ++count) {
    Reader record(receive_record(room));
    room = room.subspan(record.rest().size());
    records[count] = take_record<wire::InPacket>(record);
    packets[count] = record.rest();
  }
  tcp::Lookahead lookahead({packets.data(), count});
  for (size_t index = 0; index < count; ++index) {
    lookahead.advance();
    tcp::receive(records[index], packets[index]);
  }
  return count;
}

uint8_t as_reported(size_t troubles) { return std::min<size_t>(troubles, UINT8_MAX); }

}  // namespace

void take_batch() {
  wait_for_input();
  Reader header(receive_record(machine().record));
  batch = take_record<wire::Batch>(header);
  set_now(batch.stamp_ns);
  renew_entropy(batch.stamp_ns, (batch.flags & wire::Batch::kResend) != 0);
  inject_delay();
  heap::reserve(tcp::memory_estimate_bytes());
  if ((batch.flags & wire::Batch::kResend) != 0) tcp::resend_everything();
  for (size_t left = batch.packet_count; left > 0;) left -= take_packets(left);
  // After the packets, which may make a retransmission needless.
  tcp::fire_timers((batch.flags & wire::Batch::kBacklog) != 0);
  fire_timers();
}

bool at_cut() { return (batch.flags & wire::Batch::kCut) != 0; }

bool may_finish_batch(size_t troubles) {
  if (troubles == 0) return true;
  CutGuard guard = control().cut_guard;
  return guard.batch != batch.number || as_reported(troubles) <= guard.troubles;
}

void finish_batch(int64_t deadline_ns, size_t troubles) {
  tcp::flush();
  int64_t next_ns = std::min({deadline_ns, tcp::next_timer_ns(), next_timer_ns()});
  send_record({bytes_of(wire::Consumed{.not_listening = !tcp::is_listening(),
                                       .troubles = as_reported(troubles),
                                       .batch = batch.number,
                                       .next_timer_ns = next_ns})});
  publish_records();
  publish_notes();
  if (!at_cut()) return;
  park();
  window::publish_mark();
  apply_protections();
  publish_remarks();
  check_open_files();
}

void start_scheduler() {
  park();
  // Only a guest that starts empty gets here. One that was overwritten wakes in finish_batch().
  seed_entropy(control().secret);
  control().secret = {};
  tcp::start();
  take_batch();
}

void flush_output() {
  tcp::flush();
  publish_records();
}

}  // namespace abreast::guest
