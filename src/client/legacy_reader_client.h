// Uses the registrations and watches of release 0.3.0 (wire/legacy_registration.h) in place of
// sessions. It can go once no supported release needs them.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "client/reader_channel.h"
#include "wire/legacy_registration.h"
#include "wire/reader_session_io.h"

namespace ramvol {

// Create it with std::make_shared. Calls in flight keep it alive.
class LegacyReaderClient : public std::enable_shared_from_this<LegacyReaderClient> {
 public:
  explicit LegacyReaderClient(std::shared_ptr<ReaderChannel> channel)
      : channel_(std::move(channel)) {}

  // Answers like a leader with sessions. Each poll becomes a report of all files, and one that may
  // wait also a watch.
  void poll_session(const SessionPoll& poll, std::span<const InodeRegistration> registrations,
                    Callback<SessionPollResult> callback);
  // For when a session has taken over the files.
  void end_registration();

  // Passes `holds` to `callback`, together with the files that readers have registered.
  void add_holds(ReaderHolds holds, Callback<ReaderHolds> callback);

 private:
  struct PendingPoll {
    SessionPoll poll;
    Callback<SessionPollResult> callback;
  };

  void send_report();
  void handle_report_reply(Time send_time, bool has_lease, const Result<Reply>& reply);
  void send_watch();
  void end_wait();
  void complete_poll(const Result<void>& result);

  std::shared_ptr<ReaderChannel> channel_;
  absl::btree_set<std::uint64_t> file_ids_;
  std::deque<PendingPoll> polls_;  // Only the first is active.
  ReaderReport report_;            // The last one.
  LogIndex write_index_ = 0;       // The latest that the group has named.
  Time digest_expiry_time_{};  // Until then the committed digest is sure to include this reader.
  Time watch_time_{};          // The earliest next watch, as the last notice has asked.
  TimerId watch_timer_id_;
  TimerId wait_timer_id_;
  bool is_waiting_ = false;    // The report of the first poll has been answered.
  Duration max_report_age_{};  // Of the last list.
};

}  // namespace ramvol
