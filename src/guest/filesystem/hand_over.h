// Gives all the files that the image holds to the guest of a new start: see volume_stream.h.
#pragma once

namespace abreast::guest {

// For a parked guest, which then ends. It waits for the next one to read them.
[[noreturn]] void hand_over_files();

}  // namespace abreast::guest
