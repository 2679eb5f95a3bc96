// One inline volume of a pod, and its files on the node. docs/design/csi-driver.md has the layout.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/json.h"

namespace ramvol {

using VolumeAttributes = std::map<std::string, std::string>;

struct PodVolumePaths {
  [[nodiscard]] std::filesystem::path get_control_directory() const {
    return std::filesystem::path(pod_directory) / "control";
  }
  [[nodiscard]] std::filesystem::path get_volume_directory() const {
    return std::filesystem::path(pod_directory) / "volumes" / volume_name;
  }
  [[nodiscard]] std::filesystem::path get_mount_directory() const {
    return get_volume_directory() / "mount";
  }
  // The mount process holds a POSIX write lock on this file until it exits.
  [[nodiscard]] std::filesystem::path get_lock_path() const {
    return get_volume_directory() / "lock";
  }

  std::string pod_directory;
  std::string volume_name;  // In the pod's spec.volumes.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PodVolumePaths, pod_directory, volume_name)

inline constexpr std::size_t kMaxMountAnswerBytes = 1000;  // The message of an event has 1 KiB.

// What the driver sends to a new mount process, as one JSON message on its stdin. The answer is one
// message with the ErrorCode or 0, and then the text of the error.
struct PodMountRequest {
  static constexpr std::size_t kMaxMessageBytes = 64 << 10;

  // The pod's owner chooses these three, so they are untrusted.
  VolumeAttributes attributes;
  bool is_read_only = false;
  std::string token;

  PodVolumePaths paths;
  std::vector<std::string> seeds;
  std::string tls_policy;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PodMountRequest, attributes, is_read_only, token, paths, seeds,
                                   tls_policy)

}  // namespace ramvol
