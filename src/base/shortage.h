#pragma once

#include "base/error.h"

namespace abreast {

// Descriptors or memory have run out. Unlike a missing feature or privilege, that may pass.
class Shortage : public Error {
 public:
  using Error::Error;
};

// Like or_throw(), but it throws Shortage where that is what the call failed of.
template <typename Result>
Result acquire(Result result, const std::string& action) {
  const bool is_short = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
  try {
    return or_throw(result, action);
  } catch (const Error& error) {
    if (is_short) throw Shortage(error.what());
    throw;
  }
}

}  // namespace abreast
