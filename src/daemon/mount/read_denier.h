// A process that outlives `abreast mount`, and then denies each read of a volume's open files.
//
// Linux would otherwise go on serving sendfile and splice from its cache, since the hook of
// read_hook.h ends with its last descriptor. journal/bugs/990-an-ended-mount-leaves-cached-pages.md
#pragma once

#include "base/descriptor.h"

namespace abreast::daemon {

// The `abreast` command that calls deny_reads().
inline constexpr const char* kReadDenierCommand = "deny-reads";

// `events` is the hook's. The process waits until the result is closed. Throws Error.
Descriptor start_read_denier(const Descriptor& events);
// Returns once the volume's file system is gone.
void deny_reads();

}  // namespace abreast::daemon
