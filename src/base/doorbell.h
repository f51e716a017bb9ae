#pragma once

#include <sys/eventfd.h>

#include "base/descriptor.h"
#include "base/error.h"

namespace abreast {

// Wakes a thread that sleeps in poll(). Any thread may ring it.
class Doorbell {
 public:
  Doorbell() : fd_(or_throw(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create an eventfd")) {}

  int fd() const { return fd_.get(); }
  void ring() const { eventfd_write(fd_.get(), 1); }
  void clear() const {
    eventfd_t count = 0;
    eventfd_read(fd_.get(), &count);
  }

 private:
  Descriptor fd_;
};

}  // namespace abreast
