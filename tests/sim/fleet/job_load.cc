#include "sim/fleet/job_load.h"

#include <algorithm>

#include "base/error.h"
#include "sim/check/payload_pool.h"

namespace ramvol::sim {
namespace {

constexpr Duration kWriteInterval = 10s;          // Of one volume.
constexpr Duration kMinHotWriteInterval = 100ms;  // Of one volume.
constexpr Duration kCreationInterval = 5s;        // For one node.
constexpr Duration kTemporaryVolumeLifetime = 1s;
constexpr Duration kBusyTimeout = 30s;
constexpr int kMaxOpenHotOperations = 16;  // Of one job.

template <typename T>
Result<void> discard_value(const Result<T>& result) {
  return result.map([](const T& /*value*/) {});
}

template <typename T>
T wait_for_value(const PendingResult<T>& pending_result) {
  Result<T> result = pending_result.wait_for_result();
  if (!result) {
    throw Violation("cannot set up the fleet: " + format_error(result.error()));
  }
  return std::move(*result);
}

}  // namespace

double OperationResults::compute_latency_ms(double quantile, std::size_t first_index,
                                            std::size_t end_index) const {
  const auto selected =
      std::span(latencies).first(std::min(end_index, latencies.size())).subspan(first_index);
  if (selected.empty()) {
    return 0;
  }
  std::vector<Duration> ordered(selected.begin(), selected.end());
  const auto rank = static_cast<std::ptrdiff_t>(quantile * static_cast<double>(ordered.size() - 1));
  std::ranges::nth_element(ordered, ordered.begin() + rank);
  return to_seconds(ordered[rank]) * 1000;
}

JobLoad::JobLoad(SimulatedCluster& cluster, const FleetOptions& options)
    : cluster_(cluster),
      random_(options.seed),
      parameters_{options.volume_bytes, {}, VolumeKind::kBlock},
      stored_extent_{0, (options.volume_bytes / kPageSize - 1) * kPageSize, kPageSize},
      creating_client_(cluster.add_client()) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    clients_.push_back(&cluster.add_client(
        {.colocated_node = &node, .max_operation_duration = options.max_operation_duration}));
  }
  while (jobs_.size() < options.volume_count) {
    create_jobs(std::min(clients_.size(), options.volume_count - jobs_.size()),
                options.max_set_up_retry_count);
  }
  repeat_action(kWriteInterval / jobs_.size(),
                [this] { start_write_and_read(random_.draw_element(jobs_)); });
  repeat_action(kCreationInterval / clients_.size(), [this] { start_temporary_volume(); });
}

std::vector<PendingResult<VolumeRoute>> JobLoad::start_creations(std::size_t job_count) {
  std::vector<PendingResult<VolumeRoute>> routes;
  routes.reserve(job_count);
  for (std::size_t index = 0; index < job_count; ++index) {
    routes.push_back(clients_[index]->call_root(
        &RootClient::create_volume,
        CreateVolumeOptions{fmt::format("job-{}", jobs_.size() + index), parameters_,
                            cluster_.get_node(index).get_name()}));
  }
  return routes;
}

// Each of the first job_count clients gets one job.
void JobLoad::create_jobs(std::size_t job_count, std::size_t max_retry_count) {
  const auto lacks_space = [](const PendingResult<VolumeRoute>& pending_route) {
    const Result<VolumeRoute> route = pending_route.wait_for_result();
    return !route && route.error().code == ErrorCode::kNoSpace;
  };
  std::vector<PendingResult<VolumeRoute>> routes = start_creations(job_count);
  for (std::size_t count = 0; count < max_retry_count && std::ranges::any_of(routes, lacks_space);
       ++count) {
    for (const PendingResult<VolumeRoute>& pending_route : routes) {
      if (const Result<VolumeRoute> route = pending_route.wait_for_result()) {
        std::ignore = creating_client_.call_root(&RootClient::delete_volume_by_id, route->volume_id)
                          .wait_for_result();
      }
    }
    routes = start_creations(job_count);
  }
  std::vector<std::tuple<VolumeId, PendingResult<Attachment>, PendingResult<Attachment>>> attempts;
  for (std::size_t index = 0; index < job_count; ++index) {
    const VolumeRoute route = wait_for_value(routes[index]);
    register_volume(cluster_.get_volumes(), route);
    const std::size_t reader_index =
        (index + random_.draw_integer(1, clients_.size() - 1)) % clients_.size();
    attempts.emplace_back(
        route.volume_id, clients_[index]->start_attach(route.volume_id, /*is_writer=*/true),
        clients_[reader_index]->start_attach(route.volume_id, /*is_writer=*/false));
  }
  for (const auto& [volume_id, writer, reader] : attempts) {
    start_write_and_read(
        jobs_.emplace_back(Job{volume_id, wait_for_value(writer), wait_for_value(reader)}));
  }
}

void JobLoad::start_hot_load(HotLoad hot_load) {
  for (Job& job : jobs_) {
    if (job.impact == Impact::kMinority) {
      hot_jobs_.push_back(&job);
    }
  }
  if (!hot_jobs_.empty()) {
    const Duration min_interval =
        hot_load == HotLoad::kPeak ? Duration{} : Duration(kWriteInterval / jobs_.size());
    repeat_action(std::max<Duration>(min_interval, kMinHotWriteInterval / hot_jobs_.size()),
                  [this] {
                    if (Job& job = *random_.draw_element(hot_jobs_);
                        job.open_operation_count < kMaxOpenHotOperations) {
                      start_write_and_read(job);
                    }
                  });
  }
}

void JobLoad::start_creation_burst(std::size_t count_per_client) {
  for (std::size_t index = 0; index < count_per_client * clients_.size(); ++index) {
    SimulatedClient* client = clients_[index % clients_.size()];
    client->post_task([=, callback = open_operation(burst_results)] {
      client->get_root_client().create_volume(
          {fmt::format("burst-{}", index), {kPageSize, {}, VolumeKind::kBlock}},
          [callback](const auto& route) { callback(discard_value(route)); });
    });
  }
}

void JobLoad::start_takeover(Job& job) {
  SimulatedClient& client = job.reader.get_client();
  client.post_task([this, &job, &client, callback = open_operation(takeover_results)] {
    client.attach_async(job.volume_id, /*is_writer=*/true, kBusyTimeout,
                        [this, &job, callback](const Result<Attachment>& writer) {
                          if (!writer) {
                            return callback(discard_value(writer));
                          }
                          former_writers_.push_back(std::exchange(job.writer, *writer));
                          start_write(job.writer, callback);
                        });
  });
}

void JobLoad::write_through_former_writers() {
  for (const Attachment& writer : former_writers_) {
    start_write(writer, open_operation(former_writer_results));
  }
}

void JobLoad::finish_load() {
  const auto wait_for_operations = [this] {
    if (!cluster_.wait_until([this] { return open_operation_count_ == 0; }, 2 * kBusyTimeout)) {
      cluster_.get_scheduler().report_violation("operation_count={} operations do not complete",
                                                open_operation_count_);
    }
  };
  is_finishing_ = true;
  wait_for_operations();
  for (Job& job : jobs_) {
    job.impact = Impact::kNone;  // An interrupted job has a new writer by now.
    start_write_and_read(job);
    cluster_.advance_time(Duration(1s) / jobs_.size());
  }
  wait_for_operations();
}

void JobLoad::repeat_action(Duration mean_interval, const std::function<void()>& action) {
  const Duration delay(random_.draw_integer(0, 2 * mean_interval.count()));
  cluster_.get_scheduler().schedule_after(delay, [=, this] {
    if (!is_finishing_) {
      action();
      repeat_action(mean_interval, action);
    }
  });
}

std::function<void(const Result<void>&)> JobLoad::open_operation(OperationResults& results) {
  ++open_operation_count_;
  return [this, &results, start_time = cluster_.get_time()](const Result<void>& result) {
    --open_operation_count_;
    if (result) {
      results.latencies.push_back(cluster_.get_time() - start_time);
    } else {
      results.errors.push_back(result.error());
    }
  };
}

void JobLoad::start_write(const Attachment& writer,
                          std::function<void(const Result<void>&)> callback) {
  writer.get_client().post_task([this, writer, callback = std::move(callback)] {
    WriteBatch batch;
    batch.add_borrowed_write(0, stored_extent_.offset, draw_payload(random_, kPageSize));
    writer.get_volume_io()->write_async(
        std::move(batch), [callback](const auto& result) { callback(discard_value(result)); });
  });
}

void JobLoad::start_write_and_read(Job& job) {
  const auto open_job_operation = [this, &job] {
    ++job.open_operation_count;
    return [&job, callback = open_operation(results_by_impact[get_value(job.impact)])](
               const Result<void>& result) {
      --job.open_operation_count;
      callback(result);
    };
  };
  start_write(job.writer, open_job_operation());
  if (job.reader.get_client().is_paused()) {
    return;
  }
  job.reader.get_client().post_task([this, &job, callback = open_job_operation()] {
    job.reader.get_volume_io()->read_async(
        {.extents = {stored_extent_}},
        [callback](const auto& result) { callback(discard_value(result)); });
  });
}

// The creation counts as open until its deletion has started.
// A deletion must give unknown_outcome if a majority is paused throughout, and succeed if none is.
void JobLoad::delete_temporary_volume(const VolumeRoute& route) {
  const auto has_paused_majority = [this, configuration = route.configuration] {
    return configuration.has_quorum([&](const Member& member) {
      const SimulatedNode* node = cluster_.find_node(member);
      return node != nullptr && node->is_paused();
    });
  };
  creating_client_.get_root_client().delete_volume(
      route.name, [=, was_paused = has_paused_majority(),
                   callback = open_operation(root_results)](Result<void> result) {
        if (has_paused_majority() && result && was_paused) {
          result = make_error(ErrorCode::kSystem, "a deletion succeeded with a paused majority");
        } else if (has_paused_majority() && !result &&
                   result.error().code == ErrorCode::kUnknownOutcome) {
          result = {};
        }
        callback(result);
      });
  --open_operation_count_;
}

void JobLoad::start_temporary_volume() {
  const std::string name = fmt::format("temporary-{}", ++temporary_volume_count_);
  creating_client_.post_task([=, this, callback = open_operation(root_results)] {
    creating_client_.get_root_client().create_volume(
        {name, parameters_}, [=, this](const Result<VolumeRoute>& route) {
          const bool is_refused = !route && route.error().code == ErrorCode::kNoSpace;
          refused_creation_count += is_refused ? 1 : 0;
          callback(is_refused ? Result<void>() : discard_value(route));
          if (route) {
            ++open_operation_count_;
            creating_client_.post_task([this, route = *route] { delete_temporary_volume(route); },
                                       kTemporaryVolumeLifetime);
          }
        });
  });
}

}  // namespace ramvol::sim
