#include "host/intake.h"

namespace abreast::host {
namespace {

// So that the port can't keep the loop from everything else.
constexpr size_t kMaxFramesAtOnce = 1024;
constexpr size_t kArpFrameBytes = 42;

constexpr Duration kLookEvery = 200ms;
constexpr size_t kBytesLikeAnotherFrame = 256;  // a backlog makes clients pack requests together
constexpr Duration kLongWait = 250ms;
constexpr int kMaxCrowdedLooks = 2;

}  // namespace

bool Intake::read(Time now, Duration wall_clock) {
  if (now < resting_until_) return false;
  bool traffic = false;
  for (size_t count = 0; count < kMaxFramesAtOnce && node_.wants_frames(); ++count) {
    auto frame = port_.receive();
    if (!frame) {
      waited_ = {};
      if (traffic) resting_until_ = now + link_.gather();
      break;
    }
    traffic |= frame->bytes.size() != kArpFrameBytes;  // the witness is not worth spinning for
    if (frame->vlan_tagged) {
      ++tagged_;
    } else {
      admitted_ += 1 + frame->bytes.size() / kBytesLikeAnotherFrame;
      waited_ = wall_clock - frame->arrived_at;
      node_.on_frame(frame->bytes, frame->checksum_trusted, waited_);
    }
  }
  if (now >= last_look_.at + kLookEvery) look_for_crowding(now);
  return traffic;
}

// A flood of packets is no reason to give up the backup, or anyone could strip the pair of it. A
// guest that falls behind while taking more faults than packets is another matter: tracking its
// writes is then much of its load.
void Intake::look_for_crowding(Time now) {
  Counts last = std::exchange(last_look_, {now, admitted_, waited_, link_.guest_faults()});
  bool falling_behind = waited_ > kLongWait && waited_ > last.waited * 9 / 10;
  bool crowded = falling_behind && last_look_.faults > last.faults + (admitted_ - last.admitted);
  crowded_looks_ = crowded ? crowded_looks_ + 1 : 0;
  if (crowded_looks_ >= kMaxCrowdedLooks) node_.on_image(replica::ImageEvent::kCrowdsOutInput, 0);
}

}  // namespace abreast::host
