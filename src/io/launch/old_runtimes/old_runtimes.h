// A stored state has its runtime in it, and must open in every later release. This folder has all
// that the host knows of earlier releases' runtimes, with a file for each.
#pragma once

#include <span>
#include <string_view>

#include "base/bytes.h"

namespace abreast::launch {

// The defaults are those of this release's.
struct Runtime {
  std::string_view interface;  // see runtime_interface.h
  // Gives one of its records in today's layout, which may be in `room`.
  Bytes (*adapt_record)(Bytes record, Buffer& room) = nullptr;
  // Otherwise, before Linux 6.7, each checkpoint compares the whole image: see guest::Control.
  bool can_unmap = true;
  // Otherwise it makes a mount's write even where O_EXCL forbids it: see wire::FileCall.
  bool heeds_conditions_of_writes = true;
  // Otherwise a guest that was loaded from a disk hands over its files, but not systemd's store.
  bool keeps_store_in_restart = true;
  // Otherwise the guest ends with its server, and only a disk then has the files.
  bool outlasts_server = true;
};

std::span<const Runtime> old_runtimes();
// For any interface but theirs, the defaults.
Runtime runtime_with(std::string_view interface);

Runtime runtime_of_0_1_0();
Runtime runtime_of_0_2_0();

}  // namespace abreast::launch
