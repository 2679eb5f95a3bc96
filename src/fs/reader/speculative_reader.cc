#include "fs/reader/speculative_reader.h"

#include <algorithm>

namespace ramvol {
namespace {

constexpr std::size_t kMaxPositionCount = 1024;
constexpr std::uint64_t kMaxUnclaimedCount = 16;

}  // namespace

// The file stays unpredictable until a request continues where the last one ended.
std::uint64_t SpeculativeReader::start_speculation(InodeId inode_id) {
  if (positions_.size() >= kMaxPositionCount) {
    positions_.clear();
  }
  Position& position = positions_[inode_id];
  if (!std::exchange(position.is_predictable, false) || last_length_ == 0) {
    return 0;
  }
  const std::uint64_t id = next_speculation_id_++;
  if (const auto oldest = speculations_.find(id - kMaxUnclaimedCount);
      oldest != speculations_.end() && !oldest->second.callback) {
    speculations_.erase(oldest);
  }
  const Extent range{inode_id, position.next_offset, last_length_};
  speculations_.emplace(id, Speculation{range});
  read_range(range, std::bind_front(&SpeculativeReader::complete_speculation, this, id));
  return id;
}

void SpeculativeReader::complete_speculation(std::uint64_t speculation_id,
                                             const FileResult<Bytes>& data) {
  const auto speculation = speculations_.find(speculation_id);
  if (speculation == speculations_.end()) {
    return;
  }
  if (speculation->second.callback) {
    speculations_.extract(speculation).mapped().callback(data);
  } else {
    speculation->second.result =
        data.map([](Bytes bytes) { return std::vector<std::byte>(bytes.begin(), bytes.end()); });
  }
}

// A shorter speculation is enough if it reaches the end of the file.
bool SpeculativeReader::is_usable(const Extent& speculated, const Extent& range) const {
  const Inode* inode = file_system_.get_tree().find_inode(range.stream_id);
  return speculated.stream_id == range.stream_id && speculated.offset == range.offset &&
         (speculated.length >= range.length ||
          (inode != nullptr &&
           inode->clamp_length(range.offset, range.length) < speculated.length));
}

void SpeculativeReader::read_file(std::uint64_t speculation_id, const Extent& range,
                                  const FileCallback<Bytes>& callback) {
  const auto position = positions_.find(range.stream_id);
  const bool is_sequential =
      position != positions_.end() && position->second.next_offset == range.offset;
  last_length_ = range.length;
  FileCallback<Bytes> reply = [=, this](const FileResult<Bytes>& data) {
    if (const auto found = positions_.find(range.stream_id); data && found != positions_.end()) {
      found->second = {range.offset + data->size(), is_sequential};
    }
    callback(data);
  };
  const auto speculation = speculations_.find(speculation_id);
  if (speculation == speculations_.end() || speculation->second.callback ||
      !is_usable(speculation->second.range, range)) {
    read_range(range, std::move(reply));
    return;
  }
  speculation->second.callback = [=, this, length = speculation->second.range.length](
                                     const FileResult<Bytes>& data) {
    if (data && data->size() == length && length < range.length) {  // The file has grown.
      read_range(range, reply);
    } else {
      reply(
          data.map([&](Bytes bytes) { return bytes.first(std::min(bytes.size(), range.length)); }));
    }
  };
  if (const auto result = std::exchange(speculation->second.result, {})) {
    complete_speculation(speculation_id,
                         result->map([](const auto& bytes) { return Bytes(bytes); }));
  }
}

void SpeculativeReader::read_range(const Extent& range, FileCallback<Bytes> callback) {
  prefetcher_.read_file(range.stream_id, range.offset, range.length, std::move(callback));
}

}  // namespace ramvol
