// How a guest tells its host which lines of the noted memory it has written: see core/noted.h.
//
// The guest never waits for room. A host that has been lapped takes every line to be written.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace abreast::guest {

struct NoteRing {
  struct Note {
    bool operator==(const Note&) const = default;

    uint16_t page;  // of the noted memory
    uint8_t first_line;
    uint8_t last_line;
  };

  // It counts each note before that is written.
  alignas(128) std::atomic<uint64_t> begun;
  // The writes that these tell of are over.
  alignas(128) std::atomic<uint64_t> published;
  std::atomic<uint16_t> last_page;  // that any of them has named
  alignas(128) std::array<std::atomic<Note>, 1 << 17> notes;
};

}  // namespace abreast::guest
