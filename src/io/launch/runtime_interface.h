// An interface stands for all that a host and a guest's runtime must agree on: see
// guest/interface.cmake. A service keeps its runtime until a deploy, so an upgraded host also runs
// the previous release's.
#pragma once

#include <set>
#include <string>

#include "io/launch/guest_files.h"

namespace abreast::launch {

// Those that this program can be the host of.
std::set<std::string> hosted_interfaces();

// These are empty if the runtime names none.
std::string interface_of(const GuestFile& runtime);
std::string interface_of(const GuestFiles& files);

// That of the first builds with storage, whose OutPacket has SACK blocks of 16 bits.
inline constexpr const char* kNarrowSackInterface =
    "1b6974d4001c84b096e2e36c7a7b4e403bff93a9a582fa72a16cbe5a3f28b80f";
// Gives a record from such a runtime in today's layout, which may be in `room`.
Bytes widen_sack(Bytes record, Buffer& room);

// That of 0.2.0. It and the one above go by their machine in a replay, which may then never match:
// journal/a-replay-is-exact.md.
inline constexpr const char* kInexactReplayInterface =
    "42e170930c9c85f538d5d3a6858f8b44fb8cc5321271583ad757923a244b2aa6";
// Gives a record from such a runtime so that its batch is not logged. It may be in `room`.
Bytes keep_from_log(Bytes record, Buffer& room);

}  // namespace abreast::launch
