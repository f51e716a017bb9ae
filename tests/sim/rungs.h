// What the controller can do, and each reason that it can give. Like the steps of the protocol,
// they are recognised from outside. A run of `--overload` of the usual size must reach them all.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "protocol/flow/controller.h"

namespace abreast::sim {

enum class Rung {
  kCheckpointSpaced,
  kFeedStopped,
  kResyncThrottled,
  kPaceSlowed,
  kFloodStopped,
  kRepeatHeldBack,
  kInputPushedBack,
  kGuestSlowed,
  kBackupKeptOut,
  kCongestedPair,
  kCongestedAlone,
};

inline constexpr std::array kRungNames = {
    "ladder 1: checkpoints spaced",     "ladder 2: a feed stopped",
    "ladder 2: a resync slowed",        "ladder 2: the pace slowed",
    "ladder 2: flooding stopped",       "ladder 3: repeats held back",
    "ladder 4: input pushed back",      "ladder 4: the guest slowed",
    "ladder 6: a backup kept out",      "status: congested, in a pair",
    "status: congested, with no backup"};

inline constexpr std::array kReasonsToPart = {replica::Cause::kNetwork, replica::Cause::kPrimary,
                                              replica::Cause::kBackup, replica::Cause::kImage,
                                              replica::Cause::kLink};

inline std::string name_of(Rung rung) { return kRungNames.at(static_cast<size_t>(rung)); }
inline std::string name_of(replica::Cause reason) {
  return std::string("ladder 5: ") + describe(reason);
}

inline std::optional<replica::Cause> cause_given_as(const std::string& reason) {
  for (replica::Cause cause : kReasonsToPart) {
    if (reason == describe(cause)) return cause;
  }
  return std::nullopt;
}

}  // namespace abreast::sim
