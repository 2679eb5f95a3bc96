// Tells the losses of this machine's link from those of one other machine's link.
//
// A peer reports its own saturation, but not in the first seconds after a cap or its restart.
#pragma once

#include "base/address.h"
#include "base/tuning.h"

namespace ramvol {

class LossAttribution {
 public:
  explicit LossAttribution(const FlowTuning& tuning) : tuning_(tuning) {}

  // Returns whether a ping to a machine other than `machine_ip` was also lost recently.
  bool record_loss(const IpAddress& machine_ip, Time now) {
    if (machine_ip != last_machine_ip_) {
      last_machine_ip_ = machine_ip;
      other_loss_time_ = last_loss_time_;
    }
    last_loss_time_ = now;
    return now - tuning_.congestion_memory < other_loss_time_;
  }

 private:
  const FlowTuning& tuning_;
  IpAddress last_machine_ip_{};
  Time last_loss_time_ = Time::min();
  Time other_loss_time_ = Time::min();  // Of a machine other than last_machine_ip_.
};

}  // namespace ramvol
