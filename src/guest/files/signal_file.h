// signalfd.
#pragma once

#include <cstddef>
#include <cstdint>

namespace abreast::guest {

long sys_signalfd(int fd, const uint64_t* mask);
long sys_signalfd4(int fd, const uint64_t* mask, size_t mask_bytes, int flags);

}  // namespace abreast::guest
