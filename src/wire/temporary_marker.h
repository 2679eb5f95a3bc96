// The ttl that marks a volume as temporary: it belongs to the process that created it.
#pragma once

#include "base/time.h"

namespace ramvol {

// After a kill, the attachment lapses and this passes within 30 s. It also leaves time to attach
// after the creation, and to publish after the seal, across a failover.
//
// The odd nanosecond distinguishes it from a ttl that a user chose. So the mark is stored and
// recovered wherever the ttl is, and `volume update --ttl` removes both at once.
inline constexpr Duration kTemporaryVolumeTtl = 15s + 1ns;

}  // namespace ramvol
