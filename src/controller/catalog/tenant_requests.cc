// The Controller's handling of the requests about tenants.
#include "base/feature_level.h"
#include "control/limits.h"
#include "controller/access/propagation.h"
#include "controller/catalog/tenant_catalog.h"
#include "controller/controller.h"
#include "controller/tenant_summaries.h"

namespace ramvol {

void Controller::start_tenant_request(const RequestOrigin& origin,
                                      const control::Request& request) {
  const auto respond_with_tenant = [&](const Result<const Tenant*>& tenant) {
    if (!tenant) {
      return context_.respond(origin, encode_error(tenant.error()));
    }
    control::Response response;
    *response.mutable_tenant() = summarize_tenant(state_, **tenant);
    context_.respond(origin, std::move(response));
  };
  if (request.has_find_tenant_name()) {
    return respond_with_tenant(find_tenant(state_, request.find_tenant_name()));
  }
  if (request.has_list_tenants_after()) {
    control::Response response;
    *response.mutable_tenant_page() = list_tenants_after(
        state_, context_.get_principal(origin).claims, request.list_tenants_after());
    return context_.respond(origin, std::move(response));
  }
  if (request.has_delete_tenant_id()) {
    const TenantId tenant_id{request.delete_tenant_id()};
    return context_.respond_done(origin, delete_tenant(state_, tenant_id).map([&] {
      propagate_tenant(context_, tenant_id);
    }));
  }
  const Result<const Tenant*> tenant = request.has_create_tenant()
                                           ? create_tenant(state_, request.create_tenant())
                                           : update_tenant(state_, request.update_tenant());
  if (tenant) {
    propagate_tenant(context_, (*tenant)->get_id());
  }
  respond_with_tenant(tenant);
}

}  // namespace ramvol
