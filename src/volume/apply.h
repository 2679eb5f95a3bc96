// Applies committed entries to a replica's pages and state.
#pragma once

#include <optional>

#include "segment/replica_store.h"
#include "volume/repair/page_guard.h"
#include "wire/client_messages.h"

namespace ramvol {

// Returns whether the segment has the pages that the index may need to take `entry`.
bool can_apply_entry(const ReplicaStore& store, const LogEntry& entry);

// Starts loading what the next entries, up to `last_index`, will touch in the index, so that their
// cache misses overlap. Returns the last index that it has covered.
LogIndex prefetch_entries(const ReplicaStore& store, LogIndex last_index);

// Applies the entry after the applied index, and commits. Subtracts the pages that it discards from
// `page_budget`, and returns nothing if that runs out first. The entry is then partly applied, as
// it can be after a crash, and further calls complete it.
std::optional<Verdict> apply_next_entry(ReplicaStore& store, PageGuard& page_guard,
                                        std::int64_t& page_budget);

// Frees the pages in [first_key, end_key). Calls `commit` whenever the transaction has grown large.
// Subtracts them from `page_budget`, and returns false if that runs out first.
bool erase_pages(ReplicaStore& store, PageKey first_key, PageKey end_key,
                 absl::FunctionRef<void()> commit, std::int64_t& page_budget);

}  // namespace ramvol
