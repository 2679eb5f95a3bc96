// Recognizes the addresses that only their own machine can reach.
#pragma once

#include <netinet/in.h>

#include <cstring>

#include "base/address.h"

namespace ramvol {

inline bool is_loopback(const Address& address) {
  in6_addr ip{};
  std::memcpy(&ip, address.ip.data(), sizeof(ip));
  return IN6_IS_ADDR_LOOPBACK(&ip) ||
         (IN6_IS_ADDR_V4MAPPED(&ip) && address.ip[12] == IN_LOOPBACKNET);
}

}  // namespace ramvol
