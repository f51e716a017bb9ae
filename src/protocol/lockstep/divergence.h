// Where and how the two streams of a connection came to differ. It holds no payload.
#pragma once

#include "protocol/lockstep/report.h"

namespace abreast::lockstep {

enum class Cause : uint8_t {
  kBytes,
  kOpening,  // the SYNs, or the answers that they took
  kClosing,  // one closed where the other wrote on
  kResetting,
  kOnlyPrimaryWrote,
  kOnlyBackupWrote,
  kDatagram,  // only the primary sent it. It has no incarnation, and no position
};

struct Divergence {
  Incarnation incarnation = 0;
  wire::Tuple tuple;
  Sequence agreed_until;
  Cause cause = Cause::kBytes;
  uint8_t unused[3] = {};
};

}  // namespace abreast::lockstep
