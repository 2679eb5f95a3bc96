#include "sim/fleet/unstored_pages.h"

#include "wire/copy_chunk.h"

namespace ramvol::sim {

void UnstoredPages::edit_packet(const Host& source, const Host& destination, Packet& packet) {
  if (packet.frame_type == FrameType::kCopyRequest) {
    edit_request(source, packet);
  } else if (packet.frame_type == FrameType::kCopyResponse) {
    edit_response(destination, packet);
    sent_bytes[&source] += packet.unstored_bytes;
    received_bytes[&destination] += packet.unstored_bytes;
  }
}

void UnstoredPages::edit_request(const Host& target, Packet& packet) {
  auto request = load_record<CopyRequest>(packet.get_frame().body);
  const auto entry = stored_keys.find(request.volume_id);
  if (request.base_index != 0 || entry == stored_keys.end()) {
    return;
  }
  const PageKey stored_key = entry->second;
  const PageKey first_key = request.first_key.advance(request.skipped_page_count);
  const std::uint64_t page_count = std::min<std::uint64_t>(
      std::max(stored_key, first_key).page_number - first_key.page_number, request.max_page_count);
  const bool is_replaced = page_count == request.max_page_count;
  chunks_[{&target, request.request_id}] = {first_key, page_count, is_replaced};
  if (is_replaced) {
    request.first_key = stored_key.advance(1);
    packet.content = to_string_view(get_record_bytes(request));
  }
}

void UnstoredPages::edit_response(const Host& target, Packet& packet) {
  const Frame frame = packet.get_frame();
  const auto response = load_record<CopyResponse>(frame.body);
  const auto entry = chunks_.extract({&target, response.request_id});
  if (!entry || response.is_refused != 0) {
    return;
  }
  const auto& [first_key, page_count, is_replaced] = entry.mapped();
  packet.unstored_bytes = page_count * (kPageSize + sizeof(PageVersion));
  if (is_replaced) {
    CopyChunk chunk = decode_copy_chunk(frame.body, frame.payload).value();
    chunk.response.first_key = first_key;
    chunk.response.end_key = first_key.advance(page_count);
    packet.content = to_string_view(encode_copy_chunk(chunk));
  }
}

}  // namespace ramvol::sim
