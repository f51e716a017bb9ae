// Tells, on a thread of its own, whenever the machine's network interfaces may have changed.
#pragma once

#include <functional>
#include <thread>

#include "base/doorbell.h"

namespace abreast::io {

class InterfaceWatch {
 public:
  // `look` is also called at the start, and again and again for as long as it throws. Throws Error
  // if the kernel won't tell of changes.
  explicit InterfaceWatch(std::function<void()> look);
  ~InterfaceWatch();

 private:
  void run(const std::stop_token& stop);

  const std::function<void()> look_;
  const Descriptor news_;
  const Doorbell wakeup_;
  std::jthread thread_;
};

}  // namespace abreast::io
