// The calls that need the volume to have no writer: attaching one, and sealing.
#pragma once

#include <memory>

#include "client/channel.h"

namespace ramvol {

// Submits the request again while it is refused as busy, until `busy_deadline`. Passes the call and
// its last reply, checked by check_verdict(), to `callback`. The call's unanswered_count includes
// that of the earlier ones. `spent_time` is that of the first call.
void submit_exclusive_call(Dispatcher& dispatcher, const std::shared_ptr<Channel>& channel,
                           ClientRequest request, Time busy_deadline,
                           const decltype(Call::callback)& callback, Duration spent_time = {});

}  // namespace ramvol
