#include "fs/file_registration.h"

namespace ramvol {
namespace {

// A close shares the report of an open that follows within this time.
constexpr Duration kCloseReportDelay = 10ms;

}  // namespace

void FileRegistration::add_file(InodeId inode_id) {
  ++files_.try_emplace(inode_id, File{0, sent_sequence_ + 1}).first->second.open_count;
}

void FileRegistration::await_registration(InodeId inode_id, Callback<LogIndex> callback) {
  const File& file = files_.at(inode_id);
  if (is_stopped_ ||
      (file.first_sequence <= confirmed_sequence_ && channel_.get_time() < expiry_time_)) {
    callback(last_write_index_);
  } else {
    request_report(std::move(callback));
  }
}

void FileRegistration::remove_file(InodeId inode_id) {
  if (--files_.at(inode_id).open_count > 0) {
    return;
  }
  if (is_stopped_) {
    files_.erase(inode_id);
  } else {
    report_time_ = std::min(report_time_, channel_.get_time() + kCloseReportDelay);
  }
}

void FileRegistration::report_index(LogIndex log_index, Callback<LogIndex> callback) {
  current_index_ = log_index;
  request_report(std::move(callback));
}

void FileRegistration::stop() {
  if (!std::exchange(is_stopped_, true) && !files_.empty()) {
    request_report([](const Result<LogIndex>& /*result*/) {});
  }
}

void FileRegistration::request_report(Callback<LogIndex> callback) {
  callbacks_.push_back(std::move(callback));
  if (!is_reporting_) {
    send_report();
  }
}

Time FileRegistration::poll() {
  if (!is_reporting_ && report_time_ != kNever && channel_.get_time() >= report_time_) {
    send_report();
  }
  return report_time_ == kNever || report_time_ > channel_.get_time()
             ? report_time_
             : channel_.get_time() + kCloseReportDelay;
}

void FileRegistration::send_report() {
  absl::erase_if(files_, [](const auto& entry) { return entry.second.open_count == 0; });
  std::vector<StreamRange> ranges;
  if (!is_stopped_) {
    for (const auto& [inode_id, file] : files_) {
      ranges.push_back({inode_id, inode_id});
    }
  }
  is_reporting_ = true;
  report_time_ = kNever;
  auto handle_result = [this, sequence = ++sent_sequence_, send_time = channel_.get_time(),
                        callbacks = std::exchange(callbacks_, {})](const Result<LogIndex>& result) {
    if (result) {
      confirmed_sequence_ = sequence;
      last_write_index_ = *result;
      expiry_time_ = send_time + kReaderPageTimeout;
    } else {
      channel_.record_error(result.error());
    }
    for (const Callback<LogIndex>& callback : callbacks) {
      callback(result);
    }
    // The waiting callers fail too: another timeout would exceed their 10 s.
    if (!result) {
      for (const Callback<LogIndex>& callback : std::exchange(callbacks_, {})) {
        callback(result);
      }
    }
    is_reporting_ = false;
    if (!callbacks_.empty()) {
      send_report();
    }
  };
  channel_.get_volume().get_registration_io()->report_files(
      merge_ranges(std::move(ranges), kMaxReportRangeCount), current_index_,
      channel_.guard_callback<LogIndex>(std::move(handle_result)));
}

}  // namespace ramvol
