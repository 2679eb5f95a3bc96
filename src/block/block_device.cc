#include "block/block_device.h"

#include <algorithm>
#include <vector>

#include "base/error.h"

namespace ramvol {
namespace {

template <typename T>
Result<void> drop_value(const Result<T>& result) {
  return result.map([](const T&) {});
}

// Calls start_chunk(offset, part) for each chunk of `buffer`, and then waits for all of them.
template <typename Buffer, typename StartChunk>
Result<void> transfer_chunks(std::uint64_t offset, Buffer buffer, const StartChunk& start_chunk) {
  std::vector<BlockDevice::PendingChunk> chunks;
  for (std::size_t position = 0; position < buffer.size(); position += BlockDevice::kChunkBytes) {
    const std::size_t length = std::min(BlockDevice::kChunkBytes, buffer.size() - position);
    chunks.push_back(start_chunk(offset + position, buffer.subspan(position, length)));
  }
  Result<void> first_error;
  for (BlockDevice::PendingChunk& chunk : chunks) {
    if (Result<void> result = chunk.get(); first_error) {
      first_error = std::move(result);
    }
  }
  return first_error;
}

}  // namespace

Result<BlockDevice> BlockDevice::attach(Client& client, const std::string& volume_name,
                                        const AttachOptions& options) {
  auto attachment = client.attach(volume_name, options);
  RAMVOL_RETURN_IF_ERROR(attachment);
  BlockDevice device(std::move(*attachment));
  if (device.info_.kind != VolumeKind::kBlock) {
    static_cast<void>(device.attachment_->release());
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} has kind=files; use 'ramvol mount', or create a volume with "
                      "--kind block",
                      volume_name);
  }
  return device;
}

Result<void> BlockDevice::validate_range(std::uint64_t offset, std::uint64_t length) const {
  if (offset > info_.size_bytes || length > info_.size_bytes - offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={}: offset={} and length={} exceed size_bytes={}", get_name(), offset,
                      length, info_.size_bytes);
  }
  return {};
}

Result<void> BlockDevice::write(std::uint64_t offset, Bytes data) const {
  if (data.size() <= kChunkBytes) {
    return drop_value(attachment_->write(offset, data));  // A blocking call saves a thread switch.
  }
  return transfer_chunks(offset, data, std::bind_front(&BlockDevice::start_write, this));
}

Result<void> BlockDevice::read(std::uint64_t offset, MutableBytes output) const {
  if (output.size() <= kChunkBytes) {
    return drop_value(attachment_->read(offset, output));
  }
  return transfer_chunks(offset, output, std::bind_front(&BlockDevice::start_read, this));
}

BlockDevice::PendingChunk BlockDevice::start_write(std::uint64_t offset, Bytes data) const {
  const auto promise = std::make_shared<std::promise<Result<void>>>();
  PendingChunk chunk = promise->get_future();
  WriteBatch batch;
  batch.add_borrowed_write(/*stream_id=*/0, offset, data);
  attachment_->write_async(std::move(batch), [promise](const Result<WriteResult>& result) {
    promise->set_value(drop_value(result));
  });
  return chunk;
}

BlockDevice::PendingChunk BlockDevice::start_read(std::uint64_t offset, MutableBytes output) const {
  const auto promise = std::make_shared<std::promise<Result<void>>>();
  PendingChunk chunk = promise->get_future();
  attachment_->read_async({.extents = {{.offset = offset, .length = output.size()}}},
                          [promise, output](const Result<ReadResult>& result) {
                            if (result) {
                              std::ranges::copy(result->data, output.begin());
                            }
                            promise->set_value(drop_value(result));
                          });
  return chunk;
}

}  // namespace ramvol
