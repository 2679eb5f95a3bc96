// Tells which of a volume's observations are later than a request. An earlier observation proves
// nothing even if it has the expected values: its node may have a command or an entry to execute.
// Not thread-safe.
#pragma once

#include <map>

#include "controller/membership/membership.h"

namespace ramvol {

class VolumeRefresh {
 public:
  explicit VolumeRefresh(Membership& membership) : membership_(&membership) {}

  // Asks each node of `volume` for a report, unless an earlier call has.
  void request_reports(const Volume& volume);

  // Asks only the node of the last known leader, if that is connected. Returns whether its report
  // has yet to arrive.
  bool await_leader_report(const Volume& volume);

  // Returns whether `replica` has reported since, after all earlier commands to its node.
  [[nodiscard]] bool has_report(const PlacedReplica& replica) const;

  // Returns whether the reports show all that the group had committed before the first call: one is
  // from a leader, and a majority has no higher term.
  [[nodiscard]] bool has_committed_state(const Volume& volume) const;

 private:
  void request_report(Node& node, VolumeId volume_id);

  Membership* membership_;
  std::map<Incarnation, std::uint64_t> refresh_ids_;
};

}  // namespace ramvol
