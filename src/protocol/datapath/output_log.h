// Whoever keeps what the primary's guest has said, for a later replay to be compared with.
#pragma once

#include "protocol/lockstep/report.h"

namespace abreast::replica {

class OutputLog {
 public:
  virtual ~OutputLog() = default;

  // In the order of the batches. The report `is_fresh` if it takes its stream further. The rest
  // were claimed before.
  virtual void on_output(uint64_t batch, const lockstep::Report& report, Bytes payload,
                         bool is_fresh) = 0;
};

}  // namespace abreast::replica
