#include "sim/check/recording_volume_io.h"

#include <deque>

#include "base/bytes.h"
#include "base/error.h"
#include "sim/check/payload_pool.h"

namespace ramvol::sim {

struct RecordingVolumeIo::Recorder {
  Host& host;
  VolumeHistory& history;
  AttachmentRecord& attachment;
  Duration max_operation_duration;
  std::deque<WriteRecord*> pending_writes;
  bool is_submitting = false;
  SimulatedTime last_verdict_time{};  // A write may wait for as long as those before it succeed.

  // Checks what all callbacks have in common.
  void check_completion(std::string_view operation, SimulatedTime start_time) const {
    const Scheduler& scheduler = host.get_scheduler();
    if (is_submitting) {
      scheduler.report_violation("a {} of {} completed inside a submitting call", operation,
                                 format_attachment(attachment));
    }
    const auto duration = (scheduler.get_time() - start_time) * host.get_clock().get_rate();
    if (duration > max_operation_duration && host.get_pause_end_time() < start_time) {
      scheduler.report_violation("a {} of {} took {:.3f} s", operation,
                                 format_attachment(attachment),
                                 to_seconds(scheduler.get_time() - start_time));
    }
  }

  void complete_write(WriteRecord& write, const Result<WriteResult>& result) {
    if (pending_writes.empty() || pending_writes.front() != &write) {
      host.get_scheduler().report_violation("{} completed twice or out of order",
                                            format_write(write));
    }
    pending_writes.pop_front();
    write.interval.completion = history.allocate_event_index();
    write.result = result;
    if (result || result.error().code == ErrorCode::kNoSpace) {
      last_verdict_time = host.get_scheduler().get_time();
    }
    if (host.get_scheduler().is_tracing(TraceLevel::kEvents)) {
      trace_operation(format_write(write));
    }
  }

  void complete_read(ReadRecord read, const ReadResult& result) {
    read.interval.completion = history.allocate_event_index();
    read.result = result;
    read.result.data = {};
    std::uint64_t expected_length = 0;
    for (const Extent& extent : read.request.extents) {
      expected_length += result.is_unchanged ? 0 : extent.length;
    }
    if (result.data.size() != expected_length ||
        (result.is_unchanged && !read.request.unchanged_since_index)) {
      host.get_scheduler().report_violation("{} has length={}, expected_length={}",
                                            format_read(read), result.data.size(), expected_length);
    }
    if (!result.is_unchanged) {
      for (Bytes data = result.data; const Extent& extent : read.request.extents) {
        read.checksums.push_back(compute_crc32c(data.first(extent.length)));
        data = data.subspan(extent.length);
      }
    }
    if (host.get_scheduler().is_tracing(TraceLevel::kEvents)) {
      trace_operation(format_read(read));
    }
    history.reads.push_back(std::move(read));
  }

  void trace_operation(std::string_view text) const {
    host.get_scheduler().trace_event(host.get_name(), "{}: {}", history.volume_name, text);
  }
};

RecordingVolumeIo::RecordingVolumeIo(Host& host, std::shared_ptr<VolumeIo> volume_io,
                                     VolumeHistory& history, AttachmentRecord& attachment,
                                     SimulatedTime attach_time, Duration max_operation_duration)
    : volume_io_(std::move(volume_io)),
      info_(volume_io_->get_info()),
      attach_time_(attach_time),
      recorder_(
          std::make_shared<Recorder>(Recorder{host, history, attachment, max_operation_duration})) {
}

void RecordingVolumeIo::record_lapse() {
  EventIndex& lapse = recorder_->attachment.lapse;
  lapse = std::min(lapse, recorder_->history.allocate_event_index());
}

void RecordingVolumeIo::write_async(WriteBatch batch, Callback<WriteResult> callback) {
  if (!volume_io_) {
    return;
  }
  Recorder& recorder = *recorder_;
  WriteRecord& write = recorder.history.writes.emplace_back(
      WriteRecord{.attachment = &recorder.attachment,
                  .interval = {recorder.history.allocate_event_index()},
                  .is_dependent = batch.depends_on_previous && !recorder.pending_writes.empty()});
  for (const auto& [extent, data] : batch.get_operations()) {
    write.operations.push_back({extent, std::nullopt});
    if (data != nullptr) {
      const std::string_view payload = to_string_view({data, extent.length});
      write.operations.back().data =
          is_pooled_payload(data) ? payload : recorder.history.payloads.emplace_back(payload);
    }
  }
  recorder.pending_writes.push_back(&write);
  recorder.is_submitting = true;
  volume_io_->write_async(
      std::move(batch), [recorder = recorder_, &write, callback = std::move(callback),
                         start_time = recorder.host.get_scheduler().get_time()](auto result) {
        recorder->check_completion("write", std::max(start_time, recorder->last_verdict_time));
        recorder->complete_write(write, result);
        callback(std::move(result));
      });
  recorder.is_submitting = false;
}

void RecordingVolumeIo::read_since_async(ReadRequest request,
                                         std::optional<std::uint64_t> min_log_index,
                                         Callback<ReadResult> callback) {
  if (!volume_io_) {
    return;
  }
  if (min_log_index) {  // It is not linearizable. The file actors check its data.
    return dynamic_cast<ClockedVolumeIo&>(*volume_io_)
        .read_since_async(std::move(request), min_log_index, std::move(callback));
  }
  Recorder& recorder = *recorder_;
  ReadRecord read{.attachment = &recorder.attachment,
                  .interval = {recorder.history.allocate_event_index()},
                  .request = request};
  recorder.is_submitting = true;
  volume_io_->read_async(
      std::move(request),
      [recorder = recorder_, read = std::move(read), callback = std::move(callback),
       start_time = recorder.host.get_scheduler().get_time()](auto result) mutable {
        recorder->check_completion("read", start_time);
        if (result) {
          recorder->complete_read(std::move(read), *result);
        } else {
          recorder->trace_operation("read -> " + format_error(result.error()));
        }
        callback(std::move(result));
      });
  recorder.is_submitting = false;
}

void RecordingVolumeIo::release_with_action(ReleaseAction action, Callback<void> callback) {
  if (!volume_io_) {
    return;
  }
  EventIndex& invocation = recorder_->attachment.release_invocation;
  invocation = std::min(invocation, recorder_->history.allocate_event_index());
  dynamic_cast<ClockedVolumeIo&>(*volume_io_)
      .release_with_action(
          action, [recorder = recorder_, callback = std::move(callback)](auto result) {
            recorder->trace_operation(
                fmt::format("release of {} -> {}", format_attachment(recorder->attachment),
                            result ? "success" : format_error(result.error())));
            callback(std::move(result));
          });
}

Result<void> RecordingVolumeIo::check_attachment() {
  if (!volume_io_) {
    return make_error(ErrorCode::kExpired, "the attachment was dropped");
  }
  RAMVOL_RETURN_IF_ERROR(volume_io_->check_attachment());
  if (recorder_->host.get_freeze_end_time() < attach_time_ &&
      recorder_->attachment.release_invocation == kPending) {
    recorder_->attachment.last_local_check = recorder_->history.allocate_event_index();
  }
  return {};
}

}  // namespace ramvol::sim
