// Runs the operator's own test of the server, again and again, on a thread of its own.
//
// Twins that hang or err alike agree, so nothing else can tell that they do. The verdict is only
// shown: a failover would not mend that. journal/the-operators-probe-only-tells.md
#pragma once

#include <mutex>
#include <thread>

#include "config/config.h"

namespace abreast::daemon {

class ServerProbe {
 public:
  // Without a command it does nothing.
  explicit ServerProbe(const config::Probe& settings);

  // For any thread: a sentence while it is failing, and otherwise nothing.
  std::string failure() const;

 private:
  void run(const std::stop_token& stop);
  void tell(const std::string& failure);

  const config::Probe settings_;
  mutable std::mutex mutex_;
  std::string failure_;
  std::jthread thread_;
};

}  // namespace abreast::daemon
