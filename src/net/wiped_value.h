// Key material that is overwritten at the end of its life, so that a later dump of the process's
// memory cannot decrypt recorded traffic.
#pragma once

#include <openssl/crypto.h>

namespace ramvol::net {

// `Array` is a std::array of bytes. Each copy wipes itself.
template <typename Array>
struct Wiped : Array {
  ~Wiped() { OPENSSL_cleanse(this->data(), this->size()); }
};

}  // namespace ramvol::net
