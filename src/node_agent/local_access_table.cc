#include "node_agent/local_access_table.h"

#include <utility>

#include "base/check.h"
#include "base/feature_level.h"
#include "control/records.pb.h"

namespace ramvol {
namespace {

// Each update takes at least one page, so the log is rewritten after this many.
constexpr std::size_t kMaxAppendedCount = 64;

std::string encode_log_record(const control::AccessUpdate& update) {
  return encode_record(static_cast<std::uint32_t>(update.ByteSizeLong())) +
         update.SerializeAsString();
}

}  // namespace

LocalAccessTable::LocalAccessTable(ReplicaHost& host) : host_(host) {
  const std::string log = host.take_access_log();
  for (Bytes input = to_bytes(log); !input.empty(); ++appended_count_) {
    const auto length = consume_record<std::uint32_t>(input);
    control::AccessUpdate update;
    RAMVOL_CHECK(length && *length <= input.size() &&
                 update.ParseFromArray(input.data(), static_cast<int>(*length)));
    input = input.subspan(*length);
    apply_entries(update);
  }
  stored_version_ = version_;
  load_key_ring();
}

void LocalAccessTable::apply_entries(const control::AccessUpdate& update) {
  for (const control::AccessEntry& entry : update.entries()) {
    entries_[entry.id()] = entry;
  }
  for (const std::uint64_t id : update.erased_ids()) {
    entries_.erase(id);
  }
  version_ = update.version();
}

void LocalAccessTable::load_key_ring() {
  const auto get_entry = [this](std::uint64_t id) {
    const auto entry = entries_.find(id);
    return entry != entries_.end() ? entry->second : control::AccessEntry();
  };
  const control::ClusterSecrets secrets = get_entry(kSecretsEntryId).secrets();
  key_ring_ = {.secret = decode_secret(secrets.secret()),
               .next_secret = decode_secret(secrets.next_secret()),
               .uses_next_secret = secrets.uses_next_secret()};
  interim_credential_ = secrets.interim_credential();
  if (const control::AccessEntry entry = get_entry(kTokenKeyEntryId); entry.has_token_key()) {
    key_ring_.token_key = decode_record<TokenKey>(entry.token_key());
  }
}

void LocalAccessTable::apply_update(const control::AccessUpdate& update) {
  if (update.replaces_table()) {
    incomplete_table_ = update;
  } else if (incomplete_table_.replaces_table()) {
    incomplete_table_.MergeFrom(update);
  }
  if (update.version() == 0) {
    return;
  }
  // A daemon of an earlier release would ignore the table.
  host_.store_feature_level(std::max(host_.get_segment_usage().feature_level, kMinFeatureLevel));
  const bool was_stored = stored_version_ == version_;
  if (incomplete_table_.replaces_table()) {
    entries_.clear();
    apply_entries(std::exchange(incomplete_table_, {}));
  } else {
    apply_entries(update);
    if (was_stored && appended_count_ < kMaxAppendedCount &&
        host_.append_access_log(encode_log_record(update))) {
      ++appended_count_;
      stored_version_ = version_;
    }
  }
  store_and_get_version();
  load_key_ring();
  change_observer();
}

void LocalAccessTable::mark_outdated() {
  is_outdated_ = true;
  change_observer();
}

std::uint64_t LocalAccessTable::store_and_get_version() {
  if (stored_version_ != version_) {
    control::AccessUpdate table;
    table.set_version(version_);
    for (const auto& [id, entry] : entries_) {
      *table.add_entries() = entry;
    }
    if (host_.replace_access_log(encode_log_record(table))) {
      appended_count_ = 1;
      stored_version_ = version_;
    }
  }
  return stored_version_;
}

std::vector<std::string> LocalAccessTable::encode_previous_records(std::uint64_t epoch) const {
  std::vector<std::string> records;
  if (version_ < get_epoch_base(epoch)) {
    for (const auto& [id, entry] : entries_) {
      control::RootRecord record;
      *record.mutable_access_entry() = entry;
      records.push_back(record.SerializeAsString());
    }
  }
  return records;
}

bool LocalAccessTable::is_revoked(std::uint64_t id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.has_revoked_until_s();
}

}  // namespace ramvol
