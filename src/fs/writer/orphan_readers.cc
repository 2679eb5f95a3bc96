#include "fs/writer/orphan_readers.h"

namespace ramvol {
namespace {

// The time that a reader is given from a lookup to its report, and from a close to its report.
constexpr Duration kReportDelay = 50ms;
// Between lists for which no change waits.
constexpr Duration kBackgroundListInterval = 500ms;

}  // namespace

OrphanReaders::OrphanReaders(VolumeChannel& channel, BatchPipeline& pipeline, const FileTree& tree,
                             bool may_have_readers)
    : channel_(channel),
      pipeline_(pipeline),
      tree_(tree),
      registration_io_(may_have_readers ? channel.get_volume().get_registration_io() : nullptr) {}

void OrphanReaders::add_orphan(InodeId inode_id) {
  if (registration_io_ != nullptr) {
    unchecked_orphans_.push_back({inode_id, std::max(pipeline_.get_last_sequence(),
                                                     pipeline_.get_acknowledged_sequence() + 1)});
    unchecked_ids_.insert(inode_id);
  }
}

ReaderUse OrphanReaders::get_use(InodeId inode_id) const {
  if (unchecked_ids_.contains(inode_id)) {
    return ReaderUse::kUnchecked;
  }
  const auto entry = uses_.find(inode_id);
  return entry == uses_.end() ? ReaderUse::kUnused : entry->second;
}

bool OrphanReaders::is_list_outdated(Time call_time) const {
  return registration_io_ != nullptr && !tree_.get_orphan_ids().empty() &&
         registration_io_->get_flagged_writes().has_readers >=
             std::max<LogIndex>(pipeline_.get_log_index(), 1) &&
         list_time_ < std::min(call_time, channel_.get_time() - kReportDelay);
}

void OrphanReaders::await_check(Callback<void> callback) {
  callbacks_.push_back(std::move(callback));
  pipeline_.send_all_batches();
}

Time OrphanReaders::poll() {
  if (const std::optional<Error>& failure = pipeline_.get_failure()) {
    while (!callbacks_.empty()) {
      run_callbacks(tl::unexpected(*failure));
    }
    return kNever;
  }
  if (unchecked_orphans_.empty() && uses_.empty() && callbacks_.empty()) {
    return kNever;
  }
  const Time now = channel_.get_time();
  record_stored_orphans(now);
  if (now >= get_request_time()) {
    has_request_ = true;
    last_request_time_ = now;
    registration_io_->list_registered_streams(channel_.guard_callback<RegisteredStreams>(
        std::bind_front(&OrphanReaders::handle_list, this)));
    return now;
  }
  return get_request_time();
}

void OrphanReaders::record_stored_orphans(Time now) {
  const std::size_t previous_count = stored_count_;
  for (; stored_count_ < unchecked_orphans_.size() &&
         unchecked_orphans_[stored_count_].sequence <= pipeline_.get_acknowledged_sequence();
       ++stored_count_) {
    unchecked_orphans_[stored_count_].store_time = now;
  }
  if (stored_count_ > previous_count &&
      registration_io_->get_flagged_writes().has_readers < pipeline_.get_log_index()) {
    remove_unchecked_orphans(now);
    run_callbacks({});
  }
}

void OrphanReaders::remove_unchecked_orphans(Time max_store_time) {
  for (; stored_count_ > 0 && unchecked_orphans_.front().store_time <= max_store_time;
       --stored_count_) {
    unchecked_ids_.erase(unchecked_orphans_.front().inode_id);
    unchecked_orphans_.pop_front();
  }
}

Time OrphanReaders::get_request_time() const {
  if (has_request_) {
    return kNever;
  }
  const Time time =
      last_request_time_ + (callbacks_.empty() ? kBackgroundListInterval : kReportDelay);
  if (!callbacks_.empty() && (unchecked_orphans_.empty() || is_list_outdated(kNever))) {
    return time;  // The orphans that have been checked may be enough.
  }
  if (stored_count_ > 0) {
    const Time check_time = unchecked_orphans_.front().store_time + kReportDelay;
    return callbacks_.empty() ? std::max(time, check_time) : check_time;
  }
  return uses_.empty() ? kNever : time;
}

void OrphanReaders::handle_list(const Result<RegisteredStreams>& streams) {
  has_request_ = false;
  if (!streams) {
    channel_.record_error(streams.error());
    run_callbacks(tl::unexpected(streams.error()));
    return;
  }
  remove_unchecked_orphans(last_request_time_ - kReportDelay);
  list_time_ = last_request_time_;
  confirmation_time_ = last_request_time_ - streams->max_report_age - kReportDelay;
  // The leader's clock omits its stalls. So an age that has grown can be too low for a dead reader.
  if (std::exchange(max_report_age_, streams->max_report_age) < streams->max_report_age) {
    confirmation_time_ -= kReaderLeaseDuration;
  }
  uses_.clear();
  const absl::btree_set<InodeId>& orphan_ids = tree_.get_orphan_ids();
  if (streams->is_incomplete) {
    for (const InodeId inode_id : orphan_ids) {
      uses_[inode_id] = ReaderUse::kUnknown;
    }
  }
  for (const StreamRange& range : streams->all_ranges) {
    for (auto id = orphan_ids.lower_bound(range.first_id);
         id != orphan_ids.end() && *id <= range.last_id; ++id) {
      if (!tree_.get_inode(*id).is_unnamed()) {
        uses_[*id] =
            contains_stream(streams->pinned_ranges, *id) ? ReaderUse::kOpen : ReaderUse::kRevocable;
      }
    }
  }
  run_callbacks({});
}

void OrphanReaders::run_callbacks(const Result<void>& result) {
  for (const Callback<void>& callback : std::exchange(callbacks_, {})) {
    callback(result);
  }
}

}  // namespace ramvol
