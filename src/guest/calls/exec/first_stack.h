// The stack on which an executed program starts: its arguments, its environment and the auxiliary
// vector.
#pragma once

#include <initializer_list>
#include <string_view>

#include "guest/calls/exec/executable.h"

namespace abreast::guest {

// Keeps what Linux and the host have told the first program, and every later one is told too. Call
// it before the server can overwrite that.
void note_first_stack(char** environment);

class FirstStack {
 public:
  FirstStack() = default;
  FirstStack(const FirstStack&) = delete;
  FirstStack& operator=(const FirstStack&) = delete;
  ~FirstStack();

  // Copies the words out of the caller's memory. Either list may be null.
  [[nodiscard]] long take_words(const Executable& found, const char* const* arguments,
                                const char* const* environment);
  // Maps the stack in the new address space, and gives its pointer, or the failure. The biases are
  // from load().
  [[nodiscard]] long build(const Executable& found, uintptr_t programs_bias,
                           uintptr_t loaders_bias) const;

 private:
  // One word, made of these. Once there is no room, it only notes that.
  void add(std::initializer_list<std::string_view> parts);
  void append(std::string_view text);
  void add_arguments(const Executable& found, const char* const* arguments);
  void add_environment(const Executable& found, const char* const* environment);
  void add_preloads(const Executable& found, std::string_view given);

  char* text_ = nullptr;  // borrowed. The arguments, the variables, and then the program's name
  size_t bytes_ = 0;
  size_t count_ = 0;
  size_t argument_count_ = 0;
  size_t arguments_end_ = 0;
  size_t environment_end_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace abreast::guest
