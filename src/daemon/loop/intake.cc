#include "daemon/loop/intake.h"

#include "daemon/loop/frame_ages.h"

namespace abreast::daemon {
namespace {

// So that the port can't keep the loop from everything else.
constexpr size_t kMaxFramesAtOnce = 1024;

// ARP or ICMP.
bool is_probe(Bytes frame) {
  constexpr size_t kProtocolAt = wire::kEthernetHeaderBytes + 9;
  return frame.size() > kProtocolAt && (wire::load16(&frame[12]) == wire::kEtherTypeArp ||
                                        frame[kProtocolAt] == wire::kProtocolIcmp);
}

}  // namespace

bool Intake::read(Time now) {
  if (now < resting_until_) return false;
  const FrameAges ages(now);
  bool traffic = false;
  auto must_read = [&] {
    return node_.reads_frames() || (port_.is_half_full() && node_.has_room_for_frames());
  };
  for (size_t count = 0; count < kMaxFramesAtOnce && must_read(); ++count) {
    auto frame = port_.receive();
    if (!frame) {
      if (traffic) resting_until_ = now + link_.gather(gathering_.after(frames_, now));
      break;
    }
    ++frames_;
    traffic |= !is_probe(frame->bytes);  // the gateway probe is not worth spinning for
    if (frame->vlan_tagged) {
      ++tagged_;
    } else {
      node_.on_frame(frame->bytes, frame->checksum_trusted, ages.of(frame->arrived_at));
    }
  }
  return traffic;
}

}  // namespace abreast::daemon
