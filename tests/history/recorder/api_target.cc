// Slots are ranges of stream 0. Operations are vectors of extents; most of them are pipelined.
#include <condition_variable>
#include <cstdio>
#include <mutex>
#include <random>

#include "api/client_core.h"
#include "base/error.h"
#include "format/history_file.h"
#include "ramvol/client.h"
#include "recorder/slot_content.h"
#include "recorder/target.h"

namespace ramvol::history {
namespace {

class ApiTarget : public Target {
 public:
  // For a reader, `attachment` and `other_attachment` are two attachments of one client.
  ApiTarget(std::shared_ptr<Attachment> attachment, std::shared_ptr<Attachment> other_attachment,
            std::size_t slot_size)
      : attachment_(std::move(attachment)),
        other_attachment_(std::move(other_attachment)),
        content_(slot_size) {}

  [[nodiscard]] TargetLimits get_limits() const override {
    return {.max_slot_count = kMaxSlotsPerOperation, .max_depth = 16};
  }

  [[nodiscard]] std::uint64_t get_writer_term() const override {
    return attachment_->get_info().writer_term;
  }

  void submit_write(Record& record) override {
    WriteBatch batch;
    for (std::size_t index = 0; index < record.slot_count; ++index) {
      const std::uint64_t offset = record.slots[index] * content_.size();
      if (record.tags[index] == kZeroTag) {
        batch.add_discard(0, offset, content_.size());
      } else {
        encode_slot(record.slots[index], record.tags[index], content_);
        batch.add_write(0, offset, content_);
      }
    }
    begin_operation();
    if (is_blocking_(random_)) {
      finish_operation(record, attachment_->write(std::move(batch)));
      return;
    }
    attachment_->write_async(std::move(batch), [this, &record](const Result<WriteResult>& result) {
      finish_operation(record, result);
    });
  }

  void submit_read(Record& record) override {
    ReadRequest request;
    for (std::size_t index = 0; index < record.slot_count; ++index) {
      request.extents.push_back({0, record.slots[index] * content_.size(), content_.size()});
    }
    const Record cached_read = begin_operation();
    if (cached_read.slot_count == record.slot_count && cached_read.slots == record.slots) {
      request.unchanged_since_index = cached_read.version;
    }
    const auto finish_read = [this, &record, cached_read](const Result<ReadResult>& result) {
      if (result) {
        record.tags = result->is_unchanged ? cached_read.tags : decode_tags(record, *result);
      }
      finish_operation(record, result);
    };
    std::swap(attachment_, other_attachment_);
    if (is_blocking_(random_)) {
      std::vector<std::byte> output(record.slot_count * content_.size());
      finish_read(attachment_->read(std::move(request), output));
    } else {
      attachment_->read_async(std::move(request), finish_read);
    }
  }

  void wait_for_completions() override {
    std::unique_lock lock(mutex_);
    completion_.wait(lock, [this] { return in_flight_count_ == 0; });
  }

  void release_attachment(HistoryWriter& history) override {
    Record& record =
        history.append_record({.invoke_time = read_clock(), .kind = OperationKind::kRelease});
    const Result<void> result = attachment_->release();
    complete_record(record, result ? kNoError : result.error().code);
  }

 private:
  [[nodiscard]] decltype(Record::tags) decode_tags(const Record& record,
                                                   const ReadResult& result) const {
    const std::size_t slot_size = content_.size();
    decltype(Record::tags) tags{};
    for (std::size_t index = 0; index < record.slot_count; ++index) {
      tags[index] =
          result.data.size() == record.slot_count * slot_size
              ? decode_slot(record.slots[index], result.data.subspan(index * slot_size, slot_size))
              : kCorruptTag;
    }
    return tags;
  }

  // Returns the last successful read.
  Record begin_operation() {
    const std::lock_guard lock(mutex_);
    ++in_flight_count_;
    return last_read_;
  }

  template <typename T>
  void finish_operation(Record& record, const Result<T>& result) {
    record.version = result ? result->log_index : 0;
    complete_record(record, result ? kNoError : result.error().code);
    if (!result) {
      fmt::print(stderr, "invoke_time={} {}\n", record.invoke_time, format_error(result.error()));
    }
    const std::lock_guard lock(mutex_);
    if (result && record.kind == OperationKind::kRead) {
      last_read_ = record;
    }
    if (--in_flight_count_ == 0) {
      completion_.notify_one();
    }
  }

  std::shared_ptr<Attachment> attachment_;
  std::shared_ptr<Attachment> other_attachment_;
  std::vector<std::byte> content_;  // One slot.
  std::minstd_rand random_{std::random_device{}()};
  std::bernoulli_distribution is_blocking_{0.05};
  std::mutex mutex_;
  std::condition_variable completion_;
  std::size_t in_flight_count_ = 0;
  Record last_read_;
};

}  // namespace

Result<std::unique_ptr<Target>> open_api_target(const TargetOptions& options) {
  const auto client = open_client("", {.skips_deadline_check = options.skips_deadline_check});
  RAMVOL_RETURN_IF_ERROR(client);
  const AttachMode read_mode =
      options.mode == WriterMode::kLeaseReads ? AttachMode::kLeasedRead : AttachMode::kRead;
  const auto attachment = (*client)->attach(
      options.location, {.mode = options.is_writer ? AttachMode::kWrite : read_mode,
                         .busy_timeout = std::chrono::seconds(20)});
  RAMVOL_RETURN_IF_ERROR(attachment);
  const auto other_attachment =
      options.is_writer ? attachment : (*client)->attach(options.location, {});
  RAMVOL_RETURN_IF_ERROR(other_attachment);
  return std::make_unique<ApiTarget>(*attachment, *other_attachment, options.slot_size);
}

}  // namespace ramvol::history
