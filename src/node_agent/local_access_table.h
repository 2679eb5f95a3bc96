// A node's copy of the access table (control/access_entries.h), kept in its segment as a log of
// AccessUpdates. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "control/access_entries.h"
#include "volume/replica_host.h"

namespace ramvol {

class LocalAccessTable {
 public:
  explicit LocalAccessTable(ReplicaHost& host);

  // The parts of a whole table take effect together, with the last one.
  void apply_update(const control::AccessUpdate& update);

  // The node was removed, so it learns of no further revocation.
  void mark_outdated();
  [[nodiscard]] bool is_outdated() const { return is_outdated_; }

  // Returns the version that would survive a restart. Tries again to store the table if the segment
  // had no free pages.
  std::uint64_t store_and_get_version();

  // Returns the entries as RootRecords if the root of an epoch before `epoch` has sent them.
  [[nodiscard]] std::vector<std::string> encode_previous_records(std::uint64_t epoch) const;

  [[nodiscard]] const KeyRing& get_key_ring() const { return key_ring_; }
  // Empty unless clients of the previous secret may have one.
  [[nodiscard]] const std::string& get_interim_credential() const { return interim_credential_; }
  [[nodiscard]] bool is_revoked(std::uint64_t id) const;

  // Called after each change, before the root can learn of it.
  std::function<void()> change_observer = [] {};

 private:
  void apply_entries(const control::AccessUpdate& update);
  void load_key_ring();

  ReplicaHost& host_;
  absl::btree_map<std::uint64_t, control::AccessEntry> entries_;
  control::AccessUpdate incomplete_table_;
  KeyRing key_ring_;
  std::string interim_credential_;
  std::uint64_t version_ = 0;
  std::uint64_t stored_version_ = 0;
  std::size_t appended_count_ = 0;  // The updates in the log.
  bool is_outdated_ = false;
};

}  // namespace ramvol
