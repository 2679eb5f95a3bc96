#include "root_client/view_refresher.h"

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

// The node on this machine has the current view while it is a gateway. Otherwise the nodes take
// turns, because a removed one may keep answering with its last view.
void ViewRefresher::send_probe() {
  LeaderFinder& finder = channel_.get_finder();
  const std::vector<Address>& addresses = finder.get_addresses();
  if (addresses.empty() || finder.is_searching()) {
    schedule_probe(kMaxRefreshBackoff);
    return;
  }
  address_cursor_ %= addresses.size();
  const bool is_local = finder.get_local_node() && !std::exchange(has_local_probe_failed_, false);
  control::Request request = is_local ? finder.make_local_probe() : control::Request();
  request.mutable_probe();
  const Path path{is_local ? *finder.get_local_node() : addresses[address_cursor_]};
  channel_.get_rpc_channel().send_request(
      path, std::move(request), ControlTuning::kProbeTimeout,
      [this, &finder, path, is_local](const RpcResult& result) {
        if (is_local && !(result && result->has_probe() && result->has_leader_clock() &&
                          result->probe().gateway_state() == control::GATEWAY_AVAILABLE)) {
          has_local_probe_failed_ = true;
          schedule_probe(0s);
          return;
        }
        if (result && result->has_probe()) {
          finder.add_view(result->probe().view());
        }
        ++address_cursor_;
        if (!result || result->probe().view().cluster_id().empty()) {
          schedule_probe(backoff_.take_delay());
          return;
        }
        backoff_.reset_delay();
        channel_.get_rpc_channel().keep_connection(path,
                                                   [this] { schedule_probe(kReconnectionDelay); });
        schedule_probe(kRefreshIntervalPerNode *
                       std::max(finder.get_view().node_count(), kMinRefreshNodeCount));
      });
}

}  // namespace ramvol
