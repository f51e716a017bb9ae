// Holds a guest to the rule of core/noted.h: each line that a batch has changed, it has noted.
#pragma once

#include "io/dirty/note_reader.h"
#include "io/launch/guest_process.h"

namespace abreast::launch {

class NoteChecker {
 public:
  // Both must outlive it.
  NoteChecker(const GuestProcess& guest, const uint8_t* image);

  // The guest is parked, and its image may have been replaced.
  void start_over() { compare(); }
  // The guest must stand still once it has finished `batch`. Throws Error if the rule was broken.
  void check(uint64_t batch);

 private:
  // Gives the offset of a line that has changed without a note since the last call.
  std::optional<size_t> compare();

  const GuestProcess& guest_;
  const uint8_t* const image_;
  const off_t start_;
  dirty::NoteReader notes_{guest_.note_ring(), 0};
  Buffer copy_;
};

}  // namespace abreast::launch
