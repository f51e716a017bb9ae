// The region of the image for an executed program that is not position-independent. Like the
// window it is mapped once, and is sparse. All addresses and sizes are whole pages.
//
// A guest whose first program is itself at those addresses has none.
#pragma once

#include <cstddef>
#include <cstdint>

namespace abreast::guest::low_window {

// Linkers begin at 2 or 4 MiB, and such code can't reach beyond 2 GiB.
inline constexpr uintptr_t kBegin = uintptr_t{2} << 20;
inline constexpr uintptr_t kEnd = uintptr_t{2} << 30;

bool exists();
// For a guest that starts empty. From now on a touch of it faults.
void start();

// For the process's one program. It is then readable and writable, and all zeros.
[[nodiscard]] long take(uintptr_t address, size_t bytes);
bool is_taken(uintptr_t address, size_t bytes);
[[nodiscard]] long give_back();

}  // namespace abreast::guest::low_window
