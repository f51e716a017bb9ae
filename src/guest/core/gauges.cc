#include "guest/core/gauges.h"

#include <algorithm>

#include "guest/core/heap.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/core/resource_limits.h"

namespace abreast::guest {
namespace {

void give(Limit limit, uint64_t value) {
  gauge(limit).given = gauge(limit).limit = value * row_of(limit).unit;
  if (limit == Limit::kDescriptors) apply_descriptor_limit();
}

}  // namespace

void start_gauges() {
  for (Limit limit : kEveryLimit) give(limit, control().first_limits[limit]);
  publish_gauges();
}

void move_limit(const wire::Order& change) {
  if (change.limit >= kLimitCount) return;
  auto limit = static_cast<Limit>(change.limit);
  const LimitRow& row = row_of(limit);
  uint64_t wanted = std::clamp(change.value, row.least, row.most);
  if (change.only_raises == 0 || wanted * row.unit > gauge(limit).given) give(limit, wanted);
}

long refuse_at(Limit limit, const char* call, int error) {
  ++gauge(limit).refusals;
  return refuse(call, row_of(limit).refusal, error);
}

uint64_t other_bytes() { return written_file_bytes + heap::touched_bytes(); }

void publish_gauges() {
  for (Limit limit : kEveryLimit) control().gauges[limit].store(gauge(limit));
  control().other_bytes.store(other_bytes(), std::memory_order_relaxed);
}

}  // namespace abreast::guest
