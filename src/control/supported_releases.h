// Recognizes the clusters, daemons and clients that this release refuses. See
// docs/design/feature-levels.md.
#pragma once

#include <string_view>

#include "control/control.pb.h"
#include "ramvol/error.h"

namespace ramvol {

// The first release with kMinFeatureLevel.
inline constexpr std::string_view kOldestSupportedRelease = "0.4.0";

// Fails if `request`, which is for the root leader, is from a client of an earlier release.
Result<void> check_client_release(const control::Request& request);

// Fails if `registration` is from a daemon of an earlier release.
Result<void> check_node_release(const control::Registration& registration);

// Fails if `view` is below kMinFeatureLevel.
Result<void> check_cluster_level(const control::ClusterView& view);

}  // namespace ramvol
