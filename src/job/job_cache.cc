#include "job/job_cache.h"

#include <algorithm>

#include "base/error.h"
#include "base/terminal_text.h"

namespace ramvol {

void JobCache::create_clone(RootClient& root_client, const CreateVolumeOptions& creation,
                            Callback<VolumeRoute> callback) {
  const std::uint64_t size_bytes = creation.parameters.size_bytes;
  root_client.clone_cache(
      {.keys = request_.keys,
       .size_bytes = request_.has_explicit_size ? size_bytes : 0,
       .default_size_bytes = size_bytes,
       .ttl = creation.parameters.ttl,
       .near_node = creation.near_node,
       .near_addresses = creation.near_addresses},
      [result = result_, callback = std::move(callback)](const Result<CacheClone>& clone) {
        callback(clone.map([&](const CacheClone& value) {
          std::ranges::for_each(value.warnings, print_warning);
          result->restored_key = value.restored_key;
          return value.route;
        }));
      });
}

bool JobCache::skip_restored_version(const Error& mount_error) {
  if (!result_->restored_key) {
    return false;
  }
  const std::string key = *std::exchange(result_->restored_key, std::nullopt);
  print_warning(
      fmt::format("the version of key={} is skipped: {}", key, format_error(mount_error)));
  request_.keys.erase(request_.keys.begin(), std::ranges::find(request_.keys, key));
  std::erase(request_.keys, key);
  return true;
}

void JobCache::publish_clone(ClientStack& stack, VolumeId clone_id) {
  const Result<void> result = stack.wait_for_result<void>([&](const auto& callback) {
    stack.get_root_client().publish_cache(result_->key, clone_id, request_.key_ttl, callback);
  });
  result_->is_published = result.has_value();
  if (!result) {
    print_warning(fmt::format("key={} may still have its previous version: {}", result_->key,
                              format_error(result.error())));
  }
}

}  // namespace ramvol
