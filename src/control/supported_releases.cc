#include "control/supported_releases.h"

#include "base/error.h"
#include "base/feature_level.h"

namespace ramvol {

// A request has no version, but every supported client sets accepts_gateway.
Result<void> check_client_release(const control::Request& request) {
  if (!request.accepts_gateway()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this client is older than release {0}, which the cluster no longer serves; "
                      "upgrade `ramvol` and its library to {0} or later",
                      kOldestSupportedRelease);
  }
  return {};
}

Result<void> check_node_release(const control::Registration& registration) {
  if (registration.max_feature_level() < kMinFeatureLevel) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this node's daemon is older than release {0}, which the cluster no longer "
                      "serves; restart its anchor with a `--daemon` of {0} or later",
                      kOldestSupportedRelease);
  }
  return {};
}

Result<void> check_cluster_level(const control::ClusterView& view) {
  if (view.feature_level() < kMinFeatureLevel) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster has feature_level={0}, but this release needs {1}; first "
                      "upgrade it to {2} and run `ramvol cluster upgrade --finalize`, both with "
                      "the `ramvol` of {2}",
                      std::max(view.feature_level(), kInitialFeatureLevel), kMinFeatureLevel,
                      kOldestSupportedRelease);
  }
  return {};
}

}  // namespace ramvol
