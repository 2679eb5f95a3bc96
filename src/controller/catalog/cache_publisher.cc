#include "controller/catalog/cache_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "control/control_tuning.h"
#include "control/limits.h"
#include "controller/catalog/key_prefixes.h"
#include "controller/catalog/root_space.h"
#include "controller/catalog/volume_lifetime.h"

namespace ramvol {
namespace {

// The mark must be stored before the key's record changes. Else a failover between the two could
// leave a version that has neither a key nor a ttl.
void release_version(ClusterState& state, const QualifiedName& key) {
  if (const control::CacheRecord* record = state.get_caches().find_record(key)) {
    Volume& version = *state.find_volume(VolumeId{record->volume_id()});
    mark_published(state, version);
    state.update_volume(version, [&] {
      version.lineage.set_ended_key(key.name);
      version.key_end_sequence = state.get_next_sequence();
    });
  }
}

std::uint64_t get_lifetime_start(const control::CacheRecord& record) {
  return record.lifetime_start() != 0 ? record.lifetime_start() : record.publication_id();
}

bool has_only_later_jobs(const control::CacheRecord& record,
                         const control::DeleteCacheRequest& request) {
  return request.max_publication_id() != 0 &&
         get_lifetime_start(record) > request.max_publication_id();
}

// Otherwise a job that was running at a deletion would publish the deleted files again.
Result<void> check_watched_keys(ClusterState& state, const Volume& clone) {
  if (state.is_from_earlier_epoch(clone.volume_id)) {
    return make_error(ErrorCode::kNotFound,
                      "the root group was recovered after this job had started, and may have lost "
                      "a deletion of its cache");
  }
  for (const std::string& key : clone.lineage.watched_keys()) {
    if (state.get_key_deletions().is_deleted_since(clone.qualify_name(key), clone.volume_id)) {
      mark_rare_branch("root.publication_after_deletion");
      return make_error(ErrorCode::kNotFound, "cache key={} was deleted after this job had started",
                        key);
    }
  }
  return {};
}

tl::unexpected<Error> make_absent_key_error(const std::string& key) {
  return make_error(ErrorCode::kNotFound, "cache key={} does not exist; see `ramvol cache list`",
                    key);
}

}  // namespace

void erase_cache(ClusterState& state, const QualifiedName& key) {
  release_version(state, key);
  state.get_caches().erase_key(key);
}

bool was_published(ClusterState& state, VolumeId volume_id) {
  const Volume* volume = state.find_volume(volume_id);
  return volume != nullptr &&
         (volume->lineage.is_published() || state.get_caches().find_key(volume_id) != nullptr);
}

// A retry must get the verdict of an earlier attempt, also if the output has since been deleted.
Result<bool> check_preceding_output(ClusterState& state, TenantId tenant_id,
                                    const control::PublishCacheRequest& request, bool is_overdue) {
  const VolumeId clone_id{request.volume_id()};
  if (request.preceding_output_id() == 0 || state.find_volume(clone_id) == nullptr ||
      was_published(state, clone_id)) {
    return true;
  }
  const Volume* output = state.find_volume(VolumeId{request.preceding_output_id()});
  if (output != nullptr && output->get_tenant_id() == tenant_id) {
    if (output->has_answered_publication) {
      return true;
    }
    if (output->phase == control::PHASE_ACTIVE && !is_overdue) {
      return false;
    }
  }
  mark_rare_branch("root.unpublished_preceding_output");
  return make_error(ErrorCode::kBusy, "preceding_output_id={} is not published",
                    request.preceding_output_id());
}

Result<void> publish_version(ClusterState& state, TenantId tenant_id, const Claims& publisher,
                             const control::PublishCacheRequest& request) {
  if (was_published(state, VolumeId{request.volume_id()})) {
    mark_rare_branch("root.repeated_publication");
    return Result<void>();
  }
  Volume* volume = state.find_volume(VolumeId{request.volume_id()});
  if (volume != nullptr && volume->get_tenant_id() != tenant_id) {
    return make_error(ErrorCode::kPermissionDenied, "volume_id={} belongs to another tenant",
                      request.volume_id());
  }
  if (volume == nullptr && request.is_retry()) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "volume_id={} is deleted, and no record says whether an earlier attempt had "
                      "made it the version of cache key={}",
                      request.volume_id(), request.key());
  }
  if (volume == nullptr || volume->phase != control::PHASE_ACTIVE ||
      volume->parameters.is_deleted != 0 || volume->is_replaced()) {
    return make_error(ErrorCode::kNotFound,
                      "volume_id={} was deleted, so it cannot become the version of cache key={}",
                      request.volume_id(), request.key());
  }
  if (volume->parameters.kind != VolumeKind::kFiles || !volume->is_sealed) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} cannot become the version of cache key={}: no replica has "
                      "reported that it is a sealed files volume",
                      volume->get_name(), request.key());
  }
  if (volume->parameters.is_unpublished_output()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} cannot become the version of cache key={}: it is an output",
                      volume->get_name(), request.key());
  }
  RAMVOL_RETURN_IF_ERROR(check_watched_keys(state, *volume));
  RAMVOL_RETURN_IF_ERROR(check_root_space(state, "cache keys"));
  release_version(state, {tenant_id, request.key()});
  control::CacheRecord record;
  record.set_tenant_id(get_value(tenant_id));
  record.set_key(request.key());
  record.set_volume_id(request.volume_id());
  record.set_publication_id(state.allocate_sequence());
  const control::CacheRecord* previous_record =
      state.get_caches().find_record({tenant_id, request.key()});
  const std::uint64_t own_start = request.volume_id();
  record.set_lifetime_start(previous_record != nullptr
                                ? std::min(get_lifetime_start(*previous_record), own_start)
                                : own_start);
  record.set_ttl_ns(request.ttl_ns());
  control::CachePublisher rights = describe_publisher(publisher, tenant_id);
  restrict_publisher(*volume, request.key(), rights);
  record_publisher(rights, record);
  state.get_caches().put_record(std::move(record));
  mark_published(state, *volume);
  return Result<void>();
}

Result<const control::CacheRecord*> find_cache(ClusterState& state, const QualifiedName& key) {
  RAMVOL_RETURN_IF_ERROR(validate_cache_key(key.name));
  if (const control::CacheRecord* record = state.get_caches().find_record(key)) {
    return record;
  }
  return make_absent_key_error(key.name);
}

Result<void> delete_cache(ClusterState& state, TenantId tenant_id,
                          const control::DeleteCacheRequest& request) {
  const QualifiedName key{tenant_id, request.key()};
  const control::CacheRecord* record = state.get_caches().find_record(key);
  if (request.spares_later_version()) {
    if (record == nullptr) {
      return {};  // A recorded deletion would end the publications of jobs that started empty.
    }
    if (record->publication_id() > request.max_publication_id()) {
      return make_error(ErrorCode::kAlreadyExists, "cache key={} has a later version", key.name);
    }
  }
  // A key that only later jobs have published is spared, as if the deletion had followed its lookup
  // at once. The earlier version may have been evicted, so the earlier jobs must still be refused.
  const bool is_spared = record != nullptr && has_only_later_jobs(*record, request);
  // The deletion is stored first, so that no failover leaves an erased key without it.
  state.get_key_deletions().record_deletion(
      key, is_spared ? request.max_publication_id() + 1 : state.allocate_sequence());
  if (record != nullptr && !is_spared) {
    erase_cache(state, key);
  }
  if (is_spared && request.was_absent()) {
    return make_absent_key_error(key.name);
  }
  return {};
}

bool would_delete_later_version(ClusterState& state, TenantId tenant_id,
                                const control::DeleteCacheRequest& request) {
  const control::CacheRecord* record = state.get_caches().find_record({tenant_id, request.key()});
  return record != nullptr && record->publication_id() > request.max_publication_id() &&
         !request.spares_later_version() && !has_only_later_jobs(*record, request);
}

void delete_expired_caches(ClusterState& state) {
  for (int count = 0; count < ControlTuning::kMaxExpiriesPerStep; ++count) {
    const QualifiedName* key = state.get_caches().find_expired_key();
    if (key == nullptr) {
      return;
    }
    mark_rare_branch("root.cache_expired");
    spdlog::info("cache key={} is deleted: its ttl has ended", key->name);
    erase_cache(state, QualifiedName(*key));
  }
}

}  // namespace ramvol
