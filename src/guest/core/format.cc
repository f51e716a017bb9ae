#include "guest/core/format.h"

namespace abreast::guest {

// The label is the name that the rest of the runtime calls. It is hidden from the server.
[[gnu::used]] int own_snprintf(char* text, size_t room, const char* format, ...) asm("snprintf");
int own_snprintf(char* text, size_t room, const char* format, ...) {
  va_list values;
  va_start(values, format);
  const int length = format_text(text, room, format, values);
  va_end(values);
  return length;
}

}  // namespace abreast::guest
