#pragma once

#include <string_view>

namespace abreast::launch {

using std::string_view_literals::operator""sv;

// For the authorizer. It touches no card, and every answer has one length.
inline constexpr auto kEcho =
    "\x00\x2f"
    "0800\x82\x20\0\0\0\x80\0\0\x04\0\0\0\0\0\0\0"
    "0101000000000001TERMINAL301"sv;

}  // namespace abreast::launch
