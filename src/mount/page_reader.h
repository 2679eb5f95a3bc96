// Answers the reads that fill a reader's page cache, for mappings and for sendfile, and empties
// that cache when the volume cannot be reached.
//
// The kernel pads a short read with zeros up to its own size. So after a truncation the reply waits
// until a probe has lowered that size. That probe then waits for the page that the read has locked,
// so a second one reports the new size.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "fs/prefetcher.h"
#include "mount/fuse_session.h"
#include "mount/kernel_view.h"
#include "mount/probe_pool.h"

namespace ramvol {

class PageReader {
 public:
  // `request_update` is called with each file that has been overridden.
  PageReader(FileSystem& file_system, Prefetcher& prefetcher, FuseSession& session,
             KernelView& view, ProbePool& probes, std::function<void(InodeId)> request_update)
      : file_system_(file_system),
        prefetcher_(prefetcher),
        session_(session),
        view_(view),
        probes_(probes),
        request_update_(std::move(request_update)) {}

  void read_pages(InodeId inode_id, std::uint64_t offset, std::size_t length,
                  FileCallback<Bytes> callback);

  // Drops the pages of these files, so that each access needs a read. Until then the reads of their
  // pages fail with EIO, because a drop waits for them.
  void expire_files(std::vector<InodeId> inode_ids);

  // Fails the reads that wait, and starts no further probe.
  void stop();

 private:
  struct Read {
    InodeId inode_id;
    FileCallback<Bytes> callback;
    std::optional<std::uint64_t> file_size;  // Is set while the read waits for a truncation.
    std::vector<std::byte> data;
  };

  void handle_data(std::uint64_t read_id, std::uint64_t offset, std::size_t length,
                   const FileResult<Bytes>& data);
  void truncate_file(std::uint64_t read_id, InodeId inode_id, std::uint64_t size);
  void complete_truncated_reads(InodeId inode_id, std::uint64_t kernel_size);
  void complete_read(std::uint64_t read_id, const FileResult<Bytes>& data);
  [[nodiscard]] bool must_fail_reads(InodeId inode_id) const;
  void fail_reads();

  FileSystem& file_system_;
  Prefetcher& prefetcher_;
  FuseSession& session_;
  KernelView& view_;
  ProbePool& probes_;
  std::function<void(InodeId)> request_update_;
  absl::btree_map<std::uint64_t, Read> reads_;
  std::uint64_t next_read_id_ = 0;
  absl::btree_multiset<InodeId> expiring_ids_;
  bool is_stopping_ = false;
};

}  // namespace ramvol
