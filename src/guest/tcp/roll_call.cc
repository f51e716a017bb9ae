#include "guest/tcp/roll_call.h"

#include "guest/core/gauges.h"
#include "guest/tcp/stack.h"

namespace abreast::guest::tcp {
namespace {

// By then the failure's backlog has gone, and busy peers have spoken by themselves.
constexpr int64_t kFirstStepAfterNs = 2 * kSecond;
constexpr int64_t kStepNs = 10 * kMillisecond;
constexpr size_t kProbesPerStep = 25;
constexpr size_t kBucketsPerStep = 4096;

}  // namespace

void RollCall::begin(const Stack& stack) {
  if (gauge(Limit::kDiallingPorts).used == 0) return;
  if (buckets_left_ == 0) next_ns_ = after(kFirstStepAfterNs);
  began_ns_ = now_ns();
  buckets_left_ = stack.table.buckets().size();
}

void RollCall::advance(Stack& stack, bool backlog) {
  if (now_ns() < next_ns()) return;
  next_ns_ = after(kStepNs);
  if (backlog) return;
  const auto buckets = stack.table.buckets();
  size_t probes = 0;
  for (size_t seen = 0; seen < kBucketsPerStep && probes < kProbesPerStep && buckets_left_ > 0;
       ++seen, --buckets_left_) {
    for (Connection* each = buckets[next_bucket_++ % buckets.size()]; each != nullptr;
         each = each->next) {
      if (!wire::is_dialled(each->incarnation())) continue;
      // Whatever is outstanding is being sent again anyway.
      if (!each->held || each->outstanding() > 0 || each->quiet_since_ns > began_ns_) continue;
      stack.output.send_empty_segment(*each, EmptySegment::kKeepalive);
      ++probes;
    }
  }
}

}  // namespace abreast::guest::tcp
