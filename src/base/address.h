// The numeric TCP address of a node.
#pragma once

#include <fmt/format.h>

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "ramvol/error.h"

namespace ramvol {

using IpAddress = std::array<std::uint8_t, 16>;  // IPv6, or IPv4-mapped (::ffff:a.b.c.d).

struct Address {
  IpAddress ip{};
  std::uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
};

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

// Parses "HOST:PORT" or "[IPV6]:PORT".
Result<HostAndPort> split_address(std::string_view text);
// Also resolves the host, which may block. Its IPv6 addresses come first.
Result<std::vector<Address>> resolve_addresses(std::string_view text);
// Returns the first of those.
Result<Address> resolve_address(std::string_view text);

std::string format_address(const Address& address);

}  // namespace ramvol

template <>
struct fmt::formatter<ramvol::Address> : fmt::formatter<std::string_view> {
  auto format(const ramvol::Address& address, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(ramvol::format_address(address), context);
  }
};
