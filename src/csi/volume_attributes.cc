#include "csi/volume_attributes.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/units.h"
#include "cli/mount_argument.h"

namespace ramvol {
namespace {

// The kubelet cancels a call after 2 minutes, and cannot delete the pod during one.
constexpr Duration kMaxPodWaitTime = 1min;

struct MountKind {
  const char* attribute;
  Result<MountArgument> (*parse_argument)(const std::string&);
  std::vector<MountArgument> JobOptions::* arguments;
};

constexpr std::array<MountKind, 3> kMountKinds = {{
    {"volume", parse_volume_argument, &JobOptions::volumes},
    {"cache", parse_cache_argument, &JobOptions::caches},
    {"output", parse_output_argument, &JobOptions::outputs},
}};

Result<void> set_wait_time(const std::string& text, Duration& field) {
  const Result<Duration> duration = parse_duration(text);
  RAMVOL_RETURN_IF_ERROR(duration);
  if (*duration > kMaxPodWaitTime) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} exceeds the limit of {}; the kubelet repeats a mount that has failed",
                      text, format_duration(kMaxPodWaitTime));
  }
  field = *duration;
  return {};
}

Result<void> set_boolean(const std::string& text, bool& field) {
  if (text != "true" && text != "false") {
    return make_error(ErrorCode::kInvalidArgument, "{:?} is neither true nor false", text);
  }
  field = text == "true";
  return {};
}

Result<void> set_writer_mode(const std::string& text, WriterMode& field) {
  const std::map<std::string, WriterMode> modes = {{"lease-reads", WriterMode::kLeaseReads},
                                                   {"write-back", WriterMode::kWriteBack},
                                                   {"async", WriterMode::kAsync}};
  if (!modes.contains(text)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{:?} is not one of lease-reads, write-back and async", text);
  }
  field = modes.at(text);
  return {};
}

Result<void> set_job_option(const std::string& name, const std::string& text, JobOptions& options) {
  if (name == "user") {
    return parse_job_user(text).map([&](const JobUser& user) { options.user = user; });
  }
  if (name == "mode") {
    return set_writer_mode(text, options.defaults.options.mode);
  }
  if (name == "wait" || name == "cacheTimeout") {
    return set_wait_time(text,
                         name == "wait" ? options.defaults.busy_timeout : options.cache_timeout);
  }
  if (name == "noCreate" || name == "rm") {
    return set_boolean(text,
                       name == "rm" ? options.deletes_volumes : options.requires_existing_volumes);
  }
  if (name == "near") {
    options.creation.near_node = text;
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "it is not one of volume, cache, output, control, options, user, mode, wait, "
                    "cacheTimeout, noCreate, rm and near");
}

Result<MountArgument> parse_mount_attributes(const MountKind& kind,
                                             const VolumeAttributes& attributes) {
  const std::string& name = attributes.at(kind.attribute);
  if (name.find(':') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "attribute={} has a colon in {:?}; put options into the attribute options",
                      kind.attribute, name);
  }
  const auto options = attributes.find("options");
  const bool has_options = options != attributes.end() && !options->second.empty();
  return kind.parse_argument(name + ":DIR" + (has_options ? ":" + options->second : ""));
}

}  // namespace

Result<JobOptions> parse_volume_attributes(const VolumeAttributes& attributes, bool is_read_only,
                                           const std::string& directory) {
  const auto is_given = [&](const MountKind& kind) { return attributes.contains(kind.attribute); };
  if (std::ranges::count_if(kMountKinds, is_given) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volumeAttributes needs exactly one of volume, cache, output and control");
  }
  const MountKind& kind = *std::ranges::find_if(kMountKinds, is_given);
  JobOptions options;
  for (const auto& [name, text] : attributes) {
    if (name == kind.attribute || name == "options") {
      continue;
    }
    if (const Result<void> result = set_job_option(name, text, options); !result) {
      return make_error(ErrorCode::kInvalidArgument, "attribute={:?}: {}", name,
                        result.error().message);
    }
  }
  Result<MountArgument> argument = parse_mount_attributes(kind, attributes);
  RAMVOL_RETURN_IF_ERROR(argument);
  if (is_read_only && kind.arguments == &JobOptions::outputs) {
    return make_error(ErrorCode::kInvalidArgument,
                      "output={:?} starts empty, so it excludes readOnly; read a published output "
                      "with the attribute volume",
                      argument->name);
  }
  if (is_read_only) {
    (kind.arguments == &JobOptions::caches ? argument->skips_publication : argument->is_read_only) =
        true;
  }
  argument->directory = directory;
  // A staged directory counts toward the container's memory limit, which the driver does not know.
  argument->forbids_staging = true;
  (options.*kind.arguments).push_back(std::move(*argument));
  return options;
}

}  // namespace ramvol
