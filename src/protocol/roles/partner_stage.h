// How far a primary has come with the machine at the other end of its link.
#pragma once

namespace abreast::replica {

// Each follows the one before, and kNone follows any. A primary that has switched over begins at
// kEnrolled, and one that calls a pause off goes back to that.
enum class PartnerStage {
  kNone,
  kGreeting,   // it has been welcomed
  kCopying,    // it has said hello, and the image is on its way
  kCutting,    // its first cut has been issued, and the guest has yet to park there
  kReleasing,  // that is captured, so all output goes to the joiner to release
  kInstalled,  // by its own word. Only now does it know that it is a twin
  kEnrolled,   // the record names it, and it knows that. So it counts as a holder
  kPaused,     // a switchover's last cut has been issued
  kDemoted,    // and confirmed, and this replica has fallen silent
};

constexpr bool may_follow(PartnerStage next, PartnerStage last) {
  return next == PartnerStage::kNone || static_cast<int>(next) == static_cast<int>(last) + 1 ||
         (next == PartnerStage::kEnrolled && last == PartnerStage::kPaused);
}

}  // namespace abreast::replica
