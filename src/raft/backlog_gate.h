// Lets the followers of a nearly full node store the uncommitted entries of earlier terms one group
// after the other.
//
// Such entries commit only with the no-op behind them, and cannot be released before. If several
// groups filled the node with a part of theirs each, none would ever commit.
#pragma once

#include "base/ids.h"
#include "base/time.h"

namespace ramvol {

class BacklogGate {
 public:
  // Returns whether `volume_id` may store one more such entry. `now` is in running time.
  bool acquire_turn(VolumeId volume_id, Duration now) {
    if (volume_id != volume_id_ && now < deadline_) {
      return false;
    }
    volume_id_ = volume_id;
    deadline_ = now + kTimeout;
    return true;
  }

  void release_turn(VolumeId volume_id) {
    if (volume_id == volume_id_) {
      deadline_ = {};
    }
  }

 private:
  static constexpr Duration kTimeout = 2s;  // Between two entries. Their leader may have failed.

  VolumeId volume_id_{};
  Duration deadline_{};
};

}  // namespace ramvol
