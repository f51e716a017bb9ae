// Errors that an operator must act on.
#pragma once

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>

namespace abreast {

// Its text is one clear sentence, printed as it stands before the program exits.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Passes on the result of a system call, or throws "Cannot <action>: <reason>." if it failed.
template <typename Result>
Result or_throw(Result result, const std::string& action) {
  if (result < 0) {
    throw Error("Cannot " + action + ": " + std::generic_category().message(errno) + ".");
  }
  return result;
}

}  // namespace abreast
