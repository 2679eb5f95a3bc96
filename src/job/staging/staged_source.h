// The tree of a staged directory as the source of its import, which starts with the job.
//
// While the job runs, files are uploaded soon after their close. That is only a hint: neither an
// event nor an mtime shows every change. Once the tree is frozen, each such file is read again,
// and its upload is kept only if the digests are equal. A walk of the tree then imports the rest.
#pragma once

#include <absl/container/node_hash_map.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "fs/import/directory_source.h"
#include "job/staging/change_monitor.h"
#include "job/staging/file_digest.h"

namespace ramvol {

class StagedSource : public TreeSource {
 public:
  // `root` is a descriptor of the directory for open_by_handle_at(), and must stay open.
  explicit StagedSource(int root) : root_(root) {}

  // Any thread may call these two. read_tree() does not return before the second is called, which
  // promises that the tree is final or that the import is cancelled.
  void add_events(std::vector<FileEvent> events);
  void end_job();

  Result<void> read_tree(VolumeBuilder& builder) override;
  // Returns what a writer is charged for the tree. The import must have ended.
  [[nodiscard]] std::uint64_t get_charged_bytes() const { return charged_bytes_; }

 private:
  using Clock = std::chrono::steady_clock;

  struct File {
    Clock::time_point upload_time;  // The maximum once an upload was attempted.
    InodeId inode_id = 0;           // 0 unless the volume has an upload.
    FileDigest digest;
  };

  Result<void> upload_during_job(VolumeBuilder& builder);
  Result<void> handle_event(VolumeBuilder& builder, FileEvent event);
  Result<void> upload_next_file(VolumeBuilder& builder, FileDigester& digester);
  // Deletes the uploads that differ from their files, and returns the others.
  Result<StoredFiles> verify_uploads(VolumeBuilder& builder);

  int root_;
  std::uint64_t charged_bytes_ = 0;
  DigestKey key_ = generate_digest_key();
  absl::node_hash_map<std::string, File> files_;  // By handle.
  // Ordered by time. An element is obsolete unless its file has the same upload_time.
  std::deque<std::pair<Clock::time_point, std::string>> upload_queue_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable input_changed_;
  std::vector<FileEvent> events_;
  bool has_job_ended_ = false;
};

}  // namespace ramvol
