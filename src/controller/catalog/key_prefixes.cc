#include "controller/catalog/key_prefixes.h"

#include <algorithm>
#include <set>

#include "auth/authorization.h"
#include "auth/claims_codec.h"
#include "control/limits.h"

namespace ramvol {
namespace {

// Keeps a key's record within a page. An omitted pattern only hides the version from some prefixes.
constexpr std::size_t kMaxPublisherPatternBytes = 1024;

bool has_matching_pattern(const google::protobuf::RepeatedPtrField<std::string>& patterns,
                          const std::string& key) {
  return std::ranges::any_of(
      patterns, [&](const std::string& pattern) { return matches_pattern(pattern, key); });
}

bool could_publisher_write(const control::CacheRecord& record, const std::string& key) {
  return record.has_unrestricted_publisher() ||
         has_matching_pattern(record.publisher_patterns(), key);
}

}  // namespace

control::CachePublisher describe_publisher(const Claims& claims, TenantId tenant_id) {
  control::CachePublisher publisher;
  publisher.set_is_unrestricted(
      is_authorized(claims, Action::kAccessAllNames, {.tenant_id = tenant_id}));
  publisher.mutable_patterns()->Add(claims.write_patterns.begin(), claims.write_patterns.end());
  return publisher;
}

// A pattern that matches the text of another one also matches every key of that one.
void restrict_publisher(const Volume& clone, const std::string& key,
                        control::CachePublisher& publisher) {
  const auto& inherited_patterns = clone.lineage.inherited_publisher_patterns();
  if (inherited_patterns.empty() || clone.lineage.watched_keys().empty()) {
    return;
  }
  // A pull request that restores `main` passes on only files that are more trusted than its own.
  const std::string& restored_key = *clone.lineage.watched_keys().rbegin();
  if (!publisher.is_unrestricted() && !has_matching_pattern(publisher.patterns(), restored_key) &&
      !has_matching_pattern(inherited_patterns, key)) {
    return;
  }
  if (publisher.is_unrestricted()) {
    publisher.clear_patterns();
    publisher.add_patterns(std::string("*"));  // GCC 12 gives a false warning for a literal.
  }
  std::set<std::string> patterns;
  for (const std::string& own_pattern : publisher.patterns()) {
    for (const std::string& inherited_pattern : inherited_patterns) {
      if (matches_pattern(own_pattern, inherited_pattern)) {
        patterns.insert(inherited_pattern);
      } else if (matches_pattern(inherited_pattern, own_pattern)) {
        patterns.insert(own_pattern);
      }
    }
  }
  if (patterns.empty()) {
    patterns.insert(
        key);  // Without any, the next publication would take the publisher for unknown.
  }
  publisher.Clear();
  for (const std::string& pattern : patterns) {
    publisher.add_patterns(pattern);
  }
}

void record_publisher(const control::CachePublisher& publisher, control::CacheRecord& record) {
  record.set_has_unrestricted_publisher(publisher.is_unrestricted());
  std::size_t pattern_bytes = 0;
  for (const std::string& pattern : publisher.patterns()) {
    pattern_bytes += pattern.size();
    if (pattern_bytes <= kMaxPublisherPatternBytes &&
        std::cmp_less(record.publisher_patterns_size(), kMaxPatternCount)) {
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
