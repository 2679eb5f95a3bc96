#include "block/stream_copy.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/error.h"

namespace ramvol {
namespace {

constexpr std::size_t kChunkBytes = kBlockChunkBytes;

// A FIFO of chunks in flight, each with its own buffer.
class ChunkQueue {
 public:
  ChunkQueue() = default;
  ChunkQueue(const ChunkQueue&) = delete;
  ChunkQueue& operator=(const ChunkQueue&) = delete;
  ~ChunkQueue() {
    while (!is_empty()) {  // The client still refers to the buffers.
      static_cast<void>(wait_for_oldest());
    }
  }

  [[nodiscard]] bool is_empty() const { return head_ == tail_; }
  [[nodiscard]] bool is_full() const { return tail_ - head_ == slots_.size(); }

  // Returns the buffer of the chunk that push_chunk() adds next. The queue must not be full.
  MutableBytes get_next_buffer() {
    auto& buffer = slots_[tail_ % slots_.size()].buffer;
    if (!buffer) {
      buffer = std::make_unique_for_overwrite<std::byte[]>(kChunkBytes);
    }
    return {buffer.get(), kChunkBytes};
  }

  void push_chunk(BlockDevice::PendingChunk chunk, std::size_t length) {
    Slot& slot = slots_[tail_++ % slots_.size()];
    slot.chunk = std::move(chunk);
    slot.length = length;
  }

  // Removes the oldest chunk and returns its bytes.
  Result<Bytes> wait_for_oldest() {
    Slot& slot = slots_[head_++ % slots_.size()];
    return slot.chunk.get().map([&] { return Bytes(slot.buffer.get(), slot.length); });
  }

 private:
  struct Slot {
    std::unique_ptr<std::byte[]> buffer;
    std::size_t length = 0;
    BlockDevice::PendingChunk chunk;
  };

  std::array<Slot, 8> slots_;
  std::size_t head_ = 0;
  std::size_t tail_ = 0;
};

// Makes a pipe hold a whole chunk. Has no effect on any other file.
void enlarge_pipe(int descriptor) { fcntl(descriptor, F_SETPIPE_SZ, kChunkBytes); }

// Returns the bytes left in a regular file or block device, and 0 where that is unknown.
std::uint64_t get_remaining_bytes(int input) {
  struct stat status{};
  if (fstat(input, &status) != 0 || !(S_ISREG(status.st_mode) || S_ISBLK(status.st_mode))) {
    return 0;
  }
  const off_t position = lseek(input, 0, SEEK_CUR);
  const off_t end = lseek(input, 0, SEEK_END);
  lseek(input, position, SEEK_SET);
  return std::max<off_t>(end - position, 0);
}

// Returns whether to repeat the call on `descriptor` that has just failed. It may be non-blocking.
bool wait_for_retry(int descriptor, std::int16_t events) {
  if (errno != EAGAIN) {
    return errno == EINTR;
  }
  pollfd entry{.fd = descriptor, .events = events};
  return poll(&entry, 1, /*timeout=*/-1) >= 0 || errno == EINTR;
}

// Returns the filled prefix of `buffer`, which is shorter only at the end of the input.
Result<Bytes> read_chunk(int input, MutableBytes buffer) {
  std::size_t length = 0;
  while (length < buffer.size()) {
    const ssize_t count = ::read(input, &buffer[length], buffer.size() - length);
    if (count == 0) {
      break;
    }
    if (count < 0 && !wait_for_retry(input, POLLIN)) {
      return make_system_error("cannot read the input");
    }
    length += std::max<ssize_t>(count, 0);
  }
  return buffer.first(length);
}

Result<void> write_chunk(int output, Bytes data) {
  while (!data.empty()) {
    const ssize_t count = ::write(output, data.data(), data.size());
    if (count < 0 && !wait_for_retry(output, POLLOUT)) {
      return make_system_error("cannot write the output");
    }
    data = data.subspan(std::max<ssize_t>(count, 0));
  }
  return {};
}

class Upload {
 public:
  Upload(const BlockDevice& device, std::uint64_t offset) : device_(device), offset_(offset) {}

  [[nodiscard]] std::uint64_t get_acknowledged_bytes() const { return acknowledged_bytes_; }

  Result<void> copy_input(int input) {
    Result<bool> has_more_input = true;
    while (has_more_input.value_or(false)) {
      if (queue_.is_full()) {
        RAMVOL_RETURN_IF_ERROR(wait_for_acknowledgement());
      }
      has_more_input = submit_chunk(input);
    }
    while (!queue_.is_empty()) {
      RAMVOL_RETURN_IF_ERROR(wait_for_acknowledgement());
    }
    RAMVOL_RETURN_IF_ERROR(has_more_input);
    return {};
  }

 private:
  // Returns whether more input may follow.
  Result<bool> submit_chunk(int input) {
    const Result<Bytes> data = read_chunk(input, queue_.get_next_buffer());
    RAMVOL_RETURN_IF_ERROR(data);
    if (!device_.validate_range(offset_, submitted_bytes_ + data->size())) {
      return make_error(submitted_bytes_ == 0 ? ErrorCode::kInvalidArgument : ErrorCode::kNoSpace,
                        "volume={}: the input at offset={} exceeds size_bytes={}",
                        device_.get_name(), offset_, device_.get_size_bytes());
    }
    if (!data->empty()) {
      queue_.push_chunk(device_.start_write(offset_ + submitted_bytes_, *data), data->size());
      submitted_bytes_ += data->size();
    }
    return data->size() == kChunkBytes;
  }

  Result<void> wait_for_acknowledgement() {
    return queue_.wait_for_oldest().map([&](Bytes data) { acknowledged_bytes_ += data.size(); });
  }

  const BlockDevice& device_;
  std::uint64_t offset_;
  std::uint64_t submitted_bytes_ = 0;
  std::uint64_t acknowledged_bytes_ = 0;
  ChunkQueue queue_;
};

}  // namespace

Result<std::uint64_t> copy_to_device(int input, const BlockDevice& device, std::uint64_t offset) {
  RAMVOL_RETURN_IF_ERROR(device.validate_range(offset, get_remaining_bytes(input)));
  enlarge_pipe(input);
  Upload upload(device, offset);
  Result<void> result = upload.copy_input(input);
  if (!result && upload.get_acknowledged_bytes() != 0) {
    result.error().message += fmt::format("; the first {} bytes of the input were written",
                                          upload.get_acknowledged_bytes());
  }
  return result.map([&] { return upload.get_acknowledged_bytes(); });
}

Result<void> copy_from_device(const BlockDevice& device, std::uint64_t offset, std::uint64_t length,
                              int output) {
  RAMVOL_RETURN_IF_ERROR(device.validate_range(offset, length));
  enlarge_pipe(output);
  ChunkQueue queue;
  const std::uint64_t end = offset + length;
  while (offset < end || !queue.is_empty()) {
    while (offset < end && !queue.is_full()) {
      const MutableBytes buffer =
          queue.get_next_buffer().first(std::min(kChunkBytes, end - offset));
      queue.push_chunk(device.start_read(offset, buffer), buffer.size());
      offset += buffer.size();
    }
    const Result<Bytes> data = queue.wait_for_oldest();
    RAMVOL_RETURN_IF_ERROR(data);
    RAMVOL_RETURN_IF_ERROR(write_chunk(output, *data));
  }
  return {};
}

}  // namespace ramvol
