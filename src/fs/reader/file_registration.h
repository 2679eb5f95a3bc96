// Keeps the files that a reader has open registered with the volume's leader. One report is in
// flight at a time, and each has the whole set. See wire/legacy_registration.h.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "fs/file_system.h"

namespace ramvol {

class FileRegistration {
 public:
  explicit FileRegistration(FileSystem& file_system) : file_system_(file_system) {}

  void add_file(InodeId inode_id);
  // For a file that has been added. Renews the lease unless it covers the file, and calls
  // `callback` with a tree that has every write that may not have waited for this reader.
  void get_leased_tree(InodeId inode_id, FileCallback<const FileTree*> callback);
  void remove_file(InodeId inode_id);
  // Reports that the kernel has no state of an open file from before `log_index`.
  void report_index(LogIndex log_index);
  // Ends the registration for good, once the kernel has no page left or the volume is sealed.
  void stop();

  // Returns until when the kernel may use the state of the registered files as of `log_index`.
  [[nodiscard]] Time get_expiry_time(LogIndex log_index) const;
  [[nodiscard]] LogIndex get_reported_index() const { return current_index_; }
  [[nodiscard]] bool is_idle() const { return !is_reporting_ && report_time_ == kNever; }
  // Returns when to call again.
  Time poll();

 private:
  struct File {
    std::uint64_t open_count = 0;
    std::uint64_t first_sequence = 0;  // This report and all later ones include the file.
  };

  struct Lease {
    std::uint64_t sequence = 0;  // Of its report.
    LogIndex last_write_index = 0;
    Time expiry_time{};
  };

  void request_report(Callback<LogIndex> callback);
  void send_report();
  void end_report(const std::vector<Callback<LogIndex>>& callbacks, const Result<LogIndex>& result);

  FileSystem& file_system_;
  VolumeChannel& channel_ = file_system_.get_channel();
  absl::btree_map<InodeId, File> files_;       // A closed file stays until the next report.
  std::vector<Callback<LogIndex>> callbacks_;  // For the next report.
  std::deque<Lease> leases_ = {Lease{}};       // Oldest first, and never empty.
  LogIndex current_index_ = 0;
  std::uint64_t sent_sequence_ = 0;
  Time report_time_ = kNever;
  bool is_reporting_ = false;
  bool is_stopped_ = false;
};

}  // namespace ramvol
