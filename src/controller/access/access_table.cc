#include "controller/access/access_table.h"

#include "control/records.pb.h"

namespace ramvol {
namespace {

constexpr int kMaxEntriesPerPart = 2048;

std::string encode_root_record(const control::AccessEntry& entry) {
  control::RootRecord record;
  *record.mutable_access_entry() = entry;
  return record.SerializeAsString();
}

}  // namespace

void AccessTable::load_record(RecordLocation location, const control::AccessEntry& entry) {
  if (entry.id() == kVersionEntryId) {
    version_ = loaded_version_ = entry.version();
    version_location_ = location;
  } else {
    entries_[entry.id()] = {entry, location};
    revocation_count_ += entry.has_revoked_until_s() ? 1 : 0;
  }
}

std::uint64_t AccessTable::get_entry_version(std::uint64_t id) const {
  const auto stored = entries_.find(id);
  return stored == entries_.end() ? 0 : std::max(stored->second.table_version, loaded_version_);
}

const control::AccessEntry& AccessTable::get_entry(std::uint64_t id) const {
  const auto stored = entries_.find(id);
  return stored != entries_.end() ? stored->second.entry : control::AccessEntry::default_instance();
}

std::optional<TokenKey> AccessTable::find_token_key() const {
  const control::AccessEntry& entry = get_entry(kTokenKeyEntryId);
  return entry.has_token_key() ? std::optional(decode_record<TokenKey>(entry.token_key()))
                               : std::nullopt;
}

// The version is stored before the change. Otherwise a successor could find the change under a
// version that the nodes already have, and would never send it.
control::AccessUpdate AccessTable::start_update() {
  version_ = allocate_sequence_();
  control::AccessEntry entry;
  entry.set_id(kVersionEntryId);
  entry.set_version(version_);
  store_.put_record(version_location_, encode_root_record(entry));
  control::AccessUpdate update;
  update.set_version(version_);
  return update;
}

void AccessTable::store_entry(const control::AccessEntry& entry, control::AccessUpdate update) {
  StoredEntry& stored = entries_[entry.id()];
  revocation_count_ -= stored.entry.has_revoked_until_s() ? 1 : 0;
  revocation_count_ += entry.has_revoked_until_s() ? 1 : 0;
  stored.entry = *update.add_entries() = entry;
  stored.table_version = version_;
  store_.put_record(stored.location, encode_root_record(entry));
  update_observer(update);
}

void AccessTable::put_entry(control::AccessEntry entry) {
  control::AccessUpdate update = start_update();
  entry.set_version(version_);
  store_entry(entry, std::move(update));
}

void AccessTable::revoke_id(std::uint64_t id, WallTime end_time) {
  control::AccessEntry entry;
  entry.set_id(id);
  entry.set_revoked_until_s(encode_wall_time(end_time));
  merge_entry(entry);
}

void AccessTable::erase_entries(const std::vector<std::uint64_t>& ids) {
  if (ids.empty()) {
    return;
  }
  control::AccessUpdate update = start_update();
  for (const std::uint64_t id : ids) {
    if (auto stored = entries_.extract(id)) {
      revocation_count_ -= stored.mapped().entry.has_revoked_until_s() ? 1 : 0;
      store_.erase_record(stored.mapped().location);
      update.add_erased_ids(id);
    }
  }
  update_observer(update);
}

bool AccessTable::merge_entry(const control::AccessEntry& entry) {
  const auto get_rank = [](const control::AccessEntry& other) {
    return std::tuple(other.has_revoked_until_s(), other.revoked_until_s(), other.version());
  };
  if (entry.id() == kVersionEntryId || get_rank(entry) <= get_rank(get_entry(entry.id()))) {
    return false;
  }
  store_entry(entry, start_update());
  return true;
}

std::vector<control::AccessUpdate> AccessTable::encode_table() const {
  std::vector<control::AccessUpdate> parts(1);
  parts.front().set_replaces_table(true);
  for (const auto& [id, stored] : entries_) {
    if (parts.back().entries_size() == kMaxEntriesPerPart) {
      parts.emplace_back();
    }
    *parts.back().add_entries() = stored.entry;
  }
  parts.back().set_version(version_);
  return parts;
}

}  // namespace ramvol
