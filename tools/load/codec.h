// Writes requests, and checks all that can be told about an answer from its request alone. It
// shares no code with the authorizer, so that the two can't share a mistake. No I/O.
#pragma once

#include <ctime>
#include <optional>
#include <string>
#include <string_view>

#include "load/exchange.h"

namespace abreast::load {

// Appends the request, with its length.
void write_request(const Exchange& exchange, std::time_t now, std::string& output);

// Takes the first message off `stream` if it is whole, and gives it without its length.
std::optional<std::string_view> take_message(std::string_view& stream);

// The seconds that field 7 may show, both included.
struct ClockRange {
  std::time_t earliest;
  std::time_t likeliest;
  std::time_t latest;
};

// Fills in the answer's part of `exchange`. Gives what is wrong with the answer, if anything.
std::optional<std::string> read_answer(std::string_view answer, ClockRange clock,
                                       Exchange& exchange);

}  // namespace abreast::load
