#include "bench/load_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace ramvol::bench {
namespace {

constexpr std::size_t kSweepOperationBytes = kMiB;
constexpr std::size_t kSweepDepth = 16;

}  // namespace

LoadGenerator::LoadGenerator(const Workload& workload, std::uint64_t seed,
                             std::function<Time()> get_time)
    : workload_(workload),
      block_size_(workload.sizes.get_block_size()),
      generator_(seed),
      get_time_(std::move(get_time)),
      rate_(workload.rate) {}

void LoadGenerator::start_phase(const std::vector<Target>& targets) {
  RAMVOL_CHECK(is_finished());
  targets_.clear();
  for (const Target& target : targets) {
    targets_.push_back({target, &measurements_.volumes[target.volume->index]});
  }
}

void LoadGenerator::start_sweep(const std::vector<Target>& targets) {
  start_phase(targets);
  is_sweep_ = true;
  sweep_target_index_ = 0;
  sweep_block_index_ = 0;
  is_submitting_ = !targets.empty();
}

void LoadGenerator::start_load(const std::vector<Target>& targets, Time start_time) {
  start_phase(targets);
  is_sweep_ = false;
  measurement_start_time_ = start_time + workload_.warm_up;
  end_time_ = measurement_start_time_ + workload_.duration;
  cumulative_shares_.clear();
  double total_share = 0;
  for (const Target& target : targets) {
    cumulative_shares_.push_back(total_share += target.share);
  }
  is_submitting_ = total_share > 0;
  if (is_submitting_ && workload_.rate > 0) {
    next_arrival_time_ = draw_arrival_time(start_time);
  }
}

void LoadGenerator::change_rate(double rate) {
  if (std::exchange(rate_, rate) != rate && is_submitting_) {
    next_arrival_time_ = draw_arrival_time(get_time_());
  }
}

Time LoadGenerator::submit_operations() {
  if (!is_submitting_) {
    return kNever;
  }
  if (is_sweep_) {
    submit_sweep_operations();
  } else if (workload_.rate > 0) {
    return submit_open_loop_operations();
  } else {
    submit_closed_loop_operations();
  }
  return kNever;
}

void LoadGenerator::submit_sweep_operations() {
  while (is_submitting_ && get_in_flight_count() < kSweepDepth) {
    TargetState& state = targets_[sweep_target_index_];
    const std::uint64_t remaining_count = state.target.volume->block_count - sweep_block_index_;
    const std::uint64_t count = std::min(remaining_count, kSweepOperationBytes / block_size_);
    submit_operation(state, {sweep_block_index_, count}, Time{});
    sweep_block_index_ += count;
    if (count == remaining_count) {
      sweep_block_index_ = 0;
      is_submitting_ = ++sweep_target_index_ < targets_.size();
    }
  }
}

void LoadGenerator::submit_closed_loop_operations() {
  while (is_submitting_ && get_in_flight_count() < workload_.depth) {
    const Time now = get_time_();
    is_submitting_ = now < end_time_;
    if (is_submitting_) {
      submit_random_operation(now);
    }
  }
}

Time LoadGenerator::submit_open_loop_operations() {
  const Time now = get_time_();
  while (next_arrival_time_ <= now && next_arrival_time_ < end_time_ &&
         get_in_flight_count() < workload_.max_in_flight) {
    submit_random_operation(next_arrival_time_);
    next_arrival_time_ = draw_arrival_time(next_arrival_time_);
  }
  if (now >= end_time_) {
    is_submitting_ = false;
    for (; next_arrival_time_ < end_time_; ++measurements_.unsent_count) {
      next_arrival_time_ = draw_arrival_time(next_arrival_time_);
    }
    return kNever;
  }
  return next_arrival_time_ <= now ? end_time_ : next_arrival_time_;
}

// Returns at most end_time_, which also keeps a very long gap from overflowing.
Time LoadGenerator::draw_arrival_time(Time previous_time) {
  const double rate = rate_ * cumulative_shares_.back();
  if (rate == 0) {
    return end_time_;
  }
  const double gap_seconds = std::exponential_distribution<>(rate)(generator_);
  if (gap_seconds >= to_seconds(end_time_ - previous_time)) {
    return end_time_;
  }
  return previous_time + std::chrono::round<Duration>(std::chrono::duration<double>(gap_seconds));
}

void LoadGenerator::submit_random_operation(Time scheduled_time) {
  const double point = std::uniform_real_distribution<>(0, cumulative_shares_.back())(generator_);
  const auto position =
      std::upper_bound(cumulative_shares_.begin(), cumulative_shares_.end() - 1, point);
  TargetState& state = targets_[position - cumulative_shares_.begin()];

  const std::uint64_t count = workload_.sizes.draw_size(generator_) / block_size_;
  const std::uint64_t alignment = workload_.sizes.is_mix() ? 1 : count;
  std::uniform_int_distribution<std::uint64_t> positions(
      0, (state.target.volume->block_count - count) / alignment);
  submit_operation(state, {positions(generator_) * alignment, count}, scheduled_time);
}

void LoadGenerator::submit_operation(TargetState& state, BlockRange range, Time scheduled_time) {
  if (free_operations_.empty()) {
    free_operations_.push_back(&operations_.emplace_back());
  }
  Operation& operation = *free_operations_.back();
  free_operations_.pop_back();
  operation.state = &state;
  operation.range = range;
  operation.scheduled_time = scheduled_time;

  const Extent extent{0, range.first_index * block_size_, range.count * block_size_};
  VolumeChecker& checker = *state.target.volume->checker;
  if (!state.target.is_write) {
    checker.begin_read(range, operation.minimum_versions);
    state.target.attachment->read_async(
        {.extents = {extent}},
        [this, &operation](const auto& result) { handle_read_result(operation, result); });
    return;
  }
  operation.data.resize(std::max<std::size_t>(operation.data.size(), extent.length));
  const MutableBytes data = std::span(operation.data).first(extent.length);
  operation.version = checker.begin_write(range, data);
  if (workload_.rate == 0) {
    operation.scheduled_time = get_time_();  // A closed loop does not time the data generation.
  }
  WriteBatch batch;
  batch.add_borrowed_write(extent.stream_id, extent.offset, data);
  state.target.attachment->write_async(std::move(batch), [this, &operation](const auto& result) {
    handle_write_result(operation, result);
  });
}

void LoadGenerator::handle_write_result(Operation& operation, const Result<WriteResult>& result) {
  record_timing(operation, result.has_value());
  VolumeChecker& checker = *operation.state->target.volume->checker;
  if (result) {
    checker.record_write_success(operation.range, operation.version);
  } else {
    record_error(result.error());
    record_violation(operation, checker.record_write_failure(operation.range, operation.version,
                                                             result.error().code));
  }
  free_operations_.push_back(&operation);
}

void LoadGenerator::handle_read_result(Operation& operation, const Result<ReadResult>& result) {
  record_timing(operation, result.has_value());
  if (result) {
    measurements_.checked_byte_count += result->data.size();
    record_violation(operation, operation.state->target.volume->checker->check_read(
                                    operation.range, operation.minimum_versions, result->data));
  } else {
    record_error(result.error());
  }
  free_operations_.push_back(&operation);
}

void LoadGenerator::record_timing(const Operation& operation, bool is_success) {
  TargetState& state = *operation.state;
  VolumeMeasurements& volume = *state.measurements;
  volume.error_count += is_success ? 0 : 1;
  const Time now = get_time_();
  const Duration stall = now - std::max(operation.scheduled_time, state.last_success_time);
  if (is_success) {
    state.last_success_time = now;
  }
  if (is_sweep_ || now < measurement_start_time_) {
    return;
  }
  volume.longest_stall = std::max(volume.longest_stall, stall);
  const Duration latency = now - operation.scheduled_time;
  if (workload_.keeps_samples) {
    samples_.push_back({std::chrono::floor<Sample::Ticks>(now - measurement_start_time_), latency,
                        static_cast<std::uint32_t>(state.target.volume->index),
                        static_cast<std::uint32_t>(operation.range.count), state.target.is_write,
                        is_success});
  }
  if (workload_.series_interval > 0s) {
    const std::size_t index = (now - measurement_start_time_) / workload_.series_interval;
    measurements_.series.resize(std::max(measurements_.series.size(), index + 1));
    if (is_success) {
      measurements_.series[index].latencies.record_latency(latency);
    } else {
      ++measurements_.series[index].error_count;
    }
  }
  if (!is_success) {
    return;
  }
  OperationMeasurements& totals =
      state.target.is_write ? measurements_.writes : measurements_.reads;
  totals.latencies.record_latency(latency);
  if (now < end_time_) {
    ++totals.operation_count;
    totals.byte_count += operation.range.count * block_size_;
    ++(state.target.is_write ? volume.write_count : volume.read_count);
  }
}

void LoadGenerator::record_error(const Error& error) {
  measurements_.record_error(error);
  if (is_sweep_) {
    stop_phase();  // Each further operation could take a full timeout.
  }
}

void LoadGenerator::record_violation(const Operation& operation,
                                     std::optional<Violation> violation) {
  if (!violation) {
    return;
  }
  ++measurements_.violation_counts[violation->name];
  if (!measurements_.first_violation) {
    violation->message =
        fmt::format("volume={} block_size={} {}", operation.state->target.volume->route.name,
                    block_size_, violation->message);
    measurements_.first_violation = std::move(violation);
  }
}

}  // namespace ramvol::bench
