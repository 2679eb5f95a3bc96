// Erases the records of deleted volumes, after a delay. Until then a record answers the retries of
// the request that created the volume, which would otherwise create it again. Not thread-safe.
#pragma once

#include <deque>

#include "controller/controller_context.h"

namespace ramvol {

class DeletedRecords {
 public:
  explicit DeletedRecords(ControllerContext& context) : context_(context) {}

  // `volume` is deleted and has no replicas. It may be erased inside this call.
  void release_record(Volume& volume);

 private:
  void erase_expired_records();

  ControllerContext& context_;
  std::deque<std::pair<Time, VolumeId>> deadlines_;
  TimerId erase_timer_;
};

}  // namespace ramvol
