// Moves all of the process's writable memory into the memfd that it shares with the host. For the
// rest, see code_copies.h.
#pragma once

#include <link.h>

#include <span>

namespace abreast::guest {

// Call once, before any of the server's code has run. Reports the layout in Control. The real
// mappings never change afterwards. Each may be adjusted first, even if it is read-only.
using AdjustMapping = void (*)(uintptr_t begin, uintptr_t end);
void move_into_image(AdjustMapping adjust, char** environment);

// For a guest that is to take another's place: maps that one's image in the place of its own, which
// the host keeps. Each core calls it once, on the machine's stack, when it has done with its start.
// It must then leave the image alone until the guest is resumed, since the other may be running.
void adopt_image();

// mprotect() for what was mapped before the server began: its first stack, its program and its
// libraries. Their code and constants are not in the image, so a change to those is refused.
// Also for the low window.
[[nodiscard]] long protect_loaded_memory(uintptr_t address, size_t bytes, int protection);

// Whether the stretch is code that the server started with, which is not in the image and can never
// change. The runtime's own doesn't count.
bool is_fixed_code(uintptr_t address, size_t bytes);

// Reports in Control what twins must have in common.
void take_fingerprint();

// Calls `visit(object, its segments)` for the program, each library and the vDSO.
template <typename Visit>
void for_each_loaded_object(Visit visit) {
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* context) {
        (*static_cast<Visit*>(context))(*object, std::span(object->dlpi_phdr, object->dlpi_phnum));
        return 0;
      },
      &visit);
}

bool is_vdso(const dl_phdr_info& object);

}  // namespace abreast::guest
