#include "node_cache/replica_source.h"

#include "wire/salvage_marker.h"

namespace ramvol {
namespace {

ContentId compute_content_id(const VolumeState& state) {
  const AttachmentId& attachment_id = state.writer.attachment_id;
  return ContentId{(attachment_id.high ^ attachment_id.low) + state.last_write_index};
}

// Visits the stored pages of the request's chunk with their bits in a page_mask.
void visit_chunk_entries(ReplicaStore& store, const NodeCacheRequest& request,
                         absl::FunctionRef<void(const IndexEntry&, std::uint32_t)> visitor) {
  const PageKey first_key{request.stream_id, std::uint64_t{request.chunk_index} * kCacheChunkPages};
  store.index.scan_entries(first_key, [&](const IndexEntry& entry) {
    const bool is_inside = entry.get_key() < first_key.advance(kCacheChunkPages);
    if (is_inside) {
      visitor(entry, 1U << (entry.page_number - first_key.page_number));
    }
    return is_inside;
  });
}

}  // namespace

// These are the conditions of Replica::handle_request() for a read of a layer, or of a volume.
ReplicaSource::Access ReplicaSource::check_access(const NodeCacheRequest& request) const {
  Replica* replica = find_replica_(request.volume_id);
  if (replica == nullptr || !replica->get_store().is_complete()) {
    return {CacheVerdict::kUnavailable};
  }
  const VolumeState& state = replica->get_store().get_volume_state();
  if (state.is_sealed == 0 || (!request.has_flag(NodeCacheRequest::kAsksForPermit) &&
                               request.content_id != compute_content_id(state))) {
    return {CacheVerdict::kUnavailable};
  }
  const VolumeParameters& parameters = replica->get_store().identity->parameters;
  if (!request.has_flag(NodeCacheRequest::kIsLayerRead) &&
      (parameters.is_deleted != 0 || state.is_retired != 0 || parameters.ttl == kPartialCopyTtl)) {
    return {CacheVerdict::kDenied};
  }
  return {CacheVerdict::kOk, replica};
}

ReplicaAnswer ReplicaSource::answer_permit_request(const NodeCacheRequest& request) const {
  const auto [verdict, replica] = check_access(request);
  ReplicaAnswer answer{{.request_id = request.request_id, .verdict = verdict}};
  if (replica != nullptr) {
    const ReplicaStore& store = replica->get_store();
    answer.response.content_id = compute_content_id(store.get_volume_state());
    answer.response.tenant_id = store.tenant_id;
    answer.response.stored_bytes = store.index.get_page_count() * kPageSize;
    answer.trailer = to_string_view(get_record_bytes(list_replica_nodes(*store.configuration)));
  }
  return answer;
}

NodeCacheResponse ReplicaSource::admit_chunk_request(const NodeCacheRequest& request) {
  const auto [verdict, replica] = check_access(request);
  NodeCacheResponse response{.request_id = request.request_id, .verdict = verdict};
  if (replica == nullptr) {
    return response;
  }
  ReplicaStore& store = replica->get_store();
  visit_chunk_entries(store, request,
                      [&](const IndexEntry&, std::uint32_t bit) { response.page_mask |= bit; });
  if (request.has_flag(NodeCacheRequest::kIsDirect) &&
      !charge_direct_bytes(request.volume_id, std::popcount(response.page_mask) * kPageSize,
                           store.index.get_page_count() * kPageSize)) {
    response.verdict = CacheVerdict::kUseOwners;
  }
  return response;
}

bool ReplicaSource::charge_direct_bytes(VolumeId volume_id, std::uint64_t chunk_bytes,
                                        std::uint64_t stored_bytes) {
  // A small volume has too few chunks to divide evenly among its replicas.
  constexpr std::uint64_t kMinBudgetBase = 4 * kMiB;
  const double budget_bytes =
      tuning_.direct_share * static_cast<double>(std::max(stored_bytes, kMinBudgetBase));
  if (static_cast<double>(chunk_bytes) >= budget_bytes) {
    return false;
  }
  const Time now = runtime_.get_time();
  Time& refill_time = budget_refill_times_.try_emplace(volume_id, now).first->second;
  const Time next_refill_time =
      std::max(refill_time, now) +
      std::chrono::ceil<Duration>(tuning_.direct_refill_time *
                                  (static_cast<double>(chunk_bytes) / budget_bytes));
  if (next_refill_time - now > tuning_.direct_refill_time) {
    return false;
  }
  refill_time = next_refill_time;
  return true;
}

ReplicaAnswer ReplicaSource::read_chunk(const NodeCacheRequest& request) const {
  const Access access = check_access(request);
  ReplicaAnswer answer{{.request_id = request.request_id, .verdict = access.verdict}};
  if (access.replica == nullptr) {
    return answer;
  }
  answer.pages.reserve(kCacheChunkPages);
  PageGuard& page_guard = access.replica->get_page_guard();
  visit_chunk_entries(access.replica->get_store(), request,
                      [&](const IndexEntry& entry, std::uint32_t bit) {
                        answer.response.page_mask |= bit;
                        answer.trailer += to_string_view(get_record_bytes(entry.page_checksum));
                        answer.pages.push_back(page_guard.load_page(entry).value_or(Bytes()));
                      });
  if (std::ranges::any_of(answer.pages, &Bytes::empty)) {
    page_guard.request_repairs();
    return {{.request_id = request.request_id, .verdict = CacheVerdict::kUnavailable}};
  }
  return answer;
}

void ReplicaSource::erase_full_budgets() {
  absl::erase_if(budget_refill_times_,
                 [now = runtime_.get_time()](const auto& entry) { return entry.second <= now; });
}

}  // namespace ramvol
