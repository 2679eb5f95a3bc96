#include "backup/tenant_client.h"

#include "base/error.h"
#include "control/limits.h"

namespace ramvol {

Result<TenantClient> TenantClient::open(ClientConfig config, const std::string& tenant_name) {
  config.tenant_name = tenant_name == kDefaultTenantName ? "" : tenant_name;
  return ClientStack::create(config).map(
      [](std::unique_ptr<ClientStack> stack) { return TenantClient{std::move(stack)}; });
}

Result<void> TenantClient::check_cluster(std::string_view command) {
  if (!stack->get_config().token.empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} needs the cluster secret, but the configuration has a token", command);
  }
  const auto status = call_root<control::ClusterStatus>(&RootClient::get_status);
  RAMVOL_RETURN_IF_ERROR(status);
  if (status->feature_level() < kTenantFeatureLevel) {
    return make_feature_level_error(command, kTenantFeatureLevel);
  }
  if (status->is_awaiting_inventories() || status->unreported_node_count() > 0) {
    return make_error(ErrorCode::kNoQuorum,
                      "the recovered root group does not know the volumes of {} nodes; bring them "
                      "back or remove them, as `ramvol status` says",
                      status->unreported_node_count());
  }
  return {};
}

}  // namespace ramvol
