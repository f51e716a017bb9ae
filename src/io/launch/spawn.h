// Starts a program under the guest runtime, as the same process on every machine: no address
// randomization, no inherited environment, descriptors or signal state, and no privileges.
#pragma once

#include "io/launch/guest_process.h"

namespace abreast::launch {

struct SharedDescriptors {
  int control;
  int image;
  int wake;
  int volumes;  // or -1
  int hand_over;
  int adopted_image;  // or -1. It is from copy_for_guest()
  int added_volumes;  // likewise
};

struct Spawned {
  pid_t pid;
  GuestFiles files;  // none if its loader has failed
};

// A copy with a number that it can keep in the guest. Throws Error.
Descriptor copy_for_guest(int fd);

// `folder` is the process's real one, or empty for the current one.
// Returns once the program and its libraries are loaded. Throws Error if it could not be executed,
// or its loader could not be followed.
Spawned spawn(const GuestProcess::Options& options, const ProcessorMask& processor,
              const SharedDescriptors& shared, const std::string& folder);

}  // namespace abreast::launch
