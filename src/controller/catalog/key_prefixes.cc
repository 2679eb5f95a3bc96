#include "controller/catalog/key_prefixes.h"

#include <algorithm>

#include "auth/authorization.h"
#include "control/limits.h"

namespace ramvol {
namespace {

// Keeps a key's record within a page. An omitted pattern only hides the version from some prefixes.
constexpr std::size_t kMaxPublisherPatternBytes = 1024;

bool could_publisher_write(const control::CacheRecord& record, const std::string& key) {
  return record.has_unrestricted_publisher() ||
         std::ranges::any_of(record.publisher_patterns(), [&](const std::string& pattern) {
           return matches_pattern(pattern, key);
         });
}

}  // namespace

void record_publisher(const Claims& publisher, control::CacheRecord& record) {
  record.set_has_unrestricted_publisher(is_authorized(publisher, Action::kAccessAllNames,
                                                      {.tenant_id = TenantId{record.tenant_id()}}));
  std::size_t pattern_bytes = 0;
  for (const std::string& pattern : publisher.write_patterns) {
    pattern_bytes += pattern.size();
    if (pattern_bytes <= kMaxPublisherPatternBytes) {
      record.add_publisher_patterns(pattern);
    }
  }
}

QualifiedName resolve_key_prefix(const CacheTable& caches, const QualifiedName& key,
                                 const std::string& first_key) {
  if (!is_key_prefix(key.name)) {
    return key;
  }
  const std::string prefix = key.name.substr(0, key.name.size() - 1);
  const QualifiedName* latest_key = &key;
  std::uint64_t latest_publication_id = 0;
  for (auto entry = caches.get_entries().lower_bound({key.tenant_id, prefix});
       entry != caches.get_entries().end() && entry->first.tenant_id == key.tenant_id &&
       entry->first.name.starts_with(prefix);
       ++entry) {
    const control::CacheRecord& record = entry->second.record;
    if (record.publication_id() > latest_publication_id && record.key() != first_key &&
        could_publisher_write(record, first_key)) {
      latest_key = &entry->first;
      latest_publication_id = record.publication_id();
    }
  }
  return *latest_key;
}

}  // namespace ramvol
