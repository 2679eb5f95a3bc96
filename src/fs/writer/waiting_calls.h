// The calls that only wait for the acknowledgement of changes that are in the tree already, or for
// the confirmation of a refusal.
//
// The call of a killed thread never returns, so it acknowledges nothing and need not wait. Its
// change stays in flight like a deferred one, and every later query waits for it as before.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstdint>
#include <utility>

#include "ramvol/volume_io.h"

namespace ramvol {

class WaitingCalls {
 public:
  // Returns a callback that passes its result to `callback`, unless release_call() has called that
  // with `release_result`. A thread has one call at a time. A `thread_id` of 0 is never released.
  Callback<void> add_call(pid_t thread_id, Callback<void> callback,
                          Result<void> release_result = {}) {
    if (thread_id == 0 || calls_.contains(thread_id)) {
      return callback;
    }
    calls_[thread_id] = {++last_call_id_, std::move(callback), std::move(release_result)};
    return [this, thread_id, call_id = last_call_id_](const Result<void>& result) {
      if (const auto entry = calls_.find(thread_id);
          entry != calls_.end() && entry->second.call_id == call_id) {
        const Call call = std::move(calls_.extract(entry).mapped());
        call.callback(result);
      }
    };
  }

  void release_call(pid_t thread_id) {
    if (const auto entry = calls_.extract(thread_id)) {
      entry.mapped().callback(entry.mapped().release_result);
    }
  }

 private:
  struct Call {
    std::uint64_t call_id = 0;
    Callback<void> callback;
    Result<void> release_result;
  };

  absl::flat_hash_map<pid_t, Call> calls_;
  std::uint64_t last_call_id_ = 0;
};

}  // namespace ramvol
