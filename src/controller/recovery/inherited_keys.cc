#include "controller/recovery/inherited_keys.h"

#include <spdlog/spdlog.h>

#include <vector>

#include "base/coverage.h"
#include "controller/catalog/cache_publisher.h"
#include "controller/catalog/volume_lifetime.h"

namespace ramvol {
namespace {

// Every acknowledged end of a key has reached a majority of its version's replicas, unless the
// recovery has found otherwise. The report of any of those has already withdrawn the key. That
// holds only for the keys of the previous root, which may never have heard of an even earlier
// version.
bool is_provably_latest(ClusterState& state, const control::CacheRecord& record,
                        const control::ClusterView& view) {
  const Volume& version = *state.find_volume(VolumeId{record.volume_id()});
  const auto is_inherited_and_reported = [](const PlacedReplica& replica) {
    return replica.command_sequence == 0 && replica.observation && !replica.observation->is_corrupt;
  };
  // A leader's report shows that the configuration is the latest.
  return view.restores_keys() && record.publication_id() >= get_epoch_base(view.previous_epoch()) &&
         version.lineage.has_served() && version.has_quorum(is_inherited_and_reported);
}

}  // namespace

std::string encode_version_label(const Volume& version, const control::CacheRecord& record) {
  control::VolumeLabel label = version.label;
  label.set_cache_key(record.key());
  label.set_publication_id(record.publication_id());
  label.set_cache_ttl_ns(record.ttl_ns());
  return encode_replica_label(std::move(label), version.request_key, version.lineage);
}

void restore_key(ClusterState& state, const control::CacheRecord& record) {
  CacheTable& caches = state.get_caches();
  Volume* version = state.find_volume(VolumeId{record.volume_id()});
  if (version == nullptr || version->phase != control::PHASE_ACTIVE ||
      !version->parameters.may_have_key() || version->lineage.is_published() ||
      caches.find_key(version->volume_id) != nullptr) {
    return;
  }
  const QualifiedName key = get_qualified_key(record);
  if (const control::CacheRecord* known_record = caches.find_record(key);
      !state.serves_names() &&
      (known_record == nullptr || known_record->publication_id() < record.publication_id())) {
    if (known_record != nullptr) {
      erase_cache(state, key);
    }
    caches.put_record(record);
  }
  mark_published(state, *version);
}

void restore_key_from_label(ClusterState& state, VolumeId volume_id,
                            const control::VolumeLabel& label) {
  if (!label.cache_key().empty()) {
    control::CacheRecord record;
    record.set_tenant_id(label.tenant_id());
    record.set_key(label.cache_key());
    record.set_volume_id(get_value(volume_id));
    record.set_publication_id(label.publication_id());
    record.set_ttl_ns(label.cache_ttl_ns());
    restore_key(state, record);
  }
}

void erase_inherited_key(ClusterState& state, VolumeId volume_id) {
  if (const QualifiedName* key = state.get_caches().find_key(volume_id);
      key != nullptr && !state.serves_names()) {
    erase_cache(state, QualifiedName(*key));
  }
}

void settle_inherited_keys(ClusterState& state, const control::ClusterView& view) {
  std::vector<control::CacheRecord> records;
  for (const auto& [key, entry] : state.get_caches().get_entries()) {
    if (entry.record.publication_id() < get_epoch_base(state.get_epoch())) {
      records.push_back(entry.record);
    }
  }
  for (control::CacheRecord& record : records) {
    if (!is_provably_latest(state, record, view)) {
      mark_rare_branch("root.drop_inherited_key");
      spdlog::warn("cache key={} is deleted: volume_id={} is not provably its latest version",
                   record.key(), record.volume_id());
      erase_cache(state, get_qualified_key(record));
      continue;
    }
    Volume& version = *state.find_volume(VolumeId{record.volume_id()});
    record.set_publication_id(state.allocate_sequence());
    state.get_caches().put_record(std::move(record));
    for (PlacedReplica& replica : version.replicas) {
      replica.label_session_id = kNoConnection;
    }
    state.mark_dirty(version);
  }
}

}  // namespace ramvol
