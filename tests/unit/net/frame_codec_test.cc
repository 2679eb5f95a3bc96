#include "net/frame_codec.h"

#include <gmock/gmock.h>

#include <random>

#include "base/byte_queue.h"
#include "unit/net/loop_fixture.h"

namespace ramvol::net {
namespace {

class FrameCodecTest : public ::testing::Test {
 protected:
  std::string encode_frame(const ReceivedFrame& frame) {
    FrameHeaderEncoder encoder(pool_);
    const Bytes bytes =
        encoder.encode_frame(frame.type, {to_bytes(frame.body)}, frame.payload.size());
    return std::string(to_string_view(bytes)) + frame.payload;
  }

  Result<std::vector<ReceivedFrame>> decode_stream(std::string_view stream,
                                                   std::size_t step_bytes) {
    FrameDecoder decoder(pool_);
    std::vector<ReceivedFrame> frames;
    while (!stream.empty()) {
      const MutableBytes space = decoder.get_input_space();
      const std::size_t byte_count =
          stream.copy(reinterpret_cast<char*>(space.data()), std::min(space.size(), step_bytes));
      stream.remove_prefix(byte_count);
      decoder.commit_input(byte_count);
      Result<std::optional<Frame>> frame;
      while ((frame = decoder.decode_frame()) && *frame) {
        frames.push_back({(*frame)->type, std::string(to_string_view((*frame)->body)),
                          std::string(to_string_view((*frame)->payload))});
      }
      if (!frame) {
        return tl::unexpected(frame.error());
      }
      decoder.release_idle_buffer();
    }
    return frames;
  }

  BufferPool pool_;
};

TEST_F(FrameCodecTest, DecodesLargestFramesAtEveryOffsetNearEndOfWindow) {
  const ReceivedFrame largest{FrameType::kHello, make_pattern(kMaxFrameBodyBytes, 1),
                              make_pattern(kMaxFramePayloadBytes, 2)};
  const std::string largest_bytes = encode_frame(largest);
  for (const std::size_t gap_bytes : {0, 1, 15, 16, 17, 4095, 4096, 4097, 5000}) {
    const ReceivedFrame first{
        FrameType::kControl, "",
        make_pattern(FrameDecoder::kWindowBytes - sizeof(FrameHeader) - gap_bytes, 3)};
    std::string stream = encode_frame(first);
    stream.append(largest_bytes).append(largest_bytes);
    for (const std::size_t step_bytes : {std::size_t{4099}, SIZE_MAX}) {
      EXPECT_TRUE(decode_stream(stream, step_bytes).value() ==
                  (std::vector{first, largest, largest}));
    }
  }
}

TEST_F(FrameCodecTest, DecodesInputThatArrivesByteByByte) {
  const ReceivedFrame frame{FrameType::kControl, "body", "payload"};
  EXPECT_EQ(decode_stream(encode_frame(frame) + encode_frame(frame), 1).value(),
            (std::vector{frame, frame}));
}

TEST_F(FrameCodecTest, DeliversNoFrameWithFlippedBitInHeaderOrBody) {
  const std::string stream = encode_frame({FrameType::kControl, "body", ""});
  for (std::size_t bit_index = 0; bit_index < stream.size() * 8; ++bit_index) {
    std::string corrupt = stream + stream;
    corrupt[bit_index / 8] = static_cast<char>(corrupt[bit_index / 8] ^ (1 << (bit_index % 8)));
    const auto frames = decode_stream(corrupt, 1);
    EXPECT_TRUE(!frames || frames->empty()) << "bit_index=" << bit_index;
  }
}

TEST_F(FrameCodecTest, RefusesOversizedFrameFromItsHeader) {
  for (const FrameHeader& header : {FrameHeader{.body_bytes = kMaxFrameBodyBytes + 1},
                                    FrameHeader{.payload_bytes = kMaxFramePayloadBytes + 1}}) {
    EXPECT_THAT(decode_stream(to_string_view(get_record_bytes(header)), SIZE_MAX).error().message,
                testing::HasSubstr("exceeds the limits"));
  }
}

TEST_F(FrameCodecTest, PoolUnmapsBuffersOfDrainedQueue) {
  ByteQueue queue(pool_);
  const std::string content = make_pattern(6 * BufferPool::kBufferBytes, 4);
  queue.append_bytes(to_bytes(content));
  std::string drained;
  while (!queue.is_empty()) {
    const std::string_view front = to_string_view(queue.get_front()).substr(0, 1000003);
    drained += front;
    queue.consume_front(front.size());
  }
  EXPECT_TRUE(drained == content);
  pool_.trim_buffers();
  EXPECT_TRUE(pool_.has_excess_buffers());  // They were needed before that call.
  pool_.trim_buffers();
  EXPECT_FALSE(pool_.has_excess_buffers());
}

}  // namespace
}  // namespace ramvol::net
