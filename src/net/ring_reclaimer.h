// Frees the pages of a closed connection's rings, which its client could otherwise keep charged to
// the daemon. That needs the memfd's inode lock, which the client can hold for as long as it
// chooses, so the event loop must not do it.
#pragma once

#include "base/bytes.h"

namespace ramvol::net {

class RingReclaimer {
 public:
  virtual ~RingReclaimer() = default;

  // Returns false if it cannot take another mapping.
  [[nodiscard]] virtual bool add_mapping(MutableBytes mapping) = 0;
  // Frees the pages of a mapping that was added, and unmaps it. Does not wait for either.
  virtual void release_mapping(MutableBytes mapping) = 0;
};

}  // namespace ramvol::net
