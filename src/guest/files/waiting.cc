#include "guest/files/waiting.h"

#include "guest/files/descriptors.h"

namespace abreast::guest {

long wait_for_file(File& file, uint32_t events, int64_t deadline_ns) {
  Interests interests;
  await(interests, file, events);
  ++file.descriptor_count;  // as on Linux
  KeptOpen kept{file};
  kept_open->push_back(kept);
  Woken woken = suspend_until(deadline_ns);
  kept.link.unlink();
  if (!let_go_of(noted(file))) return -EBADF;
  if (woken != Woken::kBySignal) return 0;
  return deadline_ns == kNever ? -ERESTART : -EINTR;
}

}  // namespace abreast::guest
