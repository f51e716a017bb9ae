#pragma once

#include <cerrno>
#include <system_error>

namespace authorizer {

// For the result of a call that sets errno.
template <typename Result>
Result checked(Result result, const char* failure) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), failure);
  return result;
}

}  // namespace authorizer
