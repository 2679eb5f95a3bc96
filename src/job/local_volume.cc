#include "job/local_volume.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/error.h"
#include "os/host_settings.h"

namespace ramvol {

namespace {

// A file on FUSE could take the quota of an outer job's volume.
bool can_hold_file(const std::string& directory, std::uint64_t size_bytes) {
  struct statfs status{};
  rlimit limit{};
  return statfs(directory.c_str(), &status) == 0 && status.f_type != FUSE_SUPER_MAGIC &&
         status.f_bavail * status.f_frsize >= size_bytes && getrlimit(RLIMIT_FSIZE, &limit) == 0 &&
         limit.rlim_cur / 2 >= size_bytes;
}

}  // namespace

// The kernel can evict the pages of a file on a disk.
Result<std::shared_ptr<LocalVolume>> LocalVolume::create(Runtime& runtime, const VolumeRoute& route,
                                                         const std::string& directory) {
  const HostSettings host = read_host_settings();
  const std::uint64_t size_bytes = route.parameters.size_bytes;
  FileDescriptor file;
  if (size_bytes > std::min(host.memory_limit_bytes, host.memory_high_bytes) / 4 &&
      can_hold_file(directory, size_bytes)) {
    file.reset(open(directory.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600));
  }
  return std::make_shared<LocalVolume>(runtime, route, std::move(file));
}

// A new page is written whole, because its offset may have belonged to another.
Result<void> LocalVolume::write_piece(const Piece& piece, const std::byte* data) {
  const auto end_offset = static_cast<off_t>((pages_.size() + free_offsets_.size()) * kPageSize);
  const auto [page, is_new] = pages_.try_emplace(piece.key, end_offset);
  std::array<std::byte, kPageSize> new_page{};
  Bytes bytes(data, piece.length);
  if (is_new) {
    std::ranges::copy(bytes, new_page.begin() + piece.offset);
    bytes = new_page;
    if (!free_offsets_.empty()) {
      page->second = free_offsets_.back();
      free_offsets_.pop_back();
    }
  }
  const off_t offset = page->second + static_cast<off_t>(is_new ? 0 : piece.offset);
  if (!file_.is_valid()) {
    heap_pages_.resize(pages_.size() + free_offsets_.size());
    std::ranges::copy(bytes, find_heap_bytes(offset));
    return {};
  }
  errno = ENOSPC;  // The cause of a short write, which does not set errno.
  return pwrite(file_.get(), bytes.data(), bytes.size(), offset) == std::ssize(bytes)
             ? Result<void>()
             : make_system_error("write the file of a local cache");
}

// WriteBatch has turned the unaligned edges of a discard into writes.
Result<void> LocalVolume::apply_operation(const WriteBatch::Operation& operation) {
  const Extent& extent = operation.extent;
  if (operation.data == nullptr) {
    const PageKey first_key{extent.stream_id, extent.offset / kPageSize};
    const auto end = pages_.lower_bound(first_key.advance(extent.length / kPageSize));
    for (auto page = pages_.lower_bound(first_key); page != end; page = pages_.erase(page)) {
      free_offsets_.push_back(page->second);
    }
    return {};
  }
  Result<void> result;
  const std::byte* data = operation.data;
  visit_pieces(extent, [&](const Piece& piece) {
    result = result.and_then([&] { return write_piece(piece, data); });
    data += piece.length;
  });
  return result;
}

void LocalVolume::write_async(WriteBatch batch, Callback<WriteResult> callback) {
  for (const WriteBatch::Operation& operation : batch.get_operations()) {
    file_result_ = file_result_.and_then([&] { return apply_operation(operation); });
  }
  timers_.schedule(
      0s,
      [result = file_result_.map([this] { return WriteResult{++log_index_, get_used_bytes()}; }),
       callback = std::move(callback)] { callback(result); });
}

void LocalVolume::read_since_async(ReadRequest request,
                                   std::optional<std::uint64_t> /*min_log_index*/,
                                   Callback<ReadResult> callback) {
  timers_.schedule(0s, [this, request = std::move(request), callback = std::move(callback)] {
    if (request.unchanged_since_index >= log_index_) {
      return callback(ReadResult{log_index_, get_used_bytes(), /*is_unchanged=*/true});
    }
    std::vector<std::byte> data;
    for (const Extent& extent : request.extents) {
      visit_pieces(extent, [&](const Piece& piece) {
        const std::size_t data_offset = data.size();
        data.resize(data_offset + piece.length);
        if (const auto page = pages_.find(piece.key); page != pages_.end()) {
          const off_t offset = page->second + static_cast<off_t>(piece.offset);
          if (!file_.is_valid()) {
            std::copy_n(find_heap_bytes(offset), piece.length, &data[data_offset]);
          } else if (std::cmp_not_equal(
                         pread(file_.get(), &data[data_offset], piece.length, offset),
                         piece.length) &&
                     file_result_) {
            file_result_ = make_system_error("read the file of a local cache");
          }
        }
      });
    }
    callback(file_result_.map([&] {
      return ReadResult{.log_index = log_index_, .used_bytes = get_used_bytes(), .data = data};
    }));
  });
}

void LocalVolume::read_layer_async(std::size_t layer_index, ReadRequest /*request*/,
                                   Callback<ReadResult> /*callback*/) {
  RAMVOL_CHECK(false, "layer_index={}, but a local volume has no layers", layer_index);
}

void LocalVolume::release_with_action(ReleaseAction /*action*/, Callback<void> callback) {
  timers_.schedule(0s, [callback = std::move(callback)] { callback({}); });
}

}  // namespace ramvol
