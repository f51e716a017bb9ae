// Tells a join that stands still from one that is only slow, or whose machines are crowded. It
// counts the time in which this machine ran, and its copier had nothing to do but wait.
#pragma once

#include "protocol/environment/environment.h"

namespace abreast::replica {

class JoinWatch {
 public:
  // Both must outlive it.
  JoinWatch(ImagePort& image, const Clocks& clocks) : image_(image), clocks_(clocks) {}

  // Call it in each round. The join is known to have stood still for no longer than `at_most`.
  void update(Duration at_most) {
    const Duration elapsed = clocks_.awake - std::exchange(updated_at_, clocks_.awake);
    if (!image_.copier_has_work() && !image_.image_effort().awaits_disk) still_for_ += elapsed;
    still_for_ = std::min(still_for_, at_most);
  }
  Duration still_for() const { return still_for_; }

 private:
  ImagePort& image_;
  const Clocks& clocks_;
  Time updated_at_ = clocks_.awake;
  Duration still_for_{};
};

}  // namespace abreast::replica
