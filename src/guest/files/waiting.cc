#include "guest/files/waiting.h"

#include <optional>

#include "guest/files/descriptors.h"
#include "guest/threads/inner_waits.h"

namespace abreast::guest {
namespace {

class FileKeptByCall final : public KeptByCall, public heap::Allocated {
 public:
  explicit FileKeptByCall(File& file) : kept_{file} { kept_open->push_back(kept_); }

  void let_go() override {
    File& file = kept_.file;
    delete this;
    let_go_of(noted(file));
  }

 private:
  KeptOpen kept_;
};

}  // namespace

void keep_until_call_ends(File& file) {
  ++file.descriptor_count;
  auto* kept = new FileKeptByCall(file);
  kept->next = std::exchange(running_thread->kept, kept);
}

long wait_for_file(File& file, uint32_t events, int64_t deadline_ns) {
  Interests interests;
  await(interests, file, events);
  ++file.descriptor_count;  // as on Linux
  KeptOpen kept{file};
  kept_open->push_back(kept);
  std::optional<inner_waits::OutsideWait> outside;
  if (file.is_readied_from_outside()) outside.emplace();
  Woken woken = suspend_until(
      deadline_ns, file.kind == File::Kind::kSocket ? Awaited::kClients : Awaited::kOther);
  kept.link.unlink();
  // No other thread can close it before this one waits again.
  if (--noted(file).descriptor_count == 0) keep_until_call_ends(file);
  if (woken != Woken::kBySignal) return 0;
  return deadline_ns == kNever ? -ERESTART : -EINTR;
}

}  // namespace abreast::guest
