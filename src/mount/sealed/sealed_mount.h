// The mount of a sealed volume. Nothing in it can change, so the kernel caches everything.
#pragma once

#include "mount/mount_backend.h"
#include "mount/page_preloader.h"

namespace ramvol {

class SealedMount final : public MountBackend {
 public:
  // `loaded_file_system` has its metadata.
  SealedMount(const MountContext& context, std::unique_ptr<FileSystem> loaded_file_system);

  Result<void> start() override;
  Result<void> stop() override;
  Time poll() override;

  std::unique_ptr<PagePreloader> preloader;  // start() creates it.

 private:
  bool may_block_in_store();

  bool has_requested_watchdog_ = false;
};

}  // namespace ramvol
