#include "job/job_cache.h"

#include <algorithm>
#include <regex>

#include "base/error.h"
#include "base/terminal_text.h"
#include "control/limits.h"

namespace ramvol {

bool is_publication_refused(const Error& publication_error) {
  return publication_error.code != ErrorCode::kUnknownOutcome &&
         publication_error.code != ErrorCode::kNoQuorum &&
         publication_error.code != ErrorCode::kLost;
}

void JobCache::create_clone(RootClient& root_client, const CreateVolumeOptions& creation,
                            Callback<VolumeRoute> callback) {
  const std::uint64_t size_bytes = creation.parameters.size_bytes;
  clone_options_ = {
      .keys = request_.keys,
      .size_bytes = request_.has_explicit_size ? size_bytes : 0,
      .default_size_bytes = size_bytes,
      .ttl = creation.parameters.ttl,
      .near_node = creation.near_node,
      .near_addresses = creation.near_addresses,
      .job_kind = request_.may_write_key ? control::JOB_PUBLISHING : control::JOB_NO_SAVE,
      .first_key = result_->key,
      .job_caches = creation.job_caches,
      .forbids_evictions = creation.forbids_evictions};
  root_client.clone_cache(clone_options_, [result = result_, callback = std::move(callback)](
                                              const Result<CacheClone>& clone) {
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

std::shared_ptr<ChangeLog> JobCache::create_change_log() {
  return change_log_ = std::make_shared<ChangeLog>();
}

void JobCache::report_full_version(ClientStack& stack, const VolumeRoute& clone) {
  if (!change_log_ || !change_log_->has_lacked_space() || !result_->restored_key ||
      clone.layers.empty()) {
    return;
  }
  const bool is_own_version = request_.may_write_key && result_->restored_key == result_->key;
  const Result<void> result = is_own_version ? delete_full_version(stack, clone.volume_id)
                                             : mark_full_version(stack, clone);
  const std::string cause =
      result && is_own_version
          ? fmt::format(
                "key={} is deleted, because this job has filled its clone; the next job starts "
                "empty",
                result_->key)
          : fmt::format("the version of key={} has left this job no space{}",
                        *result_->restored_key,
                        result ? ", so later jobs that would restore it start empty" : "");
  warn_of_publication(cause + ". Give it a larger size=, or give its tool a lower limit");
}

Result<void> JobCache::delete_full_version(ClientStack& stack, VolumeId clone_id) const {
  return stack.wait_for_result<void>([&](const auto& callback) {
    stack.get_root_client().delete_restored_version(result_->key, clone_id, callback);
  });
}

Result<void> JobCache::mark_full_version(ClientStack& stack, const VolumeRoute& clone) const {
  control::MarkFullVersionRequest mark;
  mark.set_first_key(result_->key);
  mark.set_restored_key(*result_->restored_key);
  mark.set_version_id(get_value(clone.layers.back().volume_id));
  mark.set_size_bytes(clone.parameters.size_bytes);
  mark.set_job_kind(clone_options_.job_kind);
  return stack.wait_for_result<void>(
      [&](const auto& callback) { stack.get_root_client().mark_full_version(mark, callback); });
}

void JobCache::warn_of_skipped_version() {
  warn_of_publication(
      fmt::format("key={0} keeps its version: this job started without it, but it is not "
                  "lost; if it stays unavailable, run `ramvol cache delete {0}`",
                  result_->key));
}

void JobCache::publish_clone(RootClient& root_client, VolumeId clone_id,
                             PublicationCondition condition, Callback<void> callback) const {
  root_client.publish_cache_if(result_->key, clone_id, request_.key_ttl, std::move(condition),
                               std::move(callback));
}

void JobCache::record_publication(const Result<void>& result) {
  result_->is_published = result.has_value();
  if (!result) {
    const ErrorCode code = result.error().code;
    const std::string_view outcome = code == ErrorCode::kUnknownOutcome
                                         ? "may still have its previous version"
                                     : code == ErrorCode::kAlreadyExists ? "keeps its version"
                                                                         : "is not published";
    warn_of_publication(fmt::format("key={} {}: {}", result_->key, outcome,
                                    format_error(name_key_in_error(result.error()))));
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
