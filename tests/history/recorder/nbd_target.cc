// Slots are the same ranges as in the API. An operation is one NBD request.
#include <libnbd.h>

#include <cerrno>
#include <vector>

#include "base/error.h"
#include "format/history_file.h"
#include "recorder/slot_content.h"
#include "recorder/target.h"

namespace ramvol::history {
namespace {

using Connection = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

class NbdTarget : public Target {
 public:
  NbdTarget(Connection connection, std::size_t slot_size)
      : connection_(std::move(connection)),
        slot_size_(slot_size),
        buffer_(slot_size * kMaxSlotsPerOperation) {}

  // NBD does not order concurrent requests.
  [[nodiscard]] TargetLimits get_limits() const override {
    return {.max_slot_count = kMaxSlotsPerOperation, .needs_uniform_range = true};
  }

  void submit_write(Record& record) override {
    const std::size_t length = record.slot_count * slot_size_;
    const std::uint64_t offset = record.slots[0] * slot_size_;
    if (record.tags[0] == kZeroTag) {
      finish_request(record, nbd_zero(connection_.get(), length, offset, 0));
      return;
    }
    for (std::size_t index = 0; index < record.slot_count; ++index) {
      encode_slot(record.slots[index], record.tags[index], get_content(index));
    }
    finish_request(record, nbd_pwrite(connection_.get(), buffer_.data(), length, offset, 0));
  }

  void submit_read(Record& record) override {
    const int status = nbd_pread(connection_.get(), buffer_.data(), record.slot_count * slot_size_,
                                 record.slots[0] * slot_size_, 0);
    for (std::size_t index = 0; index < record.slot_count; ++index) {
      record.tags[index] = decode_slot(record.slots[index], get_content(index));
    }
    finish_request(record, status);
  }

 private:
  std::span<std::byte> get_content(std::size_t index) {
    return std::span(buffer_).subspan(index * slot_size_, slot_size_);
  }

  static void finish_request(Record& record, int status) {
    if (status == 0) {
      complete_record(record, kNoError);
      return;
    }
    complete_record(record, nbd_get_errno() == EPERM ? ErrorCode::kExpired : kIoError);
    fmt::print(stderr, "invoke_time={} {}\n", record.invoke_time, nbd_get_error());
  }

  Connection connection_;
  std::size_t slot_size_;
  std::vector<std::byte> buffer_;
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
