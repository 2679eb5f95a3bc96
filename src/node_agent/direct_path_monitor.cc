#include "node_agent/direct_path_monitor.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace ramvol {
namespace {

// A direct path that breaks again within this time counts as lossy.
constexpr Duration kMinStableTime = 60s;

}  // namespace

DirectPathMonitor::DirectPathMonitor(Runtime& runtime, std::function<void()> handle_repair)
    : runtime_(runtime),
      handle_repair_(std::move(handle_repair)),
      timers_(runtime),
      prober_(runtime,
              [this](Incarnation /*node*/, const Path& /*path*/) { is_answered_ = true; }) {}

void DirectPathMonitor::start_probes(Incarnation leader, const Address& address,
                                     Duration interval) {
  stop_probes();
  const bool is_lossy =
      runtime_.get_time() - kMinStableTime < std::exchange(repair_time_, Time::min());
  required_answer_count_ = is_lossy ? std::min(2 * required_answer_count_, kMaxRequiredAnswerCount)
                                    : kMinRequiredAnswerCount;
  send_probe(leader, address, interval);
}

void DirectPathMonitor::stop_probes() {
  timers_.cancel(probe_timer_);
  prober_.expire_probes(kNever);
  is_answered_ = false;
  answer_count_ = 0;
}

void DirectPathMonitor::send_probe(Incarnation leader, const Address& address, Duration interval) {
  prober_.start_probe(leader, {address}, runtime_.get_time() + interval, /*is_padded=*/true);
  probe_timer_ = timers_.schedule(interval, [=, this] {
    prober_.expire_probes(kNever);
    answer_count_ = std::exchange(is_answered_, false) ? answer_count_ + 1 : 0;
    if (answer_count_ < required_answer_count_) {
      return send_probe(leader, address, interval);
    }
    mark_rare_branch("root.session_leaves_proxy");
    repair_time_ = runtime_.get_time();
    handle_repair_();
  });
}

}  // namespace ramvol
