#include "host/intake.h"

namespace abreast::host {
namespace {

// So that the port can't keep the loop from everything else.
constexpr size_t kMaxFramesAtOnce = 1024;
constexpr size_t kArpFrameBytes = 42;

}  // namespace

bool Intake::read(Time now, Duration wall_clock) {
  if (now < resting_until_) return false;
  bool traffic = false;
  for (size_t count = 0; count < kMaxFramesAtOnce && node_.wants_frames(); ++count) {
    auto frame = port_.receive();
    if (!frame) {
      if (traffic) resting_until_ = now + link_.gather();
      break;
    }
    traffic |= frame->bytes.size() != kArpFrameBytes;  // the witness is not worth spinning for
    if (frame->vlan_tagged) {
      ++tagged_;
    } else {
      node_.on_frame(frame->bytes, frame->checksum_trusted, wall_clock - frame->arrived_at);
    }
  }
  return traffic;
}

}  // namespace abreast::host
