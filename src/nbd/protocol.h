// The subset of the NBD protocol that the server speaks: fixed newstyle negotiation and simple
// replies. All integers are big-endian.
#pragma once

#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace ramvol::nbd {

inline constexpr std::uint32_t kRequestMagic = 0x25609513;
inline constexpr std::uint32_t kReplyMagic = 0x67446698;
inline constexpr std::size_t kRequestHeaderBytes = 28;

// Advertised as the largest read or write. Clients that do not ask may send twice as much.
inline constexpr std::uint32_t kAdvertisedPayloadBytes = 32 * kMiB;
inline constexpr std::uint32_t kMaxPayloadBytes = 2 * kAdvertisedPayloadBytes;

enum class Command : std::uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
};

struct Request {
  static constexpr std::uint16_t kForceUnitAccess = 1 << 0;
  static constexpr std::uint16_t kNoHole = 1 << 1;
  static constexpr std::uint16_t kFastZero = 1 << 4;

  std::uint32_t magic;
  std::uint16_t flags;
  Command command;
  std::uint64_t cookie;
  std::uint64_t offset;
  std::uint32_t length;
};

struct ExportInfo {
  std::string volume_name;
  std::uint64_t size_bytes = 0;
  bool is_read_only = false;
};

// A client selects the volume by its name, or as the default export, whose name is empty.
inline bool is_export_name_valid(std::string_view export_name, std::string_view volume_name) {
  return export_name.empty() || export_name == volume_name;
}

// Removes one integer from the front of `input`, which must contain it.
template <std::unsigned_integral T>
T consume_integer(Bytes& input) {
  T value = 0;
  for (const std::byte byte : input.first(sizeof(T))) {
    value = static_cast<T>(value << 8 | std::to_integer<T>(byte));
  }
  input = input.subspan(sizeof(T));
  return value;
}

template <std::unsigned_integral... T>
void append_integers(std::vector<std::byte>& output, T... values) {
  const auto append_integer = [&](auto value) {
    for (std::size_t index = sizeof(value); index-- > 0;) {
      output.push_back(static_cast<std::byte>(value >> (8 * index)));
    }
  };
  (append_integer(values), ...);
}

// `header` must have kRequestHeaderBytes.
inline Request parse_request(Bytes header) {
  return {.magic = consume_integer<std::uint32_t>(header),
          .flags = consume_integer<std::uint16_t>(header),
          .command = Command{consume_integer<std::uint16_t>(header)},
          .cookie = consume_integer<std::uint64_t>(header),
          .offset = consume_integer<std::uint64_t>(header),
          .length = consume_integer<std::uint32_t>(header)};
}

}  // namespace ramvol::nbd
