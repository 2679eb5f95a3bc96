#include "backup/image_saver.h"

#include "backup/volume_pages.h"
#include "base/error.h"
#include "base/thread.h"

namespace ramvol {

Result<bool> ImageSaver::save_volumes(const std::vector<ListedVolume>& volumes) {
  constexpr std::size_t kMaxWorkerCount = 8;
  result_ = true;
  added_ids_.clear();
  failures_.clear();
  for (const ListedVolume& volume : volumes) {
    add_volume(volume);
  }
  std::vector<std::jthread> workers;
  for (std::size_t count = std::min(pending_.size(), kMaxWorkerCount); count > 0; --count) {
    Result<std::jthread> worker = start_thread("ramvol-backup", [this] { run_worker(); });
    RAMVOL_RETURN_IF_ERROR(worker);
    workers.push_back(std::move(*worker));
  }
  workers.clear();
  return result_;
}

Result<void> ImageSaver::check_volume(std::uint64_t id) const {
  std::vector<std::uint64_t> ids = {id};
  std::set<std::uint64_t> visited_ids;
  while (!ids.empty()) {
    const std::uint64_t next_id = ids.back();
    ids.pop_back();
    if (const auto failure = failures_.find(next_id); failure != failures_.end()) {
      return tl::unexpected(failure->second);
    }
    if (visited_ids.insert(next_id).second) {
      std::ranges::copy(saved_.at(next_id).layer_ids, std::back_inserter(ids));
    }
  }
  return {};
}

// An image from before a volume's seal cannot serve as a layer.
void ImageSaver::add_volume(const ListedVolume& volume) {
  if (!added_ids_.insert(volume.id).second) {
    return;
  }
  const auto saved = saved_.find(volume.id);
  if (saved == saved_.end() || (volume.is_sealed && !saved->second.is_sealed)) {
    saved_.erase(volume.id);
    pending_.push_back(volume);
    return;
  }
  for (const std::uint64_t layer_id : saved->second.layer_ids) {
    add_volume({layer_id, /*is_sealed=*/true, volume.description, volume.is_optional});
  }
}

void ImageSaver::run_worker() {
  Result<TenantClient> client = TenantClient::open(config_, tenant_name_);
  std::unique_lock lock(mutex_);
  while (result_ && !pending_.empty()) {
    const ListedVolume volume = pending_.front();
    pending_.pop_front();
    lock.unlock();
    const Result<std::optional<BackupVolume>> saved =
        client ? save_volume(*client, volume) : tl::unexpected(client.error());
    lock.lock();
    if (!result_) {
      return;
    }
    if (!saved && volume.is_optional &&
        (saved.error().code == ErrorCode::kLost || saved.error().code == ErrorCode::kNoQuorum)) {
      failures_[volume.id] = saved.error();
    } else if (!saved) {
      result_ = make_error(saved.error().code, "cannot back up {} of tenant={}: {}",
                           volume.description, tenant_name_, saved.error().message);
    } else if (!*saved) {
      result_ = false;
    } else {
      saved_[volume.id] = **saved;
      for (const std::uint64_t layer_id : (*saved)->layer_ids) {
        add_volume({layer_id, /*is_sealed=*/true, volume.description, volume.is_optional});
      }
    }
  }
}

Result<std::optional<BackupVolume>> ImageSaver::save_volume(TenantClient& client,
                                                            const ListedVolume& volume) {
  Result<BackupVolume> saved;
  for (int attempt_count = 0;; ++attempt_count) {
    const auto route =
        client.call_root<VolumeRoute>(&RootClient::locate_volume, VolumeId{volume.id});
    if (!route && route.error().code == ErrorCode::kNotFound) {
      return std::nullopt;
    }
    if (attempt_count < kMaxCopyAttemptCount) {
      saved = route.and_then(
          [&](const VolumeRoute& value) { return save_pages(client, value, volume.is_sealed); });
    }
    if (saved || attempt_count == kMaxCopyAttemptCount || !is_transient_copy_error(saved.error())) {
      return saved;
    }
  }
}

Result<BackupVolume> ImageSaver::save_pages(TenantClient& client, const VolumeRoute& route,
                                            bool is_sealed) {
  BackupVolume volume{.id = get_value(route.volume_id),
                      .is_block = route.parameters.kind == VolumeKind::kBlock,
                      .size_bytes = route.parameters.size_bytes};
  for (const VolumeRoute& layer : route.layers) {
    volume.layer_ids.push_back(get_value(layer.volume_id));
  }
  const Result<ImageSummary> image = writer_.write_image(volume.id, [&](PageImageWriter& writer) {
    const auto write_page = [&](PageKey key, Bytes page) {
      {
        const std::scoped_lock lock(mutex_);
        count_page_();
      }
      return writer.write_page(key, page);
    };
    return read_volume_pages(*client.stack, route, is_sealed, write_page).map([&](bool has_seal) {
      volume.is_sealed = has_seal;
    });
  });
  RAMVOL_RETURN_IF_ERROR(image);
  volume.image = *image;
  if (volume.image.page_count > divide_rounding_up(volume.size_bytes, kPageSize)) {
    return make_error(ErrorCode::kBusy, "it has grown during the copy");
  }
  return volume;
}

}  // namespace ramvol
