// Erases the records of deleted volumes, after a delay. Until then a record answers the retries of
// the requests that created and published the volume. No delay covers every retry, so the root also
// stores the highest id whose record it has erased. A retry that may have created such a volume
// gets kUnknownOutcome instead of a second one (docs/design/root-requests.md). Not thread-safe.
#pragma once

#include <deque>
#include <set>

#include "controller/controller_context.h"

namespace ramvol {

class DeletedRecords {
 public:
  explicit DeletedRecords(ControllerContext& context) : context_(context) {}

  // `volume` is deleted and has no replicas. It may be erased inside this call.
  void release_record(Volume& volume);

 private:
  void erase_expired_records();
  void erase_record(VolumeId volume_id);

  ControllerContext& context_;
  std::deque<std::pair<Time, VolumeId>> deadlines_;
  absl::btree_set<VolumeId> retained_ids_;
  TimerId erase_timer_;
};

}  // namespace ramvol
