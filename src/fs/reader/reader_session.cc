#include "fs/reader/reader_session.h"

#include <ranges>

#include "base/coverage.h"
#include "base/error.h"

namespace ramvol {
namespace {

// From the answer to a poll that did not wait to the poll that does. In a series of opens, the poll
// of the next open then makes that one unnecessary.
constexpr Duration kWaitingPollDelay = 2ms;

}  // namespace

void ReaderSession::start(Callback<void> callback) {
  phase_ = Phase::kRunning;
  reader_id_ = io_.generate_reader_id();
  request_answer(std::move(callback));
}

void ReaderSession::stop() {
  if (phase_ == Phase::kRunning) {
    phase_ = Phase::kStopping;
    request_answer([this](const Result<void>& /*result*/) { phase_ = Phase::kEnded; });
    tree_lease_.end_lease(std::bind_front(
        channel_.guard_callback<void>([this](const Result<void>&) { has_lease_ended_ = true; }),
        Result<void>()));
  }
}

std::uint64_t ReaderSession::get_flags(InodeId inode_id) const {
  const auto entry = registrations_.find(inode_id);
  return entry == registrations_.end() ? 0 : entry->second.flags;
}

void ReaderSession::add_registration(InodeId inode_id, std::uint64_t flags) {
  set_flags(inode_id, get_flags(inode_id) | flags);
}

void ReaderSession::remove_registration(InodeId inode_id, std::uint64_t flags) {
  set_flags(inode_id, get_flags(inode_id) & ~flags);
}

void ReaderSession::set_flags(InodeId inode_id, std::uint64_t flags) {
  const std::uint64_t previous_flags = get_flags(inode_id);
  if (flags != previous_flags && phase_ == Phase::kRunning) {
    open_file_count_ += (flags & InodeRegistration::kIsOpen) != 0 ? 1 : 0;
    open_file_count_ -= (previous_flags & InodeRegistration::kIsOpen) != 0 ? 1 : 0;
    registrations_[inode_id].flags = static_cast<std::uint8_t>(flags);
    changed_ids_.insert(inode_id);
  }
}

bool ReaderSession::is_confirmed(InodeId inode_id, std::uint64_t flag) const {
  const auto entry = registrations_.find(inode_id);
  return entry != registrations_.end() && (entry->second.confirmed_flags & flag) != 0;
}

bool ReaderSession::confirm_registrations(const TreeLease::Changes& changes) {
  if (phase_ != Phase::kRunning || !tree_lease_.is_tree_leased() ||
      (changed_ids_.empty() && !is_sending_registrations_)) {
    return true;
  }
  const auto is_unconfirmed = [this](InodeId inode_id) {
    const auto entry = registrations_.find(inode_id);
    return entry != registrations_.end() &&
           (entry->second.flags & ~entry->second.confirmed_flags) != 0;
  };
  const bool must_wait = changes.has_all_inodes || changes.has_all_data
                             ? std::ranges::any_of(std::views::keys(registrations_), is_unconfirmed)
                             : std::ranges::any_of(changes.inode_ids, is_unconfirmed);
  has_report_ |= must_wait && !changed_ids_.empty();
  return !must_wait;
}

void ReaderSession::get_leased_tree(InodeId inode_id, FileCallback<const FileTree*> callback) {
  if (tree_lease_.covers_inode(inode_id) &&
      channel_.get_time() < get_expiry_time(file_system_.get_known_log_index())) {
    file_system_.get_known_tree(std::move(callback));
  } else if (phase_ != Phase::kRunning ||
             (is_confirmed(inode_id, InodeRegistration::kIsOpen) &&
              channel_.get_time() < get_session_expiry_time(notice_.position.write_index))) {
    get_noticed_tree(std::move(callback));
  } else {
    poll_for_tree(std::move(callback));
  }
}

// The answer to a poll is confirmed like a read, so the registration costs no further round trip.
void ReaderSession::confirm_directory(InodeId inode_id, FileCallback<const FileTree*> callback) {
  add_registration(inode_id, InodeRegistration::kIsDirectory);
  if (phase_ != Phase::kRunning || is_confirmed(inode_id, InodeRegistration::kIsDirectory) ||
      tree_lease_.covers_inode(inode_id)) {
    file_system_.confirm_inode(inode_id, std::move(callback));
  } else {
    poll_for_tree(std::move(callback));
  }
}

void ReaderSession::confirm_by_poll(FileCallback<const FileTree*> callback) {
  phase_ == Phase::kRunning ? poll_for_tree(std::move(callback))
                            : file_system_.confirm_tree(std::move(callback));
}

void ReaderSession::poll_for_tree(FileCallback<const FileTree*> callback) {
  request_answer([this, callback = std::move(callback)](const Result<void>& result) {
    if (!result) {
      callback(tl::unexpected(get_file_errno(result.error())));
    } else if (phase_ == Phase::kRunning) {
      get_noticed_tree(callback);
    } else {
      file_system_.confirm_tree(callback);
    }
  });
}

void ReaderSession::get_noticed_tree(FileCallback<const FileTree*> callback) {
  file_system_.get_tree_since(notice_.position.write_index, std::move(callback));
}

Time ReaderSession::get_expiry_time(LogIndex log_index) const {
  return std::min(get_session_expiry_time(log_index), tree_lease_.get_expiry_time());
}

Time ReaderSession::get_session_expiry_time(LogIndex log_index) const {
  if (phase_ >= Phase::kStopping) {
    return kNever;
  }
  Time expiry_time{};
  for (const Lease& lease : leases_) {
    expiry_time =
        std::max(expiry_time, lease.write_index <= log_index ? lease.expiry_time : Time{});
  }
  return expiry_time;
}

void ReaderSession::report_current_index(LogIndex log_index) {
  has_report_ |= std::exchange(current_index_, log_index) != log_index;
}

void ReaderSession::report_applied_notice(const Notice& notice) {
  has_report_ |= std::exchange(applied_notice_, notice) != notice;
}

// The leader ignores a poll that a later one has overtaken, which must not lose a registration.
bool ReaderSession::can_send_poll() const {
  return active_poll_count_ < 2 && !is_sending_registrations_;
}

void ReaderSession::request_answer(Callback<void> callback) {
  callbacks_.push_back(std::move(callback));
  if (can_send_poll()) {
    send_poll();
  }
}

Time ReaderSession::poll() {
  if (phase_ != Phase::kRunning) {
    return kNever;
  }
  const Time now = channel_.get_time();
  if (can_send_poll() && (has_report_ || (active_poll_count_ == 0 && now >= poll_time_))) {
    send_poll();
  }
  // A poll that times out completes in another poller, which may run after this one.
  return active_poll_count_ == 0 ? poll_time_ : now + kReaderPollDuration;
}

std::vector<InodeRegistration> ReaderSession::take_changed_registrations() {
  std::vector<InodeRegistration> result;
  for (; !changed_ids_.empty() && result.size() < kMaxPollRegistrationCount;
       changed_ids_.erase(changed_ids_.begin())) {
    const InodeId inode_id = *changed_ids_.begin();
    Registration& registration = registrations_[inode_id];
    registration.confirmed_flags &= registration.flags;
    if (std::exchange(registration.sent_flags, registration.flags) != registration.flags) {
      result.push_back({inode_id, registration.flags});
    } else if (registration.flags == 0) {
      registrations_.erase(inode_id);
    }
  }
  return result;
}

void ReaderSession::send_poll() {
  const auto get_position = [this](const Notice& notice) {
    return ReaderPosition{notice.position.write_index,
                          notice.table_id == table_id_ ? notice.position.hold_round : 0};
  };
  ActivePoll active{{.reader_id = reader_id_,
                     .table_id = table_id_,
                     .sequence = ++sequence_,
                     .flags = is_logged_ ? 0 : SessionPoll::kStartsSession,
                     .known_position = get_position(notice_),
                     .applied_position = get_position(applied_notice_),
                     .current_index = current_index_},
                    channel_.get_time()};
  std::uint64_t& flags = active.poll.flags;
  // A reader that cannot update its kernel would otherwise delay every change to its files.
  if (!callbacks_.empty() || current_index_ >= notice_.position.write_index) {
    flags |= SessionPoll::kRenewsLease;
  }
  if (phase_ == Phase::kRunning) {
    active.registrations = take_changed_registrations();
  } else {
    flags = SessionPoll::kEndsSession;
  }
  has_report_ = phase_ == Phase::kRunning && !changed_ids_.empty();
  if (has_report_) {
    mark_rare_branch("fs.poll_has_more_registrations");
    flags |= SessionPoll::kHasMoreRegistrations;
  } else if (callbacks_.empty() && active.registrations.empty()) {
    flags |= SessionPoll::kMayWait;
  } else {
    active.callbacks = std::exchange(callbacks_, {});
  }
  ++active_poll_count_;
  is_sending_registrations_ = !active.registrations.empty();
  const auto shared = std::make_shared<ActivePoll>(std::move(active));
  io_.poll_session(
      shared->poll, shared->registrations, open_file_count_ > 0,
      channel_.guard_callback<SessionPollResult>([this, shared](Result<SessionPollResult> result) {
        handle_result(*shared, std::move(result));
      }));
}

void ReaderSession::forget_sent_flags(InodeId inode_id) {
  registrations_[inode_id].sent_flags = Registration::kUnknownFlags;
  changed_ids_.insert(inode_id);
}

// For a leader that lacks the registrations.
void ReaderSession::restart_reports(const SessionPollResult& result) {
  table_id_ = result.table_id;
  if (result.state == SessionPollResult::State::kEnded) {
    mark_rare_branch("fs.reader_session_restarts");
    reader_id_ = io_.generate_reader_id();
    is_logged_ = false;
  }
  for (const auto& [inode_id, registration] : registrations_) {
    forget_sent_flags(inode_id);
  }
  has_report_ = true;
}

void ReaderSession::record_answer(const ActivePoll& active, const SessionPollResult& result) {
  const Time now = channel_.get_time();
  for (const auto& [inode_id, flags] : active.registrations) {
    Registration& registration = registrations_.at(inode_id);
    registration.confirmed_flags = static_cast<std::uint8_t>(flags);
    if (registration.flags == 0 && registration.sent_flags == 0) {
      registrations_.erase(inode_id);
    }
  }
  if (active.poll.has_flag(SessionPoll::kRenewsLease)) {
    // A lease with the same index and an earlier expiry adds nothing.
    std::erase_if(leases_, [&](const Lease& lease) {
      return lease.expiry_time <= now ||
             (lease.write_index == result.position.write_index &&
              lease.expiry_time <= active.send_time + kReaderPageTimeout);
    });
    leases_.push_back({result.position.write_index, active.send_time + kReaderPageTimeout});
  }
  is_logged_ |= active.poll.reader_id == reader_id_;
  const std::uint64_t known_round =
      notice_.table_id == result.table_id ? notice_.position.hold_round : 0;
  notice_ = {result.table_id,
             {std::max(notice_.position.write_index, result.position.write_index),
              std::max(known_round, result.position.hold_round)}};
  ++answer_count_;
  // A reader that has to catch up first normally polls earlier, to report that.
  poll_time_ = now + (notice_ != applied_notice_                    ? kReaderPollDuration
                      : active.poll.has_flag(SessionPoll::kMayWait) ? Duration::zero()
                                                                    : kWaitingPollDelay);
}

void ReaderSession::handle_result(ActivePoll& active, Result<SessionPollResult> result) {
  using State = SessionPollResult::State;
  if (result && result->state == State::kRefused) {
    result =
        make_error(ErrorCode::kBusy,
                   "volume {} has too many live readers: at most {}, and {} with a read-only "
                   "token; end some, or seal the volume",
                   channel_.get_info().volume_name, kMaxReaderSessionCount, kMaxTokenSessionCount);
  }
  const SessionPoll& poll = active.poll;
  std::vector<Callback<void>> callbacks = std::move(active.callbacks);
  if (result && result->table_id == poll.table_id &&
      (result->state == State::kLive || poll.has_flag(SessionPoll::kEndsSession))) {
    record_answer(active, *result);
  } else {
    for (const InodeRegistration& registration : active.registrations) {
      forget_sent_flags(registration.inode_id);
    }
    poll_time_ = channel_.get_time() + kReaderPollDuration;
    // After an error the waiting callers fail too: another timeout would exceed their 10 s.
    std::ranges::move(std::exchange(callbacks_, {}), std::back_inserter(callbacks));
    if (!result) {
      channel_.record_error(result.error());
      has_report_ = false;
    } else {
      callbacks_ = std::exchange(callbacks, {});
      if (poll.table_id == table_id_ && poll.reader_id == reader_id_) {
        restart_reports(*result);
      }
    }
  }
  // The requests of the callbacks share one poll.
  const bool was_sending_registrations = std::exchange(is_sending_registrations_, true);
  for (const Callback<void>& callback : callbacks) {
    callback(result.map([](const SessionPollResult&) {}));
  }
  is_sending_registrations_ = was_sending_registrations && active.registrations.empty();
  --active_poll_count_;
  if (!callbacks_.empty() && can_send_poll()) {
    send_poll();
  }
}

}  // namespace ramvol
