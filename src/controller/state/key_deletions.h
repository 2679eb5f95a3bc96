// The latest deletion of each key that an unpublished clone watches (Lineage::watched_keys).
// Deletions, publications and volume ids share one sequence. So the generation of a key is the
// greater of its publication id and its deletion sequence, and the key has changed since the start
// of a job if that exceeds the id of the job's clone.
//
// The names of volumes have generations in the same way, under make_generation_key().
//
// A deletion is stored only while an earlier clone watches its key, so there are at most two
// records for each running job. Not thread-safe.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/records.pb.h"
#include "controller/state/qualified_name.h"
#include "controller/state/record_store.h"

namespace ramvol {

// Returns the key under which an output watches the volume name `name`. No cache key has a colon.
inline std::string make_generation_key(const std::string& name) { return "volume:" + name; }

class KeyDeletions {
 public:
  using Watchers = std::set<std::pair<QualifiedName, VolumeId>>;
  using Watches = std::vector<Watchers::iterator>;  // Of one volume.

  explicit KeyDeletions(RecordStore& store) : store_(store) {}

  void load_record(RecordLocation location, const control::KeyDeletionRecord& record);

  // Makes the clone watch exactly `keys`. `watches` is from the previous call for that clone.
  void set_watched_keys(TenantId tenant_id, VolumeId clone_id,
                        const google::protobuf::RepeatedPtrField<std::string>& keys,
                        Watches& watches);

  // Returns the volumes that watch `key` and have an id below `end_id`, in ascending order.
  [[nodiscard]] std::vector<VolumeId> list_watchers(const QualifiedName& key,
                                                    VolumeId end_id) const;

  // Does nothing if no clone watches `key`.
  void record_deletion(const QualifiedName& key, std::uint64_t sequence);

  // Returns whether `key`, which the clone watches, was deleted after the clone's creation.
  [[nodiscard]] bool is_deleted_since(const QualifiedName& key, VolumeId clone_id) const;

  // Erases the deletions that no earlier clone watches any more. Call it in every poll.
  void erase_unwatched_records();

 private:
  struct Deletion {
    std::uint64_t sequence = 0;
    RecordLocation location;
  };

  [[nodiscard]] bool has_watcher_before(const QualifiedName& key, std::uint64_t sequence) const;

  RecordStore& store_;
  std::map<QualifiedName, Deletion> deletions_;
  Watchers watchers_;
  std::set<QualifiedName> unchecked_keys_;  // Of the deletions that may have lost their watchers.
};

}  // namespace ramvol
