// Paths as text. Those here are absolute, and the root is the empty one.
#pragma once

#include <array>
#include <climits>
#include <cstring>
#include <string_view>

#include "guest/core/heap.h"

namespace abreast::guest {

inline std::string_view folder_of(std::string_view path) {
  return {path.data(), path.empty() ? 0 : path.rfind('/')};
}

inline std::string_view name_of(std::string_view path) {
  path.remove_prefix(path.rfind('/') + 1);
  return path;
}

// At any depth.
inline bool is_inside(std::string_view path, std::string_view folder) {
  return path.size() > folder.size() && path.starts_with(folder) && path[folder.size()] == '/';
}

// Of the kernel's, and no file on a disk.
inline bool is_report(std::string_view path) {
  return is_inside(path, "/proc") || is_inside(path, "/sys");
}

// One that is being worked on, on the stack.
class Path {
 public:
  Path() { text_[0] = 0; }

  // False if it would be too long.
  [[nodiscard]] bool append(std::string_view text) {
    if (length_ + text.size() >= text_.size()) return false;
    text.copy(&text_[length_], text.size());
    cut_to(length_ + text.size());
    return true;
  }
  // Makes room for the caller to fill, and gives its end. Null if it would be too long.
  char* lengthen(size_t bytes) {
    if (length_ + bytes >= text_.size()) return nullptr;
    cut_to(length_ + bytes);
    return &text_[length_];
  }
  void cut_to(size_t length) { text_[length_ = length] = 0; }

  std::string_view view() const { return {text_.data(), length_}; }
  const char* for_kernel() const { return length_ == 0 ? "/" : text_.data(); }

 private:
  std::array<char, PATH_MAX> text_;
  size_t length_ = 0;
};

// One that is kept, in the runtime's heap.
class KeptPath {
 public:
  explicit KeptPath(std::string_view text = {})
      : text_(static_cast<char*>(heap::allocate(text.size() + 1))), length_(text.size()) {
    text_[text.copy(text_, length_)] = 0;
  }
  KeptPath(const KeptPath&) = delete;
  KeptPath& operator=(const KeptPath&) = delete;
  ~KeptPath() { heap::release(text_, length_ + 1); }

  std::string_view view() const { return {text_, length_}; }
  const char* for_kernel() const { return length_ == 0 ? "/" : text_; }

 private:
  char* text_;
  size_t length_;
};

}  // namespace abreast::guest
