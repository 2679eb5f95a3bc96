#include "sim/random/cache_workload.h"

#include <set>

#include "base/coverage.h"
#include "base/feature_level.h"
#include "control/limits.h"
#include "sim/random/operator.h"

namespace ramvol::sim {
namespace {

constexpr Duration kLongKeyTtl = 24h;
constexpr Extent kStampExtent{.stream_id = 7, .offset = 100, .length = 3 * kPageSize};
const std::vector<std::string> kCacheKeys = {"main", "branch/a"};

// Every job writes this before it seals, so a layer has it whatever replica answers.
std::string make_stamp(VolumeId volume_id) {
  std::string stamp;
  while (stamp.size() < kStampExtent.length) {
    stamp += fmt::format("{:x}@{};", get_value(volume_id), stamp.size());
  }
  return stamp.substr(0, kStampExtent.length);
}

}  // namespace

class CacheWorkload::Job : public std::enable_shared_from_this<Job> {
 public:
  // A final job reads every layer once, on a cluster without faults, and publishes nothing.
  Job(CacheWorkload& caches, SimulatedClient& client, std::vector<std::string> keys, bool is_final)
      : caches_(caches),
        client_(client),
        random_(caches.random_.create_child()),
        keys_(std::move(keys)),
        is_final_(is_final) {}

  [[nodiscard]] bool is_finished() const { return is_finished_; }

  void clone_cache() {
    const Duration ttl = forbids_errors() ? 15s : random_.draw_choice<Duration>({2s, 15s});
    invocation_ = caches_.model_.allocate_event_index();
    client_.get_root_client().clone_cache({.keys = keys_, .default_size_bytes = kMiB, .ttl = ttl},
                                          bind_step<CacheClone>("clone", &Job::attach_clone));
  }

 private:
  [[nodiscard]] bool forbids_errors() const { return caches_.options_.forbids_errors(); }

  // Returns a callback that runs `step` on success. After an error the job ends without cleaning
  // up.
  template <typename T, typename Step>
  Callback<T> bind_step(std::string action, const Step& step) {
    return [self = shared_from_this(), action = std::move(action), step](const Result<T>& result) {
      if (!result) {
        self->fail_job(action, result.error());
      } else if constexpr (std::is_void_v<T>) {
        std::invoke(step, *self);
      } else {
        std::invoke(step, *self, *result);
      }
    };
  }

  void trace_step(std::string_view text) const {
    client_.get_scheduler().trace_event(client_.get_name(), "job {} volume_id={}: {}", route_.name,
                                        route_.volume_id, text);
  }

  void fail_job(std::string_view action, const Error& error) {
    const std::string outcome = fmt::format("{} -> {}", action, format_error(error));
    trace_step(outcome);
    const bool may_lose_data = caches_.options_.fault_profile == FaultProfile::kMajorityLoss;
    const std::set codes_of_faults{ErrorCode::kNoQuorum, ErrorCode::kUnknownOutcome,
                                   ErrorCode::kExpired, ErrorCode::kNotFound};
    const bool is_legitimate =
        (action == "publish" && error.code == ErrorCode::kNotFound &&
         caches_.model_.may_have_deletion_since(keys_, invocation_)) ||
        (action == "publish" && error.code == ErrorCode::kAlreadyExists && has_skipped_own_key_) ||
        error.code == ErrorCode::kNoSpace || (error.code == ErrorCode::kLost && may_lose_data) ||
        (!forbids_errors() && !is_final_ &&
         (codes_of_faults.contains(error.code) ||
          (action == "publish" && error.code == ErrorCode::kInvalidArgument)));
    caches_.require(is_legitimate ? CheckFailure() : "a job's " + outcome);
    finish_job();
  }

  void finish_job() {
    volume_io_.reset();
    is_finished_ = true;
  }

  void schedule_step(void (Job::*step)()) {
    const Duration delay = caches_.options_.scale_duration(random_.draw_duration(1ms, 2s));
    client_.post_task([self = shared_from_this(), step] { (self.get()->*step)(); }, delay);
  }

  void attach_clone(const CacheClone& clone) {
    route_ = clone.route;
    trace_step(fmt::format("restored_key={} layer_count={}", clone.restored_key.value_or("none"),
                           route_.layers.size()));
    // The answer to a retry may describe a clone that has since been deleted.
    SimulatedCluster& cluster = caches_.cluster_;
    failure_ = caches_.model_.check_clone(keys_, clone, invocation_, cluster.has_lost_root());
    watched_keys_ = {keys_.front(), clone.restored_key.value_or(keys_.front())};
    has_skipped_own_key_ = std::ranges::any_of(clone.warnings, [this](const std::string& warning) {
      return warning.starts_with(fmt::format("cache key={} is skipped", keys_.front()));
    });
    clone_completion_ = caches_.model_.allocate_event_index();
    register_volume(cluster.get_volumes(), route_);
    client_.attach_async(route_.volume_id, /*is_writer=*/true, 0s,
                         bind_step<Attachment>("attach", &Job::write_stamp));
  }

  void write_stamp(const Attachment& attachment) {
    caches_.require(failure_);
    volume_io_ = attachment.get_volume_io();
    remaining_read_count_ = is_final_ ? route_.layers.size() : random_.draw_integer(0, 5);
    WriteBatch batch;
    batch.add_write(kStampExtent.stream_id, kStampExtent.offset,
                    to_bytes(make_stamp(route_.volume_id)));
    volume_io_->write_async(std::move(batch),
                            bind_step<WriteResult>("write", [](Job& job, const WriteResult&) {
                              job.read_next_layer();
                            }));
  }

  void read_next_layer() {
    if (route_.layers.empty() || remaining_read_count_ == 0) {
      return schedule_step(&Job::end_job);
    }
    --remaining_read_count_;
    const std::size_t layer_index =
        is_final_ ? remaining_read_count_ : random_.draw_index(route_.layers.size());
    volume_io_->read_layer_async(
        layer_index, {.extents = {kStampExtent}},
        [self = shared_from_this(), layer_index](const Result<ReadResult>& result) {
          self->check_layer_read(self->route_.layers[layer_index].volume_id, result);
        });
  }

  void check_layer_read(VolumeId layer_id, const Result<ReadResult>& result) {
    if (result) {
      mark_rare_branch("sim.layer_read");
      caches_.require(to_string_view(result->data) == make_stamp(layer_id)
                          ? CheckFailure()
                          : fmt::format("layer volume_id={} has other contents", layer_id));
      return schedule_step(&Job::read_next_layer);
    }
    const bool has_majority = caches_.cluster_.count_lost_members(layer_id) < 2;
    if (result.error().code != ErrorCode::kNotFound &&
        (result.error().code != ErrorCode::kLost || !has_majority)) {
      return fail_job("layer read", result.error());
    }
    // That is legitimate only if the clone has ended too, which a confirmed read shows.
    const std::string message = format_error(result.error());
    volume_io_->read_async(
        {}, bind_step<ReadResult>("read", [message](Job& job, const ReadResult&) {
          job.caches_.require("a layer was freed under a live clone: " + message);
        }));
  }

  void end_job() {
    const double fraction = is_final_ ? 0 : random_.draw_fraction();
    if (fraction < 0.15) {
      volume_io_->release_with_action(ReleaseAction::kRetire,
                                      bind_step<void>("retire", &Job::delete_clone));
    } else if (fraction < 0.25) {
      finish_job();  // It is killed.
    } else if (fraction < 0.3) {
      publish_unsealed_clone();
    } else {
      drops_layers_ = random_.draw_boolean(0.2);
      volume_io_->release_with_action(
          drops_layers_ ? ReleaseAction::kSealWithoutLayers : ReleaseAction::kSeal,
          bind_step<void>("seal", fraction < 0.35 ? &Job::finish_job : &Job::publish_clone));
    }
  }

  void delete_clone() {
    client_.get_root_client().delete_volume_by_id(route_.volume_id,
                                                  bind_step<void>("delete", &Job::finish_job));
  }

  void publish_unsealed_clone() {
    client_.get_root_client().publish_cache(
        keys_.front(), route_.volume_id, kLongKeyTtl,
        [self = shared_from_this()](const Result<void>& result) {
          self->caches_.require(result ? "an unsealed clone was published" : CheckFailure());
          self->finish_job();
        });
  }

  void publish_clone() {
    const bool may_expire = keys_.front() != kCacheKeys.front() && random_.draw_boolean(0.3);
    publication_failure_ = caches_.model_.check_publication(watched_keys_, clone_completion_);
    caches_.model_.record_success(keys_.front(), route_, drops_layers_, may_expire);
    client_.get_root_client().publish_cache(keys_.front(), route_.volume_id,
                                            may_expire ? Duration(3s) : kLongKeyTtl,
                                            bind_step<void>("publish", &Job::record_publication));
  }

  void record_publication() {
    mark_rare_branch("sim.publication");
    trace_step("published as " + keys_.front());
    caches_.require(publication_failure_);
    caches_.model_.record_publication(route_.volume_id);
    finish_job();
  }

  CacheWorkload& caches_;
  SimulatedClient& client_;
  Random random_;
  std::vector<std::string> keys_;
  bool is_final_;
  EventIndex invocation_ = 0;
  VolumeRoute route_;
  CheckFailure failure_;  // Counts only if the clone can be attached.
  std::vector<std::string> watched_keys_;
  bool has_skipped_own_key_ = false;
  EventIndex clone_completion_ = 0;
  CheckFailure publication_failure_;  // Counts only if the publication succeeds.
  std::shared_ptr<RecordingVolumeIo> volume_io_;
  std::size_t remaining_read_count_ = 0;
  bool drops_layers_ = false;
  bool is_finished_ = false;
};

void CacheWorkload::require(const CheckFailure& failure) const {
  if (failure) {
    cluster_.get_scheduler().report_violation("{}", *failure);
  }
}

void CacheWorkload::start_action() {
  SimulatedClient& client = *random_.draw_element(workload_.get_clients());
  if (cluster_.get_options().seed % 4 == 0) {
    change_quota(client);
  }
  if (random_.draw_boolean(0.05)) {
    return delete_key(client, random_.draw_element(kCacheKeys));
  }
  const std::vector<std::string> keys = random_.draw_boolean(0.5)
                                            ? std::vector{kCacheKeys[0]}
                                            : std::vector{kCacheKeys[1], kCacheKeys[0]};
  const auto job = std::make_shared<Job>(*this, client, keys, /*is_final=*/false);
  jobs_.push_back(job);
  client.post_task([job] { job->clone_cache(); });
}

// A fault may make either change fail, and every creation may then get kNoSpace.
void CacheWorkload::change_quota(SimulatedClient& client) {
  const bool is_limited = ++action_count_ % 4 != 0;
  client.post_task([&client, is_limited] {
    const std::string name(kDefaultTenantName);
    client.get_root_client().find_tenant(name, [=, &client](const auto& tenant) {
      // The next clone of 1 MiB then fits only if one version is freed.
      const auto quota_bytes = tenant && is_limited
                                   ? std::optional(tenant->reserved_bytes() + kMiB - kPageSize)
                                   : std::nullopt;
      client.get_root_client().update_tenant(name, quota_bytes, [](const auto& /*result*/) {});
    });
  });
}

void CacheWorkload::record_logged_eviction(std::string_view line) {
  for (const std::string& key : kCacheKeys) {
    if (line.ends_with(" is evicted") && line.starts_with(fmt::format("cache key={} of ", key))) {
      model_.record_eviction(key);
    }
  }
}

void CacheWorkload::delete_key(SimulatedClient& client, const std::string& key) {
  client.post_task([this, &client, key] {
    client.get_root_client().delete_cache(
        key, [this, key, invocation = model_.start_deletion(key)](const Result<void>& result) {
          if (result) {
            model_.record_deletion(key, invocation);
          }
        });
  });
}

CheckFailure CacheWorkload::find_garbage() {
  SimulatedClient& client = cluster_.get_operator_client();
  const auto volumes = client.call_root(&RootClient::list_volumes).wait_for_result();
  if (!volumes) {
    return format_error(volumes.error());
  }
  std::set<std::string> needed_names;
  std::set<VolumeId> listed_ids;
  for (const control::VolumeSummary& volume : *volumes) {
    const VolumeId volume_id{volume.volume_id()};
    listed_ids.insert(volume_id);
    // What a recovered root has adopted stays until an operator deletes it.
    if (!volume.cache_key().empty() || (cluster_.has_lost_root() && volume.ttl_ns() == 0)) {
      needed_names.insert(volume.name());
      needed_names.insert(volume.layers().begin(), volume.layers().end());
    }
  }
  for (const control::VolumeSummary& volume : *volumes) {
    const bool is_of_cache = volume.name().starts_with("cache.") || volume.deleted();
    const bool is_remnant = cluster_.has_lost_root() && volume.state() > control::VOLUME_DEGRADED;
    if (is_of_cache && !is_remnant && !needed_names.contains(volume.name())) {
      return fmt::format("{} remains, although nothing refers to it", volume.name());
    }
  }
  return find_unlisted_replica(cluster_, listed_ids);
}

void CacheWorkload::wait_for_collection() {
  CheckFailure failure;
  std::ignore = cluster_.poll_until([&] { return !(failure = find_garbage()); }, 60s, 1s);
  require(failure);
}

void CacheWorkload::check_final_state() {
  wait_for_collection();
  // A job that still waits for its clone has no volume yet, but may publish one.
  const auto has_ended = [](const std::weak_ptr<Job>& job) {
    return job.expired() || job.lock()->is_finished();
  };
  require(cluster_.poll_until([&] { return std::ranges::all_of(jobs_, has_ended); }, 90s)
              ? CheckFailure()
              : "a job has not finished");
  wait_for_collection();
  SimulatedClient& client = cluster_.get_operator_client();
  if (action_count_ != 0) {
    std::ignore =
        client.call_root(&RootClient::update_tenant, std::string(kDefaultTenantName), std::nullopt)
            .wait_for_result();
  }
  const EventIndex invocation = model_.allocate_event_index();
  const auto caches = client.call_root(&RootClient::list_caches).wait_for_result();
  require(caches ? CheckFailure() : format_error(caches.error()));
  for (const control::CacheSummary& cache : *caches) {
    require(model_.check_version(cache.key(), VolumeId{cache.version().volume_id()}, invocation));
    const auto job = std::make_shared<Job>(*this, client, std::vector{cache.key()}, true);
    client.post_task([job] { job->clone_cache(); });
    require(cluster_.wait_until([&] { return job->is_finished(); }, 90s)
                ? CheckFailure()
                : "the final job has not finished");
    delete_key(client, cache.key());
  }
  const auto has_no_key = [&] {
    const auto remaining = client.call_root(&RootClient::list_caches).wait_for_result();
    return remaining && remaining->empty();
  };
  require(cluster_.poll_until(has_no_key, 10s) ? CheckFailure() : "a deleted key remains");
  wait_for_collection();
}

}  // namespace ramvol::sim
