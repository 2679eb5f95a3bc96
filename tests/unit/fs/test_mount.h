// A FileSystem on a MemoryVolume, with blocking calls.
#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>

#include <map>

#include "base/check.h"
#include "fs/file_system.h"
#include "unit/fs/memory_volume.h"

namespace ramvol {

// Maps each path to the contents of the file, or to "<directory>".
using TreeContents = std::map<std::string, std::string>;

class TestMount {
 public:
  TestMount(MemoryVolume& volume, bool is_writer, FileSystemOptions options = {},
            Time start_time = {})
      : now(start_time),
        file_system(volume.attach(is_writer), add_clocks(std::move(options))),
        volume_(volume) {
    load_result = wait_for<Result<void>>([&](auto done) { file_system.load_metadata(done); });
  }

  // Calls start(callback) and runs the volume until that callback has run.
  template <typename Outcome, typename Start>
  Outcome wait_for(Start start) {
    std::optional<Outcome> outcome;
    start([&](Outcome value) { outcome = std::move(value); });
    while (!outcome) {
      RAMVOL_CHECK(volume_.run_step(), "the operation never completes");
    }
    return std::move(*outcome);
  }

  // Calls a method of FileSystem that returns a FileStatus.
  template <typename... Parameters, typename... Arguments>
  FileResult<FileStatus> call(void (FileSystem::*method)(Parameters...), Arguments... arguments) {
    return wait_for<FileResult<FileStatus>>(
        [&](auto done) { (file_system.*method)(caller, arguments..., done); });
  }

  FileResult<FileStatus> create(const std::string& name, std::uint32_t mode = S_IFREG | 0644,
                                InodeId parent_id = kRootInodeId) {
    return call(&FileSystem::create_inode, EntryName{parent_id, name}, NewInode{mode});
  }
  FileResult<FileStatus> look_up(const std::string& name, InodeId parent_id = kRootInodeId) {
    return call(&FileSystem::look_up_entry, EntryName{parent_id, name});
  }
  FileResult<FileStatus> unlink(const std::string& name, InodeId parent_id = kRootInodeId) {
    return call(&FileSystem::remove_entry, EntryName{parent_id, name}, false);
  }
  FileResult<FileStatus> write(InodeId inode_id, std::uint64_t offset, const std::string& data) {
    return call(&FileSystem::write_file, inode_id, offset, to_bytes(data));
  }

  FileResult<std::string> read(InodeId inode_id, std::uint64_t offset = 0) {
    return wait_for<FileResult<std::string>>([&](auto done) {
      file_system.read_file(
          {}, inode_id, offset, kMaxTransferBytes, [done](FileResult<Bytes> data) {
            done(data.map([](Bytes bytes) { return std::string(to_string_view(bytes)); }));
          });
    });
  }

  std::vector<DirectoryEntry> list(InodeId inode_id, std::uint64_t cookie = kFirstEntryCookie - 1,
                                   std::size_t max_count = 1'000'000) {
    return wait_for<FileResult<std::vector<DirectoryEntry>>>(
               [&](auto done) { file_system.list_directory(inode_id, cookie, max_count, done); })
        .value();
  }

  ExtendedAttributes::Values read_extended_attributes(InodeId inode_id) {
    return wait_for<FileResult<ExtendedAttributes::Values>>([&](auto done) {
             file_system.get_extended_attributes({}, inode_id, std::nullopt, done);
           })
        .value();
  }

  std::uint64_t get_free_pages() {
    return wait_for<FileResult<FileSystemUsage>>([&](auto done) { file_system.get_usage(done); })
        ->free_data_pages;
  }

  TreeContents read_tree(InodeId directory_id = kRootInodeId, const std::string& prefix = "/") {
    TreeContents contents;
    for (const DirectoryEntry& entry : list(directory_id)) {
      contents[prefix + entry.name] =
          S_ISDIR(entry.status.mode) ? "<directory>" : read(entry.status.inode_id).value();
      if (S_ISDIR(entry.status.mode)) {
        contents.merge(read_tree(entry.status.inode_id, prefix + entry.name + "/"));
      }
    }
    return contents;
  }

  Result<CloneSummary> finish_clone() {
    std::optional<Result<CloneSummary>> summary;
    file_system.finish_clone([&](Result<CloneSummary> result) { summary = std::move(result); });
    for (bool has_work = true; !summary;) {
      RAMVOL_CHECK(has_work, "finish_clone never completes");
      const bool has_run_step = volume_.run_step();
      has_work = file_system.poll() <= now || has_run_step || volume_.has_pending_step();
    }
    return std::move(*summary);
  }

  void advance_time(Duration duration) {
    now += duration;
    file_system.poll();
  }

  Time now{};
  Caller caller;
  FileSystem file_system;
  Result<void> load_result;

 private:
  FileSystemOptions add_clocks(FileSystemOptions options) {
    options.get_time = [this] { return now; };
    options.get_wall_time = [this] { return Timestamp{now.time_since_epoch() / 1s, 0}; };
    return options;
  }

  MemoryVolume& volume_;
};

inline std::uint32_t read_format_version(const MemoryVolume& volume) {
  const Bytes page = volume.get_pages().at({kSuperblockStreamId, 0});
  return decode_superblock(page.first(sizeof(Superblock)))->version;
}

template <typename T>
int get_error(const FileResult<T>& result) {
  return result ? 0 : result.error();
}

}  // namespace ramvol
