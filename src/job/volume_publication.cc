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

// Deletes the volume if `write_contents` fails.
Result<void> write_and_seal(ClientStack& stack, const VolumeRoute& route,
                            const ContentWriter& write_contents) {
  const auto renewal_thread = RenewalThread::start(stack.get_config(), stack.get_loop());
  RAMVOL_RETURN_IF_ERROR(renewal_thread);
  const auto attachment =
      stack.wait_for_attachment({.route = route, .is_writer = true}, [] { return false; });
  RAMVOL_RETURN_IF_ERROR(attachment);
  (*renewal_thread)->add_attachment(**attachment);
  const Result<void> result = write_contents(*attachment);
  const Result<void> release = stack.wait_for_result<void>([&](const auto& callback) {
    dynamic_cast<ClockedVolumeIo&>(**attachment)
        .release_with_action(result ? ReleaseAction::kSeal : ReleaseAction::kRetire, callback);
  });
  if (!result && release) {
    delete_private_volume(stack, route.volume_id);
  }
  return result ? release : result;
}

Result<VolumeRoute> write_output(ClientStack& stack, const NamedOutput& output,
                                 const VolumeOptions& options,
                                 const ContentWriter& write_contents) {
  return stack
      .wait_for_result<VolumeRoute>([&](const auto& callback) {
        output.create_volume(stack.get_root_client(), make_creation(options), callback);
      })
      .and_then([&](const VolumeRoute& route) {
        return write_and_seal(stack, route, write_contents).map([&] { return route; });
      })
      .map_error([&](const Error& error) { return output.name_output_in_error(error); });
}

}  // namespace

Result<void> publish_sealed_volume(ClientStack& stack, const OutputRequest& request,
                                   const VolumeOptions& options,
                                   const ContentWriter& write_contents) {
  RAMVOL_RETURN_IF_ERROR(validate_ttl(request.ttl));
  NamedOutput output(request);
  return write_output(stack, output, options, write_contents)
      .and_then([&](const VolumeRoute& route) {
        return stack.wait_for_result<void>([&](const auto& callback) {
          output.publish_volume(stack.get_root_client(), route.volume_id, callback);
        });
      });
}

Result<void> publish_writable_volume(ClientStack& stack, const std::string& name,
                                     const VolumeOptions& options,
                                     const ContentWriter& write_contents) {
  RAMVOL_RETURN_IF_ERROR(validate_ttl(options.ttl));
  const Result<VolumeRoute> parent =
      write_output(stack, NamedOutput({name}), options, write_contents);
  RAMVOL_RETURN_IF_ERROR(parent);
  CreateVolumeOptions creation = make_creation(options);
  creation.name = name;
  creation.parent_name = parent->name;
  const auto clone = stack.wait_for_result<VolumeRoute>(
      [&](const auto& callback) { stack.get_root_client().create_volume(creation, callback); });
  delete_private_volume(stack, parent->volume_id);
  return clone.map([](const VolumeRoute& /*route*/) {});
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
  RAMVOL_RETURN_IF_ERROR(write_and_seal(stack, clone->route, write_contents));
  Result<void> result = stack.wait_for_result<void>([&](const auto& callback) {
    stack.get_root_client().publish_cache(key, clone->route.volume_id, key_ttl, callback);
  });
  if (!result && is_publication_refused(result.error())) {
    delete_private_volume(stack, clone->route.volume_id);
  }
  return result;
}

}  // namespace ramvol
