#include "guest/core/resource_limits.h"

#include "guest/control.h"
#include "guest/core/gauges.h"
#include "guest/core/process.h"
#include "guest/core/refusals.h"

namespace abreast::guest {

ResourceLimits first_resource_limits() {
  ResourceLimits first{};
  for (int resource = 0; resource < RLIM_NLIMITS; ++resource) {
    bool none = resource == RLIMIT_CORE || resource == RLIMIT_NICE || resource == RLIMIT_RTPRIO;
    rlim_t most = resource == RLIMIT_STACK ? kStackBytes : none ? 0 : RLIM_INFINITY;
    first[resource] = {most, most};
  }
  return first;
}

rlim_t soft_limit(int resource) { return this_process().limits[resource].rlim_cur; }

void apply_descriptor_limit() {
  Gauge& descriptors = gauge(Limit::kDescriptors);
  this_process().limits[RLIMIT_NOFILE] = {
      std::min(this_process().own_descriptor_limit.rlim_cur, descriptors.given),
      std::min(this_process().own_descriptor_limit.rlim_max, descriptors.given)};
  descriptors.limit = soft_limit(RLIMIT_NOFILE);
}

long sys_getrlimit(unsigned resource, rlimit* limit) {
  if (resource >= this_process().limits.size()) return -EINVAL;
  *limit = this_process().limits[resource];
  return 0;
}

long sys_setrlimit(unsigned resource, const rlimit* limit) {
  if (resource >= this_process().limits.size() || limit->rlim_cur > limit->rlim_max) return -EINVAL;
  if (resource == RLIMIT_STACK && limit->rlim_max > kStackBytes) {
    return refuse("setrlimit", "the first thread's stack can't exceed 8 MiB", EPERM);
  }
  if (limit->rlim_max > this_process().limits[resource].rlim_max) return -EPERM;
  // Twins use different amounts of it, and reaching the limit would end both.
  if (resource == RLIMIT_CPU && limit->rlim_cur != RLIM_INFINITY) {
    return refuse("setrlimit", "a guest's processor time can't be limited", EPERM);
  }
  this_process().limits[resource] = *limit;
  if (resource != RLIMIT_NOFILE) return 0;
  auto if_lower = [](rlim_t most) {
    return most < gauge(Limit::kDescriptors).given ? most : RLIM_INFINITY;
  };
  this_process().own_descriptor_limit = {if_lower(limit->rlim_cur), if_lower(limit->rlim_max)};
  apply_descriptor_limit();
  return 0;
}

}  // namespace abreast::guest
