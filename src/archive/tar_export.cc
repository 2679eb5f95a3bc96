#include "archive/tar_export.h"

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "base/error.h"
#include "fs/import/volume_builder.h"
#include "fs/reader/journal_reader.h"

namespace ramvol {
namespace {

constexpr std::size_t kExportReadBytes = 1 * kMiB;
// What is requested ahead of the output.
constexpr std::size_t kExportWindowBytes = 16 * kMiB;
constexpr std::size_t kMaxQueuedItemCount = 16'384;
// A long export of a volume that has changed fails after this time, and not only at its end.
constexpr Duration kChangeCheckInterval = 1s;

// One read, of parts of any number of files.
struct ExportRead {
  LayerDepth depth = kOwnDepth;
  std::vector<Extent> extents;
  std::size_t byte_count = 0;
  bool is_started = false;
  std::optional<Result<std::vector<std::byte>>> data;
};

// A header, or with `read` a part of the data of the last header.
struct ExportItem {
  const Inode* inode = nullptr;
  std::string path;
  std::string link_path;
  std::shared_ptr<ExportRead> read;
  std::size_t read_offset = 0;
  Extent extent;
};

// The tree is a copy that nothing updates. The data matches it if no write has followed it by the
// end of the last read.
class VolumeExport {
 public:
  VolumeExport(VolumeChannel& channel, const ExportOptions& options, TarWriter& writer)
      : channel_(channel), options_(options), writer_(writer) {}

  Result<ExportProgress> write_volume() {
    RAMVOL_RETURN_IF_ERROR(load_tree());
    writer_.declare_member_count(count_members());
    RAMVOL_RETURN_IF_ERROR(queue_tree());
    while (!items_.empty()) {
      RAMVOL_RETURN_IF_ERROR(write_first_item());
    }
    RAMVOL_RETURN_IF_ERROR(check_unchanged());
    return writer_.finish_stream().map([this] { return progress_; });
  }

 private:
  template <typename T, typename Start>
  Result<T> run_operation(const Start& start) {
    std::optional<Result<T>> result;
    start([&result](Result<T> value) { result = std::move(value); });
    options_.wait_until([&] { return result.has_value(); });
    return std::move(*result);
  }

  Result<void> load_tree() {
    RAMVOL_RETURN_IF_ERROR(run_operation<void>([&](const auto& callback) {
      reader_.fetch(
          {}, [callback](const Result<Bytes>& result) { callback(result.map([](Bytes) {})); });
    }));
    is_sealed_ = reader_.is_sealed();
    state_ = reader_.take_state();
    progress_.total_data_bytes = state_.tree.get_named_size().page_count * kPageSize;
    check_time_ = channel_.get_time();
    return {};
  }

  // A write attachment is that of a clone which was made for this export.
  Result<void> check_unchanged() {
    if (is_sealed_ || channel_.get_info().writer_term != 0) {
      return {};
    }
    const Result<bool> is_unchanged = run_operation<bool>([&](const auto& callback) {
      channel_.read_extents({.unchanged_since_index = state_.log_index},
                            [callback](const Result<ReadResult>& result) {
                              callback(result.map(&ReadResult::is_unchanged));
                            });
    });
    RAMVOL_RETURN_IF_ERROR(is_unchanged);
    check_time_ = channel_.get_time();
    return *is_unchanged
               ? Result<void>()
               : make_error(ErrorCode::kBusy,
                            "volume={} was written during its export, so the stream is "
                            "invalid; repeat it when the writer is idle, or seal the volume",
                            channel_.get_info().volume_name);
  }

  [[nodiscard]] std::uint64_t count_members() const {
    std::uint64_t member_count = 1;  // The root directory has no name.
    for (const auto& [inode_id, inode] : state_.tree.get_inodes()) {
      member_count += S_ISSOCK(inode->attributes.mode) ? 0 : inode->parent_ids.size();
    }
    return member_count;
  }

  Result<void> queue_tree() {
    struct Level {
      const Directory* directory;
      decltype(Directory::entries)::const_iterator next_entry;
      std::size_t path_length;
    };
    const Inode& root = state_.tree.get_inode(kRootInodeId);
    std::string path = ".";
    RAMVOL_RETURN_IF_ERROR(queue_member(path, root));
    std::vector<Level> levels = {{root.directory.get(), root.directory->entries.begin(), 1}};
    while (!levels.empty()) {
      Level& level = levels.back();
      if (level.next_entry == level.directory->entries.end()) {
        levels.pop_back();
        continue;
      }
      const auto& [name, entry] = *level.next_entry++;
      path.resize(level.path_length);
      path.append("/").append(name);
      const Inode& inode = state_.tree.get_inode(entry.inode_id);
      RAMVOL_RETURN_IF_ERROR(queue_member(path, inode));
      if (inode.directory) {
        levels.push_back({inode.directory.get(), inode.directory->entries.begin(), path.size()});
      }
    }
    return {};
  }

  Result<void> queue_member(const std::string& path, const Inode& inode) {
    if (S_ISSOCK(inode.attributes.mode)) {
      ++progress_.socket_count;
      return {};
    }
    if (inode.attributes.is_incomplete()) {
      return make_error(ErrorCode::kNoSpace,
                        "path={} is incomplete, because mapped stores did not fit into the volume",
                        quote_name(path));
    }
    if (inode.parent_ids.size() > 1) {
      if (const auto [link, is_first] = link_paths_.try_emplace(inode.get_id(), path); !is_first) {
        return queue_item({&inode, path, link->second});
      }
    }
    RAMVOL_RETURN_IF_ERROR(queue_item({&inode, path}));
    const std::uint64_t size = inode.attributes.size;
    for (const auto& [end_page, start] : inode.pages.get_ranges()) {
      const std::uint64_t end = std::min(end_page * kPageSize, size);
      for (std::uint64_t offset = start.first * kPageSize; offset < end;
           offset += kExportReadBytes) {
        RAMVOL_RETURN_IF_ERROR(queue_data(
            start.depth, {inode.get_id(), offset, std::min(end - offset, kExportReadBytes)}));
      }
    }
    return {};
  }

  Result<void> queue_data(LayerDepth depth, const Extent& extent) {
    std::shared_ptr<ExportRead>& read = open_reads_[depth];
    if (read && (read->extents.size() == kMaxBatchExtents ||
                 read->byte_count + extent.length > kExportReadBytes)) {
      start_read(read);
    }
    if (!read || read->is_started) {
      read = std::make_shared<ExportRead>(ExportRead{depth});
    }
    read->extents.push_back(extent);
    read->byte_count += extent.length;
    return queue_item(
        {.read = read, .read_offset = read->byte_count - extent.length, .extent = extent});
  }

  static std::size_t get_item_bytes(const ExportItem& item) {
    return item.extent.length + item.path.size() + item.link_path.size();
  }

  Result<void> queue_item(ExportItem item) {
    queued_bytes_ += get_item_bytes(item);
    items_.push_back(std::move(item));
    while (queued_bytes_ > kExportWindowBytes || items_.size() > kMaxQueuedItemCount) {
      RAMVOL_RETURN_IF_ERROR(write_first_item());
    }
    return {};
  }

  void start_read(const std::shared_ptr<ExportRead>& read) {
    if (std::exchange(read->is_started, true)) {
      return;
    }
    const auto store_data = [read](const Result<Bytes>& data) {
      read->data = data.map([](Bytes bytes) { return std::vector(bytes.begin(), bytes.end()); });
    };
    if (read->depth != kOwnDepth) {
      channel_.read_layer(read->depth, read->extents, ReadPriority::kForeground, store_data);
      return;
    }
    channel_.read_extents(
        {read->extents},
        [store_data](const Result<ReadResult>& result) {
          store_data(result.map(&ReadResult::data));
        },
        state_.log_index);
  }

  Result<void> write_first_item() {
    const ExportItem item = std::move(items_.front());
    items_.pop_front();
    queued_bytes_ -= get_item_bytes(item);
    if (!item.read) {
      ++progress_.member_count;
      return writer_.write_header(item.path, *item.inode, item.link_path);
    }
    if (item.read_offset == 0) {
      start_read(item.read);
      options_.wait_until([&] { return item.read->data.has_value(); });
      RAMVOL_RETURN_IF_ERROR(*item.read->data);
      if (channel_.get_time() - check_time_ >= kChangeCheckInterval) {
        RAMVOL_RETURN_IF_ERROR(check_unchanged());
      }
      options_.report_progress(progress_);
    }
    progress_.data_bytes += count_pages(item.extent.length) * kPageSize;
    return writer_.write_data(
        Bytes(**item.read->data).subspan(item.read_offset, item.extent.length));
  }

  VolumeChannel& channel_;
  const ExportOptions& options_;
  TarWriter& writer_;
  JournalReader reader_{channel_};
  JournalState state_;
  bool is_sealed_ = false;
  Time check_time_;
  absl::flat_hash_map<InodeId, std::string> link_paths_;  // Of the files with several names.
  std::map<LayerDepth, std::shared_ptr<ExportRead>> open_reads_;
  std::deque<ExportItem> items_;
  std::size_t queued_bytes_ = 0;
  ExportProgress progress_;
};

}  // namespace

Result<ExportProgress> export_volume(std::shared_ptr<VolumeIo> volume,
                                     const ExportOptions& options) {
  TarWriter writer(options.write_output);
  VolumeChannel channel(std::move(volume), options.get_time);
  VolumeExport volume_export(channel, options, writer);  // Reads can complete during the abort.
  Result<ExportProgress> progress = volume_export.write_volume();
  if (!progress) {
    writer.abort_stream();
  }
  return progress;
}

}  // namespace ramvol
