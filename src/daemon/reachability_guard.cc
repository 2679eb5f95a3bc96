#include "daemon/reachability_guard.h"

#include <spdlog/spdlog.h>

#include "wire/frame_type.h"

namespace ramvol {
namespace {

// A client probes its proxies every 2 s. A cut fails the link too, so two failures count only if
// one connection of the link has outlasted both.
constexpr Duration kMinConnectFailureInterval = 1s;
constexpr Duration kMaxConnectFailureInterval = 5s;
// A busy node's full backlog also drops connections, but that node accepts others.
constexpr Duration kMinAcceptSilence = 2s;

}  // namespace

ConnectionId ReachabilityGuard::find_working_link(Incarnation node) const {
  return context_.peers.is_ordered(node) && !context_.peers.find_proxy_address(node)
             ? context_.peers.find_connection(node)
             : kNoConnection;
}

Incarnation ReachabilityGuard::find_member_node(const Address& address) const {
  for (const VolumeId volume_id : replicas_.list_volumes()) {
    if (Replica* replica = replicas_.find_replica(volume_id)) {
      for (const Member& member :
           replica->get_raft().get_state().get_configuration().get_members()) {
        if (member.address == address && find_working_link(member.incarnation) != kNoConnection) {
          return member.incarnation;
        }
      }
    }
  }
  return {};
}

void ReachabilityGuard::record_failed_connection(const Address& address) {
  const Time now = context_.runtime.get_time();
  std::erase_if(failures_, [now](const auto& entry) {
    return now - entry.second.time > kMaxConnectFailureInterval;
  });
  const auto [entry, is_first] = failures_.try_emplace(address);
  Failure& failure = entry->second;
  if (!is_first && now - failure.time < kMinConnectFailureInterval) {
    return;
  }
  if (failure.link_id != kNoConnection && failure.link_id == find_working_link(failure.node)) {
    context_.runtime.send(failure.link_id, FrameType::kUnreachableNotice, {}, {});
  }
  const Incarnation node = find_member_node(address);
  failure = {now, node, find_working_link(node)};
}

void ReachabilityGuard::record_accepted_connection() {
  accept_time_ = context_.runtime.get_time();
  context_.delay_meter.set_unreachable(false);
}

void ReachabilityGuard::handle_notice(Incarnation proxy) {
  if (context_.runtime.get_time() - kMinAcceptSilence < accept_time_ ||
      find_working_link(proxy) == kNoConnection) {
    return;
  }
  context_.delay_meter.set_unreachable(true);
  std::size_t transfer_count = 0;
  for (const VolumeId volume_id : replicas_.list_volumes()) {
    Replica* replica = replicas_.find_replica(volume_id);
    if (replica == nullptr || replica->get_raft().get_leader() == nullptr) {
      continue;
    }
    const auto members = replica->get_raft().get_state().get_configuration().get_members();
    if (const auto member = std::ranges::find(members, proxy, &Member::incarnation);
        member != members.end()) {
      const ReplicaId successor_id = member->replica_id;
      RaftNode& raft = replicas_.activate_replica(volume_id)->get_raft();
      raft.end_dormancy();
      raft.get_leader()->transfer_leadership(successor_id);
      ++transfer_count;
    }
  }
  if (transfer_count > 0) {
    spdlog::error(
        "neither a client nor the node with incarnation={} can connect to this node, so that node "
        "takes over volume_count={}; check the firewall and the advertised address",
        proxy, transfer_count);
  }
}

}  // namespace ramvol
