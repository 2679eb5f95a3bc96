// The pages of a root volume, with commits that the test controls.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "volume/replica_host.h"

namespace ramvol {

class FakeReplicaHost : public ReplicaHost {
 public:
  // Applies and acknowledges the oldest proposal. Returns false if there is none.
  bool commit_next_batch() {
    if (proposals.empty()) {
      return false;
    }
    const auto [batch, callback] = std::move(proposals.front());
    proposals.pop_front();
    for (const auto& [extent, data] : batch.get_operations()) {
      if (data == nullptr) {
        pages.erase(extent.offset);
      } else {
        std::string& page = pages[extent.offset / kPageSize * kPageSize];
        page.resize(kPageSize);
        page.replace(extent.offset % kPageSize, extent.length,
                     to_string_view({data, extent.length}));
      }
    }
    callback({});
    return true;
  }

  std::string take_access_log() override { return access_log; }
  bool append_access_log(std::string_view bytes) override {
    return replace_access_log(access_log + std::string(bytes));
  }
  bool replace_access_log(std::string_view bytes) override {
    access_log = has_free_pages ? std::string(bytes) : access_log;
    return has_free_pages;
  }

  void propose_write(VolumeId, LeadershipId, WriteBatch batch, Callback<void> callback) override {
    proposals.emplace_back(std::move(batch), std::move(callback));
  }
  void confirm_leadership(VolumeId, LeadershipId, Callback<void> callback) override {
    confirmations.push_back(std::move(callback));
  }
  Result<void> scan_pages(VolumeId, const PageVisitor& visitor) override {
    for (const auto& [offset, page] : pages) {
      visitor(0, offset, to_bytes(page));
    }
    return {};
  }

  // The record store uses none of these.
  SegmentUsage get_segment_usage() const override { return {}; }
  const DataPlaneCounters& get_counters() const override { return counters; }
  NodeDelay get_node_delay() const override { return {}; }
  void set_root_load(RootLoad /*load*/) override {}
  void store_feature_level(std::uint32_t) override {}
  void set_cluster_feature_level(std::uint32_t) override {}
  std::string load_node_record() const override { return {}; }
  void store_node_record(std::string_view) override {}
  std::uint64_t get_command_watermark() const override { return 0; }
  void advance_command_watermark(std::uint64_t) override {}
  Result<void> create_replica(const ReplicaSpec&, std::uint64_t) override { return {}; }
  void delete_replica(VolumeId, ReplicaId) override {}
  void update_replica(VolumeId, const VolumeParameters&) override {}
  void update_label(VolumeId, std::string_view) override {}
  GroupTime get_group_time(VolumeId) const override { return {}; }
  std::vector<VolumeId> list_volumes() const override { return {}; }
  std::vector<VolumeId> list_active_volumes(Duration) const override { return {}; }
  std::optional<ReplicaStatus> get_status(VolumeId) const override { return {}; }
  std::optional<ReplicaUsage> get_usage(VolumeId) const override { return {}; }
  void reconfigure(VolumeId, std::uint64_t, std::span<const Member>) override {}
  void send_heartbeats(VolumeId /*volume_id*/) override {}
  void transfer_leadership(VolumeId, ReplicaId) override {}
  std::optional<LeadershipId> get_leadership(VolumeId) const override { return 1; }

  DataPlaneCounters counters;
  std::map<std::uint64_t, std::string> pages;  // By offset.
  std::deque<std::pair<WriteBatch, Callback<void>>> proposals;
  std::deque<Callback<void>> confirmations;
  std::string access_log;
  bool has_free_pages = true;
};

}  // namespace ramvol
