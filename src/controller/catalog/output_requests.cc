// The Controller's handling of the requests for the outputs of jobs.
#include "base/feature_level.h"
#include "control/limits.h"
#include "controller/catalog/output_publisher.h"
#include "controller/controller.h"

namespace ramvol {

void Controller::start_output_request(const RequestOrigin& origin, const control::Request& request,
                                      Duration timeout) {
  const Result<void> validation = request.has_create_output()
                                      ? validate_output_request(request.create_output())
                                      : validate_ttl(Duration(request.publish_output().ttl_ns()));
  if (!validation) {
    return context_.respond_done(origin, validation);
  }
  if (request.has_create_output()) {
    return create_volume(origin, request.create_output(), timeout);
  }
  // An earlier creation of the name gets its time. Otherwise the publication aborts it.
  const QualifiedName name{TenantId{request.tenant_id()}, request.publish_output().name()};
  const Time deadline = context_.runtime.get_time() + timeout;
  pending_answers_.add_step(timeout, [=, this](bool is_overdue) {
    const Volume* holder = state_.find_volume_by_name(name);
    if (holder != nullptr && holder->phase == control::PHASE_CREATING && !is_overdue) {
      return false;
    }
    publish_output(origin, name.tenant_id, request.publish_output(),
                   std::max(deadline - context_.runtime.get_time(), Duration::zero()));
    return true;
  });
}

// The leader of an unsealed volume must answer before that volume is replaced. If the root did not
// reach it, its writer would continue, and the name would have no usable volume meanwhile.
void Controller::publish_output(const RequestOrigin& origin, TenantId tenant_id,
                                const control::PublishOutputRequest& request, Duration timeout) {
  const QualifiedName name{tenant_id, request.name()};
  const VolumeId output_id{request.volume_id()};
  std::vector<VolumeId> volume_ids{output_id};
  if (const Volume* holder = state_.find_volume_by_name(name);
      holder && holder->may_accept_writes()) {
    volume_ids.push_back(holder->volume_id);
  }
  const auto publish = [=, this](Duration /*time_left*/) {
    if (const Result<VolumeId> replaced_id =
            publish_or_abort_output(context_, tenant_id, request)) {
      respond_after_publication(origin, name, output_id, *replaced_id);
    } else {
      context_.respond(origin, encode_error(replaced_id.error()));
    }
  };
  run_with_known_seals(origin, std::move(volume_ids), timeout, [=, this](Duration time_left) {
    run_after_name_fence(origin, name, time_left, publish);
  });
}

}  // namespace ramvol
