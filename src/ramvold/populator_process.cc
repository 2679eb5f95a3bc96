#include "ramvold/populator_process.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "anchor/logging.h"
#include "anchor/options.h"
#include "base/error.h"
#include "base/socket_pair.h"
#include "net/boot_clock.h"
#include "ramvold/page_populator.h"

namespace ramvol {
namespace {

constexpr int kSegmentDescriptor = STDERR_FILENO + 1;

// Exits when the daemon has.
ChunkIndex receive_unused_chunk() {
  ChunkIndex chunk = 0;
  if (TEMP_FAILURE_RETRY(read(STDIN_FILENO, &chunk, sizeof(chunk))) <= 0) {
    _exit(EXIT_SUCCESS);
  }
  return chunk;
}

[[noreturn]] void run_populator(int socket, int segment) {
  prctl(PR_SET_NAME, "ramvol-populate");
  // Keeps stderr for the log. A listening socket must not outlive its anchor.
  dup2(socket, STDIN_FILENO);
  dup2(segment, kSegmentDescriptor);
  close_range(kSegmentDescriptor + 1, ~0U, 0);
  const ChunkIndex first_unused_chunk = receive_unused_chunk();
  configure_logging("populator");
  const auto mapping = SegmentMapping::create(FileDescriptor(kSegmentDescriptor), PROT_READ);
  if (!mapping) {
    _exit(log_fatal_error(mapping.error()));
  }
  PagePopulator populator(**mapping, first_unused_chunk);
  while (true) {
    const ChunkIndex chunk = receive_unused_chunk();
    populator.set_unused_chunk(chunk, read_boot_clock());
  }
}

}  // namespace

Result<PopulatorProcess> PopulatorProcess::spawn(const FileDescriptor& segment) {
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  auto& [daemon_end, populator_end] = *sockets;
  const pid_t pid = fork();
  if (pid < 0) {
    return make_system_error("cannot start the populator");
  }
  if (pid == 0) {
    run_populator(populator_end.get(), segment.get());
  }
  return PopulatorProcess(std::move(daemon_end));
}

void PopulatorProcess::set_unused_offset(std::size_t unused_offset) {
  const ChunkIndex chunk = unused_offset / kHugePageBytes;
  if (reported_chunk_ == chunk || !socket_.is_valid()) {
    return;
  }
  if (send(socket_.get(), &chunk, sizeof(chunk), MSG_DONTWAIT | MSG_NOSIGNAL) > 0) {
    reported_chunk_ = chunk;
  } else if (errno != EAGAIN) {
    spdlog::warn(
        "the populator has exited; writes to new memory are slower until the next restart");
    socket_.reset();
  }
}

}  // namespace ramvol
