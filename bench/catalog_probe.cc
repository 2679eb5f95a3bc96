// Measures the CPU time that the root's catalog spends on one job, by the number of tenants and
// keys. It runs the production functions on a fleet of 800 nodes, without a network or replicas.
// Each tenant is at its quota, so each job also evicts a key.
#include <spdlog/spdlog.h>

#include <ctime>
#include <random>

#include "base/check.h"
#include "base/feature_level.h"
#include "control/encoding.h"
#include "control/limits.h"
#include "controller/access/request_access.h"
#include "controller/catalog/cache_publisher.h"
#include "controller/catalog/clone_source.h"
#include "controller/catalog/tenant_catalog.h"
#include "controller/catalog/tenant_quota.h"
#include "controller/tenant_summaries.h"
#include "unit/controller/fake_replica_host.h"

namespace ramvol {
namespace {

class Catalog {
 public:
  Catalog(std::size_t tenant_count, std::size_t keys_per_tenant) {
    state_.raise_feature_level(kMaxFeatureLevel);
    for (std::uint16_t number = 1; number <= 800; ++number) {
      Node& node = state_.find_or_add_node({number, number}, {.port = number});
      state_.update_node(node, [&] {
        node.liveness = Liveness::kConnected;
        node.record.set_failure_domain(fmt::format("rack{}", number % 20));
        node.record.set_segment_bytes(256 * kGiB);
        node.record.set_capacity_bytes(256 * kGiB);
        node.record.set_max_replica_count(16384);
      });
    }
    for (std::size_t index = 0; index < tenant_count; ++index) {
      control::TenantChange change;
      change.set_name(fmt::format("tenant{}", index));
      change.set_quota_bytes(keys_per_tenant * kMiB);
      tenant_ids_.push_back(create_tenant(state_, change).value()->get_id());
      for (std::size_t count = 0; count < keys_per_tenant; ++count) {
        run_job(tenant_ids_.back());
      }
    }
  }

  void run_random_job() { run_job(tenant_ids_[generator_() % tenant_ids_.size()]); }
  control::TenantStatus get_status() { return summarize_tenants(state_); }

 private:
  void run_job(TenantId tenant_id) {
    const Claims claims{
        .role = Role::kTenant, .tenant_id = tenant_id, .write_patterns = {"deps/*"}};
    const std::string key = fmt::format("deps/{:016x}", generator_());
    control::Request request;
    control::CreateVolumeRequest& clone = *request.mutable_clone_volume();
    clone.mutable_label()->set_name(fmt::format("cache.{:016x}", generator_()));
    clone.set_parameters(encode_record(VolumeParameters{kMiB, 15s}));
    clone.mutable_source()->add_cache_keys(key);
    bind_request_to_caller(state_, claims, request);
    RAMVOL_CHECK(authorize_request(state_, claims, request).has_value());
    Volume volume{.volume_id = VolumeId{state_.allocate_sequence()},
                  .label = clone.label(),
                  .parameters = {kMiB},
                  .lineage = *resolve_clone_source(state_, clone, {}).value(),
                  .is_sealed = true};
    EvictionPlan plan(state_);
    plan_quota(state_, {get_qualified_name(volume.label), kMiB, true}, plan).value();
    plan.evict_keys();
    const PlacementRequest placement{.reservation_bytes = kMiB,
                                     .node_count = kReplicaCount,
                                     .domain_count = kReplicaCount,
                                     .random_seed = generator_()};
    for (Node* node : choose_nodes(state_.get_topology(), placement).nodes) {
      volume.replicas.push_back({.node = node, .replica_id = ReplicaId{volume.next_replica_id++}});
    }
    control::PublishCacheRequest publication;
    publication.set_key(key);
    publication.set_volume_id(get_value(state_.add_volume(std::move(volume)).volume_id));
    publication.set_ttl_ns(Duration(kDefaultCacheTtl).count());
    RAMVOL_CHECK(publish_version(state_, tenant_id, claims, publication).has_value());
    finish_step();
  }

  // Stands in for the reconciler and the root's log.
  void finish_step() {
    for (const WorkClass work_class : {WorkClass::kBulk, WorkClass::kForeground}) {
      while (Volume* volume = state_.take_dirty_volume(work_class)) {
        if (volume->phase == control::PHASE_DELETED) {
          state_.update_volume(*volume, [&] { volume->replicas.clear(); });
          state_.erase_volume(*volume);
        }
      }
    }
    store_.flush();
    while (host_.commit_next_batch()) {
    }
  }

  FakeReplicaHost host_;
  RecordStore store_{host_, VolumeId{}, 1, [] {}};
  ClusterState state_{store_, 1, 33};
  std::vector<TenantId> tenant_ids_;
  std::mt19937_64 generator_{1};
};

double measure_cpu_microseconds(int repetition_count, const std::function<void()>& function) {
  const std::clock_t start_time = std::clock();
  for (int count = 0; count < repetition_count; ++count) {
    function();
  }
  return 1e6 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC / repetition_count;
}

void run_probe() {
  spdlog::set_level(spdlog::level::warn);
  std::array<Catalog, 3> catalogs = {Catalog(1, 10), Catalog(10'000, 10), Catalog(1, 100'000)};
  for (int round = 0; round < 3; ++round) {
    for (Catalog& catalog : catalogs) {
      const double job_us = measure_cpu_microseconds(10'000, [&] { catalog.run_random_job(); });
      const double status_us = measure_cpu_microseconds(1000, [&] { catalog.get_status(); });
      const control::TenantStatus status = catalog.get_status();
      fmt::print("tenant_count={} key_count={} eviction_count={} job_us={:.1f} status_us={:.1f}\n",
                 status.tenant_count(), status.total().key_count(), status.total().eviction_count(),
                 job_us, status_us);
    }
  }
}

}  // namespace
}  // namespace ramvol

int main() { ramvol::run_probe(); }
