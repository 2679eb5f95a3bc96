#include "backup/cluster_backup.h"

#include <map>

#include "api/temporary_volume.h"
#include "backup/image_saver.h"
#include "base/error.h"
#include "base/terminal_text.h"
#include "control/limits.h"
#include "wire/replacement_marker.h"
#include "wire/salvage_marker.h"

namespace ramvol {
namespace {

// A listing is repeated if one of its volumes is deleted before its copy.
constexpr int kMaxListingCount = 8;

// The others belong to a running job, or are saved with the clone or the key that refers to them.
bool is_saved_by_name(const control::VolumeSummary& volume) {
  const Duration ttl(volume.ttl_ns());
  return !volume.deleted() && volume.cache_key().empty() && volume.output_name().empty() &&
         ttl != kTemporaryVolumeTtl && ttl != kPartialCopyTtl && ttl != kReplacedVolumeTtl;
}

std::string describe_listed_volume(const control::VolumeSummary& volume) {
  return volume.cache_key().empty() ? "volume=" + volume.name() : "cache key=" + volume.cache_key();
}

// Appends the volume after its layers, unless the tenant has it already.
BackupVolume& append_volume(const ImageSaver& saver, std::uint64_t volume_id, BackupTenant& tenant,
                            std::map<std::uint64_t, std::size_t>& indexes) {
  if (!indexes.contains(volume_id)) {
    for (const std::uint64_t layer_id : saver.get_volume(volume_id).layer_ids) {
      append_volume(saver, layer_id, tenant, indexes);
    }
    indexes[volume_id] = tenant.volumes.size();
    tenant.volumes.push_back(saver.get_volume(volume_id));
  }
  return tenant.volumes[indexes[volume_id]];
}

// Returns false, and leaves `tenant` unchanged, if a listed volume is deleted before its copy.
Result<bool> save_listing(TenantClient& client, ImageSaver& saver, BackupTenant& tenant) {
  auto caches = client.call_root<std::vector<control::CacheSummary>>(&RootClient::list_caches);
  RAMVOL_RETURN_IF_ERROR(caches);
  auto summaries = client.call_root<std::vector<control::VolumeSummary>>(&RootClient::list_volumes);
  RAMVOL_RETURN_IF_ERROR(summaries);
  std::erase_if(*summaries, std::not_fn(is_saved_by_name));
  std::ranges::sort(*caches, {}, &control::CacheSummary::publication_id);
  std::ranges::transform(*caches, std::back_inserter(*summaries), &control::CacheSummary::version);
  std::vector<ListedVolume> volumes;
  for (const control::VolumeSummary& summary : *summaries) {
    volumes.push_back({summary.volume_id(), summary.sealed(), describe_listed_volume(summary),
                       /*is_optional=*/!summary.cache_key().empty()});
  }
  if (Result<bool> is_complete = saver.save_volumes(volumes); !is_complete.value_or(false)) {
    return is_complete;
  }
  std::map<std::uint64_t, std::size_t> indexes;
  for (const control::VolumeSummary& summary : *summaries) {
    if (const Result<void> check = saver.check_volume(summary.volume_id()); !check) {
      const std::string message =
          fmt::format("cannot back up {} of tenant={}: {}", describe_listed_volume(summary),
                      tenant.name, check.error().message);
      if (summary.cache_key().empty()) {
        return make_error(check.error().code, "{}", message);
      }
      print_warning(message + "; the backup lacks that key");
      continue;
    }
    BackupVolume& volume = append_volume(saver, summary.volume_id(), tenant, indexes);
    volume.name = summary.deleted() ? "" : summary.name();
    volume.ttl_ns = summary.ttl_ns();
    volume.is_possibly_incomplete = summary.possibly_incomplete();
  }
  for (const control::CacheSummary& cache : *caches) {
    if (!indexes.contains(cache.version().volume_id())) {
      continue;
    }
    const auto& patterns = cache.publisher().patterns();
    tenant.keys.push_back({cache.key(),
                           cache.version().volume_id(),
                           cache.ttl_ns(),
                           cache.publisher().is_unrestricted(),
                           {patterns.begin(), patterns.end()}});
  }
  return true;
}

Result<void> save_tenant(const ClientConfig& config, ImageSaver& saver, BackupTenant& tenant) {
  Result<TenantClient> client = TenantClient::open(config, tenant.name);
  RAMVOL_RETURN_IF_ERROR(client);
  for (int listing_count = 0; listing_count < kMaxListingCount; ++listing_count) {
    if (const Result<bool> is_saved = save_listing(*client, saver, tenant);
        is_saved.value_or(true)) {
      return is_saved.map([](bool /*value*/) {});
    }
  }
  return make_error(
      ErrorCode::kBusy,
      "volumes of tenant={} were deleted or replaced during each of {} attempts; stop "
      "its jobs",
      tenant.name, kMaxListingCount);
}

Result<std::uint64_t> count_stored_bytes(const ClientConfig& config,
                                         const std::vector<control::TenantSummary>& tenants) {
  std::uint64_t total_bytes = 0;
  for (const control::TenantSummary& tenant : tenants) {
    if (tenant.volume_count() == 0) {
      continue;
    }
    const auto volumes =
        TenantClient::open(config, tenant.name()).and_then([](TenantClient client) {
          return client.call_root<std::vector<control::VolumeSummary>>(&RootClient::list_volumes);
        });
    RAMVOL_RETURN_IF_ERROR(volumes);
    for (const control::VolumeSummary& volume : *volumes) {
      total_bytes += volume.stored_bytes();
    }
  }
  return total_bytes;
}

}  // namespace

Result<BackupManifest> back_up_cluster(const BackupOptions& options) {
  Result<TenantClient> client = TenantClient::open(options.config, "");
  RAMVOL_RETURN_IF_ERROR(client);
  RAMVOL_RETURN_IF_ERROR(client->check_cluster("`cluster backup`"));
  const auto writer = BackupWriter::create(options.directory);
  RAMVOL_RETURN_IF_ERROR(writer);
  const auto tenants =
      client->call_root<std::vector<control::TenantSummary>>(&RootClient::list_tenants);
  RAMVOL_RETURN_IF_ERROR(tenants);
  const Result<std::uint64_t> total_bytes = count_stored_bytes(options.config, *tenants);
  RAMVOL_RETURN_IF_ERROR(total_bytes);
  std::uint64_t saved_bytes = 0;
  const auto count_page = [&] {
    saved_bytes += kPageSize;
    options.report_progress("saved", saved_bytes, std::max(*total_bytes, saved_bytes + kPageSize));
  };
  BackupManifest manifest{client->stack->get_loop().generate_random()};
  for (const control::TenantSummary& summary : *tenants) {
    BackupTenant& tenant = manifest.tenants.emplace_back(
        BackupTenant{summary.name(), summary.has_quota_bytes(), summary.quota_bytes()});
    if (summary.volume_count() > 0) {
      ImageSaver saver(options.config, tenant.name, **writer, count_page);
      RAMVOL_RETURN_IF_ERROR(save_tenant(options.config, saver, tenant));
    }
  }
  RAMVOL_RETURN_IF_ERROR((*writer)->finish_backup(manifest));
  options.report_progress("saved", saved_bytes, saved_bytes);
  return manifest;
}

}  // namespace ramvol
