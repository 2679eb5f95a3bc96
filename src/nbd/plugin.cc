// The nbdkit plugin. All NBD connections share one attachment, which is never replaced.
#define NBDKIT_API_VERSION 2
#define THREAD_MODEL NBDKIT_THREAD_MODEL_PARALLEL
#include <nbdkit-plugin.h>
#include <sys/prctl.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>

#include "base/error.h"
#include "base/units.h"
#include "block/block_session.h"
#include "nbd/launch_protocol.h"
#include "nbd/socket_file.h"

namespace ramvol {
namespace {

struct Export {
  std::string config_path;
  std::string volume_name;
  std::string socket_path;
  AttachOptions attach_options;
  std::unique_ptr<BlockSession> session;

  std::mutex socket_mutex;  // Orders the creation of socket_file with a termination signal.
  std::optional<SocketFile> socket_file;
  std::atomic<bool> is_stopping = false;
  std::atomic<ErrorCode> last_printed_error{};
};

// nbdkit gives these callbacks no context. Never destroyed, because its threads outlive main().
Export& nbd_export = *new Export;

const BlockDevice& get_device() { return nbd_export.session->get_device(); }

// nbdkit's own shutdown would wait until every NBD client has disconnected, and has one exit code
// for all errors.
[[noreturn]] void exit_with_result(const Result<void>& result) {
  const std::scoped_lock lock(nbd_export.socket_mutex);
  if (nbd_export.socket_file) {
    nbd_export.socket_file->remove_path();
  }
  std::_Exit(result ? 0 : report_error(result.error()));
}

[[noreturn]] void release_and_exit(Attachment& attachment) {
  nbd_export.is_stopping = true;
  exit_with_result(attachment.release());
}

// Returns the status of a request. NBD carries only an errno, so the message goes to stderr.
template <typename T>
int complete_request(const Result<T>& result) {
  if (result) {
    return 0;
  }
  const Error& error = result.error();
  if (nbd_export.is_stopping && error.code == ErrorCode::kExpired) {
    nbdkit_set_error(ESHUTDOWN);
    return -1;
  }
  if (nbd_export.last_printed_error.exchange(error.code) != error.code) {
    report_error(error);
  }
  // nbdkit would send any errno that NBD lacks, such as ESTALE, as EINVAL.
  switch (error.code) {
    case ErrorCode::kExpired:
    case ErrorCode::kPermissionDenied:
      nbdkit_set_error(EPERM);
      break;
    case ErrorCode::kNotFound:
      nbdkit_set_error(EIO);
      break;
    default:
      nbdkit_set_error(get_errno(error.code));
  }
  return -1;
}

// Debian 12's nbdkit sets a parent-death signal even without --exit-with-parent. An export that a
// script has started in the background would end with that script.
void clear_parent_death_signal() { prctl(PR_SET_PDEATHSIG, 0); }

int set_parameter(const char* key, const char* value) {
  if (key == kNbdConfigKey) {
    nbd_export.config_path = value;
  } else if (key == kNbdVolumeKey) {
    nbd_export.volume_name = value;
  } else if (key == kNbdSocketKey) {
    nbd_export.socket_path = value;
  } else if (key == kNbdReadOnlyKey) {
    nbd_export.attach_options.mode =
        nbdkit_parse_bool(value) == 0 ? AttachMode::kWrite : AttachMode::kRead;
  } else if (const auto timeout = parse_duration(value); key == kNbdWaitKey && timeout) {
    nbd_export.attach_options.busy_timeout = *timeout;
  } else {
    nbdkit_error("invalid parameter %s=%s", key, value);
    return -1;
  }
  return 0;
}

Result<void> open_export() {
  RAMVOL_RETURN_IF_ERROR(SocketFile::prepare_path(nbd_export.socket_path));
  auto session =
      BlockSession::open(nbd_export.config_path, nbd_export.volume_name, nbd_export.attach_options,
                         [](int, Attachment& attachment) { release_and_exit(attachment); });
  RAMVOL_RETURN_IF_ERROR(session);
  const std::scoped_lock lock(nbd_export.socket_mutex);
  auto socket_file = SocketFile::publish_socket(kNbdListenerDescriptor, nbd_export.socket_path);
  RAMVOL_RETURN_IF_ERROR(socket_file);
  nbd_export.socket_file = std::move(*socket_file);
  nbd_export.session = std::move(*session);
  return {};
}

int start_export() {
  if (const Result<void> result = open_export(); !result) {
    exit_with_result(result);
  }
  return 0;
}

void stop_export() { release_and_exit(get_device().get_attachment()); }

void* open_connection(int /*is_read_only*/) { return NBDKIT_HANDLE_NOT_NEEDED; }

std::int64_t get_size(void*) { return static_cast<std::int64_t>(get_device().get_size_bytes()); }

int get_block_sizes(void*, std::uint32_t* minimum, std::uint32_t* preferred,
                    std::uint32_t* maximum) {
  *minimum = 1;
  *preferred = kPageSize;
  *maximum = 32 * kMiB;
  return 0;
}

int can_write(void*) { return nbd_export.attach_options.mode == AttachMode::kWrite ? 1 : 0; }

int read_range(void*, void* buffer, std::uint32_t length, std::uint64_t offset, std::uint32_t) {
  return complete_request(get_device().read(offset, {static_cast<std::byte*>(buffer), length}));
}

int write_range(void*, const void* buffer, std::uint32_t length, std::uint64_t offset,
                std::uint32_t) {
  return complete_request(
      get_device().write(offset, {static_cast<const std::byte*>(buffer), length}));
}

// Serves trim and zero. The volume's full size is reserved, so a hole is as good as stored zeros.
int discard_range(void*, std::uint32_t length, std::uint64_t offset, std::uint32_t) {
  return complete_request(get_device().get_attachment().discard(offset, length));
}

// Every completed write is already on a majority, so only a failed export fails a flush.
int flush_writes(void*, std::uint32_t) {
  return complete_request(get_device().get_attachment().check_attachment());
}

nbdkit_plugin plugin{
    .name = "ramvol",
    .version = RAMVOL_VERSION,
    .description = "Exports a ramvol block volume. Start it with 'ramvol nbd'.",
    .load = clear_parent_death_signal,
    .config = set_parameter,
    .open = open_connection,
    .get_size = get_size,
    .can_write = can_write,
    .can_fua = [](void*) { return NBDKIT_FUA_NATIVE; },
    .pread = read_range,
    .pwrite = write_range,
    .flush = flush_writes,
    .trim = discard_range,
    .zero = discard_range,
    .can_multi_conn = [](void*) { return 1; },
    .can_fast_zero = [](void*) { return 1; },
    .after_fork = start_export,
    .cleanup = stop_export,
    .block_size = get_block_sizes,
};

}  // namespace
}  // namespace ramvol

NBDKIT_REGISTER_PLUGIN(ramvol::plugin)
