// Turns a replica's refusal into the error that users see.
#pragma once

#include "client/channel.h"

namespace ramvol {

// Returns `reply` if its verdict is kOk, and the corresponding error otherwise.
Result<Reply> check_verdict(const VolumeRoute& route, const Result<Reply>& reply);

// For a release, a seal or a retirement. The last two have an unknown outcome if any copy was not
// answered. A retirement that finds the volume deleted has succeeded.
Result<void> check_final_verdict(const VolumeRoute& route, const Call& call,
                                 const Result<Reply>& reply);

}  // namespace ramvol
