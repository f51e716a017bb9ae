// The moments of the protocol at which faults are aimed. They are recognised from outside, by what
// a replica asks of its machine.
#pragma once

#include <array>
#include <cstddef>

#include "sim/random.h"

namespace abreast::sim {

enum class Step {
  // A join begins,
  kWelcomeSent,
  kHelloSent,
  // goes through a checkpoint like any other,
  kPreparing,
  kReadyToCut,
  kCutIssued,
  kCapturing,
  kDeltaApplied,
  kCaptured,
  kArrived,
  kInstalling,
  kConfirmSent,
  kConfirmHeard,
  kInstalled,
  // and ends in the record.
  kEnrolmentAsked,
  kEnrolmentWritten,
  // A pair comes apart.
  kEvictionAsked,  // the loser stands by
  kEvictionWritten,
  kClaimAsked,
  kClaimWritten,
  kAloneAsked,
  kAloneWritten,
  kWithdrawn,
  kTakeoverAsked,
  kTakeoverWritten,
  kResending,
  // A spare is fed.
  kFeedOffered,
  kFeedApplied,
  kCopyAdvanced,
  // A store is written, and the service comes back from one.
  kAppended,
  kSynced,
  kDisksAsked,
  kDisksWritten,
  kLoading,
  kRecoveryAsked,
  kRecoveryWritten,
  // A pair exchanges roles.
  kSwitchoverAsked,
  kLastCutSent,
  kDemoted,
  kExchangeAsked,
  kExchangeWritten,
  kImageReversed,
  kRelayed,
  // The server is replaced.
  kDeployAsked,
  kReleaseFetched,
  kShadowFrozen,
  kOldBuildEnding,
  kNewBuildStarting,
  kRollingBack,
  kNewBuildReady,
  kReleaseTakenUp,
  kReleaseAccepted,
};

inline constexpr std::array kStepNames = {
    "welcome sent",     "hello sent",       "preparing",          "ready to cut",
    "cut issued",       "capturing",        "delta applied",      "captured",
    "arrived",          "installing",       "confirm sent",       "confirm heard",
    "installed",        "enrolment asked",  "enrolment written",  "eviction asked",
    "eviction written", "claim asked",      "claim written",      "alone asked",
    "alone written",    "withdrawn",        "takeover asked",     "takeover written",
    "resending",        "feed offered",     "feed applied",       "copy advanced",
    "appended",         "synced",           "disks asked",        "disks written",
    "loading",          "recovery asked",   "recovery written",   "switchover asked",
    "last cut sent",    "demoted",          "exchange asked",     "exchange written",
    "image reversed",   "relayed",          "deploy asked",       "release fetched",
    "shadow frozen",    "old build ending", "new build starting", "rolling back",
    "new build ready",  "release taken up", "release accepted"};

inline const auto& names_of(Step /*any*/) { return kStepNames; }
inline const char* name_of(Step step) { return kStepNames.at(static_cast<size_t>(step)); }

inline Step step_between(Random& random, Step first, Step last) {
  const int count = static_cast<int>(last) - static_cast<int>(first) + 1;
  return static_cast<Step>(static_cast<int>(first) + random.below(count));
}

}  // namespace abreast::sim
