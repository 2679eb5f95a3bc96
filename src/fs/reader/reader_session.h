// A reader's session with the volume's leader (wire/reader_session.h): its polls, the inodes that
// it has registered, and the leases that the answers have granted.
//
// Normally one poll waits at the leader. A second one replaces it when there is something to
// report.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "fs/file_system.h"

namespace ramvol {

class ReaderSession {
 public:
  // What a leader has told the reader. A hold round has a meaning only in its table.
  struct Notice {
    std::uint64_t table_id = 0;
    ReaderPosition position;

    bool operator==(const Notice&) const = default;
  };

  explicit ReaderSession(FileSystem& file_system) : file_system_(file_system) {}

  // Calls `callback` once the session is in the log. Only trees that are confirmed after that may
  // resolve a name. A session that the leader ends is replaced by a new one.
  void start(Callback<void> callback);
  // Ends the session and the read lease for good, once the kernel has no page left or the volume is
  // sealed.
  void stop();
  // Returns when to call again. Call it after every batch of other calls too.
  Time poll();

  // `flags` are those of InodeRegistration. The next poll reports the change.
  void add_registration(InodeId inode_id, std::uint64_t flags);
  void remove_registration(InodeId inode_id, std::uint64_t flags);
  // Under a lease on the tree, the next two complete before the leader has the registration. This
  // returns whether it has those of all changed inodes, and otherwise sends them.
  bool confirm_registrations(const TreeLease::Changes& changes);
  // For an open file that has been added. Renews the lease unless it covers the file, and calls
  // `callback` with a tree that has every write that may not have waited for this reader.
  void get_leased_tree(InodeId inode_id, FileCallback<const FileTree*> callback);
  // Like FileSystem::confirm_inode(), and registers a directory first.
  void confirm_directory(InodeId inode_id, FileCallback<const FileTree*> callback);
  // Like FileSystem::confirm_tree(), by a poll that has the registrations so far.
  void confirm_by_poll(FileCallback<const FileTree*> callback);
  // Returns whether the leader has the registration.
  [[nodiscard]] bool is_confirmed(InodeId inode_id, std::uint64_t flag) const;

  [[nodiscard]] const Notice& get_notice() const { return notice_; }
  // Increases with each answer, at least every kReaderPollDuration while the leader is reachable.
  [[nodiscard]] std::uint64_t get_answer_count() const { return answer_count_; }
  // Reports that the kernel has no state of a registered inode from before `log_index`.
  void report_current_index(LogIndex log_index);
  // Reports that each orphan of `notice` that the kernel refers to has been added.
  void report_applied_notice(const Notice& notice);

  // Returns until when the kernel may use the state of the registered files as of `log_index`.
  // The second ignores the TreeLease.
  [[nodiscard]] Time get_expiry_time(LogIndex log_index) const;
  [[nodiscard]] Time get_session_expiry_time(LogIndex log_index) const;
  // Returns whether the leader makes a change to a registered inode wait for this reader.
  [[nodiscard]] bool has_session_lease() const {
    return channel_.get_time() < get_session_expiry_time(notice_.position.write_index);
  }
  [[nodiscard]] LogIndex get_current_index() const { return current_index_; }
  // Returns nothing unless an answer has shown that the log has the present session.
  [[nodiscard]] std::optional<std::uint64_t> find_session_id() const {
    return is_logged_ ? std::optional(reader_id_) : std::nullopt;
  }
  // Returns whether stop() has been answered, or has failed.
  [[nodiscard]] bool has_ended() const { return phase_ == Phase::kEnded && has_lease_ended_; }

 private:
  enum class Phase : std::uint8_t { kNew, kRunning, kStopping, kEnded };

  struct Registration {
    static constexpr std::uint8_t kUnknownFlags = UINT8_MAX;

    std::uint8_t flags = 0;
    std::uint8_t sent_flags = 0;       // What the leader has once the polls so far are answered.
    std::uint8_t confirmed_flags = 0;  // What it has had since its last answer.
  };

  struct ActivePoll {
    SessionPoll poll;
    Time send_time{};
    std::vector<InodeRegistration> registrations;
    std::vector<Callback<void>> callbacks;
  };

  struct Lease {
    LogIndex write_index = 0;
    Time expiry_time{};
  };

  void set_flags(InodeId inode_id, std::uint64_t flags);
  [[nodiscard]] std::uint64_t get_flags(InodeId inode_id) const;
  [[nodiscard]] bool can_send_poll() const;
  // Calls `callback` with a tree that is as recent as the answer to a poll that is sent after this.
  void poll_for_tree(FileCallback<const FileTree*> callback);
  void get_noticed_tree(FileCallback<const FileTree*> callback);
  void request_answer(Callback<void> callback);
  std::vector<InodeRegistration> take_changed_registrations();
  void send_poll();
  void handle_result(ActivePoll& active, Result<SessionPollResult> result);
  void record_answer(const ActivePoll& active, const SessionPollResult& result);
  void restart_reports(const SessionPollResult& result);
  void forget_sent_flags(InodeId inode_id);

  FileSystem& file_system_;
  VolumeChannel& channel_ = file_system_.get_channel();
  TreeLease& tree_lease_ = file_system_.get_lease();
  ReaderSessionIo& io_ = *channel_.get_volume().get_reader_session_io();
  absl::btree_map<InodeId, Registration> registrations_;
  absl::btree_set<InodeId> changed_ids_;  // Their flags may differ from their sent_flags.
  std::size_t open_file_count_ = 0;
  std::vector<Callback<void>> callbacks_;  // For the next poll.
  std::vector<Lease> leases_;              // Those that had not expired at the last answer.
  std::uint64_t reader_id_ = 0;
  std::uint64_t table_id_ = 0;
  std::uint64_t sequence_ = 0;
  std::uint64_t answer_count_ = 0;
  Notice notice_;
  Notice applied_notice_;
  LogIndex current_index_ = 0;
  Time poll_time_ = kNever;  // Of the next poll, if none is in flight.
  int active_poll_count_ = 0;
  Phase phase_ = Phase::kNew;
  bool is_logged_ = false;  // A poll of reader_id_ has been answered.
  bool has_lease_ended_ = false;
  bool is_sending_registrations_ = false;
  bool has_report_ = false;  // The next poll is due even if one is in flight.
};

}  // namespace ramvol
