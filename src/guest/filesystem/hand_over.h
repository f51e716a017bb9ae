// Gives all the files that the image holds to the guest of a new start: see volume_stream.h.
#pragma once

#include "guest/core/stretches.h"
#include "guest/state_records.h"

namespace abreast::guest {

// The addresses that the host is to leave as they are for the next build, so that files need not be
// copied. They are none, unless leaves_pages_in_place().
Stretch kept_files();

// For a parked guest. It waits for them to be read.
// `write_state` adds whatever else passes on.
void hand_over_files(void (*write_state)(state::Writer&));

}  // namespace abreast::guest
