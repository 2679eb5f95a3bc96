// What the command line of `ramvol mount` or `ramvol run` says about one mount.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "job/job_cache.h"
#include "job/mount_directory.h"
#include "job/named_output.h"
#include "mount/mount_options.h"
#include "wire/clocked_volume_io.h"

namespace ramvol {

struct MountRequest {
  // Sets options.directory to the canonical form of `path`.
  Result<void> resolve_directory(const MountTable& table, const std::filesystem::path& path);
  // Sets `directory` and options.mount_target. See MountDirectory::open().
  Result<void> open_directory();
  // Nobody else uses the volume before its publication.
  [[nodiscard]] bool is_private() const { return cache || output; }
  [[nodiscard]] bool seals_volume() const {
    return release_action == ReleaseAction::kSeal ||
           release_action == ReleaseAction::kSealWithoutLayers;
  }

  std::string volume_name;  // Empty for a private volume.
  bool is_read_only = false;
  bool is_job = false;          // Of `ramvol run`.
  std::optional<JobUser> user;  // Owns the directories that it creates.
  Duration busy_timeout{};
  MountOptions options;
  std::shared_ptr<MountDirectory> directory;  // Must outlive the mount.
  std::string outer_directory;  // Of the innermost other mount of the job that contains this one.
  std::vector<SymbolicLink> links;        // In the path that a job was given.
  std::optional<VolumeOptions> creation;  // If set, a missing volume is created.
  std::optional<CacheRequest> cache;    // If set, the volume is a new clone, made with `creation`.
  std::optional<OutputRequest> output;  // If set, the volume is new and made with `creation`.
  bool has_explicit_size = false;       // In `creation`.
  bool may_stage = false;               // See JobDirectoryContext.
  // kSeal applies if the job succeeds, and kRetire if this process has created the volume.
  ReleaseAction release_action = ReleaseAction::kKeep;
};

}  // namespace ramvol
