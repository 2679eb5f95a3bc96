#include "job/job_cache.h"

#include <algorithm>
#include <regex>

#include "base/error.h"
#include "base/terminal_text.h"
#include "control/limits.h"
#include "job/named_output.h"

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
  // The keys before it stay, so that the root records again whether it skips the first one.
  // A prefix could select that version again, and is safe only after the job's first key.
  std::erase_if(request_.keys,
                [&](const std::string& other) { return other == key || is_key_prefix(other); });
  const ErrorCode code = mount_error.code;
  has_skipped_intact_version_ |= key == result_->key && code != ErrorCode::kLost &&
                                 code != ErrorCode::kNoSpace && code != ErrorCode::kInvalidArgument;
  return true;
}

bool JobCache::may_run_without_clone(const Error& error) const {
  return !request_.is_required &&
         (error.code == ErrorCode::kNoQuorum || error.code == ErrorCode::kUnknownOutcome ||
          error.code == ErrorCode::kLost || error.code == ErrorCode::kNoSpace);
}

void JobCache::delete_full_version(ClientStack& stack, VolumeId clone_id) {
  if (!request_.may_write_key || result_->restored_key != result_->key) {
    return;
  }
  const Result<void> result = stack.wait_for_result<void>([&](const auto& callback) {
    stack.get_root_client().delete_restored_version(result_->key, clone_id, callback);
  });
  if (result) {
    warn_of_publication(fmt::format(
        "key={} is deleted, because this job has filled its clone; the next job starts empty. Give "
        "it a larger size=, or give its tool a lower limit",
        result_->key));
  }
}

void JobCache::publish_clone(ClientStack& stack, VolumeId clone_id) {
  if (has_skipped_intact_version_) {
    warn_of_publication(
        fmt::format("key={0} keeps its version: this job started without it, but it is not "
                    "lost; if it stays unavailable, run `ramvol cache delete {0}`",
                    result_->key));
    return delete_private_volume(stack, clone_id);
  }
  const Result<void> result = stack.wait_for_result<void>([&](const auto& callback) {
    stack.get_root_client().publish_cache(result_->key, clone_id, request_.key_ttl, callback);
  });
  result_->is_published = result.has_value();
  if (!result) {
    const ErrorCode code = result.error().code;
    const bool is_refused = code == ErrorCode::kAlreadyExists;
    warn_of_publication(fmt::format("key={} {} version: {}", result_->key,
                                    is_refused ? "keeps its" : "may still have its previous",
                                    format_error(result.error())));
    // No eviction frees an unpublished clone, so it would fill its tenant's quota until its ttl
    // ends.
    if (is_refused || code == ErrorCode::kNotFound || code == ErrorCode::kPermissionDenied) {
      delete_private_volume(stack, clone_id);
    }
  }
}

void JobCache::warn_of_publication(const std::string& warning) {
  print_warning(warning);
  result_->publication_warning = warning;
}

// The messages come from layers that know only volumes.
Error JobCache::name_key_in_error(Error error) const {
  static const std::regex clone_name(R"(volume[ =]"?cache\.[0-9a-f]{16}"?)");
  error.message = std::regex_replace(error.message, clone_name, "cache key=" + result_->key);
  return error;
}

}  // namespace ramvol
