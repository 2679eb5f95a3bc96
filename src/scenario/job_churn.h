// Jobs that start and end beside the load, on a thread of their own.
#pragma once

#include <thread>

#include "bench/benchmark.h"

namespace ramvol::scenario {

struct JobRecord {
  Time end_time;
  Duration start_latency{};  // From the scheduled start to the first acknowledged write.
  std::optional<Error> error;
  bool has_wrong_read = false;
};

// A job creates a volume, attaches it, writes a block, releases it, reads the block through a read
// attachment, and deletes the volume. Jobs start at even intervals, whether or not others ended.
class JobChurn {
 public:
  // Starts the thread. `rate` is in jobs per second, and positive.
  JobChurn(std::unique_ptr<ClientStack> stack, double rate, std::uint64_t volume_size);

  // Waits for the jobs that have started, and returns all jobs in the order of their end.
  std::vector<JobRecord> finish_jobs();

 private:
  class Job;

  void run_jobs(const std::stop_token& stop_token);

  std::unique_ptr<ClientStack> stack_;
  double rate_;
  std::uint64_t volume_size_;
  std::vector<JobRecord> records_;
  std::jthread thread_;
};

}  // namespace ramvol::scenario
