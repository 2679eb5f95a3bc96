#include "sim/fleet/unstored_pages.h"

#include "wire/copy_chunk.h"

namespace ramvol::sim {

void UnstoredPages::edit_packet(const Host& source, const Host& destination, Packet& packet) {
  if (packet.frame_type == FrameType::kCopyRequest) {
    const auto request = load_record<CopyRequest>(packet.get_frame().body);
    if (request.base_index == 0 && !is_root_volume(request.volume_id)) {
      requests_[{&source, request.request_id}] = request;
    }
  } else if (packet.frame_type == FrameType::kCopyResponse) {
    edit_response(destination, packet);
    sent_bytes[&source] += packet.unstored_bytes;
    received_bytes[&destination] += packet.unstored_bytes;
  }
}

void UnstoredPages::edit_response(const Host& target, Packet& packet) {
  const Frame frame = packet.get_frame();
  CopyChunk chunk = decode_copy_chunk(frame.body, frame.payload).value();
  const auto request = requests_.extract({&target, chunk.response.request_id});
  if (!request || chunk.response.is_refused != 0) {
    return;
  }
  PageKey& stored_key = stored_keys_[chunk.response.volume_id];
  if (!chunk.versions.empty()) {
    stored_key = chunk.versions.front().key;
  }
  const PageKey first_key = request.mapped().first_key.advance(request.mapped().skipped_page_count);
  const std::uint64_t max_page_count = request.mapped().max_page_count;
  const std::uint64_t page_count =
      std::min(std::max(stored_key, first_key).page_number - first_key.page_number, max_page_count);
  packet.unstored_bytes = page_count * (kPageSize + sizeof(PageVersion));
  if (page_count == max_page_count) {
    chunk.response.first_key = first_key;
    chunk.response.end_key = first_key.advance(page_count);
    const BodyBuffer body = encode_copy_chunk({chunk.response, chunk.snapshot});
    packet.content = to_string_view(body);
    packet.body_bytes = body.size();
  }
}

}  // namespace ramvol::sim
