// Lets a new reader of a popular sealed volume share the renewal that its machine's node has made,
// so that it opens no connection to a replica (docs/design/node-renewals.md).
#pragma once

#include <functional>
#include <optional>

#include "client/renewal.h"

namespace ramvol {

// Without a grant, the reader asks a replica itself. spent_time is the part of the attach's timeout
// that has passed.
using NodeGrantCallback = std::function<void(const std::optional<Grant>&, Duration spent_time)>;

// Requires a local node and route.has_node_renewals. The callback never runs inside this call.
void request_node_grant(Dispatcher& dispatcher, const VolumeRoute& route, Duration spent_time,
                        NodeGrantCallback callback);

}  // namespace ramvol
