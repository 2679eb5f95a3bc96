// Copies the deletions and removals that a silent node has missed to nodes outside the root group,
// so that they survive the loss of every root voter. Not thread-safe.
#pragma once

#include "controller/membership/membership.h"

namespace ramvol {

class TombstoneSender {
 public:
  TombstoneSender(ControllerContext& context, const Membership& membership);

  // Sends each node its tombstones, if they have changed. Also runs every kTombstoneInterval.
  void send_tombstones();

 private:
  void schedule_send();

  ControllerContext& context_;
  const Membership& membership_;
};

}  // namespace ramvol
