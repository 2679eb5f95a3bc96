#include "volume/copy_source.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxScannedEntries = 8192;

}  // namespace

CopyChunk build_copy_chunk(const RaftState& raft_state, PageGuard& page_guard,
                           const CopyRequest& request, std::vector<Bytes>& payload_parts) {
  ReplicaStore& store = raft_state.store;
  const RaftContext& context = raft_state.context;
  CopyChunk chunk{{.volume_id = request.volume_id,
                   .request_id = request.request_id,
                   .term = raft_state.get_term(),
                   .group_time = raft_state.get_group_time(),
                   .end_key = kEndPageKey}};
  payload_parts.clear();
  if (!store.is_whole() || store.get_applied_index() < request.floor_index) {
    chunk.response.is_refused = 1;
    return chunk;
  }
  chunk.snapshot = {store.get_volume_state(), *store.configuration,
                    context.runtime.get_time() - store.apply_state->renewal_time};
  std::size_t scanned_count = 0;
  store.index.scan_entries(request.first_key, [&](const IndexEntry& entry) {
    const PageKey key = entry.get_key();
    if (chunk.versions.size() >= context.tuning.copy_chunk_pages ||
        ++scanned_count > kMaxScannedEntries) {
      chunk.response.end_key = key;
      return false;
    }
    if (chunk.runs.empty() ||
        chunk.runs.back().first_key.advance(chunk.runs.back().page_count) != key) {
      chunk.runs.push_back({key});
    }
    ++chunk.runs.back().page_count;
    if (entry.write_index <= request.base_index) {
      return true;
    }
    const auto page = page_guard.load_page(entry);
    if (!page) {
      chunk.response.is_refused = 1;
      payload_parts.clear();
      return false;
    }
    chunk.versions.push_back({key, entry.write_index, entry.page_checksum});
    payload_parts.push_back(*page);
    return true;
  });
  return chunk;
}

}  // namespace ramvol
