// Byte spans, CRC32C, and the encoding of fixed-layout records (little-endian, no padding).
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>

namespace ramvol {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;
inline constexpr std::size_t kGiB = 1024 * kMiB;

// A type whose bytes are its encoding. Implicit padding would leak memory contents.
template <typename T>
concept Record = std::is_trivially_copyable_v<T> && std::has_unique_object_representations_v<T>;

template <Record T>
Bytes get_record_bytes(const T& record) {
  return std::as_bytes(std::span(&record, 1));
}

inline Bytes to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view to_string_view(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Returns the end of the copy. In GCC 12, std::ranges::copy of constant bytes is a loop over bytes.
inline std::byte* copy_bytes(Bytes source, std::byte* destination) {
  return std::copy_n(source.data(), source.size(), destination);
}

// Returns element `index` of the possibly unaligned array in `bytes`, which must contain it.
template <Record T>
T load_record(Bytes bytes, std::size_t index = 0) {
  T record;
  std::memcpy(static_cast<void*>(&record), bytes.data() + index * sizeof(T), sizeof(T));
  return record;
}

// Removes one record from the front of `input`. Returns nothing if `input` is too short.
template <Record T>
std::optional<T> consume_record(Bytes& input) {
  if (input.size() < sizeof(T)) {
    return std::nullopt;
  }
  const T record = load_record<T>(input);
  input = input.subspan(sizeof(T));
  return record;
}

// Pass the result of a previous call as `previous` to continue a checksum.
std::uint32_t compute_crc32c(Bytes bytes, std::uint32_t previous = 0);

constexpr std::uint64_t divide_rounding_up(std::uint64_t dividend, std::uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace ramvol
