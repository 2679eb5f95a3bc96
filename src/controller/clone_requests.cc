// The Controller's handling of the requests that need kCloneFeatureLevel.
#include "base/error.h"
#include "base/feature_level.h"
#include "control/limits.h"
#include "controller/cache_publisher.h"
#include "controller/clone_source.h"
#include "controller/controller.h"
#include "controller/volume_parameters.h"

namespace ramvol {

void Controller::start_clone_request(const RequestOrigin& origin, const control::Request& request,
                                     Duration timeout) {
  if (state_.get_feature_level() < kCloneFeatureLevel) {
    return context_.respond_done(origin,
                                 make_feature_level_error("this request", kCloneFeatureLevel));
  }
  switch (request.body_case()) {
    case control::Request::kCloneVolume:
      return clone_volume(origin, request.clone_volume(), timeout);
    case control::Request::kUpdateVolume:
      return update_volume(origin, request.update_volume(), timeout);
    case control::Request::kPublishCache:
      return publish_cache(origin, request.publish_cache(), timeout);
    case control::Request::kDeleteCache:
      delete_cache(state_, request.delete_cache());
      return context_.respond_done(origin, {});
    case control::Request::kFindCacheKey: {
      const auto record = find_cache(state_, request.find_cache_key());
      control::Response response;
      response.set_publication_id(record ? (*record)->publication_id() : 0);
      return context_.respond(origin, record ? response : encode_error(record.error()));
    }
    default:
      return respond_after_refresh(
          origin, {}, [this, key = request.list_caches_after()](auto& out) {
            *out.mutable_cache_page() = parts_->summarizer.list_caches_after(key);
          });
  }
}

// The report of a seal can be later than the answer to the client that made it.
void Controller::clone_volume(const RequestOrigin& origin,
                              const control::CreateVolumeRequest& request, Duration timeout) {
  const std::vector<Node*> nodes = find_nodes_of_unsealed_sources(state_, request.source());
  if (nodes.empty()) {
    return parts_->creator.create_volume(origin, request, timeout);
  }
  const Time deadline = context_.runtime.get_time() + timeout;
  parts_->refresher.run_after_refresh(nodes, std::nullopt, [this, origin, request, deadline] {
    parts_->creator.create_volume(
        origin, request, std::max(deadline - context_.runtime.get_time(), Duration::zero()));
  });
}

void Controller::update_volume(const RequestOrigin& origin,
                               const control::UpdateVolumeRequest& request, Duration timeout) {
  const VolumeId volume_id{request.volume_id()};
  const Result<void> start = find_active_volume(volume_id).and_then(
      [&](Volume* volume) { return start_update(state_, *volume, request); });
  if (!start) {
    return context_.respond_done(origin, start);
  }
  pending_answers_.add_request(origin, timeout, [this, volume_id, request](bool is_overdue) {
    const Result<Volume*> volume = find_active_volume(volume_id);
    return volume ? check_update(**volume, request, is_overdue)
                  : Result<void>(tl::unexpected(volume.error()));
  });
}

void Controller::publish_cache(const RequestOrigin& origin,
                               const control::PublishCacheRequest& request, Duration timeout) {
  if (const Result<void> validation = validate_publish_request(request); !validation) {
    return context_.respond_done(origin, validation);
  }
  const auto publish = [this, request](bool is_overdue) {
    return publish_version(state_, request, is_overdue);
  };
  if (pending_answers_.add_request(origin, timeout, publish)) {
    const Volume& volume = *state_.find_volume(VolumeId{request.volume_id()});
    for (const PlacedReplica& replica : volume.replicas) {
      if (replica.node->liveness <= Liveness::kReconnecting) {
        parts_->membership.request_refresh(*replica.node, volume.volume_id);
      }
    }
  }
}

}  // namespace ramvol
