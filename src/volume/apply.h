// Applies committed entries to a replica's pages and state.
#pragma once

#include "segment/replica_store.h"
#include "volume/repair/page_guard.h"
#include "wire/client_messages.h"

namespace ramvol {

// Returns whether the segment has the pages that the index may need to take `entry`.
bool can_apply_entry(const ReplicaStore& store, const LogEntry& entry);

// Starts loading what the next entries, up to `last_index`, will touch in the index, so that their
// cache misses overlap. Returns the last index that it has covered.
LogIndex prefetch_entries(const ReplicaStore& store, LogIndex last_index);

// Applies the entry after the applied index, and commits. A large batch takes several transactions;
// after a crash the same call completes it, and must do so before anything reads the pages.
Verdict apply_next_entry(ReplicaStore& store, PageGuard& page_guard);

// Frees the pages in [first_key, end_key). Calls `commit` whenever the transaction has grown large.
void erase_pages(ReplicaStore& store, PageKey first_key, PageKey end_key,
                 absl::FunctionRef<void()> commit);

}  // namespace ramvol
