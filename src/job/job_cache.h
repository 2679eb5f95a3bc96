// One cache of `ramvol run --cache`: the choice of the version to clone, and the publishing.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/client_stack.h"
#include "fs/layers/change_log.h"
#include "root_client/root_client.h"

namespace ramvol {

// For how long a job waits for its optional caches.
struct CloneTimeouts {
  // Since the root's last answer or queue notice. Empty if the user has set total_timeout.
  std::optional<Duration> silence_timeout = 2s;
  Duration total_timeout = 10s;
};

struct CacheRequest {
  std::vector<std::string> keys;  // In order of preference. Only the first is published.
  Duration key_ttl{};
  bool has_explicit_size = false;  // Otherwise a clone has the size of its version.
  bool may_write_key = true;       // False with `no-save`.
  // Otherwise the job gets an empty local directory if it has no clone after `timeouts`.
  bool is_required = false;
  CloneTimeouts timeouts;
};

struct CacheResult {
  std::string key;
  std::optional<std::string> restored_key;
  bool is_published = false;
  std::string publication_warning;  // Empty unless a publication was due and has failed.
};

// Returns whether the root has refused the publication of a clone, which should then be deleted. No
// eviction frees it, so it would fill its tenant's quota until its ttl ends.
bool is_publication_refused(const Error& publication_error);

// Copies share the result.
class JobCache {
 public:
  explicit JobCache(const CacheRequest& request)
      : request_(request),
        result_(std::make_shared<CacheResult>(CacheResult{request.keys.front()})) {}

  // Clones the version of the first key that has a usable one, or else creates an empty volume.
  // Ignores the name in `creation`.
  void create_clone(RootClient& root_client, const CreateVolumeOptions& creation,
                    Callback<VolumeRoute> callback);

  // Returns whether a version was restored. If so, prints a warning with `mount_error`, and the
  // next clone comes from another key.
  bool skip_restored_version(const Error& mount_error);

  // Returns whether the job may start although the creation of its clone has failed with `error`.
  [[nodiscard]] bool may_run_without_clone(const Error& error) const;

  // Returns a new log, for the file system of the latest clone.
  std::shared_ptr<ChangeLog> create_change_log();

  // For a job that has failed. If the version that it has restored left it no space, lets later
  // jobs start empty, since each would fail in the same way. It deletes a key that it would have
  // published, and marks any other.
  void report_full_version(ClientStack& stack, const VolumeRoute& clone);

  // Returns false if the job has skipped a version of its first key that was only unavailable.
  [[nodiscard]] bool may_replace_version() const { return !has_skipped_intact_version_; }
  void warn_of_skipped_version();

  // Points the first key at the sealed clone.
  void publish_clone(RootClient& root_client, VolumeId clone_id, PublicationCondition condition,
                     Callback<void> callback) const;
  // Takes the final result of that. A failure is only a warning.
  void record_publication(const Result<void>& result);

  // Prints why the clone is not published, and keeps that in the result.
  void warn_of_publication(const std::string& warning);

  // Replaces the generated name of the clone, which its user never sees, by the first key.
  [[nodiscard]] Error name_key_in_error(Error error) const;

  [[nodiscard]] const CacheResult& get_result() const { return *result_; }

 private:
  Result<void> delete_full_version(ClientStack& stack, VolumeId clone_id) const;
  Result<void> mark_full_version(ClientStack& stack, const VolumeRoute& clone) const;

  CacheRequest request_;                 // Without the keys that were skipped.
  std::shared_ptr<CacheResult> result_;  // A cancelled request can complete after this object ends.
  CloneCacheOptions clone_options_;
  std::shared_ptr<ChangeLog> change_log_;
  bool has_skipped_intact_version_ = false;
};

}  // namespace ramvol
