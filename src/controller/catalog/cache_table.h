// The keys of caches. Each is one root record that names a sealed volume, so a publication is
// atomic. Times are those of the TtlClock. Not thread-safe.
#pragma once

#include <map>
#include <set>
#include <string>

#include "control/records.pb.h"
#include "controller/state/record_store.h"
#include "controller/state/ttl_clock.h"

namespace ramvol {

class CacheTable {
 public:
  struct Entry {
    control::CacheRecord record;
    RecordLocation location;
  };

  CacheTable(RecordStore& store, const TtlClock& clock) : store_(store), clock_(clock) {}

  void load_record(RecordLocation location, const control::CacheRecord& record);

  [[nodiscard]] const std::map<std::string, Entry>& get_entries() const { return entries_; }

  // These return null if there is none.
  [[nodiscard]] const control::CacheRecord* find_record(const std::string& key) const;
  [[nodiscard]] const std::string* find_key(VolumeId volume_id) const;
  [[nodiscard]] const std::string* find_expired_key() const;

  [[nodiscard]] Duration get_idle_time(const control::CacheRecord& record) const;

  // Inserts or replaces the record of its key, as used now. No other key may name its volume.
  void put_record(control::CacheRecord record);
  // Restarts the ttl of an existing key.
  void record_use(const std::string& key);
  // Restarts each ttl that would start in the future. A root of release 0.2.0 records uses by the
  // group's time, and does not advance the TtlClock.
  void clamp_use_times();
  void erase_key(const std::string& key);
  // Does nothing if no key names the volume.
  void erase_key_of(VolumeId volume_id);

 private:
  void add_to_indexes(const control::CacheRecord& record);
  void remove_from_indexes(const control::CacheRecord& record);

  RecordStore& store_;
  const TtlClock& clock_;
  std::map<std::string, Entry> entries_;
  std::map<VolumeId, std::string> keys_by_volume_;
  std::set<std::pair<Duration, std::string>> keys_by_expiry_;
};

}  // namespace ramvol
