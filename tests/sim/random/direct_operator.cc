#include "base/coverage.h"
#include "sim/random/operator.h"

namespace ramvol::sim {
namespace {

constexpr Duration kReconcileInterval = 300ms;
constexpr Duration kDirectRepairTimeout = 30s;

class DirectOperator : public Operator {
 public:
  DirectOperator(SimulatedCluster& cluster, Random random) : cluster_(cluster), random_(random) {
    for (const auto& [volume_id, volume] : cluster.get_volumes()) {
      const std::span<const Member> members = volume.route.configuration.get_members();
      intents_[volume_id].target.assign(members.begin(), members.end());
    }
    reconcile_volumes();
  }

  void start_action() override {
    auto& [volume_id, intent] = random_.draw_element(intents_);
    // Like the root, it replaces a lost member before it moves any other.
    if (random_.draw_boolean(0.5) && cluster_.count_lost_members(volume_id) == 0) {
      return replace_member(volume_id, intent, random_.draw_element(intent.target));
    }
    const ReplicaId successor =
        random_.draw_choice({kNoReplica, random_.draw_element(intent.target).replica_id});
    if (SimulatedNode* leader = cluster_.find_leader(volume_id)) {
      cluster_.get_scheduler().trace_event("operator", "transfer volume_id={} to replica_id={}",
                                           volume_id, successor);
      leader->call_data_plane([&, volume_id = volume_id](DataPlane& data_plane) {
        data_plane.transfer_leadership(volume_id, successor);
      });
    }
  }

  void check_final_state() override {
    for (const auto& [volume_id, intent] : intents_) {
      const auto is_final = [&, volume_id = volume_id] {
        return cluster_.count_lost_members(volume_id) > 1 ||
               is_fully_replicated(cluster_, volume_id);
      };
      if (!cluster_.poll_until(is_final, kDirectRepairTimeout)) {
        cluster_.get_scheduler().report_violation("volume_id={} is not fully replicated after {} s",
                                                  volume_id, to_seconds(kDirectRepairTimeout));
      }
    }
  }

 private:
  struct Intent {
    std::uint64_t intent_id = 0;
    std::vector<Member> target;
  };

  void reconcile_volumes() {
    for (auto& [volume_id, intent] : intents_) {
      for (Member& member : intent.target) {
        if (cluster_.is_member_lost(volume_id, member)) {
          replace_member(volume_id, intent, member);
        }
      }
      for (SimulatedNode& node : cluster_.get_nodes()) {
        if (const auto status = node.get_status(volume_id); status && !node.is_paused()) {
          reconcile_replica(node, *status, intent);
        }
      }
    }
    cluster_.get_scheduler().schedule_after(kReconcileInterval, [this] { reconcile_volumes(); });
  }

  void reconcile_replica(SimulatedNode& node, const ReplicaStatus& status, const Intent& intent) {
    const Configuration& configuration = cluster_.get_configuration(status.volume_id);
    if (status.is_corrupt) {  // Without a spare node, its replacement needs this one.
      node.call_data_plane([&](DataPlane& data_plane) {
        data_plane.delete_replica(status.volume_id, status.replica_id);
      });
    } else if (configuration.intent_id < intent.intent_id) {
      node.call_data_plane([&](DataPlane& data_plane) {
        data_plane.reconfigure(status.volume_id, intent.intent_id, intent.target);
      });
    } else if (configuration.find_member(status.replica_id) == nullptr &&
               std::ranges::count(intent.target, status.replica_id, &Member::replica_id) == 0) {
      cluster_.get_scheduler().trace_event(node.get_name(), "delete volume_id={} replica_id={}",
                                           status.volume_id, status.replica_id);
      node.call_data_plane([&](DataPlane& data_plane) {
        data_plane.delete_replica(status.volume_id, status.replica_id);
      });
    }
  }

  // Does nothing if the drawn node cannot take a replica now.
  void replace_member(VolumeId volume_id, Intent& intent, Member& member) {
    SimulatedNode& node = random_.draw_element(cluster_.get_nodes());
    if (node.is_paused()) {
      return;
    }
    if (const auto status = node.get_status(volume_id)) {
      return keep_voter(*status, intent, member);
    }
    if (const Result<Member> successor = cluster_.create_joining_replica(volume_id, node)) {
      mark_rare_branch("sim.replace_member");
      cluster_.get_scheduler().trace_event(
          "operator", "replace volume_id={} replica_id={} by replica_id={} on {}", volume_id,
          member.replica_id, successor->replica_id, node.get_name());
      member = *successor;
      ++intent.intent_id;
    }
  }

  // Cancels the move of a voter, in favor of replacing `member` by it.
  void keep_voter(const ReplicaStatus& status, Intent& intent, Member& member) {
    const Member* voter =
        cluster_.get_configuration(status.volume_id).find_member(status.replica_id);
    if (voter != nullptr && !status.is_corrupt &&
        std::ranges::count(intent.target, status.replica_id, &Member::replica_id) == 0) {
      member = *voter;
      ++intent.intent_id;
    }
  }

  SimulatedCluster& cluster_;
  Random random_;
  std::map<VolumeId, Intent> intents_;
};

}  // namespace

std::unique_ptr<Operator> create_direct_operator(SimulatedCluster& cluster, Random random) {
  return std::make_unique<DirectOperator>(cluster, random);
}

}  // namespace ramvol::sim
