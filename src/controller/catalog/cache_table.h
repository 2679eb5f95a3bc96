// The keys of caches. Each is one root record that names a sealed volume, so a publication is
// atomic. Times are those of the TtlClock. Not thread-safe.
#pragma once

#include <map>
#include <set>
#include <string>

#include "control/records.pb.h"
#include "controller/state/qualified_name.h"
#include "controller/state/record_store.h"
#include "controller/state/ttl_clock.h"

namespace ramvol {

class CacheTable {
 public:
  struct Entry {
    control::CacheRecord record;
    RecordLocation location;
  };

  // The versions of one tenant's keys, with the least recently used first.
  using UseIndex = std::set<std::pair<Duration, VolumeId>>;

  CacheTable(RecordStore& store, const TtlClock& clock) : store_(store), clock_(clock) {}

  void load_record(RecordLocation location, const control::CacheRecord& record);

  [[nodiscard]] const std::map<QualifiedName, Entry>& get_entries() const { return entries_; }

  // These return null if there is none.
  [[nodiscard]] const control::CacheRecord* find_record(const QualifiedName& key) const;
  [[nodiscard]] const QualifiedName* find_key(VolumeId volume_id) const;
  [[nodiscard]] const QualifiedName* find_expired_key() const;

  [[nodiscard]] const UseIndex& get_versions_by_use(TenantId tenant_id) const;

  [[nodiscard]] Duration get_idle_time(const control::CacheRecord& record) const;

  // Inserts or replaces the record of its key, as used now. No other key may name its volume.
  void put_record(control::CacheRecord record);
  // Restarts the ttl of an existing key.
  void record_use(const QualifiedName& key);
  // Restarts each ttl that would start in the future. A root of release 0.2.0 records uses by the
  // group's time, and does not advance the TtlClock.
  void clamp_use_times();
  void erase_key(const QualifiedName& key);
  // Does nothing if no key names the volume.
  void erase_key_of(VolumeId volume_id);

 private:
  void add_to_indexes(const control::CacheRecord& record);
  void remove_from_indexes(const control::CacheRecord& record);

  RecordStore& store_;
  const TtlClock& clock_;
  std::map<QualifiedName, Entry> entries_;
  std::map<VolumeId, QualifiedName> keys_by_volume_;
  std::set<std::pair<Duration, QualifiedName>> keys_by_expiry_;
  std::map<TenantId, UseIndex> versions_by_use_;  // Has no empty index.
};

}  // namespace ramvol
