// Gives all the files that the image holds to the guest of a new start: see volume_stream.h.
#pragma once

#include "guest/state_records.h"

namespace abreast::guest {

// For a parked guest. It waits for them to be read.
// `write_state` adds whatever else passes on.
void hand_over_files(void (*write_state)(state::Writer&));

}  // namespace abreast::guest
