#include "job/cache_merge.h"

#include "base/error.h"
#include "base/units.h"
#include "control/limits.h"
#include "fs/layers/merge_writer.h"
#include "job/named_output.h"

namespace ramvol {
namespace {

// Under the lock, only a job without `merge` or a new root leader makes an attempt fail.
constexpr int kMaxMergeAttemptCount = 8;
constexpr Duration kMaxMergeLockWait = 10min;
constexpr Duration kMergeLockRenewalInterval = kMergeLockLease / 4;
// Most calls of a merge complete at once, and the loop must still send their changes.
constexpr std::uint64_t kMergeCallsPerPoll = 64;

Timestamp read_merge_wall_time() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return {time.tv_sec, time.tv_nsec};
}

class CacheMerge : private Poller {
 public:
  CacheMerge(ClientStack& stack, RenewalThread& renewal_thread, const MergeSource& source,
             const CacheMergeOptions& options)
      : stack_(stack), renewal_thread_(renewal_thread), source_(source), options_(options) {
    loop_.add_poller(*this);
  }
  ~CacheMerge() override { loop_.remove_poller(*this); }

  Result<bool> publish_changes() {
    for (int attempt_count = 0; attempt_count < kMaxMergeAttemptCount; ++attempt_count) {
      RAMVOL_RETURN_IF_ERROR(acquire_lock());
      if (attempt_count > 0 || !options_.needs_copy) {
        if (const Result<void> result = publish_volume(source_.volume_id); !is_conflict(result)) {
          return result.map([] { return false; });
        }
      }
      if (const Result<void> result = publish_merged_version(); !is_conflict(result)) {
        return result.map([] { return true; });
      }
    }
    return make_error(ErrorCode::kBusy,
                      "other jobs have replaced the version during each of {} merges; give every "
                      "job of this key the option merge",
                      kMaxMergeAttemptCount);
  }

 private:
  static bool is_conflict(const Result<void>& result) {
    return !result && result.error().code == ErrorCode::kBusy;
  }

  Time poll() override {
    if (loop_.get_time() >= renewal_time_) {
      renewal_time_ = loop_.get_time() + kMergeLockRenewalInterval;
      if (!std::exchange(*is_renewing_, true)) {
        stack_.get_root_client().acquire_merge_lock(
            options_.key, source_.volume_id,
            [is_renewing = is_renewing_](const Result<void>&) { *is_renewing = false; });
      }
    }
    return std::min({renewal_time_, source_files_ ? source_files_->poll() : kNever,
                     target_files_ ? target_files_->poll() : kNever});
  }

  Result<void> wait_until(const std::function<bool()>& condition) {
    if (condition() && ++completed_call_count_ % kMergeCallsPerPoll != 0) {
      return {};
    }
    loop_.request_poll();
    for (loop_.run_once(0s); !condition(); loop_.run_once()) {
      RAMVOL_RETURN_IF_ERROR(check_cancellation());
    }
    return check_cancellation();
  }

  [[nodiscard]] Result<void> check_cancellation() const {
    return options_.is_cancelled() ? make_error(ErrorCode::kSystem, "the job was cancelled")
                                   : Result<void>();
  }

  template <typename T, typename Start>
  Result<T> wait_for_result(const Start& start) {
    return wait_for_value<Result<T>>(waiter_, start).and_then([](Result<T> value) {
      return value;
    });
  }

  Result<void> acquire_lock() {
    renewal_time_ = kNever;
    const Time deadline = loop_.get_time() + kMaxMergeLockWait;
    Result<void> result;
    do {
      result = wait_for_result<void>([&](const auto& callback) {
        stack_.get_root_client().acquire_merge_lock(options_.key, source_.volume_id, callback);
      });
    } while (is_conflict(result) && loop_.get_time() < deadline);
    renewal_time_ = loop_.get_time() + kMergeLockRenewalInterval;
    return result;
  }

  // No cancellation interrupts it, since its outcome would then be unknown.
  Result<void> publish_volume(VolumeId volume_id) {
    RAMVOL_RETURN_IF_ERROR(check_cancellation());
    control::PublishCacheRequest publication;
    publication.set_key(options_.key);
    publication.set_volume_id(get_value(volume_id));
    publication.set_ttl_ns(options_.key_ttl.count());
    publication.set_merged_clone_id(get_value(source_.volume_id));
    return stack_.wait_for_result<void>([&](const auto& callback) {
      stack_.get_root_client().publish_version(publication, callback);
    });
  }

  // Fails with kBusy if the key has changed again.
  Result<void> publish_merged_version() {
    RAMVOL_RETURN_IF_ERROR(make_plan().map_error(mark_as_unpublished));
    CloneCacheOptions clone_options = options_.clone_options;
    if (!options_.needs_copy) {  // That copy can also be of a fallback's version.
      clone_options.keys = {options_.key};
    }
    clone_options.job_kind = control::JOB_NONE;
    const Result<CacheClone> clone =
        stack_
            .wait_for_result<CacheClone>([&](const auto& callback) {
              stack_.get_root_client().clone_cache(clone_options, callback);
            })
            .map_error(mark_as_unpublished);
    if (!clone && clone.error().code == ErrorCode::kNotFound) {
      return make_error(ErrorCode::kBusy, "cache key={} was evicted or deleted", options_.key);
    }
    RAMVOL_RETURN_IF_ERROR(clone);
    Result<void> result = write_clone(clone->route).map_error(mark_as_unpublished).and_then([&] {
      return publish_volume(clone->route.volume_id);
    });
    if (!result && result.error().code != ErrorCode::kUnknownOutcome) {
      delete_private_volume(stack_, clone->route.volume_id);
    }
    return result;
  }

  // For the error of a step before the publication, whose outcome is known.
  static Error mark_as_unpublished(Error error) {
    error.code = error.code == ErrorCode::kUnknownOutcome ? ErrorCode::kNoQuorum : error.code;
    return error;
  }

  [[nodiscard]] FileSystemOptions make_file_system_options() const {
    return {.get_time = [this] { return loop_.get_time(); },
            .get_wall_time = read_merge_wall_time,
            .reads_index = true};
  }

  Result<void> load_metadata(FileSystem& files) {
    return wait_for_result<void>([&](const auto& callback) { files.load_metadata(callback); });
  }

  Result<void> make_plan() {
    if (plan_) {
      return {};
    }
    source_files_.emplace(source_.reader, make_file_system_options());
    return load_metadata(*source_files_)
        .and_then([&] { return plan_merge(source_files_->get_tree(), source_.changes, waiter_); })
        .map([&](MergePlan plan) { plan_ = std::move(plan); })
        .or_else([&](const Error& /*error*/) { source_files_.reset(); });
  }

  Result<void> write_clone(const VolumeRoute& route) {
    const auto attachment =
        stack_.wait_for_attachment({.route = route, .is_writer = true}, [] { return false; });
    RAMVOL_RETURN_IF_ERROR(attachment);
    renewal_thread_.add_attachment(**attachment);
    FileSystemOptions options = make_file_system_options();
    options.mode = WriterMode::kAsync;
    options.cache_bytes = 1 * kMiB;
    options.async_buffer_bytes = 16 * kMiB;
    options.root_uid = options_.root_uid;
    options.root_gid = options_.root_gid;
    options.is_private = options.may_publish = true;
    options.flattening_bounds = kMergeFlatteningBounds;
    options.flattening_bounds.defers_copy = false;
    FileSystem& target = target_files_.emplace(*attachment, std::move(options));
    const Result<CloneSummary> summary =
        load_metadata(target)
            .and_then([&] { return apply_merge_plan(*plan_, *source_files_, target, waiter_); })
            .and_then([&] {
              return wait_for_result<CloneSummary>(
                  [&](const auto& callback) { target.finish_clone(callback); });
            });
    target_files_.reset();
    RAMVOL_RETURN_IF_ERROR(summary);
    if (summary->copy_error) {
      return tl::unexpected(*summary->copy_error);
    }
    return stack_.wait_for_result<void>([&](const auto& callback) {
      dynamic_cast<ClockedVolumeIo&>(**attachment)
          .release_with_action(
              summary->is_complete_copy ? ReleaseAction::kSealWithoutLayers : ReleaseAction::kSeal,
              callback);
    });
  }

  ClientStack& stack_;
  EventLoop& loop_ = stack_.get_loop();
  RenewalThread& renewal_thread_;
  const MergeSource& source_;
  const CacheMergeOptions& options_;
  const MergeWaiter waiter_ = std::bind_front(&CacheMerge::wait_until, this);
  Time renewal_time_ = kNever;
  std::shared_ptr<bool> is_renewing_ = std::make_shared<bool>();
  std::uint64_t completed_call_count_ = 0;
  std::optional<FileSystem> source_files_;
  std::optional<MergePlan> plan_;
  std::optional<FileSystem> target_files_;
};

}  // namespace

Result<bool> publish_with_merge(ClientStack& stack, RenewalThread& renewal_thread,
                                const MergeSource& source, const CacheMergeOptions& options) {
  return CacheMerge(stack, renewal_thread, source, options).publish_changes();
}

}  // namespace ramvol
