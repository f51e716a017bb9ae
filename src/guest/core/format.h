// The runtime's own snprintf(), which format.cc puts in the place of libc's.
//
// libc's follows the thread's local storage to a locale, and has tables in the server's heap. After
// an execve that storage is another program's, which may have no libc, and the heap is gone.
#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdarg>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace abreast::guest {

// As vsnprintf(), for %s, %d, %u and %x, with the flags - and 0, a width, a string's precision, and
// the lengths l and z. Any other conversion stands for itself.
inline int format_text(char* text, size_t room, const char* format, va_list values) {
  size_t length = 0;
  auto put = [&](char letter, size_t times = 1) {
    for (; times > 0; --times, ++length) {
      if (length + 1 < room) text[length] = letter;
    }
  };
  auto skip = [&](char letter) { return *format == letter && (++format, true); };
  auto take_number = [&] {
    size_t number = 0;
    if (skip('*')) return static_cast<size_t>(va_arg(values, int));
    while (*format >= '0' && *format <= '9') number = 10 * number + (*format++ - '0');
    return number;
  };
  while (*format != 0) {
    if (!skip('%')) {
      put(*format++);
      continue;
    }
    const bool is_left = skip('-');
    const bool has_zeros = skip('0');
    const size_t width = take_number();
    const size_t most = skip('.') ? take_number() : INT32_MAX;
    const bool is_long = skip('l') || skip('z');
    std::array<char, 24> digits;
    auto spell = [&](auto number, int base) {
      return std::string_view(digits.begin(),
                              std::to_chars(digits.begin(), digits.end(), number, base).ptr);
    };
    std::string_view word;
    if (skip('s')) {
      const char* given = va_arg(values, const char*);
      word = {given, most == 0 ? 0 : strnlen(given, most)};
    } else if (skip('d')) {
      word = spell(is_long ? va_arg(values, long) : long{va_arg(values, int)}, 10);
    } else if (const bool is_hex = skip('x'); is_hex || skip('u')) {
      word = spell(is_long ? va_arg(values, size_t) : size_t{va_arg(values, unsigned)},
                   is_hex ? 16 : 10);
    } else if (*format != 0) {
      word = {format++, 1};
    }
    const size_t padding = width - std::min(width, word.size());
    if (has_zeros && word.starts_with('-')) put('-'), word.remove_prefix(1);
    if (!is_left) put(has_zeros ? '0' : ' ', padding);
    for (const char letter : word) put(letter);
    if (is_left) put(' ', padding);
  }
  if (room > 0) text[std::min(length, room - 1)] = 0;
  return static_cast<int>(length);
}

}  // namespace abreast::guest
