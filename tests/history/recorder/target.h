// The three interfaces through which the recorder reaches a volume.
#pragma once

#include <memory>
#include <string>

#include "format/history_file.h"

namespace ramvol::history {

enum class WriterMode : std::uint8_t { kDefault, kLeaseReads, kWriteBack, kAsync };

// The processes of one client of a mount. Each has slots and a history of its own.
inline constexpr std::size_t kMaxProcessCount = 4;

struct TargetOptions {
  std::string location;  // A volume name, an NBD socket or a mount directory.
  bool is_writer = false;
  std::size_t slot_size = 4096;
  bool skips_deadline_check = false;       // API only.
  WriterMode mode = WriterMode::kDefault;  // Mount only.
  std::size_t process_index = 0;           // Mount only.
  bool reserves_space = false;  // For a mount's mapped stores, so that none can fail the mount.
  bool keeps_mapping = false;   // A mount's reader also loads from a mapping that it made earlier.
  bool kills_writes = false;    // A mount's writer overwrites files from processes that it kills.
};

// The operations that an interface executes atomically. It applies concurrent writes in order.
struct TargetLimits {
  std::size_t max_slot_count = 1;
  std::size_t max_depth = 1;
  bool needs_uniform_range = false;       // Adjacent slots that are all written or all discarded.
  bool completes_writes_at_once = false;  // Inside submit_write().
};

class Target {
 public:
  virtual ~Target() = default;

  [[nodiscard]] virtual TargetLimits get_limits() const = 0;
  [[nodiscard]] virtual std::uint64_t get_writer_term() const { return 0; }

  // Each of these calls complete_record(), at the latest before wait_for_completions() returns.
  virtual void submit_write(Record& record) = 0;
  virtual void submit_read(Record& record) = 0;
  virtual void wait_for_completions() {}

  // Does nothing if another process holds the attachment.
  virtual void release_attachment(HistoryWriter& /*history*/) {}
};

// A writer waits up to 20 s for its predecessor, and then fails with kBusy.
Result<std::unique_ptr<Target>> open_api_target(const TargetOptions& options);
Result<std::unique_ptr<Target>> open_nbd_target(const TargetOptions& options);
Result<std::unique_ptr<Target>> open_mount_target(const TargetOptions& options);

}  // namespace ramvol::history
