#include "block/block_io.h"

#include <algorithm>

#include "base/error.h"

namespace ramvol {
namespace {

// Calls start_chunk(position, length, done) for each chunk, and `callback` after the last `done`.
// A write of which only some chunks were applied is not a refusal.
template <typename StartChunk>
void transfer_chunks(std::size_t length, bool is_write, Callback<void> callback,
                     const StartChunk& start_chunk) {
  struct Transfer {
    void finish_chunk(const Result<void>& chunk_result) {
      result = combine_results(result, chunk_result);
      has_applied_chunk |= is_write && chunk_result.has_value();
      if (--open_chunk_count > 0) {
        return;
      }
      if (!result && has_applied_chunk) {
        result = make_error(ErrorCode::kUnknownOutcome, "a part of the write was applied: {}",
                            format_error(result.error()));
      }
      callback(result);
    }

    std::size_t open_chunk_count;
    bool is_write;
    Callback<void> callback;
    Result<void> result;
    bool has_applied_chunk = false;
  };
  const std::size_t chunk_count =
      std::max<std::size_t>(divide_rounding_up(length, kBlockChunkBytes), 1);
  const auto transfer = std::make_shared<Transfer>(chunk_count, is_write, std::move(callback));
  for (std::size_t index = 0; index < chunk_count; ++index) {
    const std::size_t position = index * kBlockChunkBytes;
    start_chunk(
        position, std::min(kBlockChunkBytes, length - position),
        [transfer](const auto& result) { transfer->finish_chunk(result.map([](const auto&) {})); });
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
  transfer_chunks(data.size(), /*is_write=*/true, std::move(callback),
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
      length, /*is_write=*/false,
      [buffer, length, callback = std::move(callback)](const Result<void>& result) {
        callback(result.map([&] { return Bytes(buffer.get(), length); }));
      },
      [&](std::size_t position, std::size_t chunk_length, const auto& done) {
        volume.read_async(
            {.extents = {{.offset = offset + position, .length = chunk_length}}},
            [output = buffer.get() + position, done](const Result<ReadResult>& result) {
              if (result) {
                copy_bytes(result->data, output);
              }
              done(result);
            });
      });
}

}  // namespace ramvol
