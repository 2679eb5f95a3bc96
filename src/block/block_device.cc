#include "block/block_device.h"

#include <algorithm>

#include "base/error.h"

namespace ramvol {
namespace {

template <typename T>
Result<void> drop_value(const Result<T>& result) {
  return result.map([](const T&) {});
}

}  // namespace

Result<BlockDevice> BlockDevice::attach(Client& client, const std::string& volume_name,
                                        const AttachOptions& options) {
  auto attachment = client.attach(volume_name, options);
  RAMVOL_RETURN_IF_ERROR(attachment);
  BlockDevice device(std::move(*attachment));
  if (const Result<void> result = check_block_kind(device.info_); !result) {
    static_cast<void>(device.attachment_->release());
    return tl::unexpected(result.error());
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
  if (data.size() <= kBlockChunkBytes) {
    return drop_value(attachment_->write(offset, data));  // A blocking call saves a thread switch.
  }
  return start_write(offset, data).get();
}

Result<void> BlockDevice::read(std::uint64_t offset, MutableBytes output) const {
  if (output.size() <= kBlockChunkBytes) {
    return drop_value(attachment_->read(offset, output));
  }
  return start_read(offset, output).get();
}

BlockDevice::PendingChunk BlockDevice::start_write(std::uint64_t offset, Bytes data) const {
  const auto promise = std::make_shared<std::promise<Result<void>>>();
  PendingChunk chunk = promise->get_future();
  write_blocks(*attachment_, offset, data,
               [promise](const Result<void>& result) { promise->set_value(result); });
  return chunk;
}

BlockDevice::PendingChunk BlockDevice::start_read(std::uint64_t offset, MutableBytes output) const {
  const auto promise = std::make_shared<std::promise<Result<void>>>();
  PendingChunk chunk = promise->get_future();
  read_blocks(*attachment_, offset, output.size(), [promise, output](const Result<Bytes>& data) {
    promise->set_value(data.map([&](Bytes bytes) { copy_bytes(bytes, output.data()); }));
  });
  return chunk;
}

}  // namespace ramvol
