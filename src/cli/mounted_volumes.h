// The volumes that one `ramvol mount` or `ramvol run` has attached and mounted.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "api/client_stack.h"
#include "api/renewal_thread.h"
#include "base/signals.h"
#include "cli/command_line.h"
#include "cli/mount_directory.h"
#include "mount/mount.h"

namespace ramvol {

struct MountRequest {
  // Sets `directory`, and the paths in `options`. See MountDirectory::open().
  Result<void> open_directory(const std::filesystem::path& path, bool creates_missing);

  std::string volume_name;
  bool is_read_only = false;
  Duration busy_timeout{};
  MountOptions options;
  std::shared_ptr<MountDirectory> directory;  // Must outlive the mount.
  std::optional<VolumeOptions> creation;      // If set, a missing volume is created.
};

// Adds the options that both commands have.
void add_mount_options(CLI::App& command, MountRequest& request);

class MountedVolumes {
 public:
  using SignalHandler = std::function<void(const signalfd_siginfo&)>;

  // From now on the signals that ask for termination are blocked, and go to
  // `signal_handler` while the event loop runs.
  static Result<std::unique_ptr<MountedVolumes>> create(const CommandContext& context,
                                                        SignalHandler signal_handler);

  // Attaches and mounts a volume. May return early, with no mount, once is_cancelled() is true.
  Result<void> mount_volume(const MountRequest& request, const std::function<bool()>& is_cancelled);

  // Serves all mounts until `condition` holds.
  void serve_until(const std::function<bool()>& condition);

  // Unmounts and releases every volume, and returns the combined result. Must be called before the
  // object is destroyed.
  Result<void> unmount_all();

  [[nodiscard]] const std::vector<std::unique_ptr<Mount>>& get_mounts() const { return mounts_; }
  EventLoop& get_loop() { return stack_->get_loop(); }

 private:
  Result<void> receive_signals(SignalHandler signal_handler);
  // Returns null if it was cancelled, and holds no attachment.
  Result<std::shared_ptr<VolumeIo>> attach_volume(const MountRequest& request,
                                                  const std::function<bool()>& is_cancelled);
  void find_route(const MountRequest& request, Callback<VolumeRoute> callback);

  FileDescriptor signal_descriptor_;
  std::unique_ptr<ClientStack> stack_;
  std::unique_ptr<RenewalThread> renewal_thread_;
  std::vector<std::unique_ptr<Mount>> mounts_;
};

}  // namespace ramvol
