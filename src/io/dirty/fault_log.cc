#include "io/dirty/fault_log.h"

#include <sys/ioctl.h>

#include <atomic>

#include "io/dirty/fault_events.h"
#include "protocol/checkpoint/page.h"

namespace abreast::dirty {
namespace {

// A ring this near to full may have turned a record away.
constexpr size_t kLeastRoomBytes = 256;
constexpr const char* kAction =
    "log the guest's page faults, which needs CAP_PERFMON, or on Debian CAP_SYS_ADMIN";
constexpr const char* kLocking =
    "lock memory for the log of the guest's page faults, which needs a higher LimitMEMLOCK";

}  // namespace

FaultLog::FaultLog(pid_t pid, size_t ring_bytes)
    : ring_bytes_(ring_bytes),
      minor_(acquire(open_fault_event(pid, FaultKind::kMinor), kAction)),
      major_(acquire(open_fault_event(pid, FaultKind::kMajor), kAction)),
      ring_(checkpoint::kPageBytes + ring_bytes, minor_.get(), kLocking) {
  or_throw(ioctl(major_.get(), PERF_EVENT_IOC_SET_OUTPUT, minor_.get()), kAction);
}

uint64_t FaultLog::count() const {
  return std::atomic_ref(control().data_head).load() / (sizeof(perf_event_header) + sizeof(Fault));
}

perf_event_mmap_page& FaultLog::control() const {
  return *reinterpret_cast<perf_event_mmap_page*>(ring_.bytes().data());
}

bool FaultLog::take(std::vector<Fault>& faults) {
  const uint8_t* data = &ring_.bytes()[checkpoint::kPageBytes];
  std::atomic_ref head(control().data_head);
  std::atomic_ref tail(control().data_tail);
  const uint64_t start = tail.load();
  const uint64_t end = head.load();
  // Records are whole words, so neither a header nor an address is split by the ring's end.
  for (uint64_t at = start; at < end;) {
    perf_event_header header;
    std::memcpy(&header, data + at % ring_bytes_, sizeof header);
    if (header.type == PERF_RECORD_SAMPLE) {
      auto word = [&](size_t offset) {
        uint64_t value = 0;
        std::memcpy(&value, data + (at + sizeof header + offset) % ring_bytes_, sizeof value);
        return value;
      };
      faults.push_back({word(offsetof(Fault, instruction)), word(offsetof(Fault, address))});
    }
    at += header.size;
  }
  tail.store(end);
  return head.load() - start <
         ring_bytes_ - kLeastRoomBytes;  // it may have filled up while we read
}

}  // namespace abreast::dirty
