#include "wire/copy_chunk.h"

#include "wire/read_lease.h"

namespace ramvol {

BodyBuffer encode_copy_chunk(const CopyChunk& chunk) {
  CopyResponse response = chunk.response;
  response.run_count = static_cast<std::uint32_t>(chunk.runs.size());
  response.page_count = static_cast<std::uint16_t>(chunk.versions.size());
  BodyBuffer body;
  append_bytes(body, get_record_bytes(response));
  if (chunk.has_content()) {
    append_bytes(body, get_record_bytes(chunk.snapshot));
    if (chunk.snapshot.state.feature_level >= kGroupFeatureLevel) {
      append_bytes(body, get_record_bytes(chunk.extended_state));
    }
    append_bytes(body, std::as_bytes(std::span(chunk.runs)));
    append_bytes(body, std::as_bytes(std::span(chunk.versions)));
    append_bytes(body, std::as_bytes(std::span(chunk.sessions)));
  }
  return body;
}

std::optional<CopyChunk> decode_copy_chunk(Bytes body, Bytes payload) {
  const auto response = consume_record<CopyResponse>(body);
  if (!response) {
    return std::nullopt;
  }
  CopyChunk chunk{*response};
  if (!chunk.has_content()) {
    return chunk;
  }
  const auto snapshot = consume_record<Snapshot>(body);
  const auto extended_state = snapshot && snapshot->state.feature_level >= kGroupFeatureLevel
                                  ? consume_record<ExtendedVolumeState>(body)
                                  : ExtendedVolumeState{};
  if (!snapshot || !extended_state || snapshot->state.feature_level > kMaxFeatureLevel ||
      snapshot->configuration.member_count > kMaxMembers ||
      body.size() <
          response->run_count * sizeof(PageRun) + response->page_count * sizeof(PageVersion) ||
      payload.size() != response->page_count * kPageSize) {
    return std::nullopt;
  }
  chunk.snapshot = *snapshot;
  chunk.extended_state = *extended_state;
  for (std::size_t index = 0; index < response->run_count; ++index) {
    chunk.runs.push_back(*consume_record<PageRun>(body));
  }
  for (std::size_t index = 0; index < response->page_count; ++index) {
    const PageVersion& version = chunk.versions.emplace_back(*consume_record<PageVersion>(body));
    if (version.key.page_number >= kMaxStreamBytes / kPageSize ||
        (!chunk.has_corrupt_pages() &&
         version.checksum != compute_crc32c(payload.subspan(index * kPageSize, kPageSize)))) {
      return std::nullopt;
    }
  }
  const bool has_sessions = snapshot->state.feature_level >= kReaderSessionFeatureLevel;
  auto sessions = decode_records<SessionRecord>(body, has_sessions ? kMaxSessionRecordCount : 0);
  if (!sessions) {
    return std::nullopt;
  }
  chunk.sessions = std::move(*sessions);
  return chunk;
}

}  // namespace ramvol
