// Memory whose writes the runtime reports by itself, so that it need never be write-protected.
//
// Connections and their segments live here. Each request writes to one of tens of thousands, and a
// fault and a system call for each would cost more than all the rest of the request.
//
// THE RULE: whatever writes to this memory must note it in the same batch, before or after. A write
// that isn't noted may be left out of a checkpoint. So noting is done wherever such an object is
// looked up, focused, linked or entered by a method, whether or not it is then written.
// A note covers only the lines of its own bytes, unless those are in a slot.
#pragma once

#include <algorithm>

#include "base/prefetch.h"
#include "guest/core/machine.h"

namespace abreast::guest {

inline bool is_noted(uintptr_t address) { return address - kWindowAddress < kNotedBytes; }

// For each page: the size of its slots, or 0.
inline constinit std::array<uint16_t, kNotedPages> slot_bytes_of_page{};
static_assert(kNotedPages - 1 == UINT16_MAX);

// For a page that will only ever hold objects of one size: a note of any part of one covers it all.
inline void divide_into_slots(const void* page, size_t slot_bytes) {
  const auto address = reinterpret_cast<uintptr_t>(page);
  if (is_noted(address)) slot_bytes_of_page[(address - kWindowAddress) / kPageBytes] = slot_bytes;
}

inline void note_in_page(uint16_t page, uint32_t first_byte, uint32_t last_byte) {
  if (const uint32_t slot_bytes = slot_bytes_of_page[page]) {
    first_byte -= first_byte % slot_bytes;
    last_byte = last_byte < first_byte + slot_bytes ? first_byte + slot_bytes - 1 : kPageBytes - 1;
  }
  const NoteRing::Note note{page, static_cast<uint8_t>(first_byte / kLineBytes),
                            static_cast<uint8_t>(last_byte / kLineBytes)};
  Machine& own = machine();
  Machine::RecentNote& recent =
      own.recent_notes[(page * 67U + note.first_line) % own.recent_notes.size()];
  if (recent.note == note && recent.count > own.notes_published) return;
  NoteRing& ring = control().noted;
  const uint64_t count = ring.begun.load(std::memory_order_relaxed);
  ring.begun.store(count + 1, std::memory_order_relaxed);
  ring.notes[count % ring.notes.size()].store(note, std::memory_order_release);
  recent = {note, count + 1};
  own.last_noted_page = std::max(own.last_noted_page, page);
}

// Does nothing for any other memory.
inline void note(const void* object, size_t bytes) {
  const auto address = reinterpret_cast<uintptr_t>(object);
  if (!is_noted(address)) return;
  const size_t end = address - kWindowAddress + bytes;
  for (size_t first = address - kWindowAddress; first < end;) {
    const size_t last = std::min(end - 1, first | (kPageBytes - 1));
    note_in_page(first / kPageBytes, first % kPageBytes, last % kPageBytes);
    first = last + 1;
  }
}

template <typename T>
T& noted(T& object) {
  note(&object, sizeof(T));  // NOLINT(bugprone-sizeof-expression): T may well be a pointer
  return object;
}

// At the end of a batch, when the writes are over.
inline void publish_notes() {
  Machine& own = machine();
  NoteRing& ring = control().noted;
  own.notes_published = ring.begun.load(std::memory_order_relaxed);
  ring.last_page.store(own.last_noted_page, std::memory_order_relaxed);
  ring.published.store(own.notes_published, std::memory_order_release);
}

}  // namespace abreast::guest
