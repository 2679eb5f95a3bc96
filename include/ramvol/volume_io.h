// Asynchronous reads and writes of one attached volume.
//
// A volume is a set of sparse byte streams, each with a 64-bit id. A block volume has only stream
// 0. Unwritten and discarded bytes read as zero.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "ramvol/error.h"

namespace ramvol {

inline constexpr std::size_t kPageSize = 4096;  // The unit of allocation, quota and checksums.
inline constexpr std::uint64_t kMaxStreamBytes = std::uint64_t{1} << 43;
inline constexpr std::size_t kMaxBatchBytes = std::size_t{2} << 20;  // Per write batch or read.
inline constexpr std::size_t kMaxBatchExtents = 256;                 // Per write batch or read.

enum class VolumeKind : std::uint8_t { kFiles = 0, kBlock = 1 };

struct Extent {
  std::uint64_t stream_id = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

// Writes and discards that apply in order, all or none. Move-only.
class WriteBatch {
 public:
  struct Operation {
    Extent extent;
    const std::byte* data;  // Null for a discard.
  };

  // Copies `data`.
  void add_write(std::uint64_t stream_id, std::uint64_t offset, std::span<const std::byte> data);

  // Does not copy: `data` must stay valid and unchanged until the write completes.
  void add_borrowed_write(std::uint64_t stream_id, std::uint64_t offset,
                          std::span<const std::byte> data);

  // Zeroes the range and frees its whole pages. An unaligned edge is a write of zeros, and counts
  // as one more extent. `length` is not limited by kMaxBatchBytes.
  void add_discard(std::uint64_t stream_id, std::uint64_t offset, std::uint64_t length);

  [[nodiscard]] const std::vector<Operation>& get_operations() const { return operations_; }
  [[nodiscard]] std::size_t get_payload_bytes() const { return payload_bytes_; }

  // If the previous batch is still in flight when this one is submitted, and is then refused as
  // kNoSpace, this batch is refused too. A batch is in flight until its callback has returned,
  // except for the batches that this callback submits.
  bool depends_on_previous = false;

 private:
  std::vector<Operation> operations_;
  std::vector<std::unique_ptr<std::byte[]>> buffers_;
  std::size_t payload_bytes_ = 0;
};

struct WriteResult {
  std::uint64_t log_index = 0;   // The volume contains the write at this index and all later ones.
  std::uint64_t used_bytes = 0;  // Quota in use at log_index: kPageSize for each stored page.
};

// An atomic, linearizable read. With no extents it only confirms the current log index and, on a
// write attachment, that the attachment is still current.
struct ReadRequest {
  std::vector<Extent> extents;
  // If no write was applied after this log index, the result has is_unchanged set and no data.
  std::optional<std::uint64_t> unchanged_since_index;
  // On a full link the data yields to other reads and to writes. For a read that nobody waits for.
  bool is_prefetch = false;
};

struct ReadResult {
  std::uint64_t log_index = 0;  // The read reflects exactly the writes up to this index.
  std::uint64_t used_bytes = 0;
  bool is_unchanged = false;
  bool is_sealed = false;           // The volume will never change again.
  std::span<const std::byte> data;  // The extents, concatenated. Valid only during the callback.
};

struct AttachmentInfo {
  std::string volume_name;
  VolumeKind kind = VolumeKind::kFiles;
  std::uint64_t size_bytes = 0;   // The quota, and the length of a block volume.
  std::uint64_t writer_term = 0;  // 0 for a read attachment.
};

template <typename T>
using Callback = std::function<void(Result<T>)>;

// Each callback runs exactly once, never inside the call that submitted it, and may submit further
// operations. Retries, failover and renewal are automatic; an operation that cannot complete fails
// within 10 s. One that waits behind other load on a saturated link is delayed instead.
class VolumeIo {
 public:
  virtual ~VolumeIo() = default;

  [[nodiscard]] virtual AttachmentInfo get_info() const = 0;

  // Batches apply exactly once, and apply and complete in submission order. Success means that the
  // batch is in RAM on a majority of the volume's anchors.
  virtual void write_async(WriteBatch batch, Callback<WriteResult> callback) = 0;

  // Sees every write that was acknowledged before this call. It is not ordered with writes that
  // are still in flight.
  virtual void read_async(ReadRequest request, Callback<ReadResult> callback) = 0;

  // Waits for the submitted writes, then ends the attachment so that a successor need not wait.
  virtual void release_async(Callback<void> callback) = 0;

  // Returns the error that ended the attachment, or kExpired if its deadline has passed on the
  // local clock. Performs no I/O, so success does not prove that the attachment is current.
  [[nodiscard]] virtual Result<void> check_attachment() = 0;

  // Returns a lower bound of the time until a write attachment lapses, on the local clock.
  [[nodiscard]] virtual std::chrono::nanoseconds get_remaining_time() { return {}; }
};

}  // namespace ramvol
