// The holder's side of a read lease (wire/read_lease.h).
//
// Normally one poll waits at the leader, and the next one acknowledges its answer. A second poll
// is sent only to lease a further stream. Without a leased stream the lease ends after a while.
#pragma once

#include <absl/container/btree_map.h>

#include "client/reader_channel.h"
#include "wire/read_lease_io.h"

namespace ramvol {

// Create it with std::make_shared. Calls in flight and its timer do not keep it alive.
class ReadLease final : public ReadLeaseIo, public std::enable_shared_from_this<ReadLease> {
 public:
  ReadLease(std::shared_ptr<ReaderChannel> channel, LeaseListener& listener)
      : channel_(std::move(channel)), listener_(listener) {}
  ~ReadLease() override { close(); }

  // For the end of the attachment, after which the Dispatcher may be destroyed. Leaves the lease to
  // expire. Later calls do nothing.
  void close();

  void lease_volume() override;
  void add_stream(std::uint64_t stream_id) override;
  void remove_stream(std::uint64_t stream_id) override { stream_sequences_.erase(stream_id); }
  void end_lease(std::function<void()> callback) override;
  void acknowledge_notice() override;

  [[nodiscard]] bool covers_volume() const override {
    return volume_sequence_ <= covered_sequence_;
  }
  [[nodiscard]] bool covers_stream(std::uint64_t stream_id) const override;
  [[nodiscard]] bool is_full() const override {
    return is_revoked_ && stream_sequences_.size() >= kMaxLeasedStreamCount;
  }
  [[nodiscard]] bool is_unavailable() const override;
  [[nodiscard]] std::optional<Time> find_expiry_time() const override { return expiry_time_; }
  [[nodiscard]] LogIndex get_min_index() const override { return min_index_; }

 private:
  static constexpr std::uint64_t kNoSequence = UINT64_MAX;

  [[nodiscard]] Time get_time() const { return dispatcher_.get_runtime().get_time(); }
  [[nodiscard]] bool needs_volume() const;
  void schedule_poll(Time time);
  void send_due_poll();
  void send_poll();
  void send_end(std::function<void()> callback);
  void handle_reply(const LeasePoll& poll, const Result<Reply>& reply);
  // Returns false if `reply` is malformed.
  bool handle_notice(const LeasePoll& poll, Reply reply);
  void record_grant(const LeaseNotice& notice, LeaseListener::Notice& changes);

  std::shared_ptr<ReaderChannel> channel_;
  Dispatcher& dispatcher_ = channel_->get_dispatcher();
  LeaseListener& listener_;
  TimerId timer_id_;

  // Each value is the sequence of the first poll that has asked for that stream, or for the volume.
  absl::btree_map<std::uint64_t, std::uint64_t> stream_sequences_;
  std::uint64_t volume_sequence_ = kNoSequence;
  std::optional<Time> volume_time_;  // From when the polls ask for the volume.
  Time idle_end_time_{};             // Of a lease without streams.
  Time retry_time_{};                // After a failure or a refusal.

  std::optional<std::uint64_t> holder_id_;
  std::uint64_t sequence_ = 0;
  std::uint64_t answered_sequence_ = 0;
  std::uint64_t covered_sequence_ = 0;  // Of the last answer with LeaseNotice::kCoversStreams.
  int active_poll_count_ = 0;
  bool has_new_stream_ = false;
  bool is_revoked_ = false;  // As of the last notice.
  bool has_failed_ = false;
  bool has_ended_ = false;

  RaftTerm raft_term_{};  // Of the log to which the indexes refer.
  LogIndex min_index_ = 0;
  LogIndex noticed_index_ = 0;
  LogIndex dropped_index_ = 0;
  bool awaits_listener_ = false;
  std::optional<Time> expiry_time_;
  Time granted_expiry_time_{};  // After a lapse, it counts only once the listener has dropped all.
};

}  // namespace ramvol
