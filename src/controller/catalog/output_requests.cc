// The Controller's handling of the requests that need kPrivateVolumeFeatureLevel.
#include "base/feature_level.h"
#include "control/limits.h"
#include "controller/catalog/output_publisher.h"
#include "controller/controller.h"

namespace ramvol {

void Controller::start_output_request(const RequestOrigin& origin, const control::Request& request,
                                      Duration timeout) {
  if (state_.get_feature_level() < kPrivateVolumeFeatureLevel) {
    return context_.respond_done(origin,
                                 make_feature_level_error("an output", kPrivateVolumeFeatureLevel));
  }
  const Result<void> validation = request.has_create_output()
                                      ? validate_output_request(request.create_output())
                                      : validate_ttl(Duration(request.publish_output().ttl_ns()));
  if (!validation) {
    return context_.respond_done(origin, validation);
  }
  if (request.has_create_output()) {
    return create_volume(origin, request.create_output(), timeout);
  }
  const VolumeId output_id{request.publish_output().volume_id()};
  run_with_known_seals(origin, {output_id}, timeout, [=, this](Duration /*time_left*/) {
    const Result<VolumeId> replaced_id =
        publish_or_abort_output(context_, TenantId{request.tenant_id()}, request.publish_output());
    if (replaced_id) {
      respond_after_publication(origin, output_id, *replaced_id);
    } else {
      context_.respond(origin, encode_error(replaced_id.error()));
    }
  });
}

}  // namespace ramvol
