// One simulated machine: an address, a clock, and the kernel state that outlives its process.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>

#include "base/address.h"
#include "sim/runtime/random.h"
#include "sim/runtime/scheduler.h"

namespace ramvol::sim {

class Network;
class Process;
struct MachineLink;
struct Socket;

// A monotonic clock with its own origin and rate.
class HostClock {
 public:
  explicit HostClock(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // Each call returns a later time than the previous one, as computation takes time.
  Time read_time();

  // Makes the next reading later by `duration`. Simulated time catches up after the step.
  void add_cpu_time(Duration duration) { previous_time_ = read_time() + duration; }

  // Returns when this clock will reach `time` at its current rate. Requires a rate above 0.
  [[nodiscard]] SimulatedTime predict_time(Time time) const;

  // 1 is exact and 0 is frozen.
  void set_rate(double rate);
  [[nodiscard]] double get_rate() const { return rate_; }

  // Restarts the clock at `time`, as a reboot does.
  void reset_time(Time time);

 private:
  [[nodiscard]] Time compute_time() const;

  const Scheduler& scheduler_;
  double rate_ = 1;
  SimulatedTime base_simulated_time_{};
  Time base_time_{};  // The value at base_simulated_time_.
  Time previous_time_{};
};

enum class ClockMode : std::uint8_t {
  kRunning,  // SIGSTOP.
  kFrozen,   // A paused virtual machine, whose clock does not count the pause.
};

// What a process's work costs. Its next step starts only when that time has passed, so input can
// arrive faster than it is handled. The output of a step still leaves at its start.
struct CpuCosts {
  Duration step{};
  Duration handshake{};  // At either end of a connection between two machines.
  Duration received_frame{};
  Duration written_connection{};  // For each connection with output in a step.
};

// Runs at most one process at a time.
class Host {
 public:
  Host(Network& network, std::string name);
  virtual ~Host();
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const Address& get_address() const { return address_; }
  [[nodiscard]] Network& get_network() const { return network_; }
  [[nodiscard]] Scheduler& get_scheduler() const;
  [[nodiscard]] HostClock& get_clock() { return clock_; }

  // Stops every present and future process of this host until resume_host().
  void pause_host(ClockMode clock_mode = ClockMode::kRunning);
  void resume_host();
  [[nodiscard]] bool is_paused() const { return pause_end_time_ == SimulatedTime::max(); }

  // The end of the latest pause, and of the latest with ClockMode::kFrozen. The maximum during one.
  [[nodiscard]] SimulatedTime get_pause_end_time() const { return pause_end_time_; }
  [[nodiscard]] SimulatedTime get_freeze_end_time() const { return freeze_end_time_; }

  // Hosts with the same link are on one machine. Set it before the host's first connection.
  MachineLink* machine_link = nullptr;
  CpuCosts cpu_costs;
  Duration cpu_time{};            // The sum of those costs so far.
  Duration send_barrier_delay{};  // For how long I/O threads read the lent memory after a flush.
  bool has_handshake_backlog = false;  // Only what its runtime reports: it delays nothing.
  bool refuses_connections = false;    // As a firewall can make it, although it listens.

 protected:
  [[nodiscard]] Random& get_random() { return random_; }

  void start_listening() { is_listening_ = true; }
  // Resets the connections in the backlog. Later ones are refused.
  void stop_listening();

  // Without power a host sends nothing, not even a reset or a refusal.
  void power_off();
  void power_on();

 private:
  friend class Network;
  friend class Process;

  Network& network_;
  std::string name_;
  Address address_;
  Random random_;
  HostClock clock_;
  double rate_before_freeze_ = 1;
  SimulatedTime freeze_end_time_ = SimulatedTime::min();
  SimulatedTime pause_end_time_ = SimulatedTime::min();
  bool is_listening_ = false;
  bool is_powered_ = false;
  std::uint64_t boot_count_ = 0;
  SimulatedTime egress_idle_time_{};
  SimulatedTime ingress_idle_time_{};
  std::deque<std::shared_ptr<Socket>> backlog_;
  Process* process_ = nullptr;
};

}  // namespace ramvol::sim
