#include "controller/state/key_deletions.h"

#include <algorithm>
#include <utility>

namespace ramvol {

void KeyDeletions::load_record(RecordLocation location, const control::KeyDeletionRecord& record) {
  const QualifiedName key{TenantId{record.tenant_id()}, record.key()};
  deletions_[key] = {record.sequence(), location};
  unchecked_keys_.insert(key);
}

void KeyDeletions::set_watched_keys(TenantId tenant_id, VolumeId clone_id,
                                    const google::protobuf::RepeatedPtrField<std::string>& keys,
                                    Watches& watches) {
  const auto is_watch_of = [&](Watchers::iterator watch, const std::string& key) {
    return watch->first.tenant_id == tenant_id && watch->first.name == key;
  };
  if (std::equal(watches.begin(), watches.end(), keys.begin(), keys.end(), is_watch_of)) {
    return;
  }
  for (const auto watch : std::exchange(watches, {})) {
    if (deletions_.contains(watch->first)) {
      unchecked_keys_.insert(watch->first);
    }
    watchers_.erase(watch);
  }
  for (const std::string& key : keys) {
    if (const auto [watch, is_new] = watchers_.emplace(QualifiedName{tenant_id, key}, clone_id);
        is_new) {
      watches.push_back(watch);
    }
  }
}

std::vector<VolumeId> KeyDeletions::list_watchers(const QualifiedName& key, VolumeId end_id) const {
  std::vector<VolumeId> volume_ids;
  const auto end = watchers_.lower_bound({key, end_id});
  for (auto watcher = watchers_.lower_bound({key, VolumeId{}}); watcher != end; ++watcher) {
    volume_ids.push_back(watcher->second);
  }
  return volume_ids;
}

bool KeyDeletions::has_watcher_before(const QualifiedName& key, std::uint64_t sequence) const {
  const auto oldest = watchers_.lower_bound({key, VolumeId{}});
  return oldest != watchers_.end() && oldest->first == key && get_value(oldest->second) < sequence;
}

void KeyDeletions::record_deletion(const QualifiedName& key, std::uint64_t sequence) {
  if (!has_watcher_before(key, sequence)) {
    return;
  }
  Deletion& deletion = deletions_[key];
  deletion.sequence = std::max(deletion.sequence, sequence);
  control::RootRecord record;
  record.mutable_key_deletion()->set_tenant_id(get_value(key.tenant_id));
  record.mutable_key_deletion()->set_key(key.name);
  record.mutable_key_deletion()->set_sequence(deletion.sequence);
  store_.put_record(deletion.location, record.SerializeAsString());
}

bool KeyDeletions::is_deleted_since(const QualifiedName& key, VolumeId clone_id) const {
  const auto deletion = deletions_.find(key);
  return deletion != deletions_.end() && deletion->second.sequence > get_value(clone_id);
}

void KeyDeletions::erase_unwatched_records() {
  for (const QualifiedName& key : std::exchange(unchecked_keys_, {})) {
    if (Deletion& deletion = deletions_.at(key); !has_watcher_before(key, deletion.sequence)) {
      store_.erase_record(deletion.location);
      deletions_.erase(key);
    }
  }
}

}  // namespace ramvol
