// An input that is a series of steps: each is a byte of choices, a length, and that many bytes.
#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace abreast {

struct Step {
  uint8_t choices = 0;
  Buffer bytes;  // a copy, so that a read past its end is noticed
};

inline std::vector<Step> steps_of(Bytes input) {
  constexpr size_t kMaxSteps = 64;
  std::vector<Step> steps;
  for (Reader reader(input); !reader.done() && steps.size() < kMaxSteps;) {
    uint8_t choices = reader.take<uint8_t>().value();
    size_t length = reader.take<uint16_t>().value_or(0);
    Bytes bytes = reader.take_bytes(std::min(length, reader.rest().size())).value();
    steps.push_back({choices, {bytes.begin(), bytes.end()}});
  }
  return steps;
}

inline Buffer input_of(const std::vector<Step>& steps) {
  Buffer input;
  for (const Step& step : steps) {
    input.push_back(step.choices);
    append(input, bytes_of(static_cast<uint16_t>(step.bytes.size())));
    append(input, step.bytes);
  }
  return input;
}

}  // namespace abreast
