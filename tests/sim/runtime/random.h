// The simulator's only source of randomness. The standard distributions are not used, because their
// results differ between library versions and a seed must replay everywhere.
#pragma once

#include <bit>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/time.h"

namespace ramvol::sim {

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) { state_ = generate(); }

  // SplitMix64.
  std::uint64_t generate() {
    std::uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  // Returns a generator whose draws do not affect this one.
  Random create_child() { return Random(generate()); }

  // Both bounds are inclusive.
  std::uint64_t draw_integer(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + generate() % (maximum - minimum + 1);
  }

  std::size_t draw_index(std::size_t count) { return generate() % count; }

  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>(generate() >> 11) * 0x1p-53; }

  bool draw_boolean(double probability) { return probability > 0 && draw_fraction() < probability; }

  // Each power of two between the inclusive bounds is equally likely. Requires minimum > 0.
  std::uint64_t draw_log_uniform(std::uint64_t minimum, std::uint64_t maximum) {
    const std::uint64_t bit_count = draw_integer(std::bit_width(minimum), std::bit_width(maximum));
    const std::uint64_t lower_bound = std::uint64_t{1} << (bit_count - 1);
    return draw_integer(std::max(minimum, lower_bound), std::min(maximum, 2 * lower_bound - 1));
  }

  // Log-uniform.
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_log_uniform(minimum.count(), maximum.count()));
  }

  template <typename Container>
  auto& draw_element(Container& container) {
    return *std::next(container.begin(), draw_index(container.size()));
  }

  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return draw_element(choices);
  }

 private:
  std::uint64_t state_;
};

}  // namespace ramvol::sim
