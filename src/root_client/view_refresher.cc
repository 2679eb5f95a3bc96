#include "root_client/view_refresher.h"

#include <algorithm>
#include <utility>

#include "control/control_tuning.h"
#include "control/limits.h"

namespace ramvol {
namespace {

constexpr Duration kRefreshIntervalPerNode = 1s;
constexpr std::uint32_t kMinRefreshNodeCount = 3;
constexpr Duration kMinRefreshBackoff = 20ms;
constexpr Duration kMaxRefreshBackoff = 5s;
// A daemon that has just restarted serves its replicas' handshakes first.
constexpr Duration kReconnectionDelay = 250ms;

}  // namespace

ViewRefresher::ViewRefresher(Runtime& runtime, LeaderChannel& channel)
    : channel_(channel),
      timers_(runtime),
      address_cursor_(runtime.generate_random() % kMaxNodeCount),
      backoff_(kMinRefreshBackoff, kMaxRefreshBackoff) {
  schedule_probe(kRefreshIntervalPerNode * kMinRefreshNodeCount);
}

void ViewRefresher::schedule_probe(Duration delay) {
  timers_.reschedule(probe_timer_, delay, [this] { send_probe(); });
}

// The nodes take turns, because a removed one may keep answering with its last view. The root's
// members have the least time for idle clients, so they get a turn only after the others have
// failed.
Address ViewRefresher::select_other_node() {
  const LeaderFinder& finder = channel_.get_finder();
  std::vector<Address> addresses = finder.get_addresses();
  const auto is_member = std::bind_front(&LeaderFinder::is_root_member, &finder);
  if (failure_count_ + std::ranges::count_if(addresses, is_member) < addresses.size()) {
    std::erase_if(addresses, is_member);
  }
  return addresses[address_cursor_++ % addresses.size()];
}

void ViewRefresher::send_probe() {
  const LeaderFinder& finder = channel_.get_finder();
  if (finder.get_addresses().empty() || finder.is_searching()) {
    schedule_probe(kMaxRefreshBackoff);
    return;
  }
  const bool is_local = finder.get_local_node() && !std::exchange(has_local_probe_failed_, false);
  control::Request request = is_local ? finder.make_local_probe() : control::Request();
  request.mutable_probe();
  const Path path{is_local ? *finder.get_local_node() : select_other_node()};
  channel_.get_rpc_channel().send_request(
      path, std::move(request), ControlTuning::kProbeTimeout,
      std::bind_front(&ViewRefresher::handle_probe_result, this, path, is_local));
}

// The node on this machine has the current view while it is a gateway that reaches the root.
void ViewRefresher::handle_probe_result(const Path& path, bool is_local, const RpcResult& result) {
  LeaderFinder& finder = channel_.get_finder();
  const control::ProbeResponse& probe =
      result ? result->probe() : control::ProbeResponse::default_instance();
  if (is_local && probe.gateway_state() != control::GATEWAY_AVAILABLE) {
    has_local_probe_failed_ = true;
    schedule_probe(0s);
    return;
  }
  finder.add_view(probe.view());
  failure_count_ = probe.gateway_state() == control::GATEWAY_UNSUPPORTED ? failure_count_ + 1 : 0;
  if (probe.view().cluster_id().empty()) {
    schedule_probe(backoff_.take_delay());
    return;
  }
  backoff_.reset_delay();
  channel_.get_rpc_channel().keep_connection(path, [this] { schedule_probe(kReconnectionDelay); });
  // A gateway without the leader's clock has yet to find out whether it reaches the root.
  const bool is_undecided = is_local && !result->has_leader_clock();
  schedule_probe(is_undecided ? kMaxRefreshBackoff
                              : kRefreshIntervalPerNode *
                                    std::max(finder.get_view().node_count(), kMinRefreshNodeCount));
}

}  // namespace ramvol
