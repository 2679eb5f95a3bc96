// The files of a backup. It is complete only once it has its manifest, which is written last.
#pragma once

#include <filesystem>
#include <memory>

#include "backup/manifest.h"
#include "base/file_descriptor.h"

namespace ramvol {

class BackupWriter {
 public:
  // Creates `directory` if it is absent, and locks it. Refuses one that has any files but the
  // images of an interrupted backup, which it removes.
  static Result<std::unique_ptr<BackupWriter>> create(const std::filesystem::path& directory);
  // Removes the images, unless finish_backup() has succeeded.
  ~BackupWriter();

  // Replaces the image of `volume_id` with the pages that `write_pages` writes. Thread-safe.
  Result<ImageSummary> write_image(
      std::uint64_t volume_id, const std::function<Result<void>(PageImageWriter&)>& write_pages);
  // Removes the images that `manifest` lacks, and returns once the backup is on stable storage.
  Result<void> finish_backup(const BackupManifest& manifest);

 private:
  BackupWriter(std::filesystem::path directory, FileDescriptor descriptor)
      : directory_(std::move(directory)), descriptor_(std::move(descriptor)) {}

  void remove_images_except(const BackupManifest& manifest) const;

  std::filesystem::path directory_;
  FileDescriptor descriptor_;
  bool is_finished_ = false;
};

// The errors of both name the file and its defect.
Result<BackupManifest> read_backup_manifest(const std::filesystem::path& directory);
Result<void> read_backup_image(const std::filesystem::path& directory, const BackupVolume& volume,
                               const PageVisitor& visit_page);

}  // namespace ramvol
