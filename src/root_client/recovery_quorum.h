// Decides whether the nodes that have answered a recovery's survey suffice to end the lease of
// every earlier root group. See docs/design/root-recovery.md.
#pragma once

#include <map>
#include <set>

#include "control/grantors.h"

namespace ramvol {

struct RecoverySurvey {
  std::map<Address, control::ProbeResponse> nodes;  // That have answered, by advertised address.
  std::set<Address> removed_addresses;              // Of those that their cluster has rejected.
};

struct RecoveryQuorum {
  // Fails if a list has silent grantors, and those that have answered do not outnumber them
  // together with the replaced ones that are no root voters.
  Result<void> majority;
  // Every acknowledged change of a key has reached two replicas of its previous version.
  bool has_complete_key_history = false;
  std::set<Address> grantor_addresses;  // The recovery must fence those that have answered.
};

// `view` is the merged view of the survey's nodes, and names a cluster.
[[nodiscard]] RecoveryQuorum assess_survey(const RecoverySurvey& survey,
                                           const control::ClusterView& view);

}  // namespace ramvol
