// A guest's image as `abreast` sees it: its memory, a shadow, and which pages it has written.
#pragma once

#include <optional>

#include "config/config.h"
#include "mirror/mapping.h"
#include "mirror/write_protection.h"

namespace abreast::mirror {

using PageList = std::vector<memory::PageNumber>;

// For one thread at a time. The guest must have parked once, and must outlive this.
class TrackedImage {
 public:
  TrackedImage(const launch::GuestProcess& guest, config::Tracking tracking);

  memory::Image image() const { return {live_.bytes(), shadow_.bytes()}; }
  size_t used_bytes() const { return guest_.used_bytes(); }

  // Starts over with a shadow of zeros, and gives every page that may differ from it.
  PageList restart();

  // Gives at least the pages written since the last call. The guest may be running, and whatever it
  // writes after this has begun is either there to be read on return, or is given next time.
  void take_written(PageList& pages);

  // False if take_written() can only answer "all of them", so that copying ahead gains nothing.
  bool tracks_writes() const { return protection_.has_value(); }
  bool guest_is_stopped() const { return guest_.is_stopped(); }

 private:
  void append_existing(PageList& pages) const;

  const launch::GuestProcess& guest_;
  Mapping live_;
  Mapping shadow_;
  std::optional<WriteProtection> protection_;
};

}  // namespace abreast::mirror
