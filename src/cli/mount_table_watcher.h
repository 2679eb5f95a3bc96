// Detects that another file system covers a mount of this process, also if it is unmounted again.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "ramvol/error.h"

namespace ramvol {

class MountTableWatcher {
 public:
  static Result<std::unique_ptr<MountTableWatcher>> start_watching(
      std::vector<std::uint64_t> mount_ids);

  // Returns the id of a mount that is hidden now, or was seen hidden. See MountTable::is_hidden().
  std::optional<std::uint64_t> stop_watching();

 private:
  void check_mount_table();
  void watch_mount_table();

  std::vector<std::uint64_t> mount_ids_;
  std::optional<std::uint64_t> hidden_mount_id_;
  FileDescriptor mount_table_;
  FileDescriptor stop_receiver_;
  std::jthread thread_;
  FileDescriptor stop_sender_;  // Closing it ends thread_.
};

}  // namespace ramvol
