// The mount of a read attachment of a volume that is not sealed. The kernel caches no attributes,
// and an InodeUpdater keeps its directories, sizes and mapped pages current.
#pragma once

#include <memory>

#include "mount/fuse_request.h"
#include "mount/reader/inode_updater.h"

namespace ramvol {

class ReaderMount final : public MountBackend {
 public:
  // Reads the metadata, which runs the loop. Returns a SealedMount if the volume is sealed.
  static Result<std::unique_ptr<MountBackend>> create(const MountContext& context);
  ~ReaderMount() override;

  Result<void> start() override;
  Result<void> stop() override;
  Time poll() override;

  // start() creates these.
  std::unique_ptr<ProbePool> probes;
  std::unique_ptr<InodeUpdater> inode_updater;
  fuse_lowlevel_ops caller_operations{};  // For the requests of all threads but the probes.
  bool refuses_reads = false;             // The mount ends, so no page may be cached again.

 private:
  ReaderMount(const MountContext& context, std::unique_ptr<FileSystem> loaded_file_system,
              std::unique_ptr<PageWatchdog> watchdog);

  Result<void> start_serving();
  void end_reader_session();
  void handle_watchdog_exit();

  const std::function<void(const Error&)>& error_handler_;
  std::unique_ptr<PageWatchdog> watchdog_;
  ReaderSession reader_session_;
};

inline ReaderMount& get_reader(const FuseRequest& request) {
  return static_cast<ReaderMount&>(request.get_backend());
}

// Each sets the handlers that one source file defines. The second wraps some of the others.
void add_reader_handlers(fuse_lowlevel_ops& operations);
void add_probe_handlers(fuse_lowlevel_ops& operations, ReaderMount& mount);

}  // namespace ramvol
