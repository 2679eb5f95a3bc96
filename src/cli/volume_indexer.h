// Gives a large files volume its metadata index just before `volume seal`.
#pragma once

#include "api/client_stack.h"

namespace ramvol {

// Attaches as the writer, waiting up to `busy_timeout` for another one, writes the index, and
// releases the volume. Returns what is left of the timeout. A volume is readable without an index,
// so this fails only with kBusy or kNoQuorum, for which the seal would wait a second time.
Result<Duration> index_volume(ClientStack& stack, const VolumeRoute& route, Duration busy_timeout);

}  // namespace ramvol
