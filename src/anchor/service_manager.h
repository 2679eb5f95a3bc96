// Notifications to systemd, by the protocol of sd_notify(3).
#pragma once

#include <string_view>

#include "base/error.h"

namespace ramvol {

// Sends `state` to the socket in the environment variable NOTIFY_SOCKET. Does nothing if that
// variable is not set, as outside a service with Type=notify.
Result<void> notify_service_manager(std::string_view state);

}  // namespace ramvol
