#include "controller/catalog/cache_table.h"

#include <utility>

#include "base/check.h"
#include "control/control_tuning.h"

namespace ramvol {
namespace {

Duration get_use_time(const control::CacheRecord& record) {
  return Duration(record.last_use_time_ns() - record.ttl_clock_lag_ns());
}

Duration get_expiry_time(const control::CacheRecord& record) {
  return get_use_time(record) + Duration(record.ttl_ns());
}

}  // namespace

void CacheTable::load_record(RecordLocation location, const control::CacheRecord& record) {
  entries_[get_qualified_key(record)] = {record, location};
  add_to_indexes(record);
}

void CacheTable::add_to_indexes(const control::CacheRecord& record) {
  RAMVOL_CHECK(
      keys_by_volume_.emplace(VolumeId{record.volume_id()}, get_qualified_key(record)).second);
  keys_by_expiry_.emplace(get_expiry_time(record), get_qualified_key(record));
  versions_by_use_[TenantId{record.tenant_id()}].emplace(get_use_time(record),
                                                         VolumeId{record.volume_id()});
}

void CacheTable::remove_from_indexes(const control::CacheRecord& record) {
  keys_by_volume_.erase(VolumeId{record.volume_id()});
  keys_by_expiry_.erase({get_expiry_time(record), get_qualified_key(record)});
  UseIndex& versions = versions_by_use_[TenantId{record.tenant_id()}];
  versions.erase({get_use_time(record), VolumeId{record.volume_id()}});
  if (versions.empty()) {
    versions_by_use_.erase(TenantId{record.tenant_id()});
  }
}

const CacheTable::UseIndex& CacheTable::get_versions_by_use(TenantId tenant_id) const {
  static const UseIndex kNone;
  const auto entry = versions_by_use_.find(tenant_id);
  return entry == versions_by_use_.end() ? kNone : entry->second;
}

const control::CacheRecord* CacheTable::find_record(const QualifiedName& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second.record;
}

const QualifiedName* CacheTable::find_key(VolumeId volume_id) const {
  const auto entry = keys_by_volume_.find(volume_id);
  return entry == keys_by_volume_.end() ? nullptr : &entry->second;
}

const QualifiedName* CacheTable::find_expired_key() const {
  return !keys_by_expiry_.empty() && keys_by_expiry_.begin()->first <= clock_.get_time()
             ? &keys_by_expiry_.begin()->second
             : nullptr;
}

Duration CacheTable::get_idle_time(const control::CacheRecord& record) const {
  return std::max(clock_.get_time() - get_use_time(record), Duration::zero());
}

void CacheTable::put_record(control::CacheRecord record) {
  const Duration group_time = store_.get_group_time().time_since_epoch();
  record.set_last_use_time_ns(group_time.count());
  record.set_ttl_clock_lag_ns((group_time - clock_.get_time()).count());
  Entry& entry = entries_[get_qualified_key(record)];
  remove_from_indexes(entry.record);
  entry.record = std::move(record);
  add_to_indexes(entry.record);
  control::RootRecord root_record;
  *root_record.mutable_cache() = entry.record;
  store_.put_record(entry.location, root_record.SerializeAsString());
}

void CacheTable::record_use(const QualifiedName& key) {
  if (const control::CacheRecord& record = entries_.at(key).record;
      get_idle_time(record) >= ControlTuning::kCacheUseResolution) {
    put_record(record);
  }
}

void CacheTable::clamp_use_times() {
  for (const auto& [key, entry] : entries_) {
    if (get_use_time(entry.record) > clock_.get_time()) {
      put_record(entry.record);
    }
  }
}

void CacheTable::erase_key_of(VolumeId volume_id) {
  if (const QualifiedName* key = find_key(volume_id)) {
    erase_key(QualifiedName(*key));
  }
}

void CacheTable::erase_key(const QualifiedName& key) {
  Entry entry = std::move(entries_.extract(key).mapped());
  remove_from_indexes(entry.record);
  store_.erase_record(entry.location);
}

}  // namespace ramvol
