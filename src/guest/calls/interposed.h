// Short cuts for the libc functions that a busy server calls most. Trapping a call costs over a
// microsecond; these cost nanoseconds.
#pragma once

#include "guest/calls/routes.h"

namespace abreast::guest {

// For the first program, before it runs.
void start_short_cuts();
// For an executed one. This is kIntroducingCall.
long take_introduction(const Introduction* given);

}  // namespace abreast::guest
