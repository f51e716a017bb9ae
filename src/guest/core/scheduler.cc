#include "guest/core/scheduler.h"

#include <utility>

#include "guest/core/clock.h"
#include "guest/core/code.h"
#include "guest/core/entropy.h"
#include "guest/core/heap.h"
#include "guest/core/kernel.h"
#include "guest/core/noted.h"
#include "guest/core/refusals.h"
#include "guest/core/window.h"
#include "guest/files/timer_file.h"
#include "guest/filesystem/disk_file.h"
#include "guest/tcp/stack.h"

namespace abreast::guest {
namespace {

constexpr int64_t kLongestBatchStepNs = 4 * kMillisecond;
constexpr int kEffortPerBatch = 1 << 16;
constexpr uint32_t kBatchesPerInjectedDelay = 64;
constexpr uint32_t kMaxInjectedPauses = 128;  // a few microseconds

wire::Batch batch;
int64_t batch_step_ns = 0;  // how far it moved the clock
int effort_left = 0;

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

// Takes a few at once, so that their cache misses overlap. The further behind the guest is, the
// larger its batches are, and so the quicker it gets. Returns how many it took.
size_t take_packets(size_t most) {
  std::array<wire::InPacket, tcp::kMaxPrefetched> records;
  std::array<Bytes, tcp::kMaxPrefetched> packets;
  MutableBytes room = machine().record;
  size_t count = 0;
  for (; count < std::min(most, packets.size()) && room.size() >= wire::kMaxRecordBytes; ++count) {
    Reader record(receive_record(room));
    room = room.subspan(record.rest().size());
    records[count] = take_record<wire::InPacket>(record);
    packets[count] = record.rest();
  }
  tcp::prefetch(std::span(packets).first(count));
  for (size_t index = 0; index < count; ++index) tcp::receive(records[index], packets[index]);
  return count;
}

void take_batch() {
  wait_for_input(std::min(batch_step_ns, kLongestBatchStepNs));
  Reader header(receive_record(machine().record));
  int64_t last_stamp_ns = std::exchange(batch, take_record<wire::Batch>(header)).stamp_ns;
  batch_step_ns = batch.stamp_ns - last_stamp_ns;
  effort_left = kEffortPerBatch;
  set_now(batch.stamp_ns);
  renew_entropy(batch.stamp_ns, (batch.flags & wire::Batch::kResend) != 0);
  inject_delay();
  heap::reserve(tcp::memory_estimate_bytes());
  if ((batch.flags & wire::Batch::kResend) != 0) tcp::resend_everything();
  for (size_t left = batch.packet_count; left > 0;) left -= take_packets(left);
  // After the packets, which may make a retransmission needless.
  tcp::fire_timers((batch.flags & wire::Batch::kBacklog) != 0);
  fire_timer_files();
}

void finish_batch(int64_t deadline_ns) {
  tcp::flush();
  int64_t next_ns = std::min({deadline_ns, tcp::next_timer_ns(), next_timer_file_ns()});
  send_record({bytes_of(wire::Consumed{
      .not_listening = !tcp::is_listening(), .batch = batch.number, .next_timer_ns = next_ns})});
  publish_records();
  publish_notes();
  if ((batch.flags & wire::Batch::kCut) == 0) return;
  park();
  window::publish_mark();
  apply_code_ranges();
  publish_remarks();
  check_open_files();
}

}  // namespace

void start_scheduler() {
  park();
  // Only a guest that starts empty gets here. One that was overwritten wakes in finish_batch().
  seed_entropy(control().secret);
  control().secret = {};
  tcp::start();
  take_batch();
}

void block_until(int64_t deadline_ns) {
  finish_batch(deadline_ns);
  take_batch();
}

void sleep_until(int64_t deadline_ns) {
  if (now_ns() >= deadline_ns) return spend(Effort::kFruitless);
  while (now_ns() < deadline_ns) block_until(deadline_ns);
}

void flush_output() {
  tcp::flush();
  publish_records();
}

void spend(Effort effort) {
  effort_left -= static_cast<int>(effort);
  if (effort_left < 0) block_until(now_ns());
}

}  // namespace abreast::guest
