// Tests whether full-size packets pass to a node and back. A connection's own retransmissions show
// only the losses of its output.
#pragma once

#include "link/path_prober.h"

namespace ramvol {

class LossProber {
 public:
  explicit LossProber(Runtime& runtime) : runtime_(runtime) {}

  // Starts a probe, unless one is recent. Returns whether that has taken longer than its `timeout`.
  bool check_path(Incarnation node, const Path& path, Duration timeout) {
    const Time now = runtime_.get_time();
    const auto [entry, is_new] = probes_.try_emplace(node, Probe{now + timeout});
    const Probe& probe = entry->second;
    if (is_new) {
      prober_.start_probe(node, path, probe.deadline + kResultLifetime, /*is_padded=*/true);
    }
    return std::min(now, probe.answer_time) > probe.deadline;
  }

  // Returns whether any probe remains.
  bool expire_probes(Time now) {
    prober_.expire_probes(now);
    std::erase_if(
        probes_, [&](const auto& entry) { return entry.second.deadline + kResultLifetime <= now; });
    return !probes_.empty();
  }

 private:
  static constexpr Duration kResultLifetime = 150ms;  // Every group's tick sees the result.

  struct Probe {
    Time deadline;
    Time answer_time = kNever;
  };

  Runtime& runtime_;
  std::map<Incarnation, Probe> probes_;
  PathProber prober_{runtime_, [this](Incarnation node, const Path& /*path*/) {
                       probes_.at(node).answer_time = runtime_.get_time();
                     }};
};

}  // namespace ramvol
