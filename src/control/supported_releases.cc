#include "control/supported_releases.h"

#include "base/error.h"

namespace ramvol {

// A call reads the leader's clock before its first attempt, so a supported client always sends one.
Result<void> check_client_release(const control::Request& request) {
  const bool is_released_mutation =
      request.has_create_volume() || request.has_delete_volume_id() || request.has_drain_node() ||
      request.has_remove_node_name() || request.has_start_upgrade() ||
      request.has_cancel_upgrade() || request.has_clone_volume() || request.has_update_volume() ||
      request.has_publish_cache() || request.has_delete_cache() || request.has_finalize_upgrade();
  if ((is_released_mutation && !request.has_attempt()) ||
      (request.has_find_volume_name() && !request.takes_exact_ttl())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this client is older than release {0}, which the cluster no longer serves; "
                      "upgrade `ramvol` and its library to {0} or later",
                      kOldestSupportedRelease);
  }
  return {};
}

Result<void> check_node_release(const control::Registration& registration) {
  if (!registration.has_previous_node_count()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this node's daemon is older than release {0}, which the cluster no longer "
                      "serves; restart its anchor with a `--daemon` of {0} or later",
                      kOldestSupportedRelease);
  }
  return {};
}

Result<void> check_leader_release(const control::Response& response) {
  if (!response.has_leader_clock()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the cluster's daemons are older than release {0}; first upgrade them to {0}, "
        "with `ramvol cluster upgrade --daemon PATH` of that release",
        kOldestSupportedRelease);
  }
  return {};
}

}  // namespace ramvol
