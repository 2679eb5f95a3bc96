#include "sim/cluster/simulated_node.h"

#include <exception>
#include <utility>

#include "base/check.h"
#include "base/coverage.h"
#include "segment/layout.h"

namespace ramvol::sim {

SimulatedNode::SimulatedNode(Network& network, std::string name, NodeOptions options)
    : Host(network, std::move(name)), options_(std::move(options)) {
  replace_anchor();
}

SimulatedNode::~SimulatedNode() { stop_daemon(); }

void SimulatedNode::crash_daemon() {
  if (!process_) {
    return;
  }
  ++crash_count_;
  stop_daemon();
  get_scheduler().schedule_after(options_.restart_delay, [this, stop_count = stop_count_] {
    if (stop_count == stop_count_) {
      start_daemon();
    }
  });
}

void SimulatedNode::crash_daemon_at_store(std::uint64_t store_count,
                                          std::function<void()> after_crash) {
  stores_until_crash_ = store_count;
  after_crash_ = store_count == 0 ? nullptr : std::move(after_crash);
}

void SimulatedNode::stop_daemon() {
  ++stop_count_;
  if (process_) {
    get_scheduler().trace_event(get_name(), "daemon ends");
    process_->terminate_process();
    daemon_.reset();
    data_plane_.reset();
    process_.reset();
  }
}

void SimulatedNode::start_daemon() {
  if (process_ || !has_anchor()) {
    return;
  }
  const auto after_step = [this] {
    if (options_.after_step && get_data_plane() != nullptr) {
      options_.after_step(*this);
    }
  };
  const auto after_kill = [this] {
    crash_daemon();
    if (stores_until_crash_ == 0 && after_crash_) {
      std::exchange(after_crash_, {})();
    }
  };
  process_ = std::make_unique<Process>(
      *this,
      ProcessOptions{.secret = anchor_secret_, .after_step = after_step, .after_kill = after_kill});
  process_->post_task([this] { open_daemon(); });
}

void SimulatedNode::raise_feature_level() {
  options_.feature_level = kMaxFeatureLevel;
  if (data_plane_) {
    data_plane_->set_cluster_feature_level(options_.feature_level);
  }
}

void SimulatedNode::flip_stored_bit(Random& random) {
  if (get_data_plane() == nullptr) {
    return;
  }
  // The page descriptors follow the fixed regions.
  const auto& regions = *reinterpret_cast<const FixedRegions*>(get_segment().data());
  const auto* descriptors = reinterpret_cast<const PageDescriptor*>(&regions + 1);
  std::vector<std::size_t> page_indexes;
  for (std::size_t index = 0; index < regions.header.allocator.first_unused_page; ++index) {
    if (descriptors[index] != 0) {
      page_indexes.push_back(index);
    }
  }
  if (page_indexes.empty()) {
    return;
  }
  // Metadata is densest at the start of a page.
  const std::size_t offset =
      random.draw_element(page_indexes) * kPageSize +
      random.draw_index(random.draw_choice<std::size_t>({8, 512, kPageSize}));
  get_scheduler().trace_event(get_name(), "flip a bit in page={} at offset={}", offset / kPageSize,
                              offset % kPageSize);
  get_segment()[offset] ^= std::byte{1} << random.draw_index(8);
  has_flipped_bit_ = true;
  mark_rare_branch("sim.flip_stored_bit");
}

void SimulatedNode::kill_anchor(AnchorLoss loss) {
  get_scheduler().trace_event(get_name(), "anchor ends: is_power_loss={}",
                              loss == AnchorLoss::kPowerLoss);
  if (loss == AnchorLoss::kPowerLoss) {
    power_off();
  }
  stop_daemon();
  stop_listening();
  resume_host();
  segment_.reset();
  has_flipped_bit_ = false;
}

void SimulatedNode::replace_anchor() {
  if (has_anchor()) {
    kill_anchor();
  }
  power_on();
  anchor_secret_ = next_anchor_secret_;
  info_ = {.name = get_name(),
           .failure_domain = options_.failure_domain,
           .address = get_address(),
           .incarnation = {get_random().generate(), get_random().generate()},
           .daemon_path = "/usr/bin/ramvold"};
  get_scheduler().trace_event(get_name(), "anchor starts: address={} incarnation={}", get_address(),
                              info_.incarnation);
  segment_.emplace(options_.segment_bytes);
  start_listening();
  start_daemon();
}

// The new daemon opens the segment only in its first step.
void SimulatedNode::restore_anchor(Incarnation incarnation, Bytes content) {
  replace_anchor();
  info_.incarnation = incarnation;
  std::ranges::copy(content, get_segment().begin());
}

std::optional<ReplicaStatus> SimulatedNode::get_status(VolumeId volume_id) const {
  return get_data_plane() == nullptr ? std::nullopt : get_data_plane()->get_status(volume_id);
}

bool SimulatedNode::call_data_plane(const std::function<void(DataPlane&)>& action) {
  return get_data_plane() != nullptr && process_->execute_task([&] { action(*get_data_plane()); });
}

void SimulatedNode::open_daemon() {
  get_scheduler().trace_event(get_name(), "daemon starts");
  const SegmentHooks hooks{.before_store = [this] { count_store(); },
                           .restart_daemon = [] { throw ProcessKilled{}; }};
  const auto get_opened = [this](auto result) {
    if (!result) {
      get_scheduler().report_violation("{} cannot open its segment: {}", get_name(),
                                       format_error(result.error()));
    }
    return std::move(*result);
  };
  ++info_.generation;
  if (!options_.control_tuning) {
    data_plane_ = get_opened(
        DataPlane::open(*process_, get_segment(), {info_.incarnation, options_.tuning, hooks}));
    data_plane_->set_cluster_feature_level(options_.feature_level);
    return process_->set_accept_handler(*data_plane_);
  }
  info_.seed_addresses = options_.get_seed_addresses();
  daemon_ = get_opened(
      Daemon::open(*process_, get_segment(),
                   {.node = info_,
                    .tuning = options_.tuning,
                    .control_tuning = *options_.control_tuning,
                    .hooks = hooks,
                    .node_cache = options_.node_cache,
                    .request_upgrade = std::bind_front(&SimulatedNode::request_upgrade, this)}));
}

void SimulatedNode::request_upgrade(std::uint64_t upgrade_id, const std::string& daemon_path) {
  get_scheduler().schedule_after(1ms, [=, this, incarnation = info_.incarnation] {
    if (incarnation != info_.incarnation || upgrade_id == info_.last_upgrade.upgrade_id) {
      return;
    }
    get_scheduler().trace_event(get_name(), "upgrade to daemon_path={}", daemon_path);
    info_.last_upgrade = {.upgrade_id = upgrade_id};
    if (daemon_path == kBrokenDaemonPath) {
      info_.last_upgrade.failure = "the daemon exited with status=1";
    } else {
      info_.daemon_path = daemon_path;
    }
    crash_daemon();
  });
}

void SimulatedNode::count_store() {
  RAMVOL_CHECK(std::uncaught_exceptions() == 0, "a destructor stores to the segment after SIGKILL");
  if (stores_until_crash_ == 0) {
    return;
  }
  if (--stores_until_crash_ == 0) {
    mark_rare_branch(get_data_plane() == nullptr ? "sim.crash_in_recovery" : "sim.crash_at_store");
    get_scheduler().trace_event(get_name(), "crash at a store");
    throw ProcessKilled{};
  }
}

}  // namespace ramvol::sim
