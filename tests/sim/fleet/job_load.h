// The load on a simulated fleet. Each node has one client, which holds the write attachments of the
// volumes that were created near that node, and read attachments of random others. Every volume
// gets a 4 KiB write and a read every 10 s on average, and the volumes that a fault affects share
// as many again. One more client creates and deletes a volume per second for every 5 nodes.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "sim/cluster/simulated_cluster.h"
#include "sim/fleet/fleet_options.h"

namespace ramvol::sim {

enum class Impact : std::uint8_t {
  kNone,
  kMinority,     // The fault hits a minority of the replicas, so no operation may fail.
  kInterrupted,  // It hits a majority or the writer, so the attachment lapses.
};

enum class HotLoad : std::uint8_t {
  kLimited,  // At most the rate of the whole fleet's other load.
  kPeak,     // 10 writes and 10 reads per volume and second.
};

struct Job {
  VolumeId volume_id{};
  Attachment writer;
  Attachment reader;
  Impact impact = Impact::kNone;
  int open_operation_count = 0;
};

struct OperationResults {
  std::vector<Duration> latencies;  // Of the operations that succeeded.
  std::vector<Error> errors;

  // Over the latencies from first_index up to end_index. Returns 0 if there is none.
  [[nodiscard]] double compute_latency_ms(double quantile, std::size_t first_index = 0,
                                          std::size_t end_index = SIZE_MAX) const;
};

class JobLoad {
 public:
  // Creates and attaches the volumes, writes to each, and starts the load.
  JobLoad(SimulatedCluster& cluster, const FleetOptions& options);

  [[nodiscard]] std::deque<Job>& get_jobs() { return jobs_; }
  [[nodiscard]] SimulatedClient& get_client(std::size_t node_index) {
    return *clients_[node_index];
  }

  [[nodiscard]] std::uint64_t get_stored_page_number() const {
    return stored_extent_.offset / kPageSize;
  }
  [[nodiscard]] SimulatedClient& get_creating_client() { return creating_client_; }

  // Directs the additional load to the jobs whose impact is kMinority. It skips a job with many
  // open operations, as a writer with a bounded pipeline would.
  void start_hot_load(HotLoad hot_load);

  // Every node's client creates that many small volumes at once.
  void start_creation_burst(std::size_t count_per_client);

  // Attaches the reader's client as the job's writer once the volume is free, and writes.
  void start_takeover(Job& job);
  // Writes through each attachment that a takeover has replaced.
  void write_through_former_writers();

  // Ends the load with a write and a read on every volume, and waits for all open operations.
  void finish_load();

  std::array<OperationResults, 3> results_by_impact;
  OperationResults root_results;  // Creations and deletions.
  OperationResults burst_results;
  OperationResults takeover_results;  // From start_takeover() to the acknowledged write.
  OperationResults former_writer_results;
  std::size_t refused_creation_count = 0;  // As kNoSpace, which is no error on a full fleet.

 private:
  std::vector<PendingResult<VolumeRoute>> start_creations(std::size_t job_count);
  void create_jobs(std::size_t job_count, std::size_t max_retry_count);
  // Calls `action` at random intervals until finish_load().
  void repeat_action(Duration mean_interval, const std::function<void()>& action);
  // Returns a callback that records one operation, which starts now.
  std::function<void(const Result<void>&)> open_operation(OperationResults& results);
  void start_write(const Attachment& writer, std::function<void(const Result<void>&)> callback);
  void start_write_and_read(Job& job);
  void start_temporary_volume();
  void delete_temporary_volume(const VolumeRoute& route);

  SimulatedCluster& cluster_;
  Random random_;
  VolumeParameters parameters_;
  Extent stored_extent_;  // The last page of a volume. See unstored_pages.h.
  std::vector<SimulatedClient*> clients_;
  SimulatedClient& creating_client_;
  std::deque<Job> jobs_;
  std::vector<Job*> hot_jobs_;
  std::vector<Attachment> former_writers_;
  std::size_t open_operation_count_ = 0;
  std::size_t temporary_volume_count_ = 0;
  bool is_finishing_ = false;
};

}  // namespace ramvol::sim
