#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {

GroupScenario::GroupScenario(const ClusterOptions& options, const VolumeOptions& volume_options)
    : cluster(options),
      volume_id(cluster.create_volume(volume_options).value()),
      writer(cluster.attach_writer(volume_id, {}, {.data_client = {.skips_deadline_check = true}})
                 .value()) {
  cluster.advance_time(10ms);  // Every replica has the grant.
}

GroupScenario::~GroupScenario() {
  clear_frame_filter();
  try {
    EXPECT_OK(cluster.check_consistency());
  } catch (const Violation& violation) {
    ADD_FAILURE() << violation.what();
  }
}

void GroupScenario::filter_frames(FrameAction action, FramePredicate predicate) {
  network.set_frame_filter([action, predicate = std::move(predicate)](
                               const Host& source, const Host& destination, const Frame& frame) {
    return predicate(source, destination, frame) ? action : FrameAction::kDeliver;
  });
}

void GroupScenario::partition_from_peers(const SimulatedNode& node) {
  for (const SimulatedNode& other : cluster.get_nodes()) {
    if (&other != &node) {
      network.partition_hosts(node, other);
    }
  }
}

void GroupScenario::transfer_leadership(ReplicaId successor) {
  cluster.get_leader(volume_id).call_data_plane(
      [&](DataPlane& data_plane) { data_plane.transfer_leadership(volume_id, successor); });
}

void GroupScenario::request_replacement(SimulatedNode& node, std::uint64_t intent_id,
                                        ReplicaId replica_id, const Member& successor) {
  const auto members =
      cluster.get_volumes().at(volume_id).initial_route.configuration.get_members();
  std::vector<Member> target(members.begin(), members.end());
  *std::ranges::find(target, replica_id, &Member::replica_id) = successor;
  node.call_data_plane(
      [&](DataPlane& data_plane) { data_plane.reconfigure(volume_id, intent_id, target); });
}

void GroupScenario::open_all_links(const Attachment& attachment) {
  for (int read_count = 0; read_count < 16; ++read_count) {
    EXPECT_OK(attachment.read_bytes(0, 1));
  }
  cluster.advance_time(10ms);
}

std::string GroupScenario::read_text(std::size_t length) {
  const Result<std::string> text = cluster.attach_reader(volume_id).and_then(
      [&](const Attachment& reader) { return reader.read_bytes(0, length); });
  return text ? *text : std::string(get_error_name(text.error().code));
}

testing::AssertionResult GroupScenario::write_within_failover(std::string_view data) {
  return is_success(writer.start_write(0, data).wait_for_result(10s));
}

}  // namespace ramvol::sim
