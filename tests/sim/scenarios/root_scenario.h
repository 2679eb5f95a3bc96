// The fixture of the control plane's scenarios: a cluster with a root group, and writers that run
// in the background. The histories and the replicas are checked at the end of each test.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "control/encoding.h"
#include "sim/cluster/simulated_cluster.h"
#include "sim/scenarios/assertions.h"

namespace ramvol::sim {

// A volume whose writer appends one record every 100 ms, until a write fails.
struct LoadedVolume {
  VolumeId volume_id{};
  std::string name;
  Attachment writer;
  std::string acknowledged_data;
  std::optional<Error> write_error;
};

struct RootScenario {
  explicit RootScenario(const ClusterOptions& options = {.node_count = 7});
  ~RootScenario();

  // For example: call_root(&RootClient::delete_volume, "name").
  template <typename Method, typename... Arguments>
  auto call_root(Method method, Arguments&&... arguments) {
    return cluster.get_operator_client()
        .call_root(method, std::forward<Arguments>(arguments)...)
        .wait_for_result();
  }

  Result<VolumeRoute> create_volume(const std::string& name, std::uint64_t size_bytes = 1 * kMiB,
                                    const std::string& near_node = {});
  // Creates the volumes in one burst, and returns how many succeeded.
  std::size_t create_volumes(const std::string& name_prefix, std::size_t volume_count,
                             std::uint64_t size_bytes);
  // Each volume starts with `initial_bytes` of data after the records, a multiple of 64 KiB.
  void start_load(std::size_t volume_count, std::size_t initial_bytes = 64 * kKiB);

  // Fails if a write has failed, no further write succeeds, or a new reader misses a record.
  testing::AssertionResult check_load();

  // These three throw if the root group does not answer.
  control::VolumeSummary get_volume(const std::string& name);
  control::NodeSummary get_node_summary(const SimulatedNode& node);
  control::ClusterStatus get_status();

  [[nodiscard]] VolumeId get_root_id() const { return get_root_volume_id(root_epoch); }
  // The nodes of the voters that still have their anchor, the leader first.
  std::vector<SimulatedNode*> get_voters(VolumeId volume_id);

  // Waits until every volume is healthy, and the root's records, the groups' configurations and the
  // replicas and reservations of all running nodes agree.
  testing::AssertionResult wait_until_settled(Duration timeout = 60s);
  testing::AssertionResult wait_for_state(const std::string& name, control::VolumeState state,
                                          Duration timeout = 10s);

  // Applies `select_action` to each control message, and delivers all other frames.
  void filter_control_messages(
      std::function<FrameAction(const Host& source, const Host& destination,
                                const control::Envelope&)>
          select_action);

  SimulatedCluster cluster;
  Network& network = cluster.get_network();
  std::deque<LoadedVolume> volumes;
  std::uint64_t root_epoch = 1;

 private:
  void write_next_record(LoadedVolume& volume);
};

class RootTest : public testing::Test, public RootScenario {};

}  // namespace ramvol::sim
