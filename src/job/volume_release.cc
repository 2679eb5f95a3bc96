// The end of MountedVolumes: unmounts, seals, publishes and deletes them.
#include <ranges>

#include "base/error.h"
#include "base/feature_level.h"
#include "base/terminal_text.h"
#include "base/units.h"
#include "job/mounted_volumes.h"

namespace ramvol {

// A writer_term above 1 shows that another writer came between the creation and the attachment.
bool MountedVolumes::Volume::is_temporary() const {
  return request.release_action == ReleaseAction::kRetire && route.is_created &&
         attachment->get_info().writer_term == 1;
}

bool MountedVolumes::Volume::is_output() const {
  return cache ? request.options.may_publish : !request.is_read_only && !is_temporary();
}

bool MountedVolumes::Volume::is_publishable() const {
  return is_sealed && request.is_private() && request.seals_volume();
}

void MountedVolumes::Volume::cancel_seal() {
  request.options.may_publish = false;
  if (request.seals_volume()) {
    request.release_action = request.is_private() ? ReleaseAction::kRetire : ReleaseAction::kKeep;
  }
}

Result<void> MountedVolumes::Volume::describe_result(const Result<void>& result) const {
  return result.map_error([this](const Error& error) {
    return cache    ? cache->name_key_in_error(error)
           : output ? output->name_output_in_error(error)
                    : error;
  });
}

void MountedVolumes::review_outputs(const JobCompletion* completion, Result<void>& result) {
  handle_pending_signals();
  for (Volume& volume : volumes_) {
    if (completion == nullptr || !result || !volume.is_output() || volume.has_started_publication) {
      continue;
    }
    const Result<void> check = completion->check_output(volume.request.options.directory);
    if (check) {
      continue;
    }
    const auto& [code, cause] = check.error();
    if (volume.cache) {
      volume.cache->warn_of_publication(fmt::format("key={} is not published, because {}",
                                                    volume.cache->get_result().key, cause));
      volume.cancel_seal();
      volume.has_failed_job = true;
    } else if (volume.output && !is_committing_) {
      result = make_error(code, "output={} is not published, because {}",
                          volume.output->get_result().name, cause);
    } else if (!is_committing_) {
      result = make_error(code, "volume={} {}, because {}", volume.route.name,
                          volume.request.seals_volume() ? "is not sealed" : "fails the job", cause);
    }
  }
  if (completion == nullptr || !result) {
    for (Volume& volume : volumes_) {
      volume.cancel_seal();
      volume.has_failed_job = true;
    }
  }
}

// A tmpfs charges extended attributes less than a writer does, and a clone has the size of its
// parent. The output is complete without this.
void MountedVolumes::grow_output(const Volume& volume, std::uint64_t min_size_bytes) {
  const std::uint64_t size_bytes = divide_rounding_up(min_size_bytes, kMiB) * kMiB;
  const Result<void> result = stack_->wait_for_result<void>([&](const auto& callback) {
    stack_->get_root_client().update_volume(volume.route.volume_id, {.size_bytes = size_bytes},
                                            callback);
  });
  if (!result) {
    print_warning(
        fmt::format("a writable clone of directory={} needs --size {}, but the output "
                    "could not grow to that: {}",
                    volume.request.options.directory, format_size(size_bytes),
                    format_error(volume.describe_result(result).error())));
  }
}

Result<void> MountedVolumes::stop_mount(Volume& volume) {
  if (!volume.mount) {
    return {};
  }
  if (!volume.request.options.may_publish && !volume.request.seals_volume()) {
    return volume.mount->discard();
  }
  return volume.mount->finish().map([&](const CloneSummary& summary) {
    if (summary.charged_bytes > volume.route.parameters.size_bytes) {
      grow_output(volume, summary.charged_bytes);
    }
    if (!volume.cache) {
      return;
    }
    if (summary.copy_error) {
      volume.cache->warn_of_publication(
          fmt::format("key={} keeps its version, because its layers could not be copied: {}",
                      volume.cache->get_result().key, format_error(*summary.copy_error)));
    }
    if (summary.copy_error || !summary.is_changed) {
      volume.cancel_seal();
    } else {
      volume.request.release_action =
          summary.is_complete_copy ? ReleaseAction::kSealWithoutLayers : ReleaseAction::kSeal;
    }
  });
}

Callback<void> MountedVolumes::track_call(Callback<void> callback) {
  ++pending_call_count_;
  return [this, callback = std::move(callback)](Result<void> result) {
    if (!result) {
      stack_->add_connection_warning(result.error());
    }
    if (callback) {
      callback(std::move(result));
    }
    --pending_call_count_;
  };
}

void MountedVolumes::wait_for_calls() {
  serve_until([this] { return pending_call_count_ == 0; });
}

// If it fails, the volume's ttl or the root's timeout deletes the volume.
void MountedVolumes::start_deletion(VolumeId volume_id) {
  stack_->get_root_client().delete_volume_by_id(volume_id, track_call());
}

// The root would delete a retired volume by itself, but only after its replicas have reported.
void MountedVolumes::start_release(Volume& volume) {
  if (std::exchange(volume.has_started_release, true)) {
    return;
  }
  if (volume.is_local) {
    volume.release_result.emplace();
    return;
  }
  ReleaseAction action = volume.request.release_action;
  if (action == ReleaseAction::kRetire && !volume.is_temporary()) {
    action = ReleaseAction::kKeep;
  }
  const auto handle_result = [this, &volume, action,
                              is_seal = volume.request.seals_volume()](const Result<void>& result) {
    volume.release_result = result;
    volume.is_sealed = result && is_seal;
    if (result && action == ReleaseAction::kRetire) {
      start_deletion(volume.route.volume_id);
    }
  };
  dynamic_cast<ClockedVolumeIo&>(*volume.attachment)
      .release_with_action(action, track_call(handle_result));
}

Result<void> MountedVolumes::release_volume(Volume& volume) {
  start_release(volume);
  serve_until([&] { return volume.release_result.has_value(); });
  return volume.describe_result(*volume.release_result);
}

// A private volume can still be deleted after its seal, so all of them are sealed at once. If one
// cannot be sealed, no volume of --seal is, and if one of those cannot, nothing is published.
void MountedVolumes::release_volumes(const JobCompletion* completion, Result<void>& result) {
  review_outputs(completion, result);
  std::vector<Volume*> order;
  for (Volume& volume : std::views::reverse(volumes_)) {
    order.push_back(&volume);
    if (volume.request.is_private() || !volume.request.seals_volume()) {
      start_release(volume);
    }
    if (!volume.is_local && volume.request.release_action != ReleaseAction::kKeep) {
      stack_->get_root_client().prepare_request();
    }
  }
  std::ranges::stable_partition(order, &Volume::has_started_release);
  for (Volume* volume : order) {
    if (!volume->has_started_release) {
      review_outputs(completion, result);
      is_committing_ |= volume->request.seals_volume();
    }
    result = combine_results(result, release_volume(*volume));
  }
}

void MountedVolumes::start_cache_publication(Volume& volume, PublicationCondition condition) {
  volume.has_started_publication = true;
  volume.publication_result.reset();
  volume.cache->publish_clone(
      stack_->get_root_client(), volume.route.volume_id, std::move(condition),
      track_call([&volume](const Result<void>& result) { volume.publication_result = result; }));
}

// The requests of the caches travel with that of the last output. The root holds them until that is
// published, so that no failure of an output leaves a published cache.
Result<void> MountedVolumes::publish_output(Volume& volume, const JobCompletion& completion) {
  RootClient& root_client = stack_->get_root_client();
  is_committing_ = true;
  volume.output->publish_volume(
      root_client, volume.route.volume_id,
      track_call([&volume](const Result<void>& result) { volume.publication_result = result; }));
  const bool is_last = std::none_of(&volume + 1, volumes_.data() + volumes_.size(),
                                    [](const Volume& other) { return other.output.has_value(); });
  for (Volume& other : volumes_) {
    if (is_last && other.cache && other.is_publishable() && other.cache->may_replace_version() &&
        root_client.get_known_feature_level() >= kPublicationConditionFeatureLevel) {
      start_cache_publication(other,
                              {volume.route.volume_id, [&completion, &other] {
                                 return !other.is_publishable() ||
                                        !completion.check_output(other.request.options.directory);
                               }});
    }
  }
  serve_until([&] { return volume.publication_result.has_value(); });
  return volume.describe_result(*volume.publication_result);
}

void MountedVolumes::publish_caches(const JobCompletion* completion, Result<void>& result) {
  auto caches = volumes_ | std::views::filter([](const Volume& volume) { return !!volume.cache; });
  const auto wait_for_publications = [&] {
    serve_until([&] {
      return std::ranges::all_of(caches, [](const Volume& volume) {
        return !volume.has_started_publication || volume.publication_result.has_value();
      });
    });
  };
  if (!result) {
    review_outputs(completion, result);
  }
  wait_for_publications();
  for (Volume& volume : caches) {
    // kBusy: the publication was conditional, and has had no effect.
    volume.has_started_publication =
        volume.publication_result &&
        (*volume.publication_result || volume.publication_result->error().code != ErrorCode::kBusy);
  }
  review_outputs(completion, result);
  for (Volume& volume : caches) {
    if (volume.has_started_publication) {
      continue;
    }
    if (volume.is_publishable() && volume.cache->may_replace_version()) {
      start_cache_publication(volume, {});
    } else if (volume.is_sealed) {
      if (volume.is_publishable()) {
        volume.cache->warn_of_skipped_version();
      }
      start_deletion(volume.route.volume_id);
    } else if (volume.has_failed_job) {
      volume.cache->report_full_version(*stack_, volume.route);
    }
  }
  wait_for_publications();
  for (Volume& volume : caches) {
    if (volume.has_started_publication) {
      const Result<void>& publication = *volume.publication_result;
      volume.cache->record_publication(publication);
      if (!publication && is_publication_refused(publication.error())) {
        start_deletion(volume.route.volume_id);
      }
    }
  }
}

// Each step can take seconds, during which the job can be cancelled, so a review precedes each.
Result<void> MountedVolumes::unmount_all(const JobCompletion* completion) {
  Result<void> result;
  std::vector<Volume*> inner_to_outer;
  std::ranges::transform(volumes_, std::back_inserter(inner_to_outer),
                         [](Volume& volume) { return &volume; });
  std::ranges::stable_sort(inner_to_outer, std::greater(), [](const Volume* volume) {
    return volume->request.outer_directory.size();
  });
  for (Volume* volume : inner_to_outer) {
    review_outputs(completion, result);
    result = combine_results(result, volume->describe_result(stop_mount(*volume)));
  }
  release_volumes(completion, result);
  // The outputs are first, so no cache is published by a job that fails here.
  for (Volume& volume : volumes_) {
    if (!volume.is_sealed || volume.cache) {
      continue;
    }
    review_outputs(completion, result);
    if (!volume.output) {
      stack_->report_seal(volume.route.name, track_call());
    } else if (completion != nullptr && volume.is_publishable()) {
      result = combine_results(result, publish_output(volume, *completion));
    } else {
      start_deletion(volume.route.volume_id);
    }
  }
  publish_caches(completion, result);
  wait_for_calls();
  return result;
}

}  // namespace ramvol
