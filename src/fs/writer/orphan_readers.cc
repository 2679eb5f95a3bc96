#include "fs/writer/orphan_readers.h"

namespace ramvol {
namespace {

// Between lists for which a change waits, unless there is a new orphan to ask about.
constexpr Duration kUrgentListInterval = 10ms;
constexpr Duration kBackgroundListInterval = 500ms;
// A reader's call in progress, such as a stat(), holds its inode too. So a change fails for lack of
// space only if the holds outlast it by this much.
constexpr Duration kHoldGracePeriod = 100ms;
// Readers with a read-only token can keep orphans of up to this part of the volume's size.
constexpr std::uint64_t kTokenHoldDivisor = 2;

}  // namespace

OrphanReaders::OrphanReaders(VolumeChannel& channel, BatchPipeline& pipeline, const FileTree& tree,
                             bool may_have_readers)
    : channel_(channel),
      pipeline_(pipeline),
      tree_(tree),
      session_io_(may_have_readers ? channel.get_volume().get_reader_session_io() : nullptr) {}

void OrphanReaders::add_orphan(InodeId inode_id) {
  if (session_io_ != nullptr) {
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

bool OrphanReaders::are_holds_confirmed(Time call_time) const {
  return confirmation_time_ - kHoldGracePeriod >= call_time;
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
  record_stored_orphans();
  if (now >= get_request_time()) {
    has_request_ = true;
    last_request_time_ = now;
    // A list is complete for the earlier writers' orphans only if its index is not 0.
    last_query_ = {.write_index = std::max<LogIndex>(pipeline_.get_log_index(), 1),
                   .is_urgent = callbacks_.empty() ? 0U : 1U};
    session_io_->list_holds(last_query_, channel_.guard_callback<ReaderHolds>(
                                             std::bind_front(&OrphanReaders::handle_list, this)));
    return now;
  }
  return get_request_time();
}

void OrphanReaders::record_stored_orphans() {
  const std::size_t previous_count = stored_count_;
  for (; stored_count_ < unchecked_orphans_.size() &&
         unchecked_orphans_[stored_count_].sequence <= pipeline_.get_acknowledged_sequence();
       ++stored_count_) {
    unchecked_orphans_[stored_count_].log_index = pipeline_.get_log_index();
  }
  if (stored_count_ > previous_count &&
      session_io_->get_flagged_writes().has_readers < pipeline_.get_log_index()) {
    take_checked_orphans(pipeline_.get_log_index());
    run_callbacks({});
  }
}

std::vector<InodeId> OrphanReaders::take_checked_orphans(LogIndex passed_index) {
  std::vector<InodeId> inode_ids;
  for (; stored_count_ > 0 && unchecked_orphans_.front().log_index <= passed_index;
       --stored_count_) {
    unchecked_ids_.erase(inode_ids.emplace_back(unchecked_orphans_.front().inode_id));
    unchecked_orphans_.pop_front();
  }
  return inode_ids;
}

Time OrphanReaders::get_request_time() const {
  if (has_request_) {
    return kNever;
  }
  if (callbacks_.empty()) {
    return stored_count_ > 0 || !uses_.empty() ? last_request_time_ + kBackgroundListInterval
                                               : kNever;
  }
  if (stored_count_ == 0 && !unchecked_orphans_.empty() && uses_.empty()) {
    return kNever;  // Only the unlinks that are not stored yet can give space.
  }
  const bool is_new_question =
      last_query_.is_urgent == 0 ||
      (stored_count_ > 0 && unchecked_orphans_.front().log_index > last_query_.write_index);
  return last_request_time_ + (is_new_question ? Duration::zero() : kUrgentListInterval);
}

void OrphanReaders::handle_list(const Result<ReaderHolds>& holds) {
  has_request_ = false;
  if (!holds) {
    channel_.record_error(holds.error());
    run_callbacks(tl::unexpected(holds.error()));
    return;
  }
  confirmation_time_ = holds->confirmation_time;
  const std::vector<InodeId> checked_ids = take_checked_orphans(holds->passed_index);
  // A new leader lacks the holds of the sessions that have not reported to it.
  if (holds->passed_index > 0 && holds->has_unknown_holds) {
    for (auto& [inode_id, use] : uses_) {
      use = ReaderUse::kUnknown;
    }
    for (const InodeId inode_id : checked_ids) {
      uses_[inode_id] = ReaderUse::kUnknown;
    }
  } else if (holds->passed_index > 0) {
    uses_.clear();
  }
  add_uses(*holds);
  run_callbacks({});
}

void OrphanReaders::add_uses(const ReaderHolds& holds) {
  const absl::btree_set<InodeId>& orphan_ids = tree_.get_orphan_ids();
  absl::btree_map<InodeId, HoldKind> kinds;
  for (const auto& [inode_id, kind] : holds.inodes) {
    if (orphan_ids.contains(inode_id) && !tree_.get_inode(inode_id).is_unnamed()) {
      kinds[inode_id] = std::max(kinds[inode_id], kind);
    }
  }
  std::uint64_t free_token_pages = channel_.get_info().size_bytes / kPageSize / kTokenHoldDivisor;
  for (const auto& [inode_id, kind] : kinds) {
    // One page stands for the metadata of the inode.
    const std::uint64_t page_count = tree_.get_inode(inode_id).pages.get_page_count() + 1;
    const bool is_token_hold = kind == HoldKind::kToken && page_count <= free_token_pages;
    free_token_pages -= is_token_hold ? page_count : 0;
    ReaderUse& use = uses_[inode_id];
    use = std::max(
        use, kind == HoldKind::kPinned || is_token_hold ? ReaderUse::kHeld : ReaderUse::kRevocable);
  }
}

void OrphanReaders::run_callbacks(const Result<void>& result) {
  for (const Callback<void>& callback : std::exchange(callbacks_, {})) {
    callback(result);
  }
}

}  // namespace ramvol
