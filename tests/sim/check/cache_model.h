// What jobs have asked of the caches, and what a clone of a key may therefore start from. Each
// check returns the violated rule, or nothing.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "root_client/root_client.h"
#include "sim/check/history.h"
#include "sim/check/history_checker.h"

namespace ramvol::sim {

class CacheModel {
 public:
  EventIndex allocate_event_index() { return ++last_event_index_; }

  // `route` is that of a job's clone whose seal has succeeded. Call it before the publication.
  void record_success(const std::string& key, const VolumeRoute& route, bool has_dropped_layers,
                      bool may_expire);
  void record_publication(VolumeId volume_id);

  // The key may be absent from now on, until a later publication of it has succeeded.
  void record_eviction(const std::string& key);

  // Call the first before the request, and the second with its result once it has succeeded.
  EventIndex start_deletion(const std::string& key);
  void record_deletion(const std::string& key, EventIndex invocation);

  // Returns whether a deletion of one of `keys` may have taken effect after `event_index`.
  [[nodiscard]] bool may_have_deletion_since(const std::vector<std::string>& keys,
                                             EventIndex event_index) const;
  // Returns why a publication that starts now must fail: one of `keys` was deleted since the
  // creation of the clone, which had completed at `clone_completion`.
  [[nodiscard]] CheckFailure check_publication(const std::vector<std::string>& keys,
                                               EventIndex clone_completion) const;

  // `invocation` precedes the request for `clone`.
  [[nodiscard]] CheckFailure check_clone(const std::vector<std::string>& keys,
                                         const CacheClone& clone, EventIndex invocation,
                                         bool may_have_lost_keys) const;
  [[nodiscard]] CheckFailure check_version(const std::string& key, VolumeId volume_id,
                                           EventIndex invocation) const;

 private:
  struct Version {
    std::string key;
    std::vector<VolumeId> layer_ids;
    Interval publication;
  };

  struct Key {
    std::vector<Interval> changes;  // The publications and deletions that have succeeded.
    std::map<EventIndex, EventIndex> deletion_completions;  // By invocation. Or kPending.
    EventIndex first_publication = kPending;  // The first that has begun after the last eviction.
    EventIndex last_eviction = 0;
    bool may_be_absent = false;
  };

  std::map<VolumeId, Version> versions_;
  std::map<std::string, Key> keys_;
  EventIndex last_event_index_ = 0;
};

}  // namespace ramvol::sim
