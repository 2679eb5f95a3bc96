// The daemon's end of the channel to its anchor (anchor/channel.h).
#pragma once

#include <cstdint>
#include <string>

#include "anchor/channel.h"

namespace ramvol {

struct DaemonStart {
  StartParameters parameters;
  FileDescriptor segment;
  FileDescriptor tcp_listener;
  FileDescriptor unix_listener;
};

class AnchorClient {
 public:
  // Fails if no anchor started this process.
  static Result<AnchorClient> open_inherited_channel();

  // Reports that this binary runs, and blocks until the previous daemon is gone.
  Result<DaemonStart> wait_for_start();

  void report_ready() const;
  void report_failure(const Error& error) const;
  // Must be called from the event loop. Returns the time of the next report.
  Time report_progress(Time now);
  // Returns whether the anchor has yet to read a message, as while it is paused.
  [[nodiscard]] bool has_unread_messages() const;
  void request_upgrade(std::uint64_t upgrade_id, const std::string& path) const;

 private:
  explicit AnchorClient(FileDescriptor channel) : channel_(std::move(channel)) {}

  FileDescriptor channel_;
  Time progress_time_{};
};

}  // namespace ramvol
