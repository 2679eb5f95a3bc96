#include <algorithm>
#include <array>
#include <initializer_list>
#include <string>

#include "base/error.h"
#include "base/ids.h"
#include "ramvol/client.h"
#include "ramvol/ramvol.h"

// NOLINTBEGIN(readability-identifier-naming): the C header defines the names.
struct ramvol_client {
  std::unique_ptr<ramvol::Client> client;
};

struct ramvol_attachment {
  std::shared_ptr<ramvol::Attachment> attachment;
};
// NOLINTEND(readability-identifier-naming)

namespace ramvol {
namespace {

static_assert(RAMVOL_MAX_BATCH_BYTES == kMaxBatchBytes &&
              RAMVOL_MAX_BATCH_EXTENTS == kMaxBatchExtents &&
              RAMVOL_SYSTEM_ERROR == get_value(ErrorCode::kSystem));

// Has no destructor, because the handlers of exit() run after those of their thread's variables.
thread_local std::array<char, 4096> last_error;

template <typename T>
ramvol_status to_status(const Result<T>& result) {
  if (result) {
    return RAMVOL_OK;
  }
  last_error[format_error(result.error()).copy(last_error.data(), last_error.size() - 1)] = 0;
  return static_cast<ramvol_status>(result.error().code);
}

struct RequiredArgument {
  const char* name;
  bool is_present;
};

// Calls `function`, which returns a Result, unless an argument is NULL. No exception escapes.
template <typename Function>
ramvol_status call_checked(std::initializer_list<RequiredArgument> arguments,
                           const Function& function) {
  for (const RequiredArgument& argument : arguments) {
    if (!argument.is_present) {
      return to_status<void>(make_error(ErrorCode::kInvalidArgument, "{} is NULL", argument.name));
    }
  }
  try {
    return to_status(function());
  } catch (const std::exception& exception) {
    return to_status<void>(make_error(ErrorCode::kSystem, "{}", exception.what()));
  }
}

// Saturates at 100 years, so that a deadline does not overflow.
std::chrono::nanoseconds to_duration(std::uint64_t milliseconds) {
  constexpr std::chrono::milliseconds kMaxDuration = std::chrono::years(100);
  return std::chrono::milliseconds(std::min<std::uint64_t>(milliseconds, kMaxDuration.count()));
}

void report_volume(const VolumeInfo& info, ramvol_volume_callback callback, void* context) {
  const ramvol_volume_info c_info{.name = info.name.c_str(),
                                  .kind = get_value(info.kind),
                                  .state = get_value(info.state),
                                  .size_bytes = info.size_bytes,
                                  .leader_node_name = info.leader_node_name.c_str(),
                                  .raft_term = info.raft_term,
                                  .writer_term = info.writer_term};
  callback(context, &c_info);
}

Result<WriteBatch> make_batch(const ramvol_operation* operations, std::size_t operation_count) {
  if (operation_count > kMaxBatchExtents) {
    return make_error(ErrorCode::kInvalidArgument, "operation_count={} exceeds the limit of {}",
                      operation_count, kMaxBatchExtents);
  }
  WriteBatch batch;
  for (const ramvol_operation& operation : std::span(operations, operation_count)) {
    if (operation.data == nullptr) {
      batch.add_discard(/*stream_id=*/0, operation.offset, operation.length);
    } else {
      batch.add_borrowed_write(/*stream_id=*/0, operation.offset,
                               {static_cast<const std::byte*>(operation.data), operation.length});
    }
  }
  return batch;
}

}  // namespace
}  // namespace ramvol

using namespace ramvol;

#define REQUIRED(argument) {#argument, (argument) != nullptr}

const char* ramvol_get_last_error() { return last_error.data(); }

const char* ramvol_get_status_name(ramvol_status status) {
  // The names are string literals, so they end with a zero byte.
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage)
  return status == RAMVOL_OK ? "ok" : get_error_name(static_cast<ErrorCode>(status)).data();
}

ramvol_status ramvol_open_client(const char* config_path, ramvol_client** client) {
  return call_checked({REQUIRED(client)}, [&]() -> Result<void> {
    *client = nullptr;
    if (config_path != nullptr && *config_path == '\0') {
      return make_error(ErrorCode::kInvalidArgument,
                        "config_path is empty; pass NULL to select RAMVOL_CONFIG");
    }
    return Client::open({.config_path = config_path != nullptr ? config_path : ""})
        .map([&](std::unique_ptr<Client> opened) {
          *client = new ramvol_client{std::move(opened)};
        });
  });
}

void ramvol_close_client(ramvol_client* client) { delete client; }

ramvol_status ramvol_create_volume(ramvol_client* client, const char* name,
                                   const ramvol_volume_options* options) {
  return call_checked({REQUIRED(client), REQUIRED(name), REQUIRED(options)}, [&]() -> Result<void> {
    if (options->kind != RAMVOL_KIND_FILES && options->kind != RAMVOL_KIND_BLOCK) {
      return make_error(ErrorCode::kInvalidArgument,
                        "kind={} is neither RAMVOL_KIND_FILES nor RAMVOL_KIND_BLOCK",
                        options->kind);
    }
    return client->client->create_volume(
        name, {.size_bytes = options->size_bytes,
               .kind = static_cast<VolumeKind>(options->kind),
               .near_node = options->near_node != nullptr ? options->near_node : "",
               .ttl = to_duration(options->ttl_ms)});
  });
}

ramvol_status ramvol_delete_volume(ramvol_client* client, const char* name) {
  return call_checked({REQUIRED(client), REQUIRED(name)},
                      [&] { return client->client->delete_volume(name); });
}

ramvol_status ramvol_get_volume_info(ramvol_client* client, const char* name,
                                     ramvol_volume_callback callback, void* context) {
  return call_checked({REQUIRED(client), REQUIRED(name), REQUIRED(callback)}, [&] {
    return client->client->get_volume_info(name).map(
        [&](const VolumeInfo& info) { report_volume(info, callback, context); });
  });
}

ramvol_status ramvol_list_volumes(ramvol_client* client, ramvol_volume_callback callback,
                                  void* context) {
  return call_checked({REQUIRED(client), REQUIRED(callback)}, [&] {
    return client->client->list_volumes().map([&](const std::vector<VolumeInfo>& infos) {
      for (const VolumeInfo& info : infos) {
        report_volume(info, callback, context);
      }
    });
  });
}

ramvol_status ramvol_attach_volume(ramvol_client* client, const char* name, int mode,
                                   uint64_t busy_timeout_ms, ramvol_attachment** attachment) {
  return call_checked(
      {REQUIRED(client), REQUIRED(name), REQUIRED(attachment)}, [&]() -> Result<void> {
        *attachment = nullptr;
        if (mode < RAMVOL_ATTACH_READ || mode > RAMVOL_ATTACH_LEASED_READ) {
          return make_error(
              ErrorCode::kInvalidArgument,
              "mode={} is not RAMVOL_ATTACH_READ, RAMVOL_ATTACH_WRITE or RAMVOL_ATTACH_LEASED_READ",
              mode);
        }
        return client->client
            ->attach(name, {static_cast<AttachMode>(mode), to_duration(busy_timeout_ms)})
            .map([&](std::shared_ptr<Attachment> attached) {
              *attachment = new ramvol_attachment{std::move(attached)};
            });
      });
}

ramvol_status ramvol_release_attachment(ramvol_attachment* attachment) {
  return call_checked({REQUIRED(attachment)}, [&] { return attachment->attachment->release(); });
}

void ramvol_close_attachment(ramvol_attachment* attachment) { delete attachment; }

uint64_t ramvol_get_size_bytes(const ramvol_attachment* attachment) {
  return attachment != nullptr ? attachment->attachment->get_info().size_bytes : 0;
}

uint64_t ramvol_get_writer_term(const ramvol_attachment* attachment) {
  return attachment != nullptr ? attachment->attachment->get_info().writer_term : 0;
}

ramvol_status ramvol_read_bytes(ramvol_attachment* attachment, uint64_t offset, void* output,
                                size_t length) {
  return call_checked({REQUIRED(attachment), REQUIRED(output)}, [&] {
    return attachment->attachment->read(offset, {static_cast<std::byte*>(output), length});
  });
}

ramvol_status ramvol_write_bytes(ramvol_attachment* attachment, uint64_t offset, const void* data,
                                 size_t length) {
  return call_checked({REQUIRED(attachment), REQUIRED(data)}, [&] {
    return attachment->attachment->write(offset, {static_cast<const std::byte*>(data), length});
  });
}

ramvol_status ramvol_discard_bytes(ramvol_attachment* attachment, uint64_t offset,
                                   uint64_t length) {
  return call_checked({REQUIRED(attachment)},
                      [&] { return attachment->attachment->discard(offset, length); });
}

ramvol_status ramvol_write_batch(ramvol_attachment* attachment, const ramvol_operation* operations,
                                 size_t operation_count) {
  return call_checked({REQUIRED(attachment), REQUIRED(operations)}, [&] {
    return make_batch(operations, operation_count).and_then([&](WriteBatch batch) {
      return attachment->attachment->write(std::move(batch));
    });
  });
}

ramvol_status ramvol_read_bytes_async(ramvol_attachment* attachment, uint64_t offset, void* output,
                                      size_t length, ramvol_completion_callback callback,
                                      void* context) {
  return call_checked({REQUIRED(attachment), REQUIRED(output), REQUIRED(callback)}, [&] {
    attachment->attachment->read_async(
        {.extents = {{.offset = offset, .length = length}}}, [=](const Result<ReadResult>& result) {
          if (result) {
            std::copy_n(result->data.data(), std::min(result->data.size(), length),
                        static_cast<std::byte*>(output));
          }
          callback(context, to_status(result));
        });
    return Result<void>();
  });
}

ramvol_status ramvol_write_batch_async(ramvol_attachment* attachment,
                                       const ramvol_operation* operations, size_t operation_count,
                                       ramvol_completion_callback callback, void* context) {
  return call_checked({REQUIRED(attachment), REQUIRED(operations), REQUIRED(callback)}, [&] {
    return make_batch(operations, operation_count).map([&](WriteBatch batch) {
      attachment->attachment->write_async(std::move(batch), [=](const Result<WriteResult>& result) {
        callback(context, to_status(result));
      });
    });
  });
}
