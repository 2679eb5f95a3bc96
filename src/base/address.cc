#include "base/address.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netdb.h>

#include <cstring>

#include "base/error.h"

namespace ramvol {

Result<Address> resolve_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  std::uint32_t port = 0;
  if (colon_index == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(colon_index + 1)), &port) || port > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address=\"{}\" is not HOST:PORT with a port of at most 65535", text);
  }
  std::string host(text.substr(0, colon_index));
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  const addrinfo hints{.ai_flags = AI_V4MAPPED, .ai_family = AF_INET6, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int status = getaddrinfo(host.c_str(), nullptr, &hints, &results); status != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve address=\"{}\": {}", text,
                      gai_strerror(status));
  }
  Address address{.port = static_cast<std::uint16_t>(port)};
  std::memcpy(address.ip.data(), &reinterpret_cast<sockaddr_in6*>(results->ai_addr)->sin6_addr,
              address.ip.size());
  freeaddrinfo(results);
  return address;
}

std::string format_address(const Address& address) {
  in6_addr ip{};
  std::memcpy(&ip, address.ip.data(), sizeof(ip));
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (IN6_IS_ADDR_V4MAPPED(&ip)) {
    return fmt::format("{}:{}", inet_ntop(AF_INET, &address.ip[12], text.data(), text.size()),
                       address.port);
  }
  return fmt::format("[{}]:{}", inet_ntop(AF_INET6, &ip, text.data(), text.size()), address.port);
}

}  // namespace ramvol
