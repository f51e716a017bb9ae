#include "guest/core/canary.h"

#include "guest/core/entropy.h"
#include "guest/core/kernel.h"

namespace abreast::guest {

// The labels are the names that the compiler uses.
[[gnu::used]] uint64_t canary asm("__stack_chk_guard") = 0;
[[noreturn, gnu::used]] void on_smashed_stack() asm("__stack_chk_fail");
void on_smashed_stack() { die("The runtime's stack has been overwritten."); }

void choose_canary() {
  draw_entropy({reinterpret_cast<uint8_t*>(&canary), sizeof canary});
  canary <<= 8;  // Its first byte ends any string.
}

}  // namespace abreast::guest
