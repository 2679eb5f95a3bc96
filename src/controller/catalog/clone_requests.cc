// The Controller's handling of the requests for clones, caches and updates of volumes.
#include "base/error.h"
#include "base/feature_level.h"
#include "control/attempt_number.h"
#include "control/limits.h"
#include "controller/catalog/cache_publisher.h"
#include "controller/catalog/clone_source.h"
#include "controller/catalog/full_versions.h"
#include "controller/catalog/skipped_version.h"
#include "controller/catalog/volume_parameters.h"
#include "controller/controller.h"
#include "controller/state/volume_health.h"

namespace ramvol {

void Controller::start_clone_request(const RequestOrigin& origin, const control::Request& request,
                                     Duration timeout) {
  if (state_.get_feature_level() < kFullVersionFeatureLevel && request.has_mark_full_version()) {
    return context_.respond_done(
        origin, make_feature_level_error("this request", kFullVersionFeatureLevel));
  }
  const TenantId tenant_id{request.tenant_id()};
  switch (request.body_case()) {
    case control::Request::kMarkFullVersion:
      return context_.respond_done(
          origin, validate_cache_key(request.mark_full_version().first_key()).and_then([&] {
            return mark_full_version(state_, tenant_id, context_.get_principal(origin).claims,
                                     request.mark_full_version());
          }));
    case control::Request::kCloneVolume:
      return clone_volume(origin, request.clone_volume(), timeout);
    case control::Request::kUpdateVolume:
      return update_volume(origin, request.update_volume(), timeout);
    case control::Request::kPublishCache:
      return publish_cache(origin, tenant_id, request.publish_cache(), timeout);
    case control::Request::kDeleteCache: {
      const QualifiedName key{tenant_id, request.delete_cache().key()};
      if (const Result<void> validation = validate_cache_key(key.name); !validation) {
        return context_.respond_done(origin, validation);
      }
      const Result<void> lookup = find_cache(state_, key).map([](const auto* /*record*/) {});
      if (const Result<void> deletion = delete_cache(state_, tenant_id, request.delete_cache());
          !deletion) {
        return context_.respond_done(origin, deletion);
      }
      if (!lookup &&
          (is_first_of_series(request.attempt().number()) || request.delete_cache().was_absent())) {
        return context_.respond_done(origin, lookup);
      }
      return respond_after_key_change(origin, key, std::nullopt);
    }
    case control::Request::kFindCacheKey: {
      const auto record = find_cache(state_, {tenant_id, request.find_cache_key()});
      control::Response response;
      response.set_is_key_absent(!record);
      response.set_publication_id(state_.get_next_sequence() - 1);
      return context_.respond(
          origin, record || request.accepts_absent_key() ? response : encode_error(record.error()));
    }
    default:
      return respond_after_refresh(
          origin, {},
          [this, origin, key = QualifiedName{tenant_id, request.list_caches_after()}](auto& out) {
            *out.mutable_cache_page() =
                parts_->summarizer.list_caches_after(context_.get_principal(origin).claims, key);
          });
  }
}

// The report of a seal can be later than the answer to the client that made it. One report proves
// a seal, so a busy leader first asks only the volume's leader. Its absence needs a majority.
void Controller::run_with_known_seals(const RequestOrigin& origin, std::vector<VolumeId> volume_ids,
                                      Duration timeout,
                                      const std::function<void(Duration)>& function) {
  const auto find_unsealed_volume = [this](VolumeId volume_id) -> const Volume* {
    const Volume* volume = find_active_volume(volume_id).value_or(nullptr);
    return volume != nullptr && !volume->is_sealed ? volume : nullptr;
  };
  if (std::ranges::none_of(volume_ids, find_unsealed_volume)) {
    return function(timeout);
  }
  const Time start_time = context_.runtime.get_time();
  std::vector<VolumeRefresh> refreshes(volume_ids.size(), VolumeRefresh(parts_->membership));
  auto step = [=, this](bool is_overdue) mutable -> std::optional<VolumeId> {
    const Time now = context_.runtime.get_time();
    const bool prefers_leader =
        context_.is_busy() && now - start_time < ControlTuning::kRefreshTimeout;
    const Volume* unknown_volume = nullptr;
    for (std::size_t index = 0; index < volume_ids.size(); ++index) {
      const Volume* volume = find_unsealed_volume(volume_ids[index]);
      if (volume != nullptr && assess_volume(*volume, now) != control::VOLUME_LOST) {
        if (!prefers_leader || !refreshes[index].await_leader_report(*volume)) {
          refreshes[index].request_reports(*volume);
        }
        unknown_volume = refreshes[index].has_committed_state(*volume) ? unknown_volume : volume;
      }
    }
    if (unknown_volume == nullptr) {
      function(std::max(start_time + timeout - now, Duration::zero()));
    } else if (!is_overdue) {
      return unknown_volume->volume_id;
    } else {
      context_.respond_done(
          origin, make_error(ErrorCode::kNoQuorum,
                             "no leader of volume={0} has reported whether it is sealed; see "
                             "`ramvol volume info {0}`",
                             unknown_volume->get_name()));
    }
    return std::nullopt;
  };
  pending_answers_.add_volume_step(PendingAnswers::get_max_wait_time(timeout), std::move(step));
}

void Controller::clone_volume(const RequestOrigin& origin,
                              const control::CreateVolumeRequest& request, Duration timeout) {
  if (request.source().parent_name().empty() && request.source().layer_ids().empty()) {
    return create_volume(origin, request, timeout);  // The version of a key is sealed.
  }
  const TenantId tenant_id{request.label().tenant_id()};
  std::vector<VolumeId> source_ids = decode_volume_ids(request.source().layer_ids());
  // The error of a timeout has the volume's name, which another tenant must not learn.
  std::erase_if(source_ids, [&](VolumeId layer_id) {
    const Volume* layer = state_.find_volume(layer_id);
    return layer == nullptr || layer->get_tenant_id() != tenant_id;
  });
  const QualifiedName parent_name{tenant_id, request.source().parent_name()};
  if (const Volume* parent = state_.find_volume_by_name(parent_name)) {
    source_ids.push_back(parent->volume_id);
  }
  run_with_known_seals(origin, std::move(source_ids), timeout, [=, this](Duration time_left) {
    run_after_name_fence(origin, parent_name, time_left,
                         std::bind_front(&Controller::create_volume, this, origin, request));
  });
}

void Controller::update_volume(const RequestOrigin& origin,
                               const control::UpdateVolumeRequest& request, Duration timeout) {
  const VolumeId volume_id{request.volume_id()};
  const Volume* volume = state_.find_volume(volume_id);
  if (volume == nullptr || request.size_bytes() <= volume->parameters.size_bytes) {
    return store_update(origin, request, timeout);
  }
  run_with_known_seals(origin, {volume_id}, timeout,
                       [=, this](Duration time_left) { store_update(origin, request, time_left); });
}

void Controller::store_update(const RequestOrigin& origin,
                              const control::UpdateVolumeRequest& request, Duration timeout) {
  const VolumeId volume_id{request.volume_id()};
  const Time deadline = context_.runtime.get_time() + timeout;
  pending_answers_.add_step(timeout, [=, this](bool is_overdue) {
    const Result<bool> is_stored = find_active_volume(volume_id).and_then([&](Volume* volume) {
      return start_update(context_, *volume, request, /*may_wait=*/!is_overdue);
    });
    if (!is_stored) {
      context_.respond(origin, encode_error(is_stored.error()));
    } else if (*is_stored) {
      confirm_update(origin, volume_id,
                     std::max(deadline - context_.runtime.get_time(), Duration::zero()));
    }
    return is_stored.value_or(true);
  });
}

void Controller::confirm_update(const RequestOrigin& origin, VolumeId volume_id, Duration timeout) {
  pending_answers_.add_request(origin, timeout,
                               [this, volume_id, refresh = VolumeRefresh(parts_->membership)](
                                   bool is_overdue) mutable -> std::optional<Result<void>> {
                                 const Result<Volume*> volume = find_active_volume(volume_id);
                                 if (!volume) {
                                   return tl::unexpected(volume.error());
                                 }
                                 refresh.request_reports(**volume);
                                 return check_update(**volume, refresh, context_.runtime.get_time(),
                                                     is_overdue);
                               });
}

void Controller::publish_cache(const RequestOrigin& origin, TenantId tenant_id,
                               const control::PublishCacheRequest& request, Duration timeout) {
  if (const Result<void> validation = validate_publish_request(request); !validation) {
    return context_.respond_done(origin, validation);
  }
  const auto publish = [=, this](bool is_overdue) -> std::optional<VolumeId> {
    const Result<bool> may_publish = check_preceding_output(state_, tenant_id, request, is_overdue);
    if (may_publish && !*may_publish) {
      return VolumeId{request.preceding_output_id()};
    }
    const Result<void> publication =
        may_publish
            .and_then([&](bool /*may_publish*/) {
              return check_skipped_version(state_, tenant_id, request, context_.runtime.get_time());
            })
            .and_then([&] {
              return publish_version(state_, tenant_id, context_.get_principal(origin).claims,
                                     request);
            });
    if (publication) {
      respond_after_key_change(origin, {tenant_id, request.key()}, VolumeId{request.volume_id()});
    } else {
      context_.respond_done(origin, publication);
    }
    return std::nullopt;
  };
  run_with_known_seals(
      origin, {VolumeId{request.volume_id()}}, timeout, [=, this](Duration /*time_left*/) {
        pending_answers_.add_volume_step(ControlTuning::kMaxPrecedingOutputWait, publish);
      });
}

}  // namespace ramvol
