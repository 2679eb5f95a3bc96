// The nbdkit plugin, for what `ramvol nbd` lacks: TCP, TLS and nbdkit's filters. All NBD
// connections share one attachment, which is never replaced.
#define NBDKIT_API_VERSION 2
#define THREAD_MODEL NBDKIT_THREAD_MODEL_PARALLEL
#include <nbdkit-plugin.h>

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <string_view>

#include "base/error.h"
#include "base/read_backoff.h"
#include "base/units.h"
#include "block/block_session.h"
#include "nbd/error_reporter.h"
#include "nbd/protocol.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

void print_error(const Error& error) { nbdkit_error("%s", format_error(error).c_str()); }

struct Export {
  std::string config_path;
  std::string volume_name;
  AttachOptions attach_options{.mode = AttachMode::kWrite};
  bool has_read_lease = false;
  pid_t first_process_id = getpid();  // nbdkit may fork later.
  sigset_t signal_mask{};             // Before the first session.
  std::unique_ptr<BlockSession> session;
  std::optional<Error> attach_error;  // If there is no session.
  nbd::ErrorReporter errors{print_error};
};

// nbdkit gives these callbacks no context. Never destroyed, because its threads outlive main().
Export& nbd_export = *new Export;

const BlockDevice& get_device() { return nbd_export.session->get_device(); }

Result<void> release_attachment(Attachment& attachment) {
  nbd_export.errors.start_shutdown();
  return attachment.release().or_else(print_error);
}

// Returns the status of a request.
template <typename T>
int complete_request(const Result<T>& result) {
  if (result) {
    return 0;
  }
  nbdkit_set_error(nbd_export.errors.report_result(result));
  return -1;
}

int set_parameter(const char* key, const char* value) {
  const std::string_view name = key;
  if (name == "config") {
    const std::unique_ptr<char, decltype(&std::free)> path(nbdkit_realpath(value), std::free);
    nbd_export.config_path = path ? path.get() : "";  // nbdkit changes its directory later.
    return path ? 0 : -1;
  }
  if (name == "read-only") {
    const int is_read_only = nbdkit_parse_bool(value);
    nbd_export.attach_options.mode = is_read_only == 0 ? AttachMode::kWrite : AttachMode::kRead;
    return is_read_only < 0 ? -1 : 0;
  }
  if (name == "lease-reads") {
    const int has_read_lease = nbdkit_parse_bool(value);
    nbd_export.has_read_lease = has_read_lease > 0;
    return has_read_lease < 0 ? -1 : 0;
  }
  if (name == "volume") {
    nbd_export.volume_name = value;
  } else if (const auto timeout = parse_duration(value); name == "wait" && timeout) {
    nbd_export.attach_options.busy_timeout = *timeout;
  } else {
    nbdkit_error("invalid parameter %s=%s", key, value);
    return -1;
  }
  return 0;
}

// nbdkit tells a plugin of this option only when a client connects, which is after the attach.
bool has_read_only_option() {
  std::ifstream file("/proc/self/cmdline");
  for (std::string argument; std::getline(file, argument, '\0') && argument != "--";) {
    // A bundle's flags end at the first option with a value. A long option may be abbreviated.
    const bool has_short_option =
        argument.starts_with('-') && argument.find('r') < argument.find_first_not_of("46fnorsv", 1);
    const bool has_long_option =
        argument.starts_with("--re") && (std::string_view("--readonly").starts_with(argument) ||
                                         std::string_view("--read-only").starts_with(argument));
    if (has_short_option || has_long_option) {
      return true;
    }
  }
  return false;
}

int check_parameters() {
  if (const char* path = std::getenv("RAMVOL_CONFIG"); nbd_export.config_path.empty() &&
                                                       path != nullptr && *path != '\0' &&
                                                       set_parameter("config", path) != 0) {
    return -1;
  }
  if (has_read_only_option()) {
    nbd_export.attach_options.mode = AttachMode::kRead;
  }
  if (nbd_export.has_read_lease) {
    if (nbd_export.attach_options.mode == AttachMode::kWrite) {
      nbdkit_error("the parameter lease-reads=true needs read-only=true");
      return -1;
    }
    nbd_export.attach_options.mode = AttachMode::kLeasedRead;
  }
  if (nbd_export.volume_name.empty()) {
    nbdkit_error("the parameter volume=NAME is required");
    return -1;
  }
  return 0;
}

// nbdkit's own shutdown would keep the attachment until every NBD client has disconnected.
[[noreturn]] void release_and_exit(int /*signal_number*/, Attachment& attachment) {
  const Result<void> result = release_attachment(attachment);
  std::_Exit(result ? 0 : get_exit_code(result.error().code));
}

Result<std::unique_ptr<BlockSession>> open_session() {
  return BlockSession::open(nbd_export.config_path, nbd_export.volume_name,
                            nbd_export.attach_options, release_and_exit)
      .or_else(print_error);
}

// A session blocks the termination signals. Without one, nbdkit must get them again.
void restore_signal_mask() { pthread_sigmask(SIG_SETMASK, &nbd_export.signal_mask, nullptr); }

// With --run or in the background, only a failure before the fork sets nbdkit's exit code. A client
// does not survive the fork, so this attachment is released at once.
int check_attach() {
  pthread_sigmask(SIG_SETMASK, nullptr, &nbd_export.signal_mask);
  const bool is_attached = open_session().has_value();
  restore_signal_mask();
  return is_attached ? 0 : -1;
}

// The parent of --run keeps the listening socket, so its clients would wait for a server that has
// exited. A forked one therefore stays, and refuses them.
int start_export() {
  auto session = open_session();
  if (!session) {
    restore_signal_mask();
    nbd_export.attach_error = session.error();
    return getpid() == nbd_export.first_process_id ? -1 : 0;
  }
  nbd_export.session = std::move(*session);
  return 0;
}

void stop_export() {
  if (nbd_export.session) {
    std::ignore = release_attachment(get_device().get_attachment());
  }
}

void* open_connection(int /*is_read_only*/) {
  if (nbd_export.attach_error) {
    print_error(*nbd_export.attach_error);
    return nullptr;
  }
  const char* export_name = nbdkit_export_name();
  if (export_name == nullptr || !nbd::is_export_name_valid(export_name, nbd_export.volume_name)) {
    nbdkit_error(
        "not_found: the client asked for another export than volume=%s; use that export name, or "
        "an empty one",
        nbd_export.volume_name.c_str());
    return nullptr;
  }
  return NBDKIT_HANDLE_NOT_NEEDED;
}

std::int64_t get_size(void*) { return static_cast<std::int64_t>(get_device().get_size_bytes()); }

int get_block_sizes(void*, std::uint32_t* minimum, std::uint32_t* preferred,
                    std::uint32_t* maximum) {
  *minimum = 1;
  *preferred = kPageSize;
  *maximum = nbd::kAdvertisedPayloadBytes;
  return 0;
}

int can_write(void*) { return nbd_export.attach_options.mode == AttachMode::kWrite ? 1 : 0; }

// nbdkit's parallel threads lose the order in which a connection's writes have arrived.
int select_thread_model() {
  return can_write(nullptr) != 0 ? NBDKIT_THREAD_MODEL_SERIALIZE_REQUESTS : THREAD_MODEL;
}

// A connection has a fixed number of threads, and its other requests wait in the socket. An idle
// thread takes the next one. So a request that reaches a thread just after a read's timeout has
// waited through the same outage, and does not get another timeout.
thread_local ReadBackoff read_backoff;

Result<void> check_read_backoff() {
  const std::optional<Error>& error = read_backoff.find_error(read_boot_clock);
  return error ? Result<void>(tl::unexpected(*error)) : Result<void>();
}

int read_range(void*, void* buffer, std::uint32_t length, std::uint64_t offset, std::uint32_t) {
  return complete_request(check_read_backoff().and_then([&] {
    return get_device()
        .read(offset, {static_cast<std::byte*>(buffer), length})
        .or_else([](const Error& error) {
          // A refusal takes no timeout, and a write must reach the attachment in order to end it.
          if (error.code != ErrorCode::kPermissionDenied) {
            read_backoff.record_failure(error, read_boot_clock());
          }
        });
  }));
}

int write_range(void*, const void* buffer, std::uint32_t length, std::uint64_t offset,
                std::uint32_t) {
  return complete_request(check_read_backoff().and_then(
      [&] { return get_device().write(offset, {static_cast<const std::byte*>(buffer), length}); }));
}

// Serves trim and zero. The volume's full size is reserved, so a hole is as good as stored zeros.
int discard_range(void*, std::uint32_t length, std::uint64_t offset, std::uint32_t) {
  return complete_request(check_read_backoff().and_then(
      [&] { return get_device().get_attachment().discard(offset, length); }));
}

// Every completed write is already on a majority, so only a failed export fails a flush.
int flush_writes(void*, std::uint32_t) {
  return complete_request(get_device().get_attachment().check_attachment());
}

nbdkit_plugin plugin{
    .name = "ramvol",
    .version = RAMVOL_VERSION,
    .description = "Exports a ramvol block volume.",
    .config = set_parameter,
    .config_complete = check_parameters,
    .config_help =
        "volume=NAME      The block volume (required).\n"
        "config=FILE      The client configuration. Default: $RAMVOL_CONFIG.\n"
        "read-only=BOOL   Attach as one of many readers.\n"
        "lease-reads=BOOL Answer a reader's repeated reads from memory.\n"
        "wait=DURATION    Wait for another writer instead of failing.",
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
    .thread_model = select_thread_model,
    .can_fast_zero = [](void*) { return 1; },
    .get_ready = check_attach,
    .after_fork = start_export,
    .cleanup = stop_export,
    .block_size = get_block_sizes,
};

}  // namespace
}  // namespace ramvol

NBDKIT_REGISTER_PLUGIN(ramvol::plugin)
