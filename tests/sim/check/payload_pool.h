// A constant pool of random bytes. Payloads that refer to it need neither generating nor copying.
#pragma once

#include "base/bytes.h"
#include "sim/runtime/random.h"

namespace ramvol::sim {

// Returns `length` bytes of the pool, from a random offset. Requires length <= kMaxBatchBytes.
Bytes draw_payload(Random& random, std::size_t length);

bool is_pooled_payload(const std::byte* data);

}  // namespace ramvol::sim
