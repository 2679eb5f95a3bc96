// Recognizes the daemons and clients of releases before 0.3.0, which this release refuses. They
// send no version with a request, so each is known by a field that every later release sets.
#pragma once

#include <string_view>

#include "control/control.pb.h"
#include "ramvol/error.h"

namespace ramvol {

inline constexpr std::string_view kOldestSupportedRelease = "0.3.0";

// Fails if `request` is a change or a lookup by name from such a client.
Result<void> check_client_release(const control::Request& request);

// Fails if `registration` is from such a daemon.
Result<void> check_node_release(const control::Registration& registration);

// Fails if such a daemon has sent `response` as the root leader.
Result<void> check_leader_release(const control::Response& response);

}  // namespace ramvol
