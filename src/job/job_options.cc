#include "job/job_options.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "api/temporary_volume.h"
#include "base/error.h"
#include "control/limits.h"
#include "job/job_identity.h"
#include "os/mount_table.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

// Returns a request that creates a volume with the size and the ttl of `argument`.
Result<MountRequest> make_writable_request(const MountArgument& argument,
                                           const JobOptions& options) {
  MountRequest request = options.defaults;
  request.options.directory = argument.directory;
  request.has_explicit_size = argument.size_bytes || options.has_explicit_size;
  VolumeOptions& creation = request.creation.emplace(options.creation);
  creation.size_bytes = argument.size_bytes.value_or(creation.size_bytes);
  creation.ttl = argument.ttl.value_or(creation.ttl);
  return validate_volume_parameters({creation.size_bytes, creation.ttl}).map([&] {
    return request;
  });
}

// The volume is deleted unless it is published. Nobody sees it before that, so no call has to wait.
void make_private(MountRequest& request) {
  request.creation->ttl = kTemporaryVolumeTtl;
  request.release_action = ReleaseAction::kRetire;
  request.options.mode = WriterMode::kAsync;
}

Result<MountRequest> make_volume_request(const MountArgument& argument, const JobOptions& options) {
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(argument.name));
  if ((argument.size_bytes || argument.ttl) &&
      (argument.is_read_only || options.requires_existing_volumes)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} is not created with {}, so it takes no size= or ttl=",
                      argument.name, argument.is_read_only ? "ro" : "--no-create");
  }
  if (argument.has_read_lease && !argument.is_read_only) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the option lease of volume={} needs ro; a writer takes --lease-reads",
                      argument.name);
  }
  if (argument.ttl && options.deletes_volumes) {
    return make_error(ErrorCode::kInvalidArgument, "--rm excludes the ttl= of volume={}",
                      argument.name);
  }
  Result<MountRequest> request = make_writable_request(argument, options);
  RAMVOL_RETURN_IF_ERROR(request);
  request->volume_name = argument.name;
  request->is_read_only = argument.is_read_only;
  request->options.has_read_lease = argument.has_read_lease;
  if (!argument.is_read_only && options.seals_volumes) {
    request->release_action = ReleaseAction::kSeal;
  } else if (!argument.is_read_only && options.deletes_volumes) {
    request->release_action = ReleaseAction::kRetire;
    request->creation->ttl = kTemporaryVolumeTtl;
  }
  if (argument.is_read_only || options.requires_existing_volumes) {
    request->creation.reset();
  }
  return request;
}

// Returns the name of the volume that the request writes or publishes, or an empty string.
std::string get_written_name(const MountRequest& request) {
  return request.output ? request.output->name : request.is_read_only ? "" : request.volume_name;
}

Result<void> check_compatibility(const MountRequest& first, const MountRequest& second) {
  if (first.options.may_publish && second.options.may_publish &&
      first.cache->keys.front() == second.cache->keys.front()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "key={} is given twice without no-save, but names one version",
                      first.cache->keys.front());
  }
  if (const std::string name = get_written_name(first);
      !name.empty() && name == get_written_name(second)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} is given twice as writable, but has one writer", name);
  }
  if (first.options.directory == second.options.directory) {
    return make_error(ErrorCode::kInvalidArgument, "directory={} is given twice",
                      first.options.directory);
  }
  return {};
}

// Sets the outer_directory of each request.
Result<void> link_nested_requests(std::vector<MountRequest>& requests) {
  for (MountRequest& inner : requests) {
    for (MountRequest& outer : requests) {
      const std::string& directory = outer.options.directory;
      if (&inner == &outer || !is_within_directory(inner.options.directory, directory)) {
        continue;
      }
      if (geteuid() != 0) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the directories {} and {} overlap, which needs root; run the job "
                          "under `unshare --map-root-user --mount`, and let its command start "
                          "another `ramvol run` for the inner one",
                          directory, inner.options.directory);
      }
      inner.outer_directory = std::max(inner.outer_directory, directory);
      inner.may_stage = outer.may_stage = false;  // NestedMount handles only FUSE mounts.
    }
  }
  return {};
}

Result<void> append_request(std::vector<MountRequest>& requests, Result<MountRequest> request,
                            const JobOptions& options, const MountTable& table) {
  RAMVOL_RETURN_IF_ERROR(request);
  if (options.user) {
    request->options.root_uid = options.user->uid;
    request->options.root_gid = options.user->gid;
  }
  request->is_job = true;
  request->user = options.user;
  request->options.source_suffix = format_job_source_suffix();
  RAMVOL_RETURN_IF_ERROR(request->resolve_directory(table, request->options.directory));
  for (const MountRequest& other : requests) {
    RAMVOL_RETURN_IF_ERROR(check_compatibility(other, *request));
  }
  requests.push_back(std::move(*request));
  return {};
}

}  // namespace

Result<MountRequest> make_cache_request(const MountArgument& argument, const JobOptions& options) {
  Result<MountRequest> request = make_writable_request(argument, options);
  RAMVOL_RETURN_IF_ERROR(request);
  const Duration ttl = request->creation->ttl;
  const CacheRequest& cache =
      request->cache.emplace(CacheRequest{.keys = absl::StrSplit(argument.name, ','),
                                          .key_ttl = ttl == 0s ? kDefaultCacheTtl : ttl,
                                          .has_explicit_size = request->has_explicit_size,
                                          .may_write_key = !argument.skips_publication,
                                          .is_required = argument.is_required,
                                          .timeouts = options.cache_timeouts});
  if (cache.keys.size() > kMaxCacheKeyCount) {
    return make_error(ErrorCode::kInvalidArgument, "--cache has key_count={}, but the limit is {}",
                      cache.keys.size(), kMaxCacheKeyCount);
  }
  if ((argument.ttl || options.has_explicit_ttl) && ttl == 0s) {
    return make_error(ErrorCode::kInvalidArgument, "{} is 0, but a cache's key needs a ttl",
                      argument.ttl ? "ttl=" : "--ttl");
  }
  RAMVOL_RETURN_IF_ERROR(validate_cache_keys(cache.keys));
  make_private(*request);
  request->options.may_publish = !argument.skips_publication;
  return request;
}

Result<MountRequest> make_output_request(const MountArgument& argument, const JobOptions& options) {
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(argument.name));
  Result<MountRequest> request = make_writable_request(argument, options);
  RAMVOL_RETURN_IF_ERROR(request);
  request->output = {argument.name, request->creation->ttl, argument.replaces_existing};
  make_private(*request);
  request->release_action = ReleaseAction::kSeal;
  request->may_stage = !argument.forbids_staging;
  return request;
}

Result<std::vector<MountRequest>> make_mount_requests(const JobOptions& options) {
  const bool has_private_volume = !options.caches.empty() || !options.outputs.empty();
  if (!has_private_volume && options.volumes.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--output, --volume or --cache is required; see 'ramvol run --help'");
  }
  if (!has_private_volume && options.deletes_volumes && options.creation.ttl != 0s) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--rm excludes --ttl, except for a --cache or --output");
  }
  if (options.user && geteuid() != 0) {
    return make_error(ErrorCode::kPermissionDenied, "--user needs root");
  }
  const MountTable table;
  std::vector<MountRequest> requests;
  for (const MountArgument& argument : options.outputs) {
    RAMVOL_RETURN_IF_ERROR(
        append_request(requests, make_output_request(argument, options), options, table));
  }
  for (const MountArgument& argument : options.volumes) {
    RAMVOL_RETURN_IF_ERROR(
        append_request(requests, make_volume_request(argument, options), options, table));
  }
  std::ranges::stable_sort(requests, {}, &MountRequest::volume_name);
  for (const MountArgument& argument : options.caches) {
    RAMVOL_RETURN_IF_ERROR(
        append_request(requests, make_cache_request(argument, options), options, table));
  }
  RAMVOL_RETURN_IF_ERROR(link_nested_requests(requests));
  // A cache is mounted when it is cloned, so it follows every cache that contains it.
  std::ranges::stable_sort(requests.end() - std::ssize(options.caches), requests.end(), {},
                           &MountRequest::outer_directory);
  return requests;
}

bool is_covered_by_mount(const fs::path& path, const std::vector<MountRequest>& requests) {
  return std::ranges::any_of(requests, [&](const MountRequest& request) {
    return is_within_directory(path, request.options.directory);
  });
}

}  // namespace ramvol
