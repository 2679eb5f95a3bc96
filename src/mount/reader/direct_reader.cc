#include "mount/reader/direct_reader.h"

#include <sys/syscall.h>

#include <algorithm>

#include "fuse/thread_state.h"

namespace ramvol {
namespace {

// A call that needs no second request leaves its remainder until the thread's next read.
constexpr std::size_t kMaxRemainderBytes = 256 * kMiB;

// Returns whether `buffer_count` buffers with `length` bytes can fill all pieces of a request.
bool may_be_split(std::size_t length, std::size_t buffer_count) {
  return length < kMaxTransferBytes &&
         length + (2 * buffer_count - 1) * kPageSize > kMaxTransferBytes;
}

// Returns whether the thread is in a read or pread whose first request of several has `length`.
bool is_in_split_read(pid_t thread_id, std::size_t length) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || (call->number != SYS_read && call->number != SYS_pread64)) {
    return false;
  }
  const std::uint64_t address = call->arguments[1];
  const std::uint64_t total_length = call->arguments[2];
  return address % kPageSize + length == kMaxTransferBytes && total_length > length;
}

}  // namespace

// A later call that is_in_split_read() would begin with a request longer than any remainder.
void DirectReader::read_file(pid_t thread_id, const std::optional<InterceptedCall>& call,
                             const Extent& range, const FileCallback<Bytes>& callback) {
  const std::uint64_t call_id = call ? call->id : 0;
  if (std::optional<Remainder> remainder = take_remainder(thread_id);
      remainder && remainder->range.stream_id == range.stream_id &&
      remainder->range.offset == range.offset && remainder->range.length >= range.length &&
      remainder->call_id == call_id &&
      (call || is_in_split_read(thread_id, remainder->first_length))) {
    const std::vector<std::byte> data = std::move(remainder->data);
    consume_bytes(thread_id, std::move(*remainder), data, range.length, callback);
    return;
  }
  const std::uint64_t speculation_id = call && call->is_first_request ? call->open_value : 0;
  const bool may_continue =
      call ? call->is_first_request && may_be_split(range.length, call->max_buffer_count)
           : may_be_split(range.length, 1) && is_in_split_read(thread_id, range.length);
  if (!may_continue) {
    reader_.read_file(speculation_id, range, callback);
    return;
  }
  const Remainder whole{
      ++last_sequence_, call_id, range.length, {range.stream_id, range.offset, kMaxTransferBytes}};
  reader_.read_file(speculation_id, whole.range, [=, this](const FileResult<Bytes>& data) {
    data ? consume_bytes(thread_id, whole, *data, range.length, callback) : callback(data);
  });
}

std::optional<DirectReader::Remainder> DirectReader::take_remainder(pid_t thread_id) {
  auto node = remainders_.extract(thread_id);
  if (!node) {
    return std::nullopt;
  }
  charged_bytes_ -= node.mapped().data.size() + kPageSize;
  return std::move(node.mapped());
}

void DirectReader::consume_bytes(pid_t thread_id, Remainder remainder, Bytes data,
                                 std::size_t length, const FileCallback<Bytes>& callback) {
  if (data.size() >= length && remainder.range.length > length) {
    remainder.range.offset += length;
    remainder.range.length -= length;
    remainder.data.assign(data.begin() + static_cast<std::ptrdiff_t>(length), data.end());
    take_remainder(thread_id);  // That of an ended thread with the same id.
    charged_bytes_ += remainder.data.size() + kPageSize;
    remainders_.emplace(thread_id, std::move(remainder));
  }
  while (charged_bytes_ > kMaxRemainderBytes) {
    take_remainder(std::ranges::min_element(remainders_, {}, [](const auto& entry) {
                     return entry.second.sequence;
                   })->first);
  }
  callback(data.first(std::min(length, data.size())));
}

}  // namespace ramvol
