#include "csi/volume_manager.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mount.h>

#include <algorithm>

#include "base/error.h"
#include "base/small_file.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxKubernetesNameLength = 63;

// Holds for the name of a volume in a pod, and for the uid of a pod.
bool is_kubernetes_name(const std::string& name) {
  return !name.empty() && name.size() <= kMaxKubernetesNameLength &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos;
}

bool is_mount_point(const fs::path& path) {
  const std::optional<struct statx> status = read_cached_status(AT_FDCWD, path.c_str());
  return status && (status->stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

Result<void> ensure_directory(const fs::path& path, mode_t mode = 0700) {
  if ((mkdir(path.c_str(), mode) != 0 && errno != EEXIST) || chmod(path.c_str(), mode) != 0) {
    return make_system_error("create directory=" + path.string());
  }
  return {};
}

// Never removes a file, so it cannot empty a volume that is still mounted.
Result<void> remove_mount_point(const fs::path& path) {
  while (is_mount_point(path)) {
    if (umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) != 0) {
      return make_system_error("unmount directory=" + path.string());
    }
  }
  if (rmdir(path.c_str()) != 0 && errno != ENOENT) {
    return make_system_error("remove directory=" + path.string());
  }
  return {};
}

Result<void> remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  errno = error.value();
  return error ? make_system_error("remove directory=" + path.string()) : Result<void>();
}

// The target has its final flags from the start. It stays mounted when the mount process ends, so a
// container then gets ENOTCONN, and neither an empty directory nor the node's disk.
Result<void> bind_target(const fs::path& source, const fs::path& target, bool is_read_only) {
  RAMVOL_RETURN_IF_ERROR(ensure_directory(target));
  const FileDescriptor tree(
      open_tree(AT_FDCWD, source.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  mount_attr attributes{
      .attr_set = MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | (is_read_only ? MOUNT_ATTR_RDONLY : 0U),
      .attr_clr = MOUNT_ATTR_NOEXEC};  // systemd mounts /run with noexec.
  if (!tree.is_valid() ||
      mount_setattr(tree.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) != 0 ||
      move_mount(tree.get(), "", AT_FDCWD, target.c_str(), MOVE_MOUNT_F_EMPTY_PATH) != 0) {
    return make_system_error("mount target_path=" + target.string());
  }
  return {};
}

bool is_control_request(const PodMountRequest& request) {
  return request.attributes.contains("control");
}

Result<void> mount_target(const fs::path& target_path, const PodMountRequest& request) {
  if (is_mount_point(target_path)) {
    return {};
  }
  if (is_control_request(request)) {
    return bind_target(request.paths.get_control_directory(), target_path, /*is_read_only=*/true);
  }
  if (!is_mount_point(request.paths.get_mount_directory())) {
    return make_error(ErrorCode::kExpired, "the mount of name={} has ended; delete the pod",
                      request.paths.volume_name);
  }
  return bind_target(request.paths.get_mount_directory(), target_path, request.is_read_only);
}

}  // namespace

Result<void> VolumeManager::prepare_node() {
  RAMVOL_RETURN_IF_ERROR(ensure_directory(options_.state_directory));
  state_lock_.reset(open(options_.state_directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (flock(state_lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kBusy, "another ramvol-csi uses --state-directory={}",
                      options_.state_directory.string());
  }
  if (options_.cgroup.empty()) {
    return {};
  }
  return ensure_directory(options_.cgroup, 0755)
      .and_then(
          [&] { return write_cgroup_file(options_.cgroup / "cgroup.subtree_control", "+memory"); })
      .map_error([](Error error) {
        error.message += "; --cgroup needs version 2 of cgroups, with the memory controller";
        return error;
      });
}

// The path is the only argument of both CSI calls that names the pod, and no pod can choose it.
Result<PodVolumePaths> VolumeManager::parse_target_path(const fs::path& path) const {
  const std::string volume_name = path.parent_path().filename();
  const fs::path pod_directory = path.parent_path().parent_path().parent_path().parent_path();
  if (!path.is_absolute() || !is_kubernetes_name(volume_name) ||
      !is_kubernetes_name(pod_directory.filename()) ||
      path != pod_directory / "volumes/kubernetes.io~csi" / volume_name / "mount") {
    return make_error(ErrorCode::kInvalidArgument,
                      "target_path={:?} is not .../POD_UID/volumes/kubernetes.io~csi/NAME/mount",
                      path.string());
  }
  return PodVolumePaths{options_.state_directory / pod_directory.filename(), volume_name};
}

fs::path VolumeManager::get_pod_cgroup(const PodVolumePaths& paths) const {
  return options_.cgroup.empty() ? fs::path()
                                 : options_.cgroup / fs::path(paths.pod_directory).filename();
}

Result<void> VolumeManager::create_directories(const PodVolumePaths& paths) {
  const std::lock_guard lock(pod_mutex_);
  for (const fs::path& directory :
       {fs::path(paths.pod_directory), paths.get_volume_directory().parent_path(),
        paths.get_volume_directory(), paths.get_mount_directory()}) {
    RAMVOL_RETURN_IF_ERROR(ensure_directory(directory));
  }
  RAMVOL_RETURN_IF_ERROR(ensure_directory(paths.get_control_directory(), 0755));
  const fs::path cgroup = get_pod_cgroup(paths);
  if (cgroup.empty()) {
    return {};
  }
  RAMVOL_RETURN_IF_ERROR(ensure_directory(cgroup, 0755));
  return write_cgroup_file(cgroup / "memory.max", std::to_string(options_.pod_memory_bytes));
}

Result<void> VolumeManager::create_source(const PodMountRequest& request,
                                          const CancellationCheck& is_cancelled) {
  RAMVOL_RETURN_IF_ERROR(create_directories(request.paths));
  if (!is_control_request(request)) {
    return start_mount_process(options_.program_directory / "ramvol-csi-mount",
                               get_pod_cgroup(request.paths), request, is_cancelled);
  }
  if (request.attributes != VolumeAttributes{{"control", "true"}}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "attribute=control must be \"true\", and excludes all other attributes");
  }
  constexpr std::size_t kMaxProgramBytes = 4 << 20;
  return read_small_file(options_.program_directory / "ramvol-csi-publish", "program",
                         kMaxProgramBytes)
      .and_then([&](const std::string& program) {
        return write_small_file(request.paths.get_control_directory() / "publish", program, 0755,
                                ExistingFile::kReplace);
      });
}

Result<void> VolumeManager::mount_volume(const fs::path& target_path, PodMountRequest request,
                                         const CancellationCheck& is_cancelled) {
  const Result<PodVolumePaths> paths = parse_target_path(target_path);
  RAMVOL_RETURN_IF_ERROR(paths);
  request.paths = *paths;
  request.seeds = options_.seeds;
  request.tls_policy = options_.tls_policy;
  const fs::path record_path = paths->get_volume_directory() / "record.json";
  const std::string record =
      format_json({{"attributes", request.attributes}, {"read_only", request.is_read_only}});
  if (access(record_path.c_str(), F_OK) == 0) {
    const auto stored_record =
        read_small_file(record_path, "record", 2 * PodMountRequest::kMaxMessageBytes);
    RAMVOL_RETURN_IF_ERROR(stored_record);
    if (*stored_record != record) {
      return make_error(ErrorCode::kAlreadyExists,
                        "target_path={} is mounted with other attributes or another readOnly",
                        target_path.string());
    }
    return mount_target(target_path, request);
  }
  // No pod has seen a mount without a record, so what a killed driver has left can be replaced.
  const Result<void> result =
      remove_volume(target_path, *paths)
          .and_then([&] { return create_source(request, is_cancelled); })
          .and_then(
              [&] { return write_small_file(record_path, record, 0600, ExistingFile::kKeep); })
          .and_then([&] { return mount_target(target_path, request); });
  return result ? result : combine_results(result, remove_volume(target_path, *paths));
}

Result<void> VolumeManager::unmount_volume(const fs::path& target_path) {
  const Result<PodVolumePaths> paths = parse_target_path(target_path);
  return paths ? remove_volume(target_path, *paths) : Result<void>();
}

Result<void> VolumeManager::remove_volume(const fs::path& target_path,
                                          const PodVolumePaths& paths) {
  RAMVOL_RETURN_IF_ERROR(remove_mount_point(target_path));
  RAMVOL_RETURN_IF_ERROR(stop_mount_process(paths));
  RAMVOL_RETURN_IF_ERROR(remove_mount_point(paths.get_mount_directory()));
  const std::lock_guard lock(pod_mutex_);
  RAMVOL_RETURN_IF_ERROR(remove_tree(paths.get_volume_directory()));
  if (rmdir(paths.get_volume_directory().parent_path().c_str()) != 0 && errno != ENOENT) {
    return {};  // The pod has another volume.
  }
  // A process that has released its lock can be in the cgroup for another moment. The kubelet then
  // repeats the call.
  if (const fs::path cgroup = get_pod_cgroup(paths);
      !cgroup.empty() && rmdir(cgroup.c_str()) != 0 && errno != ENOENT) {
    return make_system_error("remove cgroup=" + cgroup.string());
  }
  return remove_tree(paths.pod_directory);
}

}  // namespace ramvol
