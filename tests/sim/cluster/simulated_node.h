// One node: an anchor, which here is only a segment and a listener, and the production daemon.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/feature_level.h"
#include "base/segment_limits.h"
#include "daemon/daemon.h"
#include "sim/cluster/segment_memory.h"
#include "sim/runtime/process.h"

namespace ramvol::sim {

class SimulatedNode;

struct NodeOptions {
  std::size_t segment_bytes = kMinSegmentBytes;
  Tuning tuning;
  NodeCacheOptions node_cache;
  // If set, the node runs the whole Daemon; otherwise only its DataPlane.
  std::optional<ControlTuning> control_tuning;
  std::uint32_t feature_level = kMaxFeatureLevel;  // Of the cluster, if no Daemon learns it.
  std::string failure_domain;
  std::function<std::vector<Address>()> get_seed_addresses;  // Called at each daemon start.
  Duration restart_delay = 5ms;  // From a daemon's crash to the start of its successor.
  std::function<void(SimulatedNode&)> after_step;  // Runs only while the daemon is open.
};

// An upgrade to this path fails, and the anchor rolls back.
inline constexpr std::string_view kBrokenDaemonPath = "/broken/ramvold";

enum class AnchorLoss : std::uint8_t {
  kKill,       // Connections are closed, and new ones are refused.
  kPowerLoss,  // The host goes silent.
};

// Host::pause_host() pauses the daemon.
class SimulatedNode : public Host {
 public:
  SimulatedNode(Network& network, std::string name, NodeOptions options);
  ~SimulatedNode() override;

  // SIGKILL. The anchor starts the next daemon after restart_delay.
  void crash_daemon();
  // Crashes the daemon instead of its store number `store_count` from now, counted from 1. The
  // count continues across restarts, so it can hit a recovery. 0 cancels it. `after_crash` may call
  // any method of this node.
  void crash_daemon_at_store(std::uint64_t store_count, std::function<void()> after_crash = {});
  // SIGKILL, and no daemon runs until start_daemon(), as in a crash loop.
  void stop_daemon();
  // Does nothing if a daemon runs or the anchor is dead.
  void start_daemon();

  // Raises NodeOptions::feature_level to kMaxFeatureLevel, for this daemon and all later ones.
  void raise_feature_level();

  // Flips one bit of an allocated page: data, log, index or a replica's header.
  void flip_stored_bit(Random& random);
  [[nodiscard]] bool has_flipped_bit() const { return has_flipped_bit_; }

  // Loses the segment.
  void kill_anchor(AnchorLoss loss = AnchorLoss::kKill);
  // Starts a new incarnation at the same address, after killing the anchor if it lives.
  void replace_anchor();
  void set_next_anchor_secret(const Key& secret) { next_anchor_secret_ = secret; }
  // The same, but the anchor has `incarnation` and its segment starts with `content`.
  void restore_anchor(Incarnation incarnation, Bytes content);

  [[nodiscard]] bool has_anchor() const { return segment_.has_value(); }
  [[nodiscard]] const Incarnation& get_incarnation() const { return info_.incarnation; }
  [[nodiscard]] const NodeInfo& get_info() const { return info_; }
  [[nodiscard]] std::uint64_t get_crash_count() const { return crash_count_; }
  [[nodiscard]] MutableBytes get_segment() const { return segment_->get_bytes(); }

  // Null until a daemon has recovered the segment. Use it only for calls that change nothing.
  [[nodiscard]] DataPlane* get_data_plane() const {
    return daemon_ ? &daemon_->get_data_plane() : data_plane_.get();
  }
  // Empty if no daemon runs or the node has no replica of the volume.
  [[nodiscard]] std::optional<ReplicaStatus> get_status(VolumeId volume_id) const;

  // Calls `action` inside the daemon, at once. Returns false if none runs or `action` crashed it.
  bool call_data_plane(const std::function<void(DataPlane&)>& action);

 private:
  void open_daemon();
  void count_store();
  void request_upgrade(std::uint64_t upgrade_id, const std::string& daemon_path);

  NodeOptions options_;
  Key anchor_secret_{};
  Key next_anchor_secret_{};
  NodeInfo info_;
  std::optional<SegmentMemory> segment_;
  std::unique_ptr<Process> process_;
  std::unique_ptr<Daemon> daemon_;
  std::unique_ptr<DataPlane> data_plane_;  // Only without a Daemon.
  bool has_flipped_bit_ = false;
  std::uint64_t stop_count_ = 0;
  std::uint64_t crash_count_ = 0;
  std::uint64_t stores_until_crash_ = 0;
  std::function<void()> after_crash_;
};

}  // namespace ramvol::sim
