// `ramvol cluster backup` and `restore`. docs/backups.md says what they promise.
#pragma once

#include <filesystem>

#include "api/client_config.h"
#include "backup/manifest.h"

namespace ramvol {

struct BackupOptions {
  ClientConfig config;
  std::filesystem::path directory;
  // `step` names the work of which `byte_count` of about `total_bytes` are done.
  std::function<void(std::string_view step, std::uint64_t byte_count, std::uint64_t total_bytes)>
      report_progress;
};

// After a failure or a kill, the directory has no manifest.
Result<BackupManifest> back_up_cluster(const BackupOptions& options);

// Checks the whole backup before it changes anything. It keeps the volumes that an earlier call has
// completed, and overwrites none.
Result<BackupManifest> restore_cluster(const BackupOptions& options);

}  // namespace ramvol
