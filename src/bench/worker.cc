#include "bench/worker.h"

#include <sys/prctl.h>

#include "base/error.h"
#include "root_client/root_client.h"

namespace ramvol::bench {
namespace {

constexpr Duration kInterruptCheckInterval = 100ms;

}  // namespace

Time read_clock() { return Time(std::chrono::steady_clock::now().time_since_epoch()); }

Worker::Worker(std::unique_ptr<ClientStack> stack, const Workload& workload,
               const std::atomic<bool>& is_interrupted)
    : stack_(std::move(stack)),
      generator_(workload, stack_->get_loop().generate_random(), read_clock),
      is_interrupted_(is_interrupted) {}

Result<void> Worker::run_requests(std::size_t request_count, const RequestStarter& start_request,
                                  std::size_t max_in_flight) {
  Result<void> outcome;
  std::size_t started_count = 0;
  std::size_t in_flight_count = 0;
  const Callback<void> done = [&](Result<void> result) {
    --in_flight_count;
    if (outcome && !result) {
      stack_->add_connection_warning(result.error());
      outcome = std::move(result);
    }
  };
  while (true) {
    while (outcome && started_count < request_count && in_flight_count < max_in_flight) {
      ++in_flight_count;
      start_request(started_count++, done);
      stack_->get_loop().request_poll();
    }
    if (in_flight_count == 0) {
      return outcome;
    }
    stack_->get_loop().run_once();
  }
}

Result<std::vector<Target>> Worker::attach_volumes(const std::vector<BenchVolume*>& volumes,
                                                   bool is_writer) {
  std::vector<Target> targets(volumes.size());
  const auto outcome = run_requests(volumes.size(), [&](std::size_t index, const auto& done) {
    stack_->get_data_client().attach(
        {.route = volumes[index]->route, .is_writer = is_writer}, [&, index](auto attachment) {
          targets[index] = {volumes[index], attachment.value_or(nullptr), is_writer};
          done(attachment.map([](const auto&) {}));
        });
  });
  if (!outcome) {
    std::erase_if(targets, [](const Target& target) { return !target.attachment; });
    std::ignore = release_attachments(targets);  // If this fails too, they lapse.
    return tl::unexpected(outcome.error());
  }
  return targets;
}

Result<void> Worker::release_attachments(const std::vector<Target>& targets) {
  return run_requests(targets.size(), [&](std::size_t index, const auto& done) {
    targets[index].attachment->release_async(done);
  });
}

std::vector<std::size_t> Worker::find_lost_attachments(const std::vector<Target>& writers) {
  std::vector<std::size_t> volume_indexes;
  std::ignore = run_requests(writers.size(), [&](std::size_t index, const auto& done) {
    writers[index].attachment->read_async({}, [&, index](const Result<ReadResult>& result) {
      if (!result) {
        volume_indexes.push_back(writers[index].volume->index);
      }
      done({});
    });
  });
  return volume_indexes;
}

void Worker::run_sweep(const std::vector<Target>& targets) {
  generator_.start_sweep(targets);
  finish_phase(/*control=*/nullptr);
}

void Worker::run_load(const std::vector<Target>& targets, Time start_time,
                      const LoadControl& control) {
  prctl(PR_SET_TIMERSLACK, 1);  // The default of 50 us would count as latency in an open loop.
  generator_.start_load(targets, start_time);
  finish_phase(&control);
}

void Worker::finish_phase(const LoadControl* control) {
  EventLoop& loop = stack_->get_loop();
  while (true) {
    if (is_interrupted_ || (control != nullptr && control->is_stopped)) {
      generator_.stop_phase();
    } else if (control != nullptr) {
      generator_.change_rate(control->rate);
    }
    generator_.submit_operations();
    loop.run_pollers();  // Sends at once, and may complete operations.
    const Time deadline = generator_.submit_operations();
    if (generator_.is_finished()) {
      return;
    }
    loop.run_once(std::clamp(deadline - read_clock(), Duration::zero(), kInterruptCheckInterval));
  }
}

void Worker::wait_for_workers(const std::atomic<std::size_t>& busy_count) {
  while (busy_count > 0) {
    stack_->get_loop().run_once();
  }
}

Result<std::set<pid_t>> Worker::find_local_anchors() {
  const auto nodes = stack_->wait_for_result<std::vector<control::NodeSummary>>(
      [&](auto callback) { stack_->get_root_client().list_nodes(std::move(callback)); });
  RAMVOL_RETURN_IF_ERROR(nodes);
  std::set<pid_t> pids;
  for (const control::NodeSummary& node : *nodes) {
    const auto address = resolve_address(node.address());
    if (node.state() != control::NODE_DEAD && node.anchor_pid() != 0 && address &&
        stack_->get_loop().is_local_address(*address)) {
      pids.insert(static_cast<pid_t>(node.anchor_pid()));
    }
  }
  return pids;
}

}  // namespace ramvol::bench
