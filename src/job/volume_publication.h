// Creates a volume without a name, lets the caller write it without a mount, and then publishes
// it. A failure or a kill at any step publishes nothing, unless the error is kUnknownOutcome.
#pragma once

#include <functional>
#include <memory>

#include "job/named_output.h"

namespace ramvol {

// Writes the contents through the write attachment, and runs the stack's loop until they are
// acknowledged. It must not release the attachment, which another thread renews while it blocks.
using ContentWriter = std::function<Result<void>(const std::shared_ptr<VolumeIo>&)>;

// In all three, `options` gives the size and the near node.

// Publishes a sealed volume. Fails before it calls `write_contents` if the name exists.
Result<void> publish_sealed_volume(ClientStack& stack, const OutputRequest& request,
                                   const VolumeOptions& options,
                                   const ContentWriter& write_contents);

// Publishes a volume without a seal, and with the ttl of `options`. A root below
// kWritableOutputFeatureLevel cannot, so there `name` becomes a clone of a sealed volume.
Result<void> publish_writable_volume(ClientStack& stack, const std::string& name,
                                     const VolumeOptions& options,
                                     const ContentWriter& write_contents);

// The volume starts empty, whatever version `key` has, and does not evict that.
Result<void> publish_cache_version(ClientStack& stack, const std::string& key, Duration key_ttl,
                                   const VolumeOptions& options,
                                   const ContentWriter& write_contents);

}  // namespace ramvol
