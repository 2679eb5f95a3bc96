// Keeps the files that a reader has open registered with the volume's leader. One report is in
// flight at a time, and each has the whole set. See wire/registration.h.
#pragma once

#include <absl/container/btree_map.h>

#include "fs/file_types.h"
#include "fs/volume_channel.h"

namespace ramvol {

class FileRegistration {
 public:
  explicit FileRegistration(VolumeChannel& channel) : channel_(channel) {}

  void add_file(InodeId inode_id);
  // For a file that has been added. The result is the last write that may not have waited for this
  // reader. `callback` runs inside this call if the file has a registration that has not expired.
  void await_registration(InodeId inode_id, Callback<LogIndex> callback);
  void remove_file(InodeId inode_id);
  // Reports that the kernel has no state of an open file from before `log_index`. This renews the
  // registration.
  void report_index(LogIndex log_index, Callback<LogIndex> callback);
  // Ends the registration for good, once the kernel has no page left or the volume is sealed.
  void stop();

  // Returns kReaderPageTimeout after the start of the last successful report.
  [[nodiscard]] Time get_expiry_time() const { return expiry_time_; }
  [[nodiscard]] bool is_idle() const { return !is_reporting_ && report_time_ == kNever; }
  // Returns when to call again.
  Time poll();

 private:
  struct File {
    std::uint64_t open_count = 0;
    std::uint64_t first_sequence = 0;  // This report and all later ones include the file.
  };

  void request_report(Callback<LogIndex> callback);
  void send_report();

  VolumeChannel& channel_;
  absl::btree_map<InodeId, File> files_;       // A closed file stays until the next report.
  std::vector<Callback<LogIndex>> callbacks_;  // For the next report.
  LogIndex current_index_ = 0;
  std::uint64_t sent_sequence_ = 0;
  Time report_time_ = kNever;
  bool is_reporting_ = false;
  bool is_stopped_ = false;

  // Of the last successful report.
  std::uint64_t confirmed_sequence_ = 0;
  LogIndex last_write_index_ = 0;
  Time expiry_time_{};
};

}  // namespace ramvol
