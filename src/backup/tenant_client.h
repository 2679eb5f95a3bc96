// Blocking calls to the root group, within one tenant.
#pragma once

#include "api/client_stack.h"
#include "root_client/root_client.h"

namespace ramvol {

class TenantClient {
 public:
  static Result<TenantClient> open(ClientConfig config, const std::string& tenant_name);

  // Fails unless the credential is the cluster secret, and the cluster knows all its volumes and
  // has finalized its upgrade.
  Result<void> check_cluster(std::string_view command);

  template <typename T, typename Method, typename... Arguments>
  Result<T> call_root(Method method, const Arguments&... arguments) {
    return stack->wait_for_result<T>([&](const Callback<T>& callback) {
      (stack->get_root_client().*method)(arguments..., callback);
    });
  }

  std::unique_ptr<ClientStack> stack;
};

}  // namespace ramvol
