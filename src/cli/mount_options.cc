#include "cli/mount_options.h"

namespace ramvol {

void add_mount_options(CLI::App& command, MountRequest& request) {
  add_wait_option(command, request.busy_timeout)
      ->description("Wait this long for another writer, or as a reader for the volume to exist");
  const auto add_mode_flag = [&](const char* name, WriterMode mode, const char* description) {
    command.add_flag_callback(
        name, [&request, mode] { request.options.mode = std::max(request.options.mode, mode); },
        description);
  };
  add_mode_flag("--lease-reads", WriterMode::kLeaseReads,
                "Answer reads from memory, until the deadline of the attachment or read lease");
  add_mode_flag("--write-back", WriterMode::kWriteBack,
                "Also acknowledge changes through a descriptor only at close or fsync");
  add_mode_flag("--async", WriterMode::kAsync,
                "Also acknowledge all changes only at an fsync or with exit code 0");
}

void add_cache_timeout_option(CLI::App& command, CloneTimeouts& timeouts) {
  add_duration_option(command, "--cache-timeout", timeouts.total_timeout,
                      "Use an empty local directory for a cache that has no clone after this long. "
                      "By default, also once the root group has been silent for 2s")
      ->envname("RAMVOL_CACHE_TIMEOUT")
      ->each([&timeouts](const std::string& /*text*/) { timeouts.silence_timeout.reset(); });
}

}  // namespace ramvol
