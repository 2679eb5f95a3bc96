// The volumes that one `ramvol mount` or `ramvol run` has attached and mounted.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "api/client_stack.h"
#include "base/signals.h"
#include "cli/command_line.h"
#include "mount/mount.h"

namespace ramvol {

struct MountRequest {
  std::string volume_name;
  bool is_read_only = false;
  Duration busy_timeout{};
  MountOptions options;
  std::optional<VolumeOptions> creation;  // If set, a missing volume is created.
};

// Adds the options that both commands have.
void add_mount_options(CLI::App& command, MountRequest& request);

// Returns the canonical path of an existing directory. Removes a mount on it whose process has
// died.
Result<std::filesystem::path> resolve_mount_directory(const std::filesystem::path& directory);

class MountedVolumes {
 public:
  using SignalHandler = std::function<void(const signalfd_siginfo&)>;

  // From now on SIGCHLD and the signals that ask for termination are blocked, and go to
  // `signal_handler` while the event loop runs.
  static Result<std::unique_ptr<MountedVolumes>> create(const CommandContext& context,
                                                        SignalHandler signal_handler);

  // Attaches and mounts a volume. Returns early, with no mount, once is_cancelled() is true.
  Result<void> mount_volume(const MountRequest& request, const std::function<bool()>& is_cancelled);

  // Serves all mounts until `condition` holds.
  void serve_until(const std::function<bool()>& condition);

  // Unmounts and releases every volume, and returns the first error. Must be called before the
  // object is destroyed.
  Result<void> unmount_all();

  [[nodiscard]] const std::vector<std::unique_ptr<Mount>>& get_mounts() const { return mounts_; }
  [[nodiscard]] const sigset_t& get_original_signal_mask() const { return original_signal_mask_; }

 private:
  using Attachment = Result<std::shared_ptr<VolumeIo>>;

  Result<void> receive_signals(SignalHandler signal_handler);
  std::optional<Attachment> attach_volume(const MountRequest& request,
                                          const std::function<bool()>& is_cancelled);
  void start_attach(const MountRequest& request,
                    const Callback<std::shared_ptr<VolumeIo>>& callback);

  sigset_t original_signal_mask_{};
  FileDescriptor signal_descriptor_;
  std::unique_ptr<ClientStack> stack_;
  std::vector<std::unique_ptr<Mount>> mounts_;
};

}  // namespace ramvol
