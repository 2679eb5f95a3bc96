// Slots are the same ranges as in the API. An operation is one NBD request, and all of them use
// one connection.
#include <libnbd.h>

#include <cerrno>
#include <cstring>
#include <deque>
#include <vector>

#include "base/error.h"
#include "format/history_file.h"
#include "recorder/slot_content.h"
#include "recorder/target.h"

namespace ramvol::history {
namespace {

using Connection = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

struct Request {
  Record& record;
  std::size_t slot_size;
  std::vector<std::byte> buffer = std::vector<std::byte>(record.slot_count * slot_size);

  [[nodiscard]] std::uint64_t get_offset() const { return record.slots[0] * slot_size; }

  std::span<std::byte> get_content(std::size_t index) {
    return std::span(buffer).subspan(index * slot_size, slot_size);
  }

  void complete_request(int error_number) {
    if (error_number != 0) {
      complete_record(record, error_number == EPERM ? ErrorCode::kExpired : kIoError);
      fmt::print(stderr, "invoke_time={} {}\n", record.invoke_time, std::strerror(error_number));
      return;
    }
    if (record.kind == OperationKind::kRead) {
      for (std::size_t index = 0; index < record.slot_count; ++index) {
        record.tags[index] = decode_slot(record.slots[index], get_content(index));
      }
    }
    complete_record(record, kNoError);
  }

  nbd_completion_callback make_callback() {
    const auto callback = [](void* request, int* error_number) {
      static_cast<Request*>(request)->complete_request(*error_number);
      return 1;  // Retires the command.
    };
    return {.callback = callback, .user_data = this};
  }

  // libnbd runs no callback for a command that it did not queue.
  void check_submission(std::int64_t cookie) {
    if (cookie < 0) {
      complete_request(EIO);
    }
  }
};

class NbdTarget : public Target {
 public:
  NbdTarget(Connection connection, std::size_t slot_size)
      : connection_(std::move(connection)), slot_size_(slot_size) {}

  [[nodiscard]] TargetLimits get_limits() const override {
    return {.max_slot_count = kMaxSlotsPerOperation, .max_depth = 16, .needs_uniform_range = true};
  }

  void submit_write(Record& record) override {
    Request& request = requests_.emplace_back(Request{record, slot_size_});
    if (record.tags[0] == kZeroTag) {
      request.check_submission(nbd_aio_zero(connection_.get(), request.buffer.size(),
                                            request.get_offset(), request.make_callback(), 0));
      return;
    }
    for (std::size_t index = 0; index < record.slot_count; ++index) {
      encode_slot(record.slots[index], record.tags[index], request.get_content(index));
    }
    request.check_submission(nbd_aio_pwrite(connection_.get(), request.buffer.data(),
                                            request.buffer.size(), request.get_offset(),
                                            request.make_callback(), 0));
  }

  void submit_read(Record& record) override {
    Request& request = requests_.emplace_back(Request{record, slot_size_});
    request.check_submission(nbd_aio_pread(connection_.get(), request.buffer.data(),
                                           request.buffer.size(), request.get_offset(),
                                           request.make_callback(), 0));
  }

  // A connection that fails completes its commands with ENOTCONN.
  void wait_for_completions() override {
    while (nbd_aio_in_flight(connection_.get()) > 0) {
      nbd_poll(connection_.get(), -1);
    }
    requests_.clear();
  }

 private:
  Connection connection_;
  std::size_t slot_size_;
  std::deque<Request> requests_;
};

}  // namespace

Result<std::unique_ptr<Target>> open_nbd_target(const TargetOptions& options) {
  Connection connection(nbd_create(), nbd_close);
  if (!connection || nbd_connect_unix(connection.get(), options.location.c_str()) != 0) {
    return make_error(ErrorCode::kSystem, "socket={}: {}", options.location, nbd_get_error());
  }
  return std::make_unique<NbdTarget>(std::move(connection), options.slot_size);
}

}  // namespace ramvol::history
