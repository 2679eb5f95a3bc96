#include "net/frame_codec.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/error.h"

namespace ramvol::net {
namespace {

static_assert(Record<FrameHeader>);
static_assert(FrameDecoder::kWindowBytes + kMaxFrameBytes + FrameDecoder::kLookaheadBytes <=
              BufferPool::kBufferBytes);

std::uint32_t compute_frame_checksum(Bytes header_and_body) {
  return compute_crc32c(header_and_body.subspan(sizeof(FrameHeader::checksum)));
}

bool is_within_limits(std::size_t body_bytes, std::size_t payload_bytes) {
  return body_bytes <= kMaxFrameBodyBytes && payload_bytes <= kMaxFramePayloadBytes;
}

}  // namespace

Bytes FrameHeaderEncoder::encode_frame(FrameType type, std::initializer_list<Bytes> body,
                                       std::size_t payload_bytes) {
  std::size_t body_bytes = 0;
  for (const Bytes part : body) {
    body_bytes += part.size();
  }
  RAMVOL_CHECK(is_within_limits(body_bytes, payload_bytes), "body_bytes={} payload_bytes={}",
               body_bytes, payload_bytes);
  const std::size_t encoded_bytes = sizeof(FrameHeader) + body_bytes;
  if (buffers_.empty() || used_bytes_ + encoded_bytes > BufferPool::kBufferBytes) {
    buffers_.push_back(pool_.acquire_buffer());
    used_bytes_ = 0;
  }
  const MutableBytes output(&buffers_.back()[used_bytes_], encoded_bytes);
  used_bytes_ += encoded_bytes;

  const FrameHeader header{.type = type,
                           .body_bytes = static_cast<std::uint32_t>(body_bytes),
                           .payload_bytes = static_cast<std::uint32_t>(payload_bytes)};
  auto position = std::ranges::copy(get_record_bytes(header), output.begin()).out;
  for (const Bytes part : body) {
    position = std::copy(part.begin(), part.end(), position);
  }
  const std::uint32_t checksum = compute_frame_checksum(output);
  std::memcpy(output.data(), &checksum, sizeof(checksum));
  return output;
}

MutableBytes FrameDecoder::get_input_space() {
  if (!buffer_) {
    buffer_ = pool_.acquire_buffer();
  }
  // A frame that starts inside the window has space to complete there. One that starts after the
  // window has received at most the lookahead, so it is always moved.
  const std::size_t partial_bytes = end_offset_ - begin_offset_;
  if (partial_bytes <= kLookaheadBytes) {
    std::memmove(buffer_.get(), &buffer_[begin_offset_], partial_bytes);
    begin_offset_ = 0;
    end_offset_ = partial_bytes;
  }
  const std::size_t limit_offset =
      std::max(kWindowBytes, begin_offset_ + partial_frame_bytes_ + kLookaheadBytes);
  return {&buffer_[end_offset_], std::min(limit_offset - end_offset_, kWindowBytes)};
}

Result<std::optional<Frame>> FrameDecoder::decode_frame() {
  const Bytes input(buffer_.get() + begin_offset_, end_offset_ - begin_offset_);
  Bytes content = input;
  const std::optional<FrameHeader> header = consume_record<FrameHeader>(content);
  if (!header) {
    return std::nullopt;
  }
  if (!is_within_limits(header->body_bytes, header->payload_bytes)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "frame with body_bytes={} payload_bytes={} exceeds the limits of {} and {}",
                      header->body_bytes, header->payload_bytes, kMaxFrameBodyBytes,
                      kMaxFramePayloadBytes);
  }
  const std::size_t checked_bytes = sizeof(FrameHeader) + header->body_bytes;
  const std::size_t frame_bytes = checked_bytes + header->payload_bytes;
  if (!is_body_verified_ && input.size() >= checked_bytes) {
    const std::uint32_t checksum = compute_frame_checksum(input.first(checked_bytes));
    if (checksum != header->checksum) {
      return make_error(ErrorCode::kInvalidArgument,
                        "frame has checksum={:08x}, but its content has checksum={:08x}",
                        header->checksum, checksum);
    }
    is_body_verified_ = true;
  }
  if (input.size() < frame_bytes) {
    partial_frame_bytes_ = frame_bytes;
    return std::nullopt;
  }
  is_body_verified_ = false;
  begin_offset_ += frame_bytes;
  partial_frame_bytes_ = 0;
  return Frame{header->type, content.first(header->body_bytes),
               content.subspan(header->body_bytes, header->payload_bytes)};
}

std::optional<FrameDecoder::IncompleteFrame> FrameDecoder::get_incomplete_frame() const {
  if (!is_body_verified_) {
    return std::nullopt;
  }
  Bytes content(buffer_.get() + begin_offset_, end_offset_ - begin_offset_);
  const FrameHeader header = *consume_record<FrameHeader>(content);
  return IncompleteFrame{
      {header.type, content.first(header.body_bytes), content.subspan(header.body_bytes)},
      header.payload_bytes};
}

void FrameDecoder::release_idle_buffer() {
  if (begin_offset_ == end_offset_) {
    buffer_.reset();
    begin_offset_ = 0;
    end_offset_ = 0;
  }
}

}  // namespace ramvol::net
