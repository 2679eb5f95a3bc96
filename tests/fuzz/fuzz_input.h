// What the fuzz targets share: their entry point, and the decoding of values from an input.
#pragma once

#include <algorithm>
#include <array>
#include <initializer_list>

#include "base/bytes.h"

namespace ramvol {

// Each fuzz target defines it. A violated property aborts.
void fuzz_input(Bytes input);

// Every input decodes to something: bytes past its end are zero.
class FuzzReader {
 public:
  explicit FuzzReader(Bytes input) : input_(input) {}

  [[nodiscard]] bool is_empty() const { return input_.empty(); }

  Bytes read_bytes(std::size_t max_size) {
    const Bytes bytes = input_.first(std::min(max_size, input_.size()));
    input_ = input_.subspan(bytes.size());
    return bytes;
  }

  template <Record T>
  T read_record() {
    std::array<std::byte, sizeof(T)> bytes{};
    std::ranges::copy(read_bytes(sizeof(T)), bytes.begin());
    return load_record<T>(bytes);
  }

  std::uint8_t read_byte() { return read_record<std::uint8_t>(); }

  // Returns one of `bases` plus -4 to 3, or an arbitrary number. Most inputs thus test a boundary.
  std::uint64_t read_number(std::initializer_list<std::uint64_t> bases) {
    const std::uint8_t selector = read_byte();
    if (selector == UINT8_MAX) {
      return read_record<std::uint64_t>();
    }
    const std::uint64_t base = std::data(bases)[selector / 8 % bases.size()];
    return base + selector % 4 - (selector & 4U);
  }

 private:
  Bytes input_;
};

}  // namespace ramvol
