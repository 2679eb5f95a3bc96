#include "job/named_output.h"

#include <regex>
#include <tuple>

#include "api/temporary_volume.h"
#include "base/error.h"

namespace ramvol {

void NamedOutput::create_volume(RootClient& root_client, const CreateVolumeOptions& creation,
                                Callback<VolumeRoute> callback) const {
  root_client.create_output(
      {.name = request_.name,
       .parameters = {.size_bytes = creation.parameters.size_bytes, .ttl = kTemporaryVolumeTtl},
       .replaces_existing = request_.replaces_existing,
       .stays_writable = request_.stays_writable,
       .near_node = creation.near_node,
       .near_addresses = creation.near_addresses,
       .job_caches = creation.job_caches,
       .forbids_evictions = creation.forbids_evictions},
      [callback = std::move(callback)](Result<VolumeRoute> route) {
        // Only the job can publish the volume that an unanswered creation may have left.
        if (!route && route.error().code == ErrorCode::kUnknownOutcome) {
          route.error().code = ErrorCode::kNoQuorum;
        }
        callback(std::move(route));
      });
}

void NamedOutput::publish_volume(RootClient& root_client, VolumeId volume_id,
                                 Callback<void> callback) {
  root_client.publish_output(request_.name, volume_id, request_.ttl,
                             [this, callback = std::move(callback)](const Result<void>& result) {
                               callback(record_publication(result));
                             });
}

Result<void> NamedOutput::record_publication(const Result<void>& result) {
  if (result) {
    result_.is_published = true;
    return {};
  }
  const ErrorCode code = result.error().code;
  if (code == ErrorCode::kUnknownOutcome) {
    result_.is_published.reset();
  }
  return make_error(code, "output={} {} published: {}", request_.name,
                    result_.is_published ? "is not" : "may or may not be", result.error().message);
}

Error NamedOutput::name_output_in_error(Error error) const {
  static const std::regex generated_name(R"(volume[ =]"?unpublished\.[0-9a-f]{16}"?)");
  error.message = std::regex_replace(error.message, generated_name, "output=" + request_.name);
  return error;
}

void delete_private_volume(ClientStack& stack, VolumeId volume_id) {
  std::ignore = stack.wait_for_result<void>([&](const auto& callback) {
    stack.get_root_client().delete_volume_by_id(volume_id, callback);
  });
}

}  // namespace ramvol
