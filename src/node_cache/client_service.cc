#include "node_cache/client_service.h"

#include <array>

#include "wire/frame_type.h"

namespace ramvol {
namespace {

constexpr std::array<std::byte, kPageSize> kHolePage{};

// Calls visitor(chunk_index, part) for each part of `extent` that lies in one chunk.
template <typename Visitor>
void visit_chunk_parts(const Extent& extent, const Visitor& visitor) {
  const std::uint64_t end = extent.offset + extent.length;
  for (std::uint64_t offset = extent.offset; offset < end;) {
    const std::uint64_t length =
        std::min(kCacheChunkBytes - offset % kCacheChunkBytes, end - offset);
    visitor(static_cast<std::uint32_t>(offset / kCacheChunkBytes),
            Extent{extent.stream_id, offset, length});
    offset += length;
  }
}

ChunkKey make_chunk_key(const VolumePermit& permit, const Extent& extent,
                        std::uint32_t chunk_index) {
  return {permit.request.volume_id, permit.request.content_id, extent.stream_id, chunk_index};
}

// Returns false if a page has failed its checksum. A page can turn into zeros at any time. So the
// checksum of a partial piece is computed before its page is verified, and the client detects a
// loss that happens afterwards.
bool gather_chunk_pieces(const ChunkView& chunk, const Extent& part, BodyBuffer& checksums,
                         std::vector<Bytes>& payload_parts) {
  bool is_intact = true;
  visit_pieces(part, [&](const Piece& piece) {
    const auto index = chunk.find_stored_index(piece.key.page_number % kCacheChunkPages);
    const Bytes page = index ? chunk.get_page(*index) : kHolePage;
    const Bytes bytes = payload_parts.emplace_back(page.subspan(piece.offset, piece.length));
    const std::uint32_t checksum = index && piece.length == kPageSize
                                       ? load_record<std::uint32_t>(chunk.checksums, *index)
                                       : compute_crc32c(bytes);
    append_bytes(checksums, get_record_bytes(checksum));
    is_intact = is_intact && (!index || chunk.is_page_intact(*index));
  });
  return is_intact;
}

}  // namespace

void ClientService::refuse_read(ConnectionId connection_id, const CallTag& tag,
                                Verdict verdict) const {
  context_.runtime.send(connection_id, FrameType::kClientResponse,
                        {get_record_bytes(ClientResponse{.tag = tag, .verdict = verdict})}, {});
}

void ClientService::handle_read(const CachedReadRequest& input) {
  const ClientRequest& request = input.request;
  Bytes trailer = input.trailer;
  const auto replica_nodes = consume_record<ReplicaNodes>(trailer);
  const auto read = std::make_shared<Read>();
  read->tag = request.tag;
  read->is_prefetch = (request.flags & ClientRequest::kIsBulk) != 0;
  bool is_valid = replica_nodes && request.extent_count <= kMaxBatchExtents &&
                  trailer.size() == request.extent_count * sizeof(Extent);
  std::size_t chunk_count = 0;
  for (std::size_t index = 0; is_valid && index < request.extent_count; ++index) {
    const Extent& extent = read->extents.emplace_back(load_record<Extent>(trailer, index));
    read->payload_bytes += extent.length;
    is_valid = is_valid_extent(extent) && read->payload_bytes <= kMaxBatchBytes;
    chunk_count +=
        divide_rounding_up(extent.offset % kCacheChunkBytes + extent.length, kCacheChunkBytes);
  }
  if (!is_valid) {
    return refuse_read(input.connection_id, request.tag, Verdict::kInvalid);
  }
  // A token of release 0.3.0 has no ticket, so no other node could be told who is reading.
  const Principal& principal = input.principal;
  if (principal.has_cluster_secret() || !principal.ticket.empty()) {
    read->admission = context_.scheduler.admit_request(
        input.connection_id, ReplyScheduler::Sender::kClient, chunk_count);
  }
  if (!read->admission) {
    return refuse_read(input.connection_id, request.tag, Verdict::kRetry);
  }
  const bool is_layer_read = (request.flags & ClientRequest::kIsLayerRead) != 0;
  const NodeCacheRequest claim{
      .volume_id = request.volume_id,
      .volume_key = input.volume_key,
      .replica_nodes = *replica_nodes,
      .flags = is_layer_read ? NodeCacheRequest::kIsLayerRead : std::uint8_t{}};
  const SharedTicket ticket =
      principal.has_cluster_secret() ? nullptr : std::make_shared<std::string>(principal.ticket);
  context_.directory.run_when_loaded(
      *replica_nodes, [this, read, claim, ticket, token_id = principal.claims.token_id] {
        permits_.acquire_permit(claim, token_id, ticket, [this, read](const SharedPermit& permit) {
          read->permit = permit;
          read->has_failed = !permit;
          load_chunks(read);
        });
      });
}

void ClientService::load_chunks(const SharedRead& read) {
  if (read->has_failed || ++read->load_count > kMaxChunkLoadCount) {
    return refuse_read(read->admission->get_connection_id(), read->tag, Verdict::kRetry);
  }
  std::optional<ChunkKey> first_missing_key;
  read->pending_count = 1;  // For this loop, during which a fetch can fail.
  for (const Extent& extent : read->extents) {
    visit_chunk_parts(extent, [&](std::uint32_t chunk_index, const Extent& /*part*/) {
      const ChunkKey key = make_chunk_key(*read->permit, extent, chunk_index);
      if (context_.store.find_chunk(key)) {
        ++context_.counters.hit_count;
        return;
      }
      ++context_.counters.miss_count;
      ++read->pending_count;
      first_missing_key = first_missing_key.value_or(key);
      context_.fetcher.fetch_chunk(
          key, read->permit, CacheTier::kClient, read->is_prefetch,
          [this, read](bool is_cached) { complete_chunk(read, is_cached); });
    });
  }
  if (first_missing_key && !read->is_prefetch) {
    read_ahead_.record_miss(*first_missing_key, read->permit, read->payload_bytes);
  }
  complete_chunk(read, /*is_cached=*/true);
}

void ClientService::complete_chunk(const SharedRead& read, bool is_cached) {
  read->has_failed |= !is_cached;
  if (--read->pending_count > 0) {
    return;
  }
  const ConnectionId connection_id = read->admission->get_connection_id();
  if (read->has_failed) {
    return refuse_read(connection_id, read->tag, Verdict::kRetry);
  }
  context_.scheduler.add_reply({connection_id, read->permit->request.tenant_id,
                                read->is_prefetch ? TrafficClass::kBulk : TrafficClass::kForeground,
                                read->is_prefetch, read->payload_bytes,
                                [this, read] { send_reply(read); }});
}

void ClientService::send_reply(const SharedRead& read) {
  BodyBuffer checksums;
  if (!gather_pieces(*read, checksums)) {
    return load_chunks(read);
  }
  context_.counters.client_bytes += read->payload_bytes;
  const ClientResponse response{.tag = read->tag,
                                .used_bytes = read->permit->stored_bytes,
                                .flags = ClientResponse::kIsSealed};
  context_.flow.send_frame(read->admission->get_connection_id(), FrameType::kClientResponse,
                           {get_record_bytes(response), checksums}, payload_parts_);
}

bool ClientService::gather_pieces(const Read& read, BodyBuffer& checksums) {
  payload_parts_.clear();
  bool has_all_chunks = true;
  const auto gather_part = [&](std::uint32_t chunk_index, const Extent& part) {
    const ChunkKey key = make_chunk_key(*read.permit, part, chunk_index);
    const std::optional<ChunkView> chunk = context_.store.find_chunk(key);
    if (!chunk || !gather_chunk_pieces(*chunk, part, checksums, payload_parts_)) {
      context_.store.erase_lost_chunk(key);
      has_all_chunks = false;
    }
  };
  for (const Extent& extent : read.extents) {
    visit_chunk_parts(extent, gather_part);
  }
  return has_all_chunks;
}

}  // namespace ramvol
