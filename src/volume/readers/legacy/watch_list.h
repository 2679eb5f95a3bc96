// Tells each client that watches a replica, once, that a write was applied.
//
// A notice is a hint without data, so no promise depends on it, and a restart forgets the watches.
// Each notice tells its client how long to wait before the next watch. That bounds the load of any
// number of readers beside a busy writer. See journal/design/pushed-changes.md.
#pragma once

#include <map>

#include "volume/responder.h"

namespace ramvol {

class WatchList {
 public:
  static constexpr std::size_t kMaxWatchCount = 4096;

  WatchList(VolumeContext& context, RaftNode& raft, const Responder& responder)
      : context_(context), raft_(raft), responder_(responder) {}

  // Replaces the previous watch of the same connection.
  void add_watch(const Requester& requester, LogIndex log_index);

  // Returns whether the replica must be processed again in the next poll.
  bool send_notices();

  // Drops the watches that their clients no longer wait for, which includes closed connections.
  void expire_watches();
  void abort_watches();

 private:
  struct Watch {
    Requester requester;
    LogIndex log_index = 0;
    Duration expiry_time{};  // In running time.
  };

  [[nodiscard]] LogIndex get_last_write_index() const;
  void send_notice(const Requester& requester);
  bool request_commit_index();
  template <typename Predicate>
  void remove_watches(const Predicate& predicate);

  VolumeContext& context_;
  RaftNode& raft_;
  const Responder& responder_;
  std::map<ConnectionId, Watch> watches_;  // Ordered, so that a simulation is deterministic.
  std::size_t waiting_bytes_ = 0;
  LogIndex min_log_index_ = 0;     // No watch has a lower log_index.
  LogIndex requested_index_ = 0;   // The end of the log at the latest request_commit_index().
  bool has_leader_watch_ = false;  // A client was told that this replica leads.
  Time next_watch_time_{};         // What the latest notice permitted.
};

}  // namespace ramvol
