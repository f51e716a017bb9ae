// The image while a new build is tried in it. The shadow is frozen meanwhile, and so is the way
// back. What the old build has stored stays in place, and is neither copied nor compared.
#pragma once

#include "io/dirty/tracked_image.h"

namespace abreast::dirty {

// Maps the server's memory in a guest that is yet to be protected. It would otherwise fault on each
// page that it reads, just when it has a backlog to work off.
void fill_page_tables(const launch::GuestProcess& guest);

// For one thread at a time. Its methods may be called only after the capture that follows its
// making.
class TrialImage {
 public:
  explicit TrialImage(TrackedImage& image) : image_(image) { image_.freeze(); }

  // The old guest is parked. Leaves of the image only `kept`, which is in order, and adds what the
  // heir had at its first park. Throws Error.
  void pass_to(ProtectedGuest heir, const Extents& kept);
  // The old guest is parked, and any heir has ended. Makes the image equal to the shadow.
  void roll_back(config::Tracking tracking);
  // The sender is given whatever has changed.
  void thaw() { image_.thaw(std::move(touched_)); }

 private:
  void take_written();
  void clear(const Extents& extents);

  TrackedImage& image_;
  const launch::GuestProcess& old_ = image_.guest();
  PageList touched_;
  std::optional<Extents> kept_;  // once the rest has been cleared
};

}  // namespace abreast::dirty
