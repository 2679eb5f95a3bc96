#include "volume/copy/copy_source.h"

#include <algorithm>

#include "base/tuning.h"

namespace ramvol {
namespace {

// Visits the entries of the chunk that starts at `first_key`, while `visitor` returns true. Returns
// the key at which that chunk ends.
template <typename Visitor>
PageKey scan_chunk_entries(PageIndex& index, PageKey first_key, LogIndex base_index,
                           std::size_t max_page_count, const Visitor& visitor) {
  PageKey end_key = kEndPageKey;
  std::size_t scanned_count = 0;
  std::size_t page_count = 0;
  index.scan_entries(first_key, [&](const IndexEntry& entry) {
    if (page_count >= max_page_count || ++scanned_count > volume_tuning::kMaxScannedEntries) {
      end_key = entry.get_key();
      return false;
    }
    page_count += entry.write_index > base_index ? 1 : 0;
    return visitor(entry);
  });
  return end_key;
}

}  // namespace

CopyChunk build_copy_chunk(const RaftState& raft_state, PageGuard& page_guard,
                           const CopyRequest& request, std::vector<Bytes>& payload_parts) {
  ReplicaStore& store = raft_state.store;
  const RaftContext& context = raft_state.context;
  CopyChunk chunk{{.volume_id = request.volume_id,
                   .request_id = request.request_id,
                   .term = raft_state.get_term(),
                   .group_time = raft_state.get_group_time(),
                   .first_key = request.first_key,
                   .end_key = kEndPageKey}};
  payload_parts.clear();
  if (!store.is_complete() || store.is_partly_applied() ||
      store.get_applied_index() < request.floor_index) {
    chunk.response.is_refused = 1;
    return chunk;
  }
  chunk.snapshot = {store.get_volume_state(), *store.configuration,
                    context.get_reportable_age(store.apply_state->renewal_time)};
  chunk.extended_state = *store.extended_state;
  const auto scan_chunk = [&](std::uint32_t max_page_count, const auto& visitor) {
    return scan_chunk_entries(store.index, chunk.response.first_key, request.base_index,
                              std::min(max_page_count, context.tuning.copy_chunk_pages), visitor);
  };
  if (request.skipped_page_count > 0) {
    chunk.response.first_key =
        scan_chunk(request.skipped_page_count, [](const IndexEntry& /*entry*/) { return true; });
  }
  // A salvage, whose request has no id, needs no sessions.
  if (chunk.response.first_key == kFirstPageKey && request.request_id != 0) {
    const auto records = store.sessions.get_records();
    chunk.sessions.assign(records.begin(), records.end());
  }
  chunk.response.end_key = scan_chunk(request.max_page_count, [&](const IndexEntry& entry) {
    const PageKey key = entry.get_key();
    if (chunk.runs.empty() ||
        chunk.runs.back().first_key.advance(chunk.runs.back().page_count) != key) {
      chunk.runs.push_back({key});
    }
    ++chunk.runs.back().page_count;
    if (entry.write_index <= request.base_index) {
      return true;
    }
    if (!page_guard.load_page(entry)) {
      chunk.response.is_refused = CopyResponse::kHasCorruptPages;
    }
    chunk.versions.push_back({key, entry.write_index, entry.page_checksum});
    payload_parts.emplace_back(store.pages.get_page(entry.page_id));
    return true;
  });
  return chunk;
}

}  // namespace ramvol
