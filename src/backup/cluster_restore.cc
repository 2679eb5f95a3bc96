// restore_cluster(). Each volume is created as a partial copy, which nobody else can use and which
// its ttl deletes, and loses that mark once it has all its pages.
#include <map>
#include <ranges>
#include <set>

#include "api/renewal_thread.h"
#include "backup/backup_directory.h"
#include "backup/cluster_backup.h"
#include "backup/tenant_client.h"
#include "backup/volume_pages.h"
#include "base/error.h"
#include "base/terminal_text.h"
#include "control/limits.h"
#include "wire/clocked_volume_io.h"
#include "wire/salvage_marker.h"

namespace ramvol {
namespace {

// An update is confirmed only by every replica, so it waits for the replacement of a lost node.
constexpr Duration kRestoreUpdateTimeout = 2min;

// No request can create a tenant with the name that a recovered root gives to an unknown one.
std::string get_restored_tenant_name(const BackupTenant& tenant) {
  return tenant.name.starts_with(kUnnamedTenantPrefix) ? "restored-" + tenant.name : tenant.name;
}

// A sealed volume reserves only its pages, so it is created with that size and grows after its
// seal.
std::uint64_t get_creation_bytes(const BackupVolume& volume) {
  return volume.is_sealed && !volume.is_block
             ? std::clamp((volume.image.page_count + 1) * kPageSize, kMinFilesVolumeBytes,
                          volume.size_bytes)
             : volume.size_bytes;
}

// What one call has restored of one tenant, or has found complete.
struct RestoredVolumes {
  std::map<std::uint64_t, VolumeId> new_ids;    // By BackupVolume::id.
  std::set<std::uint64_t> conflicting_ids;      // Other volumes have their names.
  std::map<std::uint64_t, Error> space_errors;  // Of the volumes that do not fit.
};

class TenantRestore {
 public:
  TenantRestore(const BackupOptions& options, std::uint64_t backup_id, const BackupTenant& tenant,
                TenantClient& client, RestoredVolumes& restored)
      : options_(options),
        backup_id_(backup_id),
        tenant_(tenant),
        client_(client),
        restored_(restored) {
    for (const BackupVolume& volume : tenant.volumes) {
      volumes_[volume.id] = &volume;
    }
    for (const BackupKey& key : tenant.keys) {
      version_ids_.insert(key.volume_id);
    }
  }

  // Restores the versions of the keys, the latest first, or else the other volumes that have names.
  // Of those, the sealed ones come first, because a block volume gives space back at its seal. Then
  // come the largest, which are the hardest to place.
  Result<void> restore_volumes(bool are_versions, const std::function<void()>& count_page) {
    std::vector<const BackupVolume*> volumes;
    if (are_versions) {
      for (const BackupKey& key : std::views::reverse(tenant_.keys)) {
        volumes.push_back(volumes_.at(key.volume_id));
      }
    } else {
      for (const BackupVolume& volume : tenant_.volumes) {
        if (!volume.name.empty() && !version_ids_.contains(volume.id)) {
          volumes.push_back(&volume);
        }
      }
      std::ranges::stable_sort(volumes, std::greater(), [](const BackupVolume* volume) {
        return std::pair(volume->is_sealed, get_creation_bytes(*volume));
      });
    }
    count_page_ = count_page;
    auto renewal_thread = RenewalThread::start(options_.config, client_.stack->get_loop());
    RAMVOL_RETURN_IF_ERROR(renewal_thread);
    renewal_thread_ = std::move(*renewal_thread);
    for (const BackupVolume* volume : volumes) {
      const Result<void> result = restore_volume(*volume, /*is_referenced=*/are_versions);
      if (result || result.error().code != ErrorCode::kNoSpace) {
        RAMVOL_RETURN_IF_ERROR(result);
      } else if (!are_versions) {
        restored_.space_errors[volume->id] = result.error();
      }
    }
    return {};
  }

  // Until then nothing expires, no version can be evicted, and no quota refuses a volume.
  Result<void> restore_lifetimes() {
    RAMVOL_RETURN_IF_ERROR(publish_keys());
    for (const BackupVolume& volume : tenant_.volumes) {
      if (!has_own_name(volume)) {
        const auto deletion = client_.call_root<void>(&RootClient::delete_volume, get_name(volume));
        RAMVOL_RETURN_IF_ERROR(deletion.or_else([](const Error& error) {
          return error.code == ErrorCode::kNotFound ? Result<void>() : tl::unexpected(error);
        }));
      } else if (volume.ttl_ns != 0 && restored_.new_ids.contains(volume.id)) {
        RAMVOL_RETURN_IF_ERROR(start_ttl(volume));
      }
    }
    const auto tenant = client_.call_root<control::TenantSummary>(
        &RootClient::find_tenant, get_restored_tenant_name(tenant_));
    RAMVOL_RETURN_IF_ERROR(tenant);
    if (tenant_.has_quota && !tenant->has_quota_bytes()) {
      RAMVOL_RETURN_IF_ERROR(client_.call_root<control::TenantSummary>(
          &RootClient::update_tenant, get_restored_tenant_name(tenant_),
          std::optional(tenant_.quota_bytes)));
    }
    return {};
  }

 private:
  [[nodiscard]] bool has_own_name(const BackupVolume& volume) const {
    return !volume.name.empty() && !restored_.conflicting_ids.contains(volume.id);
  }

  // The temporary name of a layer is the same in a repeated restore. No token can use such a name.
  [[nodiscard]] std::string get_name(const BackupVolume& volume) const {
    return has_own_name(volume) ? volume.name
                                : fmt::format("cache.{:016x}", backup_id_ ^ volume.id);
  }

  // A volume whose name is taken gets a temporary one if it `is_referenced` by a clone or a key.
  Result<void> restore_volume(const BackupVolume& volume, bool is_referenced) {
    for (int failure_count = 0; !restored_.new_ids.contains(volume.id);) {
      if (restored_.conflicting_ids.contains(volume.id) && !is_referenced) {
        return {};
      }
      const Result<bool> exists = find_complete_volume(volume);
      if (exists && !*exists) {
        for (const std::uint64_t layer_id : volume.layer_ids) {
          RAMVOL_RETURN_IF_ERROR(restore_volume(*volumes_.at(layer_id), /*is_referenced=*/true));
        }
      }
      const Result<void> result = exists.and_then(
          [&](bool value) { return value ? Result<void>() : create_volume(volume); });
      if (result) {
        return {};
      }
      if (result.error().code == ErrorCode::kAlreadyExists && has_own_name(volume)) {
        restored_.conflicting_ids.insert(volume.id);
      } else if (++failure_count == kMaxCopyAttemptCount ||
                 !is_transient_copy_error(result.error())) {
        return make_error(result.error().code, "cannot restore volume={} of tenant={}: {}",
                          get_name(volume), tenant_.name, result.error().message);
      }
    }
    return {};
  }

  // Returns whether an earlier restore has completed `volume`, and deletes its partial copy. Fails
  // with kAlreadyExists if the name has other contents.
  Result<bool> find_complete_volume(const BackupVolume& volume) {
    const auto route = client_.call_root<VolumeRoute>(&RootClient::find_volume, get_name(volume));
    if (!route) {
      return route.error().code == ErrorCode::kNotFound ? Result<bool>(false)
                                                        : tl::unexpected(route.error());
    }
    if (is_partial_copy(*route)) {
      return client_.call_root<void>(&RootClient::delete_volume_by_id, route->volume_id).map([] {
        return false;
      });
    }
    const auto conflict = make_error(ErrorCode::kAlreadyExists, "it exists with other contents");
    if (route->parameters.size_bytes != volume.size_bytes ||
        (route->parameters.kind == VolumeKind::kBlock) != volume.is_block ||
        route->layers.size() != volume.layer_ids.size()) {
      return conflict;
    }
    const Result<bool> is_equal = has_pages_of(*route, volume, /*is_layer=*/false);
    if (!is_equal.value_or(false)) {
      return is_equal ? conflict : is_equal;
    }
    // Two clones with the same pages can differ in their layers.
    for (std::size_t index = 0; index < volume.layer_ids.size(); ++index) {
      const BackupVolume& layer = *volumes_.at(volume.layer_ids[index]);
      const VolumeRoute& layer_route = route->layers[index];
      if (verified_layers_.contains({layer.id, layer_route.volume_id})) {
        continue;
      }
      const Result<bool> is_layer_equal = has_pages_of(layer_route, layer, /*is_layer=*/true);
      if (!is_layer_equal.value_or(false)) {
        return is_layer_equal ? conflict : is_layer_equal;
      }
      verified_layers_.emplace(layer.id, layer_route.volume_id);
      if (layer.name.empty()) {
        restored_.new_ids.try_emplace(layer.id, layer_route.volume_id);
      }
    }
    restored_.new_ids[volume.id] = route->volume_id;
    verified_layers_.emplace(volume.id, route->volume_id);
    return true;
  }

  Result<bool> has_pages_of(const VolumeRoute& route, const BackupVolume& volume, bool is_layer) {
    PageImageWriter writer(/*file=*/nullptr);
    return read_volume_pages(*client_.stack, route, is_layer,
                             [&](PageKey key, Bytes page) {
                               count_page_();
                               return writer.write_page(key, page);
                             })
        .map([&](bool is_sealed) {
          return is_sealed == volume.is_sealed && writer.get_summary() == volume.image;
        });
  }

  Result<void> create_volume(const BackupVolume& volume) {
    CreateVolumeOptions creation{
        .name = get_name(volume),
        .parameters = {get_creation_bytes(volume), kPartialCopyTtl,
                       volume.is_block ? VolumeKind::kBlock : VolumeKind::kFiles},
        .possibly_incomplete = volume.is_possibly_incomplete};
    for (const std::uint64_t layer_id : volume.layer_ids) {
      creation.layer_ids.push_back(restored_.new_ids.at(layer_id));
    }
    const auto route = client_.call_root<VolumeRoute>(&RootClient::create_volume, creation);
    RAMVOL_RETURN_IF_ERROR(route);
    const Result<void> result = fill_volume(volume, *route);
    if (result) {
      restored_.new_ids[volume.id] = route->volume_id;
    } else {
      std::ignore = client_.call_root<void>(&RootClient::delete_volume_by_id, route->volume_id);
    }
    return result;
  }

  Result<void> fill_volume(const BackupVolume& volume, const VolumeRoute& route) {
    ClientStack& stack = *client_.stack;
    const auto attachment = stack.wait_for_attachment(
        {.route = route, .is_writer = true, .is_salvage = true}, [] { return false; });
    RAMVOL_RETURN_IF_ERROR(attachment);
    renewal_thread_->add_attachment(**attachment);
    RAMVOL_RETURN_IF_ERROR(
        write_volume_pages(stack.get_loop(), **attachment, [&](const PageVisitor& write_page) {
          return read_backup_image(options_.directory, volume, [&](PageKey key, Bytes data) {
            count_page_();
            return write_page(key, data);
          });
        }));
    RAMVOL_RETURN_IF_ERROR(stack.wait_for_result<void>([&](const auto& callback) {
      dynamic_cast<ClockedVolumeIo&>(**attachment)
          .release_with_action(volume.is_sealed ? ReleaseAction::kSeal : ReleaseAction::kKeep,
                               callback);
    }));
    return update_volume(route.volume_id,
                         {.size_bytes = volume.size_bytes, .ttl = 0s, .is_salvage = true});
  }

  Result<void> update_volume(VolumeId volume_id, const VolumeUpdate& update) {
    const Time deadline = client_.stack->get_loop().get_time() + kRestoreUpdateTimeout;
    while (true) {
      const Result<void> result =
          client_.call_root<void>(&RootClient::update_volume, volume_id, update);
      if (result || result.error().code != ErrorCode::kUnknownOutcome ||
          client_.stack->get_loop().get_time() >= deadline) {
        return result;
      }
    }
  }

  // A ttl counts from the last attachment, so without the reader it could have passed already.
  Result<void> start_ttl(const BackupVolume& volume) {
    const auto route = client_.call_root<VolumeRoute>(&RootClient::find_volume, volume.name);
    RAMVOL_RETURN_IF_ERROR(route);
    const auto reader = client_.stack->wait_for_attachment({.route = *route}, [] { return false; });
    RAMVOL_RETURN_IF_ERROR(reader);
    return update_volume(restored_.new_ids.at(volume.id), {.ttl = Duration(volume.ttl_ns)});
  }

  // A key that a job has published since is more recent than the backup.
  Result<void> publish_keys() {
    const auto caches =
        client_.call_root<std::vector<control::CacheSummary>>(&RootClient::list_caches);
    RAMVOL_RETURN_IF_ERROR(caches);
    std::map<std::string, VolumeId> version_ids;
    for (const control::CacheSummary& cache : *caches) {
      version_ids[cache.key()] = VolumeId{cache.version().volume_id()};
    }
    for (const BackupKey& key : tenant_.keys) {
      const auto warn_of_omission = [&] {
        print_warning(fmt::format("cache key={} of tenant={} is left out, because it does not fit",
                                  key.key, tenant_.name));
      };
      if (!restored_.new_ids.contains(key.volume_id)) {
        warn_of_omission();
        continue;
      }
      const VolumeId volume_id = restored_.new_ids.at(key.volume_id);
      if (const auto version = version_ids.find(key.key); version != version_ids.end()) {
        if (version->second != volume_id) {
          print_warning(fmt::format("cache key={} of tenant={} keeps the version that it has",
                                    key.key, tenant_.name));
          RAMVOL_RETURN_IF_ERROR(
              client_.call_root<void>(&RootClient::delete_volume_by_id, volume_id));
        }
        continue;
      }
      control::PublishCacheRequest publication;
      publication.set_key(key.key);
      publication.set_volume_id(get_value(volume_id));
      publication.set_ttl_ns(key.ttl_ns);
      control::CachePublisher& publisher = *publication.mutable_restored_publisher();
      publisher.set_is_unrestricted(key.has_unrestricted_publisher);
      publisher.mutable_patterns()->Add(key.publisher_patterns.begin(),
                                        key.publisher_patterns.end());
      const Result<void> result =
          client_.call_root<void>(&RootClient::publish_version, publication);
      if (!result && result.error().code == ErrorCode::kNotFound) {
        warn_of_omission();  // An earlier restore has published it, and this one has evicted it.
      } else {
        RAMVOL_RETURN_IF_ERROR(result);
      }
    }
    return {};
  }

  const BackupOptions& options_;
  std::uint64_t backup_id_;
  const BackupTenant& tenant_;
  TenantClient& client_;
  RestoredVolumes& restored_;
  std::map<std::uint64_t, const BackupVolume*> volumes_;  // By id.
  std::set<std::uint64_t> version_ids_;
  std::set<std::pair<std::uint64_t, VolumeId>> verified_layers_;
  std::function<void()> count_page_;
  std::unique_ptr<RenewalThread> renewal_thread_;
};

// Returns the bytes of all pages.
Result<std::uint64_t> check_images(const BackupOptions& options, const BackupManifest& manifest) {
  std::uint64_t total_bytes = 0;
  for (const BackupTenant& tenant : manifest.tenants) {
    for (const BackupVolume& volume : tenant.volumes) {
      total_bytes += volume.image.page_count * kPageSize;
    }
  }
  std::uint64_t checked_bytes = 0;
  for (const BackupTenant& tenant : manifest.tenants) {
    for (const BackupVolume& volume : tenant.volumes) {
      RAMVOL_RETURN_IF_ERROR(read_backup_image(options.directory, volume, [&](PageKey, Bytes) {
        options.report_progress("checked", checked_bytes += kPageSize, total_bytes);
        return Result<void>();
      }));
    }
  }
  return total_bytes;
}

Result<void> create_tenants(TenantClient& client, const BackupManifest& manifest) {
  for (const BackupTenant& tenant : manifest.tenants) {
    const std::string name = get_restored_tenant_name(tenant);
    auto result = client.call_root<control::TenantSummary>(&RootClient::find_tenant, name);
    if (!result && result.error().code == ErrorCode::kNotFound) {
      result = client.call_root<control::TenantSummary>(&RootClient::create_tenant, name,
                                                        std::optional<std::uint64_t>());
    }
    RAMVOL_RETURN_IF_ERROR(result);
  }
  return {};
}

Result<void> report_omissions(const BackupManifest& manifest,
                              const std::vector<RestoredVolumes>& restored) {
  std::size_t conflict_count = 0;
  std::size_t oversized_count = 0;
  for (std::size_t index = 0; index < restored.size(); ++index) {
    for (const auto& [volume_id, error] : restored[index].space_errors) {
      ++oversized_count;
      print_warning(error.message);
    }
    for (const BackupVolume& volume : manifest.tenants[index].volumes) {
      if (restored[index].conflicting_ids.contains(volume.id)) {
        ++conflict_count;
        print_warning(
            fmt::format("volume={} of tenant={} exists with other contents, and keeps them",
                        volume.name, manifest.tenants[index].name));
      }
    }
  }
  if (oversized_count > 0) {
    return make_error(
        ErrorCode::kNoSpace,
        "volume_count={} do not fit, and are left out; add nodes, and repeat the command",
        oversized_count);
  }
  if (conflict_count == 0) {
    return {};
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "everything is restored except for volume_count={} whose names are taken; to "
                    "restore those, delete the existing volumes and repeat the command",
                    conflict_count);
}

}  // namespace

Result<BackupManifest> restore_cluster(const BackupOptions& options) {
  Result<BackupManifest> manifest = read_backup_manifest(options.directory);
  RAMVOL_RETURN_IF_ERROR(manifest);
  const auto call_with_client = [&](const std::string& tenant_name, const auto& function) {
    return TenantClient::open(options.config, tenant_name).and_then(function);
  };
  RAMVOL_RETURN_IF_ERROR(call_with_client(
      "", [](TenantClient client) { return client.check_cluster("`cluster restore`"); }));
  const Result<std::uint64_t> total_bytes = check_images(options, *manifest);
  RAMVOL_RETURN_IF_ERROR(total_bytes);
  RAMVOL_RETURN_IF_ERROR(
      call_with_client("", [&](TenantClient client) { return create_tenants(client, *manifest); }));
  std::uint64_t restored_bytes = 0;
  const auto count_page = [&] {
    restored_bytes += kPageSize;
    options.report_progress("restored", std::min(restored_bytes, *total_bytes - 1), *total_bytes);
  };
  std::vector<RestoredVolumes> restored(manifest->tenants.size());
  // A cache can be recomputed, so it gets only the space that the volumes of all tenants leave.
  enum class Step : std::uint8_t { kVolumes, kVersions, kLifetimes };
  for (const Step step : {Step::kVolumes, Step::kVersions, Step::kLifetimes}) {
    for (std::size_t index = 0; index < restored.size(); ++index) {
      const BackupTenant& tenant = manifest->tenants[index];
      RAMVOL_RETURN_IF_ERROR(
          call_with_client(get_restored_tenant_name(tenant), [&](TenantClient client) {
            TenantRestore restore(options, manifest->backup_id, tenant, client, restored[index]);
            return step == Step::kLifetimes
                       ? restore.restore_lifetimes()
                       : restore.restore_volumes(step == Step::kVersions, count_page);
          }));
    }
  }
  options.report_progress("restored", *total_bytes, *total_bytes);
  return report_omissions(*manifest, restored).map([&] { return std::move(*manifest); });
}

}  // namespace ramvol
