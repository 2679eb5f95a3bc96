// Turns a replica's refusal into the error that users see.
#pragma once

#include "client/channel.h"

namespace ramvol {

// Returns `reply` if its verdict is kOk, and the corresponding error otherwise.
Result<Reply> check_verdict(const VolumeRoute& route, const Result<Reply>& reply);

}  // namespace ramvol
