// The client and the load generator of one benchmark thread. Each method runs the client's event
// loop until its work is done. Not thread-safe, except wake().
#pragma once

#include <atomic>
#include <memory>
#include <set>
#include <vector>

#include "api/client_stack.h"
#include "bench/load_generator.h"

namespace ramvol::bench {

// Lets another thread steer an open loop. A change takes effect within 100 ms.
struct LoadControl {
  std::atomic<double> rate = 0;
  std::atomic<bool> is_stopped = false;
};

class Worker {
 public:
  // Starts request `index`, and calls `done` once with its outcome.
  using RequestStarter = std::function<void(std::size_t index, const Callback<void>& done)>;

  // Once `is_interrupted` is set, no further load is submitted.
  Worker(std::unique_ptr<ClientStack> stack, const Workload& workload,
         const std::atomic<bool>& is_interrupted);

  // After an error it starts no further request.
  Result<void> run_requests(std::size_t request_count, const RequestStarter& start_request,
                            std::size_t max_in_flight = 64);

  // Returns a target with a new attachment for each of `volumes`, which must have routes.
  Result<std::vector<Target>> attach_volumes(const std::vector<BenchVolume*>& volumes,
                                             bool is_writer);
  Result<void> release_attachments(const std::vector<Target>& targets);
  // Returns the volume indexes of the `writers` that their groups do not confirm as current.
  std::vector<std::size_t> find_lost_attachments(const std::vector<Target>& writers);

  void run_sweep(const std::vector<Target>& targets);
  void run_load(const std::vector<Target>& targets, Time start_time, const LoadControl& control);

  // Keeps the attachments renewed until `busy_count` is 0. Call wake() after that change.
  void wait_for_workers(const std::atomic<std::size_t>& busy_count);
  void wake() { stack_->get_loop().wake(); }

  // Returns the anchors of the cluster that run on this machine.
  Result<std::set<pid_t>> find_local_anchors();

  ClientStack& get_stack() { return *stack_; }
  LoadGenerator& get_generator() { return generator_; }

 private:
  void finish_phase(const LoadControl* control);

  std::unique_ptr<ClientStack> stack_;
  LoadGenerator generator_;
  const std::atomic<bool>& is_interrupted_;
};

// Reads the steady clock, which is the time base of every LoadGenerator.
Time read_clock();

}  // namespace ramvol::bench
