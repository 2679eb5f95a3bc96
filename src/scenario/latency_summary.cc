#include "scenario/latency_summary.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace ramvol::scenario {
namespace {

// The operations of one set of volumes that completed in one phase.
struct PhaseTotals {
  bench::OperationMeasurements writes;
  bench::OperationMeasurements reads;
  std::uint64_t error_count = 0;
  Duration longest_stall{};
};

struct VolumeSetTotals {
  std::vector<PhaseTotals> phases;
  std::vector<bench::IntervalMeasurements> series;
};

class SampleSorter {
 public:
  explicit SampleSorter(const RunRecord& record)
      : record_(record), impacts_(record.volume_names.size()) {
    for (std::size_t index = 0; index < impacts_.size(); ++index) {
      impacts_[index] = record.get_impact(index);
    }
    const Time end_time = record.phases.empty() ? Time{} : record.phases.back().end_time;
    for (VolumeSetTotals* totals : {&fleet, &affected}) {
      totals->phases.resize(record.phases.size());
      totals->series.resize(std::max(end_time - record.start_time, 0ns) / kSeriesInterval + 1);
    }
  }

  // A stall is the time for which a volume's writes, or its reads, were due and none succeeded.
  void add_samples(const bench::SampleLog& samples) {
    std::vector<std::array<Time, 2>> success_times(impacts_.size());
    std::size_t phase_index = 0;
    for (const bench::Sample& sample : samples) {
      const Time time = record_.load_start_time + sample.completion_time;
      Time& success_time = success_times[sample.volume_index][sample.is_write];
      const Duration stall = std::min(get_latency(sample), time - success_time);
      success_time = sample.is_success ? time : success_time;
      while (phase_index < record_.phases.size() && time >= record_.phases[phase_index].end_time) {
        ++phase_index;
      }
      if (phase_index == record_.phases.size() || time < record_.phases[phase_index].start_time) {
        continue;
      }
      const std::size_t interval_index = (time - record_.start_time) / kSeriesInterval;
      add_sample(fleet.phases[phase_index], fleet.series[interval_index], sample, stall);
      if (impacts_[sample.volume_index] == Impact::kAffected) {
        add_sample(affected.phases[phase_index], affected.series[interval_index], sample, stall);
      }
    }
  }

  VolumeSetTotals fleet;
  VolumeSetTotals affected;

 private:
  static Duration get_latency(const bench::Sample& sample) {
    return std::chrono::duration_cast<Duration>(sample.latency);
  }

  void add_sample(PhaseTotals& phase, bench::IntervalMeasurements& interval,
                  const bench::Sample& sample, Duration stall) const {
    if (!sample.is_success) {
      ++phase.error_count;
      ++interval.error_count;
      return;
    }
    bench::OperationMeasurements& operations = sample.is_write ? phase.writes : phase.reads;
    ++operations.operation_count;
    operations.byte_count += sample.block_count * record_.block_size;
    operations.latencies.record_latency(get_latency(sample));
    interval.latencies.record_latency(get_latency(sample));
    phase.longest_stall = std::max(phase.longest_stall, stall);
  }

  const RunRecord& record_;
  std::vector<Impact> impacts_;
};

Json summarize_operations(const bench::OperationMeasurements& operations, Duration duration) {
  Json summary = bench::build_operations(operations, duration);
  summary["histogram"] = operations.latencies.format_buckets();
  return summary;
}

Json summarize_totals(const PhaseTotals& totals, Duration duration) {
  return {{"writes", summarize_operations(totals.writes, duration)},
          {"reads", summarize_operations(totals.reads, duration)},
          {"error_count", totals.error_count},
          {"longest_stall_ms", to_seconds(totals.longest_stall) * 1e3}};
}

Json summarize_jobs(const std::vector<JobRecord>& jobs, const Phase& phase) {
  bench::OperationMeasurements totals;
  for (const JobRecord& job : jobs) {
    if (!job.error && job.end_time >= phase.start_time && job.end_time < phase.end_time) {
      ++totals.operation_count;
      totals.latencies.record_latency(job.start_latency);
    }
  }
  Json summary = summarize_operations(totals, phase.end_time - phase.start_time);
  summary.erase("bytes_per_second");
  return summary;
}

Json summarize_interval(const bench::IntervalMeasurements& interval) {
  Json summary{{"count", interval.latencies.get_count()}, {"error_count", interval.error_count}};
  bench::add_quantiles(summary, interval.latencies);
  return summary;
}

}  // namespace

Json summarize_latencies(const RunRecord& record) {
  SampleSorter sorter(record);
  for (const bench::SampleLog& samples : record.load.sample_logs) {
    sorter.add_samples(samples);
  }
  Json phases = Json::array();
  for (std::size_t index = 0; index < record.phases.size(); ++index) {
    const Phase& phase = record.phases[index];
    const Duration duration = phase.end_time - phase.start_time;
    phases.push_back({{"name", phase.name},
                      {"start_seconds", to_seconds(phase.start_time - record.start_time)},
                      {"duration_seconds", to_seconds(duration)},
                      {"offered_writes_per_second", phase.write_rate},
                      {"client_cores", phase.cpu_usage.client / (1.0 * phase.cpu_period)},
                      {"node_cores", phase.cpu_usage.nodes / (1.0 * phase.cpu_period)},
                      {"fleet", summarize_totals(sorter.fleet.phases[index], duration)},
                      {"affected", summarize_totals(sorter.affected.phases[index], duration)},
                      {"jobs", summarize_jobs(record.jobs, phase)}});
  }
  Json series = Json::array();
  for (std::size_t index = 0; index < sorter.fleet.series.size(); ++index) {
    series.push_back({{"start_seconds", to_seconds(index * kSeriesInterval)},
                      {"fleet", summarize_interval(sorter.fleet.series[index])},
                      {"affected", summarize_interval(sorter.affected.series[index])}});
  }
  return {{"phases", std::move(phases)}, {"series", std::move(series)}};
}

}  // namespace ramvol::scenario
