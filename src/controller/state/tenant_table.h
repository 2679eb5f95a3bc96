// The tenants' records, and the sums over each tenant's volumes. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "controller/state/record_store.h"
#include "controller/state/volume.h"

namespace ramvol {

struct TenantUsage {
  std::uint64_t reserved_bytes = 0;  // See get_quota_bytes().
  // The parts of reserved_bytes that belong to the present and former versions of caches, and to
  // sealed volumes that are about to give back most of their reservation.
  std::uint64_t cache_bytes = 0;
  std::uint64_t shrinking_bytes = 0;
  std::uint64_t volume_count = 0;
};

struct Tenant {
  control::TenantRecord record;
  RecordLocation location;
  TenantUsage usage;
  // Deleted volumes from before a recovery of the root, to which nothing known refers. The
  // collection keeps them, so they are the first to be evicted.
  std::set<VolumeId> unreferenced_layer_ids;

  [[nodiscard]] TenantId get_id() const { return TenantId{record.tenant_id()}; }

  // Returns "tenant.<id>" if the record has no name. A recovered root can find the volumes of a
  // tenant that is deleted, or whose record is lost, and an operator must be able to select those.
  [[nodiscard]] std::string get_name() const;
};

// Returns what `volume` counts against its tenant's quota: its size, or once it has given back its
// unused reservation its pages, and at least kMinQuotaBytesPerVolume.
[[nodiscard]] std::uint64_t get_quota_bytes(const VolumeParameters& parameters);

// A sealed volume still reserves its whole size until every replica has reported the seal. Returns
// what it counts from then on.
[[nodiscard]] std::uint64_t get_final_quota_bytes(const Volume& sealed_volume);

class TenantTable {
 public:
  // Ordered by descending TenantUsage::reserved_bytes.
  using UsageIndex = std::set<std::pair<std::uint64_t, TenantId>, std::greater<>>;

  // The default tenant always exists.
  explicit TenantTable(RecordStore& store);

  void load_record(RecordLocation location, const control::TenantRecord& record);

  // Inserts or replaces the record of its tenant. No other tenant may have its name.
  void put_record(const control::TenantRecord& record);

  // Also returns a deleted tenant. Returns null for an id without a record or a volume.
  [[nodiscard]] const Tenant* find_record_holder(TenantId tenant_id) const;
  // Returns null if the tenant does not exist or is deleted.
  [[nodiscard]] const Tenant* find_tenant(TenantId tenant_id) const;
  // Returns whether the request with `request_key` has created a tenant that is now deleted.
  [[nodiscard]] bool has_deleted_tenant(std::uint64_t request_key) const;

  // Has the tenants that are not deleted, and the deleted ones that have volumes.
  [[nodiscard]] const std::map<std::string, const Tenant*>& get_tenants_by_name() const {
    return tenants_by_name_;
  }
  [[nodiscard]] const Tenant* find_tenant_by_name(const std::string& name) const;

  // These have the tenants with volumes, and those of them with versions of caches.
  [[nodiscard]] const UsageIndex& get_volume_holders() const { return volume_holders_; }
  [[nodiscard]] const UsageIndex& get_cache_holders() const { return cache_holders_; }

  [[nodiscard]] const TenantUsage& get_total_usage() const { return total_usage_; }
  [[nodiscard]] std::uint64_t get_total_eviction_count() const { return total_eviction_count_; }

  // The volume stays in Tenant::unreferenced_layer_ids until its record changes.
  void add_unreferenced_layer(const Volume& volume) {
    tenants_.at(volume.get_tenant_id()).unreferenced_layer_ids.insert(volume.volume_id);
  }

  // `sign` is 1 to add the volume to the sums, and -1 to take it out.
  void account_volume(const Volume& volume, int sign);

 private:
  // Applies `change` to the tenant, which is added if necessary, and updates the indexes.
  Tenant& update_tenant(TenantId tenant_id, absl::FunctionRef<void(Tenant&)> change);
  void index_tenant(const Tenant& tenant, bool is_added);
  void index_usage(const Tenant& tenant, bool is_added);

  RecordStore& store_;
  std::map<TenantId, Tenant> tenants_;
  std::map<std::string, const Tenant*> tenants_by_name_;
  UsageIndex volume_holders_;
  UsageIndex cache_holders_;
  TenantUsage total_usage_;
  std::uint64_t total_eviction_count_ = 0;
};

}  // namespace ramvol
