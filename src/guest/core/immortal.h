#pragma once

#include <cstddef>
#include <new>

namespace abreast::guest {

// A global that is constructed on first use and never destroyed. The runtime works before any
// constructor has run, and after every destructor.
template <typename T>
class Immortal {
 public:
  T& operator*() {
    if (value_ == nullptr) construct();
    return *value_;
  }
  T* operator->() { return &**this; }

 private:
  // Apart, so that each use is inlined.
  [[gnu::noinline, gnu::cold]] void construct() { value_ = ::new (storage_) T; }

  T* value_ = nullptr;
  alignas(T) std::byte storage_[sizeof(T)] = {};
};

}  // namespace abreast::guest
