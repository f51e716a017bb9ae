// poll and select.
#pragma once

#include <poll.h>
#include <sys/select.h>

#include <cstdint>

namespace abreast::guest {

long sys_poll(pollfd* entries, nfds_t count, int timeout_ms);
long sys_ppoll(pollfd* entries, nfds_t count, timespec* timeout, const uint64_t* signal_mask);
long sys_select(int count, uint64_t* reads, uint64_t* writes, uint64_t* errors, timeval* timeout);
long sys_pselect6(int count, uint64_t* reads, uint64_t* writes, uint64_t* errors, timespec* timeout,
                  const uint64_t* const* signal_mask);

}  // namespace abreast::guest
