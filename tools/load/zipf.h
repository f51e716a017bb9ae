#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <random>

namespace abreast::load {

using Random = std::mt19937_64;

// From 0 up to, but not including, 1.
inline double draw_fraction(Random& random) {
  return static_cast<double>(random() >> 11) * 0x1p-53;
}

// Draws rank r of 0 to count-1 with weight (r+1)^-exponent, in constant time and with no table, by
// rejection-inversion (Hörmann and Derflinger, 1996).
class Zipf {
 public:
  Zipf(uint64_t count, double exponent)
      : count_(static_cast<double>(count)),
        exponent_(exponent),
        lowest_area_(area_below(1.5) - 1),
        highest_area_(area_below(count_ + 0.5)) {}

  static double weight(uint64_t rank, double exponent) { return std::pow(rank + 1, -exponent); }

  uint64_t draw(Random& random) const {
    for (;;) {
      double area = lowest_area_ + draw_fraction(random) * (highest_area_ - lowest_area_);
      double place = std::clamp(std::round(place_with(area)), 1.0, count_);
      auto rank = static_cast<uint64_t>(place) - 1;
      if (area >= area_below(place + 0.5) - weight(rank, exponent_)) return rank;
    }
  }

 private:
  // The integral of x^-exponent from 1, and its inverse.
  double area_below(double place) const {
    double power = 1 - exponent_;
    return power == 0 ? std::log(place) : std::expm1(power * std::log(place)) / power;
  }
  double place_with(double area) const {
    double power = 1 - exponent_;
    return std::exp(power == 0 ? area : std::log1p(std::max(power * area, -1.0)) / power);
  }

  double count_;
  double exponent_;
  double lowest_area_;
  double highest_area_;
};

}  // namespace abreast::load
