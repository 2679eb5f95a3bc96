// Simulated time and the queue of future events. Everything in one simulation runs on one thread.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace ramvol::sim {

// The true time since the start of the simulation. No simulated process can read it.
using SimulatedTime = Duration;

// A check of the simulator failed. Ends the simulation.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

enum class TraceLevel : std::uint8_t { kNone, kEvents, kFrames };

class Scheduler {
 public:
  // While the scheduler exists, the production log goes to its trace.
  explicit Scheduler(TraceLevel trace_level);
  ~Scheduler();
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  [[nodiscard]] SimulatedTime get_time() const { return now_; }

  // Events with equal times run in the order of these calls.
  void schedule_at(SimulatedTime time, std::function<void()> action);
  void schedule_after(Duration delay, std::function<void()> action) {
    schedule_at(now_ + delay, std::move(action));
  }

  // Runs events until `condition` holds, and returns false if `timeout` elapses first.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  // Drops the pending events, and with them everything that they own.
  void clear_events() { events_.clear(); }

  // The fingerprint summarizes the execution so far. It is equal in two runs of one seed.
  void update_fingerprint(std::uint64_t value);
  [[nodiscard]] std::uint64_t get_fingerprint() const { return fingerprint_; }

  [[nodiscard]] bool is_tracing(TraceLevel level) const { return trace_level_ >= level; }

  // The name of the host whose process is running, or ran last.
  void set_running_host(std::string_view name) { running_host_ = name; }
  [[nodiscard]] std::string_view get_running_host() const { return running_host_; }

  template <typename... Arguments>
  void trace_event(std::string_view source, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) const {
    if (is_tracing(TraceLevel::kEvents)) {
      print_trace_line(source, fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  template <typename... Arguments>
  [[noreturn]] void report_violation(fmt::format_string<Arguments...> format,
                                     Arguments&&... arguments) const {
    throw Violation(fmt::format("time={:.6f}s: {}", to_seconds(now_),
                                fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  Duration wall_time_offset{};  // Added to the simulated time by the wall clock of every host.

 private:
  struct Event {
    SimulatedTime time;
    std::uint64_t sequence;
    std::function<void()> action;
  };
  class LogSink;

  static constexpr auto kIsLater = [](const Event& left, const Event& right) {
    return left.time != right.time ? left.time > right.time : left.sequence > right.sequence;
  };

  void print_trace_line(std::string_view source, std::string_view text) const;

  TraceLevel trace_level_;
  std::string_view running_host_;
  SimulatedTime now_{};
  std::uint64_t next_sequence_ = 0;
  std::uint64_t fingerprint_ = 0;
  std::vector<Event> events_;  // A heap, ordered by kIsLater.
};

}  // namespace ramvol::sim
