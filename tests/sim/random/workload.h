// The applications of a random run: competing writers and readers on each volume.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "fs/file_types.h"
#include "sim/check/file_model.h"
#include "sim/cluster/simulated_cluster.h"
#include "sim/random/request_generator.h"
#include "sim/random/run_options.h"

namespace ramvol::sim {

class Actor;

// The state that the actors of one volume share.
struct VolumeWorkload {
  void record_shown_status(const FileStatus& status) {
    constexpr std::size_t kMaxInodeCount = 4 * kFileCount;
    std::int64_t& seconds = shown_times[status.inode_id].seconds;
    seconds = std::max(seconds, status.change_time.seconds);
    if (shown_times.size() > kMaxInodeCount) {
      shown_times.erase(shown_times.begin());
    }
  }

  VolumeId volume_id{};
  RequestGenerator generator;
  Duration max_think_time{};
  // Of ending an attachment without a release, which keeps the volume without a writer for long.
  double abandon_probability = 0;
  std::vector<Actor*> actors;

  // Only if the actors use the file system.
  FileModel files;
  std::uint64_t max_writer_term = 0;
  // The modification time of each file's last acknowledged change to its data or size.
  std::map<InodeId, Timestamp> acknowledged_times;
  // The latest change time of the newest files that was acknowledged, or that a reader has seen.
  std::map<InodeId, Timestamp> shown_times;

  // The operator sets these before it tries, so they say which errors are legitimate.
  bool may_be_sealed = false;
  bool may_be_deleted = false;
};

class Workload {
 public:
  Workload(SimulatedCluster& cluster, const RunOptions& options, Random random);
  ~Workload();

  // Starts the actors of a volume of the cluster's directory.
  VolumeWorkload& add_volume(VolumeId volume_id);

  [[nodiscard]] std::deque<VolumeWorkload>& get_volumes() { return volumes_; }
  [[nodiscard]] const std::vector<SimulatedClient*>& get_clients() const { return clients_; }

  // Kills the client's process, and restarts its actors in the next one.
  void restart_client(SimulatedClient& client);

  // While set, no writer abandons an attachment, and actors retry promptly.
  void set_cooperative(bool is_cooperative) {
    cooperation_time_ = is_cooperative ? cluster_.get_time() : SimulatedTime::max();
  }
  [[nodiscard]] bool is_cooperative() const { return cooperation_time_ != SimulatedTime::max(); }
  [[nodiscard]] SimulatedTime get_cooperation_time() const { return cooperation_time_; }

  // Makes each actor end after its present operations.
  void stop_actors() { is_stopping_ = true; }
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  [[nodiscard]] bool has_running_actor() const;

  // Returns whether the client stops at its own deadline, and the clocks make that deadline safe.
  [[nodiscard]] bool has_local_deadline(const SimulatedClient& client) const;

  // Returns whether the clocks make the lease of a reader on this client safe.
  [[nodiscard]] bool has_safe_lease(const SimulatedClient& client) const {
    return options_.cluster.max_clock_rate_error <= kMaxAccurateClockRateError &&
           client.get_freeze_end_time() == SimulatedTime::min();
  }

  // A recovered root does not know a volume of which no replica is left.
  [[nodiscard]] bool may_be_missing(const VolumeWorkload& volume) const;

  // Reports a violation unless the faults and the operator's actions can explain `error`.
  void check_error(const VolumeWorkload& volume, const Error& error) const;

 private:
  SimulatedCluster& cluster_;
  const RunOptions& options_;
  Random random_;
  std::vector<SimulatedClient*> clients_;
  std::deque<VolumeWorkload> volumes_;
  std::vector<std::unique_ptr<Actor>> actors_;
  SimulatedTime cooperation_time_ = SimulatedTime::max();
  bool is_stopping_ = false;
};

}  // namespace ramvol::sim
