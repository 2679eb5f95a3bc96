// The root's copy of the access table (control/access_entries.h). Each entry is one root record.
// Not thread-safe.
#pragma once

#include <functional>
#include <map>

#include "control/access_entries.h"
#include "controller/state/record_store.h"

namespace ramvol {

class AccessTable {
 public:
  struct StoredEntry {
    control::AccessEntry entry;
    RecordLocation location;
    // A node with this version of the table has the entry. 0: it was loaded, so see get_version().
    std::uint64_t table_version = 0;
  };

  AccessTable(RecordStore& store, std::function<std::uint64_t()> allocate_sequence)
      : store_(store), allocate_sequence_(std::move(allocate_sequence)) {}

  void load_record(RecordLocation location, const control::AccessEntry& entry);

  // Increases with every change, also across epochs. 0 until the first one.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  // Returns a version from which a node's table has the current state of the entry.
  [[nodiscard]] std::uint64_t get_entry_version(std::uint64_t id) const;

  [[nodiscard]] const std::map<std::uint64_t, StoredEntry>& get_entries() const { return entries_; }
  // Returns an entry without a body if there is none.
  [[nodiscard]] const control::AccessEntry& get_entry(std::uint64_t id) const;
  [[nodiscard]] std::optional<TokenKey> find_token_key() const;
  [[nodiscard]] bool is_revoked(std::uint64_t id) const {
    return get_entry(id).has_revoked_until_s();
  }
  [[nodiscard]] std::size_t get_revocation_count() const { return revocation_count_; }

  // Sets the version of `entry`, and inserts or replaces it.
  void put_entry(control::AccessEntry entry);
  // `id` is that of a token or a tenant. Every token that depends on it has expired at `end_time`.
  void revoke_id(std::uint64_t id, WallTime end_time);
  void erase_entries(const std::vector<std::uint64_t>& ids);

  // Takes an entry of an earlier epoch, and returns whether it has changed the table. The result
  // does not depend on the order: a revocation wins, and otherwise the higher version.
  bool merge_entry(const control::AccessEntry& entry);

  // Returns the whole table, in parts that each fit into a frame.
  [[nodiscard]] std::vector<control::AccessUpdate> encode_table() const;

  // Gets each change, which is not committed yet.
  std::function<void(const control::AccessUpdate&)> update_observer = [](const auto&) {};

 private:
  control::AccessUpdate start_update();
  void store_entry(const control::AccessEntry& entry, control::AccessUpdate update);

  RecordStore& store_;
  std::function<std::uint64_t()> allocate_sequence_;
  std::map<std::uint64_t, StoredEntry> entries_;
  std::size_t revocation_count_ = 0;
  std::uint64_t version_ = 0;
  std::uint64_t loaded_version_ = 0;
  RecordLocation version_location_;
};

}  // namespace ramvol
