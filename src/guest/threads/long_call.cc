#include "guest/threads/long_call.h"

#include <utility>

#include "guest/core/chance.h"

namespace abreast::guest {
namespace {

constexpr int64_t kMaxBytesBetweenCuts = 8 << 20;
// A pair that takes longer is about to part anyway.
constexpr int64_t kCutComesWithinNs = 500 * kMillisecond;

// A cut was awaited in vain when so many had been made.
uint64_t gave_up_at = 0;
SoleCall* sole_call = nullptr;

void await_cut() {
  control().wants_checkpoint = 1;
  const uint64_t before = cuts().count;
  const int64_t deadline_ns = after(kCutComesWithinNs);
  while (cuts().count == before && cuts().go_on && gave_up_at != before) {
    if (now_ns() >= deadline_ns) gave_up_at = before;
    pause_call_for(kMillisecond);
  }
}

}  // namespace

void pause_call_for(int64_t duration_ns) {
  // Like a client, the pair is outside the server, so this is no sign of a hang.
  if (suspend_until(after(duration_ns), Awaited::kClients) == Woken::kBySignal)
    wait_for_next_batch();
}

// Most steps depend on which pages this machine has, and pages of zeros don't come back from a
// disk.
bool LongCall::count(int64_t bytes) {
  if ((bytes_left_ -= bytes) > 0) return false;
  bytes_left_ = kStepBytes;
  chance::note_unrepeatable();
  wait_for_next_batch();
  chance::note_unrepeatable();
  return true;
}

void LongCall::count_written(int64_t bytes, bool twin_writes_them) {
  written_since_cut_ += bytes;
  if (!count(bytes) || (twin_runs_batch() && twin_writes_them)) return;
  if (cuts_seen_ == cuts().count) {
    if (written_since_cut_ < kMaxBytesBetweenCuts) return;
    await_cut();
  }
  cuts_seen_ = cuts().count;
  written_since_cut_ = 0;
}

SoleCall::SoleCall() {
  if (sole_call != nullptr) return;
  sole_call = this;
  begin_sole_call();
}

SoleCall::~SoleCall() {
  if (sole_call != this) return;
  sole_call = nullptr;
  end_sole_call();
}

void SoleCall::count(int64_t bytes, bool were_written) {
  if (!is_in_sole_call()) return;
  were_written ? sole_call->call_.count_written(bytes) : void(sole_call->call_.count(bytes));
}

}  // namespace abreast::guest
