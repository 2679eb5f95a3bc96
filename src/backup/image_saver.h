// Saves the images of one tenant's volumes. A copy has one chunk in flight, so several run at once,
// each on a thread with its own client.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "backup/backup_directory.h"
#include "backup/tenant_client.h"

namespace ramvol {

struct ListedVolume {
  std::uint64_t id = 0;
  bool is_sealed = false;    // False if it is not known.
  std::string description;   // For an error.
  bool is_optional = false;  // Only check_volume() reports that it has no replica that answers.
};

class ImageSaver {
 public:
  // `count_page` is called for each page, by one thread at a time.
  ImageSaver(const ClientConfig& config, std::string tenant_name, BackupWriter& writer,
             std::function<void()> count_page)
      : config_(config),
        tenant_name_(std::move(tenant_name)),
        writer_(writer),
        count_page_(std::move(count_page)) {}

  // Saves those of `volumes` and of their layers that no earlier call has. Returns false if one of
  // them was deleted first.
  Result<bool> save_volumes(const std::vector<ListedVolume>& volumes);

  // After a complete call, fails if that has not saved the listed volume or one of its layers.
  [[nodiscard]] Result<void> check_volume(std::uint64_t id) const;
  // Has no name and no ttl.
  [[nodiscard]] const BackupVolume& get_volume(std::uint64_t id) const { return saved_.at(id); }

 private:
  void add_volume(const ListedVolume& volume);  // Needs `mutex_`.
  void run_worker();
  // Returns nothing if the volume is deleted.
  Result<std::optional<BackupVolume>> save_volume(TenantClient& client, const ListedVolume& volume);
  Result<BackupVolume> save_pages(TenantClient& client, const VolumeRoute& route, bool is_sealed);

  const ClientConfig& config_;
  std::string tenant_name_;
  BackupWriter& writer_;
  std::function<void()> count_page_;

  std::mutex mutex_;  // Guards the rest, and the calls of `count_page_`.
  std::map<std::uint64_t, BackupVolume> saved_;
  std::map<std::uint64_t, Error> failures_;
  std::set<std::uint64_t> added_ids_;  // In the current call.
  std::deque<ListedVolume> pending_;
  Result<bool> result_;
};

}  // namespace ramvol
