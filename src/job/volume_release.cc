// The end of MountedVolumes: unmounts, seals, publishes and deletes them.
#include <ranges>

#include "base/error.h"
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
    if (completion == nullptr || !result || !volume.is_output()) {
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

Result<void> MountedVolumes::stop_mount(Volume& volume) {
  if (!volume.mount) {
    return {};
  }
  if (!volume.request.options.may_publish && !volume.request.seals_volume()) {
    return volume.mount->discard();
  }
  return volume.mount->finish().map([&](const CloneSummary& summary) {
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

// The root would delete a retired volume by itself, but only after its replicas have reported.
Result<void> MountedVolumes::release_volume(Volume& volume) {
  if (volume.is_local) {
    return {};
  }
  ReleaseAction action = volume.request.release_action;
  if (action == ReleaseAction::kRetire && !volume.is_temporary()) {
    action = ReleaseAction::kKeep;
  }
  RAMVOL_RETURN_IF_ERROR(stack_->wait_for_result<void>([&](const auto& callback) {
    dynamic_cast<ClockedVolumeIo&>(*volume.attachment).release_with_action(action, callback);
  }));
  volume.is_sealed = volume.request.seals_volume();
  if (action == ReleaseAction::kRetire) {
    std::ignore = stack_->wait_for_result<void>([&](const auto& callback) {
      stack_->get_root_client().delete_volume_by_id(volume.route.volume_id, callback);
    });
  }
  return {};
}

Result<void> MountedVolumes::publish_volume(Volume& volume) {
  const VolumeId volume_id = volume.route.volume_id;
  if (!volume.is_sealed) {
    if (volume.cache && volume.has_failed_job) {
      volume.cache->report_full_version(*stack_, volume.route);
    }
    return {};
  }
  if (!volume.request.is_private()) {
    stack_->report_seal(volume.route.name);
  } else if (!volume.request.seals_volume()) {  // A review after the seal has cancelled it.
    delete_private_volume(*stack_, volume_id);
  } else if (volume.cache) {
    volume.cache->publish_clone(*stack_, volume_id);
  } else {
    is_committing_ = true;
    return volume.output->publish_volume(*stack_, volume_id);
  }
  return {};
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
  // A private volume can still be deleted after its seal. So if one cannot be sealed, no volume of
  // --seal is, and if one of those cannot, nothing is published.
  for (const bool is_private : {true, false}) {
    for (Volume& volume : std::views::reverse(volumes_)) {
      if (volume.request.is_private() == is_private) {
        review_outputs(completion, result);
        is_committing_ |= !is_private && volume.request.seals_volume();
        result = combine_results(result, volume.describe_result(release_volume(volume)));
      }
    }
  }
  // The outputs are first, so no cache is published by a job that fails here.
  for (Volume& volume : volumes_) {
    review_outputs(completion, result);
    result = combine_results(result, volume.describe_result(publish_volume(volume)));
  }
  return result;
}

}  // namespace ramvol
