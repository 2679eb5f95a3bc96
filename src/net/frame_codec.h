// The frame format: a FrameHeader, the body, and the payload.
#pragma once

#include <optional>
#include <vector>

#include "base/buffer_pool.h"
#include "base/runtime.h"

namespace ramvol::net {

struct FrameHeader {
  std::uint32_t checksum = 0;  // CRC32C of the rest of the header, and of the body.
  FrameType type{};
  std::uint16_t reserved = 0;
  std::uint32_t body_bytes = 0;
  std::uint32_t payload_bytes = 0;
};

inline constexpr std::size_t kMaxFrameBytes =
    sizeof(FrameHeader) + kMaxFrameBodyBytes + kMaxFramePayloadBytes;

// Holds the headers and bodies of the frames that wait for the next flush, for all connections.
class FrameHeaderEncoder {
 public:
  explicit FrameHeaderEncoder(BufferPool& pool) : pool_(pool) {}

  // Returns the header followed by the body. Consecutive results are usually adjacent in memory.
  Bytes encode_frame(FrameType type, std::initializer_list<Bytes> body, std::size_t payload_bytes);

  // Invalidates every result of encode_frame().
  void release_frames() { buffers_.clear(); }

 private:
  BufferPool& pool_;
  std::vector<BufferPool::Buffer> buffers_;
  std::size_t used_bytes_ = 0;  // Of the last buffer.
};

// Splits one connection's input into frames. A frame is decoded where it was received: at most
// kLookaheadBytes are ever moved.
class FrameDecoder {
 public:
  static constexpr std::size_t kWindowBytes = 256 * kKiB;  // Fits into the L2 cache.
  static constexpr std::size_t kLookaheadBytes = 4 * kKiB;

  struct IncompleteFrame {
    Frame frame;  // With the part of the payload that has arrived.
    std::size_t payload_bytes;
  };

  explicit FrameDecoder(BufferPool& pool) : pool_(pool) {}

  // Returns where the next input goes; never empty. Invalidates the frames decoded so far.
  // decode_frame() must have returned nothing since the last commit_input().
  MutableBytes get_input_space();
  void commit_input(std::size_t byte_count) { end_offset_ += byte_count; }

  // Returns nothing if more input is needed. After an error the stream cannot be used.
  Result<std::optional<Frame>> decode_frame();

  // After decode_frame() has returned nothing: the next frame, if its body is complete and
  // verified.
  [[nodiscard]] std::optional<IncompleteFrame> get_incomplete_frame() const;

  [[nodiscard]] bool holds_buffer() const { return buffer_ != nullptr; }
  // Returns the buffer to the pool unless it holds a partial frame.
  void release_idle_buffer();

 private:
  BufferPool& pool_;
  BufferPool::Buffer buffer_;
  std::size_t begin_offset_ = 0;  // Of the first frame that was not decoded.
  std::size_t end_offset_ = 0;
  std::size_t partial_frame_bytes_ = 0;  // That frame's full size, once its header is known.
  bool is_body_verified_ = false;
};

}  // namespace ramvol::net
