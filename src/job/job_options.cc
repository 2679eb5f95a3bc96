#include "job/job_options.h"

#include <algorithm>

#include "api/temporary_volume.h"
#include "base/error.h"
#include "control/limits.h"
#include "job/job_identity.h"
#include "os/mount_table.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

Result<MountRequest> complete_request(MountRequest request, const std::string& directory,
                                      const JobOptions& options) {
  if (options.user) {
    request.options.root_uid = options.user->uid;
    request.options.root_gid = options.user->gid;
  }
  request.is_job = true;
  request.user = options.user;
  request.options.source_suffix = format_job_source_suffix();
  RAMVOL_RETURN_IF_ERROR(request.resolve_directory(directory));
  return request;
}

Result<MountRequest> make_volume_request(const VolumeArgument& argument,
                                         const JobOptions& options) {
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(argument.name));
  MountRequest request = options.defaults;
  request.volume_name = argument.name;
  request.is_read_only = argument.is_read_only;
  if (!request.is_read_only) {
    request.creation = options.creation;
    if (options.seals_volumes) {
      request.release_action = ReleaseAction::kSeal;
    } else if (options.deletes_volumes) {
      request.release_action = ReleaseAction::kRetire;
      request.creation->ttl = kTemporaryVolumeTtl;
    }
  }
  if (options.requires_existing_volumes) {
    request.creation.reset();
  }
  return complete_request(std::move(request), argument.directory, options);
}

Result<MountRequest> make_cache_request(const CacheArgument& argument, const JobOptions& options) {
  const CacheRequest cache{
      .keys = argument.keys,
      .key_ttl = options.creation.ttl == 0s ? kDefaultCacheTtl : options.creation.ttl,
      .has_explicit_size = options.has_explicit_size};
  if (cache.keys.size() > kMaxCacheKeyCount) {
    return make_error(ErrorCode::kInvalidArgument, "--cache has key_count={}, but the limit is {}",
                      cache.keys.size(), kMaxCacheKeyCount);
  }
  if (options.has_explicit_ttl && options.creation.ttl == 0s) {
    return make_error(ErrorCode::kInvalidArgument, "--ttl is 0, but a cache's key needs a ttl");
  }
  RAMVOL_RETURN_IF_ERROR(validate_ttl(cache.key_ttl));
  for (const std::string& key : cache.keys) {
    RAMVOL_RETURN_IF_ERROR(validate_cache_key(key));
  }
  MountRequest request = options.defaults;
  request.cache = cache;
  request.creation = options.creation;
  request.creation->ttl = kTemporaryVolumeTtl;
  request.release_action = ReleaseAction::kRetire;
  request.options.mode = WriterMode::kAsync;  // Nobody sees the clone before it is published.
  request.options.may_publish = argument.may_publish;
  return complete_request(std::move(request), argument.directory, options);
}

Result<void> check_compatibility(const MountRequest& first, const MountRequest& second) {
  if (first.options.may_publish && second.options.may_publish &&
      first.cache->keys.front() == second.cache->keys.front()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "key={} is given twice without no-save, but names one version",
                      first.cache->keys.front());
  }
  if (!second.cache && first.volume_name == second.volume_name && !first.is_read_only &&
      !second.is_read_only) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} is given twice as writable, but has one writer",
                      first.volume_name);
  }
  if (is_within_directory(first.options.directory, second.options.directory) ||
      is_within_directory(second.options.directory, first.options.directory)) {
    return make_error(ErrorCode::kInvalidArgument, "the directories {} and {} overlap",
                      first.options.directory, second.options.directory);
  }
  return {};
}

Result<void> append_request(std::vector<MountRequest>& requests, Result<MountRequest> request) {
  RAMVOL_RETURN_IF_ERROR(request);
  for (const MountRequest& other : requests) {
    RAMVOL_RETURN_IF_ERROR(check_compatibility(other, *request));
  }
  requests.push_back(std::move(*request));
  return {};
}

}  // namespace

Result<std::vector<MountRequest>> make_mount_requests(const JobOptions& options) {
  if (options.caches.empty() && options.volumes.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--volume or --cache is required; see 'ramvol run --help'");
  }
  if (options.caches.empty() && options.deletes_volumes && options.creation.ttl != 0s) {
    return make_error(ErrorCode::kInvalidArgument, "--rm excludes --ttl, except for a --cache");
  }
  if (options.user && geteuid() != 0) {
    return make_error(ErrorCode::kPermissionDenied, "--user needs root");
  }
  std::vector<MountRequest> requests;
  for (const VolumeArgument& argument : options.volumes) {
    RAMVOL_RETURN_IF_ERROR(append_request(requests, make_volume_request(argument, options)));
  }
  std::ranges::stable_sort(requests, {}, &MountRequest::volume_name);
  for (const CacheArgument& argument : options.caches) {
    RAMVOL_RETURN_IF_ERROR(append_request(requests, make_cache_request(argument, options)));
  }
  return requests;
}

bool is_covered_by_mount(const fs::path& path, const std::vector<MountRequest>& requests) {
  return std::ranges::any_of(requests, [&](const MountRequest& request) {
    return is_within_directory(path, request.options.directory);
  });
}

}  // namespace ramvol
