#include "controller/state/tenant_table.h"

#include <algorithm>

#include "base/check.h"
#include "control/limits.h"

namespace ramvol {
namespace {

void add_volume_usage(TenantUsage& usage, const Volume& volume, int sign) {
  const auto add_amount = [&](std::uint64_t& total, std::uint64_t amount) {
    total = sign > 0 ? total + amount : total - amount;
  };
  const std::uint64_t quota_bytes = get_quota_bytes(volume.parameters);
  add_amount(usage.reserved_bytes, quota_bytes);
  add_amount(usage.cache_bytes, volume.is_cache_data() ? quota_bytes : 0);
  // A new leader knows of a publication before any replica has reported the seal.
  const bool will_shrink = volume.is_shrinking || (volume.lineage.is_published() &&
                                                   volume.parameters.sealed_page_count == 0);
  add_amount(usage.shrinking_bytes, will_shrink ? quota_bytes : 0);
  add_amount(usage.volume_count, 1);
}

}  // namespace

std::string Tenant::get_name() const {
  if (get_id() == kDefaultTenantId) {
    return std::string(kDefaultTenantName);
  }
  return record.name().empty() ? fmt::format("{}{:x}", kUnnamedTenantPrefix, record.tenant_id())
                               : record.name();
}

std::uint64_t get_quota_bytes(const VolumeParameters& parameters) {
  const std::uint64_t sealed_bytes = std::uint64_t{parameters.sealed_page_count} * kPageSize;
  return std::max(kMinQuotaBytesPerVolume, sealed_bytes != 0
                                               ? std::min(sealed_bytes, parameters.size_bytes)
                                               : parameters.size_bytes);
}

std::uint64_t get_final_quota_bytes(const Volume& sealed_volume) {
  return sealed_volume.parameters.sealed_page_count != 0
             ? get_quota_bytes(sealed_volume.parameters)
             : get_quota_bytes({.size_bytes = sealed_volume.get_used_bytes()});
}

TenantTable::TenantTable(RecordStore& store) : store_(store) {
  update_tenant(kDefaultTenantId, [](Tenant& /*tenant*/) {});
}

void TenantTable::load_record(RecordLocation location, const control::TenantRecord& record) {
  update_tenant(TenantId{record.tenant_id()}, [&](Tenant& tenant) {
    tenant.record = record;
    tenant.location = location;
  });
}

void TenantTable::put_record(const control::TenantRecord& record) {
  Tenant& tenant =
      update_tenant(TenantId{record.tenant_id()}, [&](Tenant& entry) { entry.record = record; });
  control::RootRecord root_record;
  *root_record.mutable_tenant() = record;
  store_.put_record(tenant.location, root_record.SerializeAsString());
}

const Tenant* TenantTable::find_record_holder(TenantId tenant_id) const {
  const auto entry = tenants_.find(tenant_id);
  return entry == tenants_.end() ? nullptr : &entry->second;
}

const Tenant* TenantTable::find_tenant(TenantId tenant_id) const {
  const Tenant* tenant = find_record_holder(tenant_id);
  return tenant == nullptr || tenant->record.is_deleted() ? nullptr : tenant;
}

bool TenantTable::has_deleted_tenant(std::uint64_t request_key) const {
  return request_key != 0 && std::ranges::any_of(tenants_, [&](const auto& entry) {
           const control::TenantRecord& record = entry.second.record;
           return record.is_deleted() && record.request_key() == request_key;
         });
}

const Tenant* TenantTable::find_tenant_by_name(const std::string& name) const {
  const auto entry = tenants_by_name_.find(name);
  return entry == tenants_by_name_.end() ? nullptr : entry->second;
}

void TenantTable::account_volume(const Volume& volume, int sign) {
  if (!volume.is_root() && volume.phase != control::PHASE_DELETED) {
    add_volume_usage(total_usage_, volume, sign);
    const auto change = [&](Tenant& tenant) {
      add_volume_usage(tenant.usage, volume, sign);
      tenant.unreferenced_layer_ids.erase(volume.volume_id);
    };
    // The name of a tenant that is not deleted stays in its index.
    if (const auto entry = tenants_.find(volume.get_tenant_id());
        entry != tenants_.end() && !entry->second.record.is_deleted()) {
      index_usage(entry->second, /*is_added=*/false);
      change(entry->second);
      index_usage(entry->second, /*is_added=*/true);
    } else {
      update_tenant(volume.get_tenant_id(), change);
    }
  }
}

Tenant& TenantTable::update_tenant(TenantId tenant_id, absl::FunctionRef<void(Tenant&)> change) {
  const auto [entry, is_new] = tenants_.try_emplace(tenant_id);
  Tenant& tenant = entry->second;
  if (is_new) {
    tenant.record.set_tenant_id(get_value(tenant_id));
  } else {
    index_tenant(tenant, /*is_added=*/false);
  }
  change(tenant);
  index_tenant(tenant, /*is_added=*/true);
  return tenant;
}

void TenantTable::index_tenant(const Tenant& tenant, bool is_added) {
  index_usage(tenant, is_added);
  if (!is_added) {
    tenants_by_name_.erase(tenant.get_name());
    total_eviction_count_ -= tenant.record.eviction_count();
    return;
  }
  if (!tenant.record.is_deleted() || tenant.usage.volume_count != 0) {
    RAMVOL_CHECK(tenants_by_name_.emplace(tenant.get_name(), &tenant).second,
                 "another tenant has name={}", tenant.get_name());
  }
  total_eviction_count_ += tenant.record.eviction_count();
}

void TenantTable::index_usage(const Tenant& tenant, bool is_added) {
  const UsageIndex::value_type usage_entry{tenant.usage.reserved_bytes, tenant.get_id()};
  if (!is_added) {
    volume_holders_.erase(usage_entry);
    cache_holders_.erase(usage_entry);
    return;
  }
  if (tenant.usage.volume_count != 0) {
    volume_holders_.insert(usage_entry);
  }
  if (tenant.usage.cache_bytes != 0) {
    cache_holders_.insert(usage_entry);
  }
}

}  // namespace ramvol
