// Fallback keys that end in '*'. Such a key selects only a version whose publisher could also have
// written the job's first key, so it gives nobody a new way to change what that job gets.
#pragma once

#include "base/principal.h"
#include "controller/catalog/cache_table.h"

namespace ramvol {

// Stores in `record` which keys its publisher may write.
void record_publisher(const Claims& publisher, control::CacheRecord& record);

// Returns `key` itself unless it is a prefix. Otherwise returns the key of the latest such
// publication, other than `first_key`, or `key` if there is none.
QualifiedName resolve_key_prefix(const CacheTable& caches, const QualifiedName& key,
                                 const std::string& first_key);

}  // namespace ramvol
