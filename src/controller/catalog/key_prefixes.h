// Fallback keys that end in '*'. Such a key selects only a version whose publisher could also have
// written the job's first key, so it gives nobody a new way to change what that job gets.
#pragma once

#include "base/principal.h"
#include "controller/catalog/cache_table.h"
#include "controller/state/volume.h"

namespace ramvol {

control::CachePublisher describe_publisher(const Claims& claims, TenantId tenant_id);

// Leaves the `publisher` of `key` only the rights in Lineage::inherited_publisher_patterns of
// `clone`. A trusted job would otherwise pass the files of a pull request on to `main`.
void restrict_publisher(const Volume& clone, const std::string& key,
                        control::CachePublisher& publisher);

// Stores in `record` which keys its publisher may write.
void record_publisher(const control::CachePublisher& publisher, control::CacheRecord& record);

// Returns `key` itself unless it is a prefix. Otherwise returns the key of the latest such
// publication, other than `first_key`, or `key` if there is none.
QualifiedName resolve_key_prefix(const CacheTable& caches, const QualifiedName& key,
                                 const std::string& first_key);

}  // namespace ramvol
