#include "fs/reader/file_registration.h"

namespace ramvol {
namespace {

// A close shares the report of an open that follows within this time.
constexpr Duration kCloseReportDelay = 10ms;

// Returns an estimate of the pages that the writer could free between two ranges.
std::uint64_t count_orphan_pages(const FileTree& tree, InodeId after_id, InodeId before_id) {
  constexpr int kMaxVisitedCount = 64;
  const absl::btree_set<InodeId>& orphan_ids = tree.get_orphan_ids();
  std::uint64_t page_count = 0;
  int visited_count = 0;
  for (auto id = orphan_ids.upper_bound(after_id); id != orphan_ids.end() && *id < before_id;
       ++id) {
    if (++visited_count > kMaxVisitedCount) {
      return UINT64_MAX;
    }
    page_count += 1 + tree.get_inode(*id).pages.get_page_count();
  }
  return page_count;
}

// The writer keeps each orphan in a range, so this covers the gaps where that costs least.
StreamRanges limit_ranges(const FileTree& tree, const StreamRanges& ranges) {
  if (ranges.size() <= kMaxReportRangeCount) {
    return ranges;
  }
  std::vector<std::tuple<std::uint64_t, std::uint64_t, InodeId>> gaps;
  for (std::size_t index = 1; index < ranges.size(); ++index) {
    const InodeId after_id = ranges[index - 1].last_id;
    const InodeId before_id = ranges[index].first_id;
    gaps.emplace_back(count_orphan_pages(tree, after_id, before_id), before_id - after_id,
                      after_id);
  }
  std::ranges::sort(gaps);
  gaps.resize(ranges.size() - kMaxReportRangeCount);
  std::vector<StreamRange> result = ranges;
  for (const auto& [page_count, distance, after_id] : gaps) {
    result.push_back({after_id, after_id + distance});
  }
  return merge_ranges(std::move(result), kMaxReportRangeCount);
}

}  // namespace

void FileRegistration::add_file(InodeId inode_id) {
  ++files_.try_emplace(inode_id, File{0, sent_sequence_ + 1}).first->second.open_count;
}

void FileRegistration::get_leased_tree(InodeId inode_id, FileCallback<const FileTree*> callback) {
  auto get_tree = [this, callback = std::move(callback)](const Result<LogIndex>& write_index) {
    if (!write_index) {
      callback(tl::unexpected(get_file_errno(write_index.error())));
    } else if (file_system_.get_known_log_index() >= *write_index) {
      file_system_.get_known_tree(callback);
    } else {
      file_system_.confirm_tree(callback);
    }
  };
  const Lease lease = leases_.back();
  if (is_stopped_ || (files_.at(inode_id).first_sequence <= lease.sequence &&
                      channel_.get_time() < lease.expiry_time)) {
    get_tree(lease.last_write_index);
  } else {
    request_report(std::move(get_tree));
  }
}

Time FileRegistration::get_expiry_time(LogIndex log_index) const {
  if (is_stopped_) {
    return kNever;
  }
  const auto lease = std::find_if(leases_.rbegin(), leases_.rend(), [=](const Lease& candidate) {
    return candidate.last_write_index <= log_index;
  });
  return lease == leases_.rend() ? Time{} : lease->expiry_time;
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

void FileRegistration::report_index(LogIndex log_index) {
  if (std::exchange(current_index_, log_index) != log_index) {
    request_report([](const Result<LogIndex>& /*result*/) {});
  }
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
  const Time now = channel_.get_time();
  report_time_ = ranges.empty() ? kNever : now + kReaderReportInterval;
  // A reader that cannot update its kernel would otherwise delay every change to its files.
  const bool renews_lease =
      !callbacks_.empty() || current_index_ >= leases_.back().last_write_index;
  auto handle_index = [=, this, sequence = ++sent_sequence_,
                       callbacks = std::exchange(callbacks_, {})](const Result<LogIndex>& result) {
    if (result && renews_lease) {
      leases_.push_back({sequence, *result, now + kReaderPageTimeout});
      while (leases_.front().expiry_time <= now) {
        leases_.pop_front();
      }
    }
    end_report(callbacks, result);
  };
  auto handle_result = [this, handle_index = std::move(handle_index)](
                           const Result<std::optional<LogIndex>>& result) {
    if (!result || *result) {
      handle_index(result.map([](const std::optional<LogIndex>& index) { return *index; }));
      return;
    }
    // An older daemon refuses the report even without a majority.
    channel_.read_extents({}, [handle_index](const Result<ReadResult>& confirmation) {
      handle_index(confirmation.map([](const ReadResult&) { return LogIndex{0}; }));
    });
  };
  channel_.get_volume().get_registration_io()->report_files(
      limit_ranges(file_system_.get_tree(), merge_ranges(std::move(ranges), SIZE_MAX)),
      current_index_, renews_lease,
      channel_.guard_callback<std::optional<LogIndex>>(std::move(handle_result)));
}

void FileRegistration::end_report(const std::vector<Callback<LogIndex>>& callbacks,
                                  const Result<LogIndex>& result) {
  if (!result) {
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
}

}  // namespace ramvol
