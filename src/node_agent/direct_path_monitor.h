// Tells a node whose root session runs through a proxy when the direct path works again. Until the
// session returns to it, a fault of the proxy also makes this node suspect. Not thread-safe.
#pragma once

#include <functional>

#include "base/timer_queue.h"
#include "link/path_prober.h"

namespace ramvol {

class DirectPathMonitor {
 public:
  // `handle_repair` runs once several consecutive probes were answered. The monitor has then
  // stopped.
  DirectPathMonitor(Runtime& runtime, std::function<void()> handle_repair);

  // Probes `leader` once in each `interval`. Every probe costs the leader a handshake.
  void start_probes(Incarnation leader, const Address& address, Duration interval);
  void stop_probes();

 private:
  static constexpr int kMinRequiredAnswerCount = 3;
  static constexpr int kMaxRequiredAnswerCount = 48;

  void send_probe(Incarnation leader, const Address& address, Duration interval);

  Runtime& runtime_;
  std::function<void()> handle_repair_;
  TimerQueue timers_;
  TimerId probe_timer_;
  PathProber prober_;
  bool is_answered_ = false;  // The latest probe.
  int answer_count_ = 0;      // Consecutive ones.
  // Doubles if the session needs a proxy again soon after its return, so a lossy path does not
  // flap.
  int required_answer_count_ = kMinRequiredAnswerCount;
  Time repair_time_ = Time::min();
};

}  // namespace ramvol
