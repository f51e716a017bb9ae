#include "guest/threads/scheduler.h"

#include "guest/core/clock.h"
#include "guest/core/entropy.h"
#include "guest/core/noted.h"
#include "guest/core/protection.h"
#include "guest/core/refusals.h"
#include "guest/core/timer.h"
#include "guest/core/window.h"

namespace abreast::guest {
namespace {

constexpr uint32_t kBatchesPerInjectedDelay = 64;
constexpr uint32_t kMaxInjectedPauses = 128;  // a few microseconds

BatchHooks hooks;
wire::Batch batch;

void inject_delay() {
  if (!injected_one_in(kBatchesPerInjectedDelay)) return;
  for (uint32_t left = injected_below(kMaxInjectedPauses); left > 0; --left) __builtin_ia32_pause();
}

void publish_progress() { control().finished_batch.store(batch.number, std::memory_order_release); }

uint8_t as_reported(size_t troubles) { return std::min<size_t>(troubles, UINT8_MAX); }

}  // namespace

void take_batch() {
  wait_for_input();
  Reader header(receive_record(machine().record));
  batch = take_record<wire::Batch>(header);
  set_now(batch.stamp_ns);
  renew_entropy(batch.stamp_ns, (batch.flags & wire::Batch::kResend) != 0);
  inject_delay();
  hooks.take_packets(batch);
  fire_timers();
}

bool at_cut() { return (batch.flags & wire::Batch::kCut) != 0; }

bool may_finish_batch(size_t troubles) {
  if (troubles == 0) return true;
  CutGuard guard = control().cut_guard;
  return guard.batch != batch.number || as_reported(troubles) <= guard.troubles;
}

void finish_batch(int64_t deadline_ns, size_t troubles) {
  hooks.flush();
  int64_t next_ns = std::min({deadline_ns, hooks.next_timer_ns(), next_timer_ns()});
  send_record({bytes_of(wire::Consumed{.not_listening = !hooks.is_listening(),
                                       .troubles = as_reported(troubles),
                                       .batch = batch.number,
                                       .next_timer_ns = next_ns})});
  publish_records();
  publish_notes();
  publish_progress();
  if (!at_cut()) return;
  park();
  publish_progress();
  window::publish_mark();
  apply_protections();
  publish_remarks();
  hooks.after_cut();
}

void start_scheduler(const BatchHooks& given) {
  hooks = given;
  park();
  // Only a guest that starts empty gets here. One that was overwritten wakes in finish_batch().
  seed_entropy(control().secret);
  control().secret = {};
  hooks.start();
  take_batch();
}

void flush_output() {
  hooks.flush();
  publish_records();
}

}  // namespace abreast::guest
