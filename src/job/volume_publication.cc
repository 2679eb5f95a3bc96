#include "job/volume_publication.h"

#include <tuple>

#include "api/renewal_thread.h"
#include "api/temporary_volume.h"
#include "base/error.h"
#include "control/limits.h"
#include "job/job_cache.h"
#include "net/socket.h"
#include "wire/clocked_volume_io.h"

namespace ramvol {
namespace {

CreateVolumeOptions make_creation(const VolumeOptions& options) {
  return {.parameters = {.size_bytes = options.size_bytes, .ttl = options.ttl},
          .near_node = options.near_node,
          .near_addresses = net::list_interface_addresses()};
}

// Calls `write_contents`, and ends the attachment with `action`, or deletes the volume if that call
// has failed.
Result<void> write_volume(ClientStack& stack, const VolumeRoute& route,
                          const ContentWriter& write_contents, ReleaseAction action) {
  const auto renewal_thread = RenewalThread::start(stack.get_config(), stack.get_loop());
  RAMVOL_RETURN_IF_ERROR(renewal_thread);
  const auto attachment =
      stack.wait_for_attachment({.route = route, .is_writer = true}, [] { return false; });
  RAMVOL_RETURN_IF_ERROR(attachment);
  (*renewal_thread)->add_attachment(**attachment);
  const Result<void> result = write_contents(*attachment);
  // With kKeep, that call has included the publication.
  const bool may_be_published = action == ReleaseAction::kKeep && !result &&
                                result.error().code == ErrorCode::kUnknownOutcome;
  const bool deletes_volume = !result && !may_be_published;
  const Result<void> release = stack.wait_for_result<void>([&](const auto& callback) {
    dynamic_cast<ClockedVolumeIo&>(**attachment)
        .release_with_action(deletes_volume ? ReleaseAction::kRetire : action, callback);
  });
  if (deletes_volume && release && is_publication_refused(result.error())) {
    delete_private_volume(stack, route.volume_id);
  }
  return result ? release : result;
}

Result<VolumeRoute> create_output(ClientStack& stack, const NamedOutput& output,
                                  const VolumeOptions& options) {
  return stack.wait_for_result<VolumeRoute>([&](const auto& callback) {
    output.create_volume(stack.get_root_client(), make_creation(options), callback);
  });
}

Result<void> publish_output(ClientStack& stack, NamedOutput& output, const VolumeRoute& route) {
  return stack.wait_for_result<void>([&](const auto& callback) {
    output.publish_volume(stack.get_root_client(), route.volume_id, callback);
  });
}

// The attachment holds off the short ttl until the publication has replaced that. So only a
// successful release proves that the volume has survived.
Result<void> write_and_publish(ClientStack& stack, NamedOutput& output, const VolumeRoute& route,
                               const ContentWriter& write_contents) {
  const auto write_all = [&](const std::shared_ptr<VolumeIo>& volume) {
    return write_contents(volume)
        .and_then([&] { return volume->check_attachment(); })
        .and_then([&] { return publish_output(stack, output, route); });
  };
  Result<void> result = write_volume(stack, route, write_all, ReleaseAction::kKeep);
  if (!result && output.get_result().is_published == true) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "volume={} was published, but may have been deleted with the end of its "
                      "import's attachment: {}",
                      output.get_result().name, format_error(result.error()));
  }
  return result;
}

Result<void> write_and_clone(ClientStack& stack, const std::string& name, const VolumeRoute& parent,
                             const VolumeOptions& options, const ContentWriter& write_contents) {
  RAMVOL_RETURN_IF_ERROR(write_volume(stack, parent, write_contents, ReleaseAction::kSeal));
  CreateVolumeOptions creation = make_creation(options);
  creation.name = name;
  creation.parent_name = parent.name;
  const auto clone = stack.wait_for_result<VolumeRoute>(
      [&](const auto& callback) { stack.get_root_client().create_volume(creation, callback); });
  delete_private_volume(stack, parent.volume_id);
  return clone.map([](const VolumeRoute& /*route*/) {});
}

}  // namespace

Result<void> publish_sealed_volume(ClientStack& stack, const OutputRequest& request,
                                   const VolumeOptions& options,
                                   const ContentWriter& write_contents) {
  RAMVOL_RETURN_IF_ERROR(validate_ttl(request.ttl));
  NamedOutput output(request);
  return create_output(stack, output, options)
      .and_then([&](const VolumeRoute& route) {
        return write_volume(stack, route, write_contents, ReleaseAction::kSeal).and_then([&] {
          return publish_output(stack, output, route);
        });
      })
      .map_error([&](const Error& error) { return output.name_output_in_error(error); });
}

Result<void> publish_writable_volume(ClientStack& stack, const std::string& name,
                                     const VolumeOptions& options,
                                     const ContentWriter& write_contents) {
  RAMVOL_RETURN_IF_ERROR(validate_ttl(options.ttl));
  NamedOutput output({.name = name, .ttl = options.ttl, .stays_writable = true});
  return create_output(stack, output, options)
      .and_then([&](const VolumeRoute& route) {
        return route.parameters.is_private()
                   ? write_and_clone(stack, name, route, options, write_contents)
                   : write_and_publish(stack, output, route, write_contents);
      })
      .map_error([&](const Error& error) { return output.name_output_in_error(error); });
}

Result<void> publish_cache_version(ClientStack& stack, const std::string& key, Duration key_ttl,
                                   const VolumeOptions& options,
                                   const ContentWriter& write_contents) {
  RAMVOL_RETURN_IF_ERROR(validate_cache_key(key));
  RAMVOL_RETURN_IF_ERROR(validate_ttl(key_ttl));
  const auto clone = stack.wait_for_result<CacheClone>([&](const auto& callback) {
    stack.get_root_client().clone_cache({.default_size_bytes = options.size_bytes,
                                         .ttl = kTemporaryVolumeTtl,
                                         .near_node = options.near_node,
                                         .near_addresses = net::list_interface_addresses(),
                                         .job_kind = control::JOB_IMPORT,
                                         .first_key = key},
                                        callback);
  });
  RAMVOL_RETURN_IF_ERROR(clone);
  RAMVOL_RETURN_IF_ERROR(write_volume(stack, clone->route, write_contents, ReleaseAction::kSeal));
  Result<void> result = stack.wait_for_result<void>([&](const auto& callback) {
    stack.get_root_client().publish_cache(key, clone->route.volume_id, key_ttl, callback);
  });
  if (!result && is_publication_refused(result.error())) {
    delete_private_volume(stack, clone->route.volume_id);
  }
  return result;
}

}  // namespace ramvol
