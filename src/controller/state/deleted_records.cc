#include "controller/state/deleted_records.h"

#include <utility>

namespace ramvol {

void DeletedRecords::release_record(Volume& volume) {
  if (!volume.answers_retries) {
    context_.state.erase_volume(volume);
  } else if (!std::exchange(volume.is_retained, true)) {
    deadlines_.emplace_back(context_.runtime.get_time() + context_.tuning.deleted_record_retention,
                            volume.volume_id);
    retained_ids_.insert(volume.volume_id);
    // Erasing the lowest id refuses the fewest retries.
    if (retained_ids_.size() > context_.tuning.max_deleted_record_count) {
      erase_record(*retained_ids_.begin());
    }
    erase_expired_records();
  }
}

// A replica may have been reported since the release. The reconciler then releases the record
// again.
void DeletedRecords::erase_record(VolumeId volume_id) {
  if (retained_ids_.erase(volume_id) != 0) {
    context_.state.forget_volume(volume_id);
    Volume& volume = *context_.state.find_volume(volume_id);
    if (volume.replicas.empty()) {
      context_.state.erase_volume(volume);
    } else {
      context_.state.update_volume(volume, [&] { volume.answers_retries = false; });
    }
  }
}

void DeletedRecords::erase_expired_records() {
  const Time now = context_.runtime.get_time();
  for (; !deadlines_.empty() && deadlines_.front().first <= now; deadlines_.pop_front()) {
    erase_record(deadlines_.front().second);
  }
  constexpr Duration kEraseDelay = 100ms;  // The records of that time share one log entry.
  if (!deadlines_.empty() && !context_.timers.is_pending(erase_timer_)) {
    context_.timers.reschedule(erase_timer_, deadlines_.front().first - now + kEraseDelay,
                               [this] { erase_expired_records(); });
  }
}

}  // namespace ramvol
