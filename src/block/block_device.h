// An attached block volume with reads and writes of any length. Thread-safe.
#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <string>

#include "block/block_io.h"
#include "ramvol/client.h"

namespace ramvol {

class BlockDevice {
 public:
  using PendingChunk = std::future<Result<void>>;

  // Fails with kInvalidArgument, and leaves no attachment, if the volume's kind is not block.
  static Result<BlockDevice> attach(Client& client, const std::string& volume_name,
                                    const AttachOptions& options);

  [[nodiscard]] const std::string& get_name() const { return info_.volume_name; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return info_.size_bytes; }
  [[nodiscard]] Attachment& get_attachment() const { return *attachment_; }

  // Returns kInvalidArgument unless the range lies within the volume.
  [[nodiscard]] Result<void> validate_range(std::uint64_t offset, std::uint64_t length) const;

  // Both return the first error, once no chunk is in flight any more.
  [[nodiscard]] Result<void> write(std::uint64_t offset, Bytes data) const;
  [[nodiscard]] Result<void> read(std::uint64_t offset, MutableBytes output) const;

  // Each starts a transfer. The buffer must stay valid until the future is ready.
  [[nodiscard]] PendingChunk start_write(std::uint64_t offset, Bytes data) const;
  [[nodiscard]] PendingChunk start_read(std::uint64_t offset, MutableBytes output) const;

 private:
  explicit BlockDevice(std::shared_ptr<Attachment> attachment)
      : attachment_(std::move(attachment)), info_(attachment_->get_info()) {}

  std::shared_ptr<Attachment> attachment_;
  AttachmentInfo info_;
};

}  // namespace ramvol
