// The log in which a voter stores and acknowledges new entries while it runs copy passes, so that
// its group can commit without the third voter. docs/design/copy-log.md has the rules and their
// argument, and tests/model/copy_log.pml checks them.
#pragma once

#include "raft/replicator_set.h"

namespace ramvol {

// Replaces the log of a copying replica by an empty one after the committed entry that `start`
// names. Does nothing if its copy log has that entry, or if the entry is below its floor.
void start_copy_log(RaftState& state, const Append& start, const Configuration& configuration);

// Ends the copy log, if there is one and it lacks the committed entry (`index`, `term`). The other
// two voters have then stored that entry, and so every committed entry of this log.
void drop_outdated_copy_log(RaftState& state, LogIndex index, RaftTerm term);

// Lets a former leader release its log. Call it for each append of a complete leader, which has
// every committed entry.
void unpin_log(RaftState& state);

// A leader's use of the copy logs of its followers, or of its own.
class CopyLogCoordinator {
 public:
  CopyLogCoordinator(RaftState& state, const ReplicatorSet& replicators)
      : state_(state), replicators_(replicators) {}

  // Asks each copying voter to start its copy log. Call it only while no quorum takes entries.
  void request_copy_logs() const;

  // Returns the highest index that a quorum has stored, in which a copy log counts only among three
  // stable voters.
  [[nodiscard]] LogIndex get_quorum_index() const;

  // Pins the entries through `commit_index` that no other voter with complete pages has stored, and
  // unpins the others. Call it before the commit index rises to that value.
  void update_pin(LogIndex commit_index) const;

  // On a leader that is itself copying: hands over to a complete voter that has its whole log.
  // That starts with the first heartbeat, so that the other voter gets the log too: the first one
  // may be unable to lead, because a later entry of its log is corrupt.
  void hand_over_leadership();
  void schedule_handover_retry() { has_handed_over_ = false; }

 private:
  [[nodiscard]] bool can_count_copy_log() const;
  [[nodiscard]] LogIndex get_applicable_index() const;

  RaftState& state_;
  const ReplicatorSet& replicators_;
  bool has_handed_over_ = true;
};

}  // namespace ramvol
