#include "block/block_io.h"

#include <algorithm>

#include "base/error.h"

namespace ramvol {
namespace {

// Calls start_chunk(position, length, done) for each chunk, and `callback` after the last `done`.
template <typename StartChunk>
void transfer_chunks(std::size_t length, Callback<void> callback, const StartChunk& start_chunk) {
  struct Transfer {
    std::size_t open_chunk_count;
    Callback<void> callback;
    Result<void> result;
  };
  const std::size_t chunk_count =
      std::max<std::size_t>(divide_rounding_up(length, kBlockChunkBytes), 1);
  const auto transfer = std::make_shared<Transfer>(chunk_count, std::move(callback));
  for (std::size_t index = 0; index < chunk_count; ++index) {
    const std::size_t position = index * kBlockChunkBytes;
    start_chunk(position, std::min(kBlockChunkBytes, length - position),
                [transfer](const auto& result) {
                  if (!result && transfer->result) {
                    transfer->result = tl::unexpected(result.error());
                  }
                  if (--transfer->open_chunk_count == 0) {
                    transfer->callback(transfer->result);
                  }
                });
  }
}

}  // namespace

Result<void> check_block_kind(const AttachmentInfo& info) {
  if (info.kind != VolumeKind::kBlock) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} has kind=files; use 'ramvol mount', or create a volume with "
                      "--kind block",
                      info.volume_name);
  }
  return {};
}

void write_blocks(VolumeIo& volume, std::uint64_t offset, Bytes data, Callback<void> callback) {
  transfer_chunks(data.size(), std::move(callback),
                  [&](std::size_t position, std::size_t length, const auto& done) {
                    WriteBatch batch;
                    batch.add_borrowed_write(/*stream_id=*/0, offset + position,
                                             data.subspan(position, length));
                    volume.write_async(std::move(batch), done);
                  });
}

void read_blocks(VolumeIo& volume, std::uint64_t offset, std::size_t length,
                 Callback<Bytes> callback) {
  if (length <= kBlockChunkBytes) {
    volume.read_async({.extents = {{.offset = offset, .length = length}}},
                      [callback = std::move(callback)](const Result<ReadResult>& result) {
                        callback(result.map(&ReadResult::data));
                      });
    return;
  }
  const std::shared_ptr<std::byte[]> buffer = std::make_unique_for_overwrite<std::byte[]>(length);
  transfer_chunks(
      length,
      [buffer, length, callback = std::move(callback)](const Result<void>& result) {
        callback(result.map([&] { return Bytes(buffer.get(), length); }));
      },
      [&](std::size_t position, std::size_t chunk_length, const auto& done) {
        volume.read_async(
            {.extents = {{.offset = offset + position, .length = chunk_length}}},
            [output = buffer.get() + position, done](const Result<ReadResult>& result) {
              if (result) {
                std::ranges::copy(result->data, output);
              }
              done(result);
            });
      });
}

}  // namespace ramvol
