// Takes the writes that a guest's runtime reports by itself.
#pragma once

#include "guest/note_ring.h"
#include "protocol/checkpoint/page.h"

namespace abreast::dirty {

class NoteReader {
 public:
  // `ring` must outlive it. The noted memory begins at `first_page` of the image.
  NoteReader(const guest::NoteRing& ring, checkpoint::PageNumber first_page)
      : ring_(ring), first_page_(first_page) {}

  void forget_the_past() { taken_ = ring_.published; }
  // Appends each page that was noted, once, and puts its lines at the same index of `lines`.
  void take(checkpoint::PageList& pages, checkpoint::LineMasks& lines);

 private:
  const guest::NoteRing& ring_;
  const checkpoint::PageNumber first_page_;
  uint64_t taken_ = 0;
  checkpoint::LineMasks lines_of_page_;  // all zeros between calls
};

}  // namespace abreast::dirty
