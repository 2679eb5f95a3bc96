#include "base/address.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"

namespace ramvol {

Result<HostAndPort> split_address(std::string_view text) {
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
  return HostAndPort{std::move(host), static_cast<std::uint16_t>(port)};
}

Result<std::vector<Address>> resolve_addresses(std::string_view text) {
  const Result<HostAndPort> parts = split_address(text);
  RAMVOL_RETURN_IF_ERROR(parts);
  const addrinfo hints{
      .ai_flags = AI_V4MAPPED | AI_ALL, .ai_family = AF_INET6, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int status = getaddrinfo(parts->host.c_str(), nullptr, &hints, &results); status != 0) {
    const bool is_temporary = status == EAI_AGAIN || status == EAI_SYSTEM || status == EAI_MEMORY;
    return make_error(is_temporary ? ErrorCode::kSystem : ErrorCode::kInvalidArgument,
                      "cannot resolve address=\"{}\": {}", text, gai_strerror(status));
  }
  std::vector<Address> addresses;
  std::vector<Address> ipv4_addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    const in6_addr& ip = reinterpret_cast<sockaddr_in6*>(result->ai_addr)->sin6_addr;
    Address address{.port = parts->port};
    std::memcpy(address.ip.data(), &ip, address.ip.size());
    std::vector<Address>& list = IN6_IS_ADDR_V4MAPPED(&ip) ? ipv4_addresses : addresses;
    if (std::ranges::find(list, address) == list.end()) {
      list.push_back(address);
    }
  }
  freeaddrinfo(results);
  addresses.insert(addresses.end(), ipv4_addresses.begin(), ipv4_addresses.end());
  return addresses;
}

Result<Address> resolve_address(std::string_view text) {
  return resolve_addresses(text).map([](const auto& addresses) { return addresses.front(); });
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
