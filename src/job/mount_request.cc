#include "job/mount_request.h"

#include "base/error.h"

namespace ramvol {

Result<void> MountRequest::resolve_directory(const MountTable& table,
                                             const std::filesystem::path& path) {
  const Result<std::filesystem::path> canonical_path =
      MountDirectory::resolve_path(table, path, /*creates_missing=*/is_job || is_private());
  RAMVOL_RETURN_IF_ERROR(canonical_path);
  options.directory = *canonical_path;
  if (!is_job) {
    return {};
  }
  return list_followed_links(table, path).map([this](std::vector<SymbolicLink> followed_links) {
    links = std::move(followed_links);
  });
}

// Only options.directory has been locked and checked.
Result<void> MountRequest::open_directory() {
  Result<MountDirectory> opened_directory =
      MountDirectory::open(options.directory, /*creates_missing=*/is_job || is_private(), user);
  RAMVOL_RETURN_IF_ERROR(opened_directory);
  if (opened_directory->get_canonical_path() != options.directory) {
    return make_error(ErrorCode::kBusy,
                      "directory={} changed before it was mounted, and now leads to {}",
                      options.directory, opened_directory->get_canonical_path().string());
  }
  options.mount_target = opened_directory->get_mount_target();
  directory = std::make_shared<MountDirectory>(std::move(*opened_directory));
  return {};
}

}  // namespace ramvol
