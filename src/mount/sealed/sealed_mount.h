// The mount of a sealed volume. Nothing in it can change, so the kernel caches everything.
#pragma once

#include "mount/mount_backend.h"

namespace ramvol {

class SealedMount final : public MountBackend {
 public:
  // `loaded_file_system` has its metadata.
  SealedMount(const MountContext& context, std::unique_ptr<FileSystem> loaded_file_system);

  Result<void> start() override;
  Result<void> stop() override { return drain_requests(); }
  Time poll() override { return std::min(file_system->poll(), session->poll()); }
};

}  // namespace ramvol
