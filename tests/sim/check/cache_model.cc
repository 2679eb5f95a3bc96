#include "sim/check/cache_model.h"

#include <algorithm>

namespace ramvol::sim {
namespace {

std::vector<VolumeId> list_layer_ids(const VolumeRoute& route) {
  std::vector<VolumeId> layer_ids(route.layers.size());
  std::ranges::transform(route.layers, layer_ids.begin(), &VolumeRoute::volume_id);
  return layer_ids;
}

}  // namespace

void CacheModel::record_success(const std::string& key, const VolumeRoute& route,
                                bool has_dropped_layers, bool may_expire) {
  versions_[route.volume_id] = {
      key,
      has_dropped_layers ? std::vector<VolumeId>() : list_layer_ids(route),
      {allocate_event_index()}};
  keys_[key].may_be_absent |= may_expire;
}

void CacheModel::record_publication(VolumeId volume_id) {
  Version& version = versions_.at(volume_id);
  version.publication.completion = allocate_event_index();
  Key& key = keys_.at(version.key);
  key.changes.push_back(version.publication);
  if (version.publication.invocation > key.last_eviction) {
    key.first_publication = std::min(key.first_publication, version.publication.completion);
  }
}

void CacheModel::record_eviction(const std::string& key) {
  keys_[key].last_eviction = allocate_event_index();
  keys_[key].first_publication = kPending;
}

EventIndex CacheModel::start_deletion(const std::string& key) {
  const EventIndex invocation = allocate_event_index();
  keys_[key].may_be_absent = true;
  keys_[key].deletion_completions[invocation] = kPending;
  return invocation;
}

void CacheModel::record_deletion(const std::string& key, EventIndex invocation) {
  const EventIndex completion = allocate_event_index();
  keys_.at(key).changes.push_back({invocation, completion});
  keys_.at(key).deletion_completions[invocation] = completion;
}

bool CacheModel::may_have_deletion_since(const std::vector<std::string>& keys,
                                         EventIndex event_index) const {
  return std::ranges::any_of(keys, [&](const std::string& key) {
    return keys_.contains(key) &&
           std::ranges::any_of(keys_.at(key).deletion_completions,
                               [&](const auto& deletion) { return deletion.second > event_index; });
  });
}

CheckFailure CacheModel::check_publication(const std::vector<std::string>& keys,
                                           EventIndex clone_completion) const {
  for (const auto& [name, key] : keys_) {
    for (const auto& [invocation, completion] : key.deletion_completions) {
      if (invocation > clone_completion && completion != kPending &&
          std::ranges::count(keys, name) != 0) {
        return fmt::format("a job has published, although key={} was deleted while it ran", name);
      }
    }
  }
  return std::nullopt;
}

CheckFailure CacheModel::check_version(const std::string& key, VolumeId volume_id,
                                       EventIndex invocation) const {
  const auto version = versions_.find(volume_id);
  if (version == versions_.end() || version->second.key != key) {
    return fmt::format("key={} names volume_id={}, which no successful job has published there",
                       key, volume_id);
  }
  for (const Interval& change : keys_.at(key).changes) {
    if (change.invocation > version->second.publication.completion &&
        change.completion < invocation) {
      return fmt::format("key={} names volume_id={}, which was replaced or deleted", key,
                         volume_id);
    }
  }
  return std::nullopt;
}

CheckFailure CacheModel::check_clone(const std::vector<std::string>& keys, const CacheClone& clone,
                                     EventIndex invocation, bool may_have_lost_keys) const {
  for (const std::string& key : keys) {
    if (key == clone.restored_key) {
      break;
    }
    if (const auto entry = keys_.find(key);
        entry != keys_.end() && entry->second.first_publication < invocation &&
        !entry->second.may_be_absent && !may_have_lost_keys && clone.warnings.empty()) {
      return fmt::format("key={} was published, but is skipped without a warning", key);
    }
  }
  std::vector<VolumeId> layer_ids = list_layer_ids(clone.route);
  if (clone.restored_key.has_value() == layer_ids.empty()) {
    return fmt::format("a clone has restored_key={} and layer_count={}",
                       clone.restored_key.value_or("none"), layer_ids.size());
  }
  if (layer_ids.empty()) {
    return std::nullopt;
  }
  const VolumeId parent_id = layer_ids.back();
  layer_ids.pop_back();
  if (CheckFailure failure = check_version(*clone.restored_key, parent_id, invocation)) {
    return failure;
  }
  if (layer_ids != versions_.at(parent_id).layer_ids) {
    return fmt::format("a clone of volume_id={} does not have its layers", parent_id);
  }
  return std::nullopt;
}

}  // namespace ramvol::sim
