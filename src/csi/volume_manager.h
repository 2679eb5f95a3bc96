// Mounts and unmounts the volumes of the pods on one node. All state is in the file system, so a
// new driver continues after a kill at any point. Calls for different targets may be concurrent.
#pragma once

#include <mutex>

#include "base/file_descriptor.h"
#include "csi/mount_process.h"
#include "csi/pod_volume.h"

namespace ramvol {

struct VolumeManagerOptions {
  std::filesystem::path state_directory = "/run/ramvol-csi";
  // The parent of a cgroup for the mount processes of each pod. Empty: that of the driver.
  std::filesystem::path cgroup = "/sys/fs/cgroup/ramvol-csi";
  std::uint64_t pod_memory_bytes = 0;       // The limit of each of those cgroups.
  std::filesystem::path program_directory;  // Has ramvol-csi-mount and ramvol-csi-publish.
  std::vector<std::string> seeds;
  std::string tls_policy = "between-hosts";
};

class VolumeManager {
 public:
  explicit VolumeManager(VolumeManagerOptions options) : options_(std::move(options)) {}

  // Must precede all other calls. Fails with kBusy if another driver uses the state directory.
  Result<void> prepare_node();

  // `request` needs only its untrusted fields. A repeated call changes nothing, even if the mount
  // has ended: a new, empty output would let the pod publish it in place of its work. A call with
  // other attributes is kAlreadyExists. A first call that fails leaves nothing behind.
  Result<void> mount_volume(const std::filesystem::path& target_path, PodMountRequest request,
                            const CancellationCheck& is_cancelled);
  // Never publishes. Succeeds if nothing is mounted.
  Result<void> unmount_volume(const std::filesystem::path& target_path);

 private:
  [[nodiscard]] Result<PodVolumePaths> parse_target_path(const std::filesystem::path& path) const;
  [[nodiscard]] std::filesystem::path get_pod_cgroup(const PodVolumePaths& paths) const;
  Result<void> create_directories(const PodVolumePaths& paths);
  Result<void> create_source(const PodMountRequest& request, const CancellationCheck& is_cancelled);
  Result<void> remove_volume(const std::filesystem::path& target_path, const PodVolumePaths& paths);

  const VolumeManagerOptions options_;
  FileDescriptor state_lock_;
  std::mutex pod_mutex_;  // Orders the creation and the removal of what a pod's volumes share.
};

}  // namespace ramvol
