// The publication of a cache with `merge`. If the key has moved since the job's start, the job's
// changes are applied to a clone of the current version, and that is published instead.
// docs/design/cache-merges.md describes the protocol.
#pragma once

#include "api/renewal_thread.h"
#include "control/limits.h"
#include "fs/file_system_options.h"
#include "fs/layers/change_log.h"
#include "root_client/root_client.h"
#include "wire/layers.h"

namespace ramvol {

// Of concurrent jobs, only one publishes its own clone, so none of them copies its layers. The
// merge does that instead, and as late as kMaxLayerCount allows, since the other jobs wait for it.
inline constexpr FlatteningBounds kMergeFlatteningBounds{
    .layer_count = kMaxLayerCount / 2 - 1, .start_delay = kMaxMergeLockTime, .defers_copy = true};

struct CacheMergeOptions {
  std::string key;
  Duration key_ttl{};
  CloneCacheOptions clone_options;  // Those of the job's clone.
  uid_t root_uid = 0;               // See MountOptions.
  gid_t root_gid = 0;
  bool needs_copy = false;  // See CloneSummary. The job then merges even if its key has not moved.
  std::function<bool()> is_cancelled;
};

// The job's sealed clone.
struct MergeSource {
  VolumeId volume_id{};
  std::shared_ptr<VolumeIo> reader;  // Also holds the clone's ttl.
  const ChangeLog& changes;
};

// Returns whether it has published a merged version, and not the job's clone. The caller must then
// delete that clone, and also after a failure, to pass on the lock. After any error but
// kUnknownOutcome, nothing is published.
Result<bool> publish_with_merge(ClientStack& stack, RenewalThread& renewal_thread,
                                const MergeSource& source, const CacheMergeOptions& options);

}  // namespace ramvol
