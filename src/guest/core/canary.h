// The stack protector of the code that reads strangers' bytes: see CMakeLists.txt.
//
// Its canary is in the image, like the stacks of the server's threads, and so goes with them to
// another machine. No protected function may be on a machine's own stack while the guest is parked.
#pragma once

namespace abreast::guest {

// Once there is a secret, and while no protected function is running.
void choose_canary();

}  // namespace abreast::guest
