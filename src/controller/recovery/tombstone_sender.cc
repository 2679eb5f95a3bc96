#include "controller/recovery/tombstone_sender.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace ramvol {
namespace {

struct MissedChanges {
  const Node* node;
  bool has_node_tombstone;
  std::vector<VolumeId> deleted_ids;
  std::vector<const Volume*> deleted_layers;

  [[nodiscard]] bool has_deletion() const {
    return !deleted_ids.empty() || !deleted_layers.empty();
  }
};

// A recovered root keeps a deleted layer for its clones, but must not give it its name back.
bool has_missed_layer_deletion(const Volume& volume, const Node& node) {
  return volume.parameters.is_deleted != 0 &&
         std::ranges::any_of(volume.replicas, [&](const PlacedReplica& replica) {
           return replica.node == &node &&
                  (!replica.observation || replica.observation->parameters.is_deleted == 0);
         });
}

MissedChanges list_missed_changes(ClusterState& state, const Node& node) {
  MissedChanges changes{&node, (node.record.is_removed() || is_superseded(node.record)) &&
                                   !node.record.is_replaced()};
  if (node.is_reporting()) {
    return changes;
  }
  for (const VolumeId volume_id : node.volume_ids) {
    const Volume& volume = *state.find_volume(volume_id);
    if (volume.phase == control::PHASE_DELETED) {
      changes.deleted_ids.push_back(volume_id);
    } else if (has_missed_layer_deletion(volume, node)) {
      changes.deleted_layers.push_back(&volume);
    }
  }
  return changes;
}

// Leaves out what exceeds kMaxTombstoneBytes. Removals accumulate, so they get only half of that if
// there is a deletion.
control::Tombstones encode_tombstones(const std::vector<const MissedChanges*>& assigned_changes) {
  constexpr std::size_t kFieldHeaderBytes = 3;
  std::size_t total_bytes = kFieldHeaderBytes;
  const auto reserve_bytes = [&](std::size_t byte_count,
                                 std::size_t max_bytes = ControlTuning::kMaxTombstoneBytes) {
    const bool fits = total_bytes + byte_count <= max_bytes;
    total_bytes += fits ? byte_count : 0;
    return fits;
  };
  const bool has_deletion = std::ranges::any_of(assigned_changes, &MissedChanges::has_deletion);
  const std::size_t max_node_bytes = ControlTuning::kMaxTombstoneBytes / (has_deletion ? 2 : 1);
  control::Tombstones tombstones;
  std::vector<VolumeId> volume_ids;
  for (const MissedChanges* changes : assigned_changes) {
    std::ranges::copy(changes->deleted_ids, std::back_inserter(volume_ids));
    control::Tombstones::RemovedNode node;
    node.set_incarnation(changes->node->record.incarnation());
    node.set_address(changes->node->record.address());
    node.set_name(changes->node->get_name());
    node.set_is_superseded(!changes->node->record.is_removed());
    if (changes->has_node_tombstone &&
        reserve_bytes(kFieldHeaderBytes + node.ByteSizeLong(), max_node_bytes)) {
      *tombstones.add_nodes() = std::move(node);
    }
  }
  std::ranges::sort(volume_ids);
  for (VolumeId previous_id{}; const VolumeId volume_id : volume_ids) {
    const std::uint64_t delta =
        get_value(volume_id) - get_value(std::exchange(previous_id, volume_id));
    if (delta != 0 && reserve_bytes(google::protobuf::io::CodedOutputStream::VarintSize64(delta))) {
      tombstones.add_volume_id_deltas(delta);
    }
  }
  std::set<const Volume*> encoded_layers;
  for (const MissedChanges* changes : assigned_changes) {
    for (const Volume* volume : changes->deleted_layers) {
      control::Tombstones::DeletedLayer layer;
      layer.set_volume_id(get_value(volume->volume_id));
      layer.set_parameters(encode_record(volume->parameters));
      layer.set_tenant_id(volume->label.tenant_id());
      if (encoded_layers.insert(volume).second &&
          reserve_bytes(kFieldHeaderBytes + layer.ByteSizeLong())) {
        *tombstones.add_layers() = std::move(layer);
      }
    }
  }
  return tombstones;
}

}  // namespace

TombstoneSender::TombstoneSender(ControllerContext& context, const Membership& membership)
    : context_(context), membership_(membership) {
  schedule_send();
}

void TombstoneSender::schedule_send() {
  context_.timers.schedule(ControlTuning::kTombstoneInterval, [this] {
    if (!membership_.is_warming_up()) {
      send_tombstones();
    }
    schedule_send();
  });
}

// A node's tombstones go to its successors in the order of the incarnations, which are random.
void TombstoneSender::send_tombstones() {
  std::vector<Node*> receivers;
  std::vector<std::pair<std::size_t, MissedChanges>> changes_by_first_index;
  for (auto& [incarnation, node] : context_.state.get_nodes()) {
    if (node.is_connected() && !node.has_root_replica) {
      receivers.push_back(&node);
    }
    if (MissedChanges changes = list_missed_changes(context_.state, node);
        changes.has_node_tombstone || changes.has_deletion()) {
      changes_by_first_index.emplace_back(receivers.size(), std::move(changes));
    }
  }
  const std::size_t copy_count = std::min(receivers.size(), ControlTuning::kTombstoneCopyCount);
  std::map<std::size_t, std::vector<const MissedChanges*>> changes_by_receiver;
  for (const auto& [first_index, changes] : changes_by_first_index) {
    for (std::size_t offset = 0; offset < copy_count; ++offset) {
      changes_by_receiver[(first_index + offset) % receivers.size()].push_back(&changes);
    }
  }
  // Unlike other tombstones, that of a layer becomes wrong once the layer is freed.
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    if (receivers[index]->has_layer_tombstones) {
      changes_by_receiver.try_emplace(index);
    }
  }
  for (const auto& [receiver_index, assigned_changes] : changes_by_receiver) {
    Node& node = *receivers[receiver_index];
    control::NodeCommand command;
    *command.mutable_store_tombstones() = encode_tombstones(assigned_changes);
    node.has_layer_tombstones = !command.store_tombstones().layers().empty();
    if (std::string bytes = command.SerializeAsString(); bytes != node.sent_tombstones) {
      node.sent_tombstones = std::move(bytes);
      context_.send_command(node, std::move(command));
    }
  }
}

}  // namespace ramvol
