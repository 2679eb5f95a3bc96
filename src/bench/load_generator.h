// Submits, times and checks the operations of one thread. Performs no I/O of its own, and reads the
// clock only through `get_time`. Not thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "bench/measurements.h"
#include "bench/workload.h"
#include "ramvol/volume_io.h"
#include "wire/volume_route.h"

namespace ramvol::bench {

// Shared by all threads.
struct BenchVolume {
  std::size_t index = 0;
  VolumeRoute route;
  std::uint64_t block_count = 0;
  std::unique_ptr<VolumeChecker> checker;
};

// The writes, or the reads, of one attachment. Only one thread may have a volume's writes.
struct Target {
  BenchVolume* volume = nullptr;
  std::shared_ptr<VolumeIo> attachment;
  bool is_write = false;
  double share = 0;  // Of the operations of all threads.
};

class LoadGenerator {
 public:
  LoadGenerator(const Workload& workload, std::uint64_t seed, std::function<Time()> get_time);

  // Each starts a phase. The previous phase must be finished.
  // Writes or reads every block of each target once. Only errors and violations are recorded.
  void start_sweep(const std::vector<Target>& targets);
  // Runs the workload. The measured period follows the warm-up, which begins at `start_time`.
  void start_load(const std::vector<Target>& targets, Time start_time);

  // Open loop: continues at `rate`, which may be 0, and drops the operations that are overdue.
  void change_rate(double rate);

  // Submits no further operation of this phase.
  void stop_phase() { is_submitting_ = false; }

  // Submits the operations that are due, and returns the time at which the next one is due. Call it
  // then, and after every completion.
  Time submit_operations();

  [[nodiscard]] bool is_finished() const { return !is_submitting_ && get_in_flight_count() == 0; }
  [[nodiscard]] const Measurements& get_measurements() const { return measurements_; }
  SampleLog take_samples() { return std::move(samples_); }

 private:
  struct TargetState {
    Target target;
    VolumeMeasurements* measurements;
    Time last_success_time{};
  };

  struct Operation {
    TargetState* state = nullptr;
    BlockRange range;
    Time scheduled_time;
    Version version = 0;
    std::vector<std::byte> data;
    std::vector<Version> minimum_versions;
  };

  void start_phase(const std::vector<Target>& targets);
  void submit_sweep_operations();
  void submit_closed_loop_operations();
  Time submit_open_loop_operations();
  Time draw_arrival_time(Time previous_time);
  void submit_random_operation(Time scheduled_time);
  void submit_operation(TargetState& state, BlockRange range, Time scheduled_time);
  void handle_write_result(Operation& operation, const Result<WriteResult>& result);
  void handle_read_result(Operation& operation, const Result<ReadResult>& result);
  void record_error(const Error& error);
  void record_timing(const Operation& operation, bool is_success);
  void record_violation(const Operation& operation, std::optional<Violation> violation);
  [[nodiscard]] std::size_t get_in_flight_count() const {
    return operations_.size() - free_operations_.size();
  }

  const Workload workload_;
  const std::size_t block_size_;
  RandomGenerator generator_;
  std::function<Time()> get_time_;
  Measurements measurements_;
  SampleLog samples_;
  double rate_;

  std::deque<Operation> operations_;  // Stable addresses: callbacks refer to the elements.
  std::vector<Operation*> free_operations_;

  std::vector<TargetState> targets_;
  bool is_submitting_ = false;
  bool is_sweep_ = false;
  std::size_t sweep_target_index_ = 0;
  std::uint64_t sweep_block_index_ = 0;
  std::vector<double> cumulative_shares_;
  Time measurement_start_time_{};
  Time end_time_{};
  Time next_arrival_time_{};
};

}  // namespace ramvol::bench
