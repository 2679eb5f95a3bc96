// Limits the uncommitted writes of all groups that one node leads. A renewal commits behind the
// entries before it, so load that the links cannot carry must wait before the log.
#pragma once

#include "link/delay_window.h"
#include "link/flow_controller.h"

namespace ramvol {

class WriteAdmission {
 public:
  struct Ticket {
    std::uint64_t payload_bytes = 0;
    std::uint64_t admitted_bytes = 0;  // Of the node, up to this write.
  };

  WriteAdmission(Runtime& runtime, const FlowController& flow, const WindowTuning& tuning)
      : runtime_(runtime), flow_(flow), tuning_(tuning), limit_bytes_(tuning.initial_bytes) {}

  // Returns nothing if the write must wait. Then ask again in every poll. `spare_bytes` is the
  // memory that logs may still take.
  std::optional<Ticket> admit_write(Flow& flow, std::uint64_t payload_bytes,
                                    std::uint64_t spare_bytes) {
    spare_bytes_ = spare_bytes;
    if (!flows_.acquire_turn(flow, payload_bytes, has_space())) {
      return std::nullopt;
    }
    return Ticket{payload_bytes, admitted_bytes_ += payload_bytes};
  }

  // `commit_time` is the time from the append until the commit, if there was one.
  void return_ticket(Ticket& ticket, std::optional<Duration> commit_time) {
    if (commit_time && ticket.payload_bytes > 0) {
      limit_bytes_ = adapt_window(tuning_, limit_bytes_, ticket.admitted_bytes, *commit_time);
    }
    admitted_bytes_ -= std::exchange(ticket.payload_bytes, 0);
  }

  void finish_poll() {
    if (flows_.finish_poll() != TrafficClass::kNone && has_space()) {
      runtime_.request_poll();
    }
  }

 private:
  // The budget notices a congested link long before a slow commit does. An entry that loses its
  // quorum keeps its pages for as long as the volume exists, so it must leave room for others.
  [[nodiscard]] bool has_space() const {
    return admitted_bytes_ < limit_bytes_ && admitted_bytes_ <= spare_bytes_ / 2 &&
           (!flow_.is_congested() || admitted_bytes_ < 2 * flow_.get_limit_bytes());
  }

  Runtime& runtime_;
  const FlowController& flow_;
  const WindowTuning& tuning_;
  std::uint64_t limit_bytes_;
  std::uint64_t admitted_bytes_ = 0;
  std::uint64_t spare_bytes_ = 0;
  FairQueue flows_{FlowTuning::kTurnSlackBytes};
};

}  // namespace ramvol
