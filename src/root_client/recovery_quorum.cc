#include "root_client/recovery_quorum.h"

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "base/feature_level.h"

namespace ramvol {
namespace {

struct GrantorCounts {
  std::size_t answered_count = 0;
  std::size_t replaced_count = 0;  // Without root voters.
  std::vector<Address> silent_addresses;
};

// An anchor that was replaced or rejected grants no lease. A refused connection proves neither,
// because a firewall can refuse it too. A replaced anchor may have had the claim of another
// recovery, unless it is one of the `voters`, whose loss the operator asserts.
GrantorCounts count_grantors(const RecoverySurvey& survey, const GrantorList& grantors,
                             const GrantorList& voters) {
  GrantorCounts counts;
  for (const control::Grantor& grantor : grantors) {
    const auto address = decode_record<Address>(grantor.address());
    if (const auto node = survey.nodes.find(address); node != survey.nodes.end()) {
      if (node->second.incarnation() == grantor.incarnation()) {
        ++counts.answered_count;
      } else if (std::ranges::count(voters, grantor.address(), &control::Grantor::address) == 0) {
        ++counts.replaced_count;
      }
    } else if (!survey.removed_addresses.contains(address)) {
      counts.silent_addresses.push_back(address);
    }
  }
  return counts;
}

control::GrantorSet find_latest_set(const RecoverySurvey& survey,
                                    const control::ClusterView& view) {
  control::GrantorSet set;
  for (const auto& [address, node] : survey.nodes) {
    if (node.view().cluster_id() == view.cluster_id() && node.view().epoch() == view.epoch() &&
        node.grantor_set().version() > set.version()) {
      set = node.grantor_set();
    }
  }
  return set;
}

}  // namespace

RecoveryQuorum assess_survey(const RecoverySurvey& survey, const control::ClusterView& view) {
  const control::GrantorSet set = find_latest_set(survey, view);
  RecoveryQuorum quorum{.has_complete_key_history =
                            set.version() != 0 && !set.has_missed_key_change()};
  const GrantorList voters = list_voters(decode_configuration(view.configuration()));
  std::vector<GrantorList> lists = {set.grantors(), set.outgoing_grantors()};
  if (set.version() == 0) {
    lists = {voters};
  }
  // Another recovery may have published its plan on nodes that are silent now.
  for (const auto& [address, node] : survey.nodes) {
    if (const control::ClusterView& claimed_view = node.claimed_view();
        claimed_view.cluster_id() == view.cluster_id() && claimed_view.epoch() > view.epoch()) {
      lists.push_back(list_voters(decode_configuration(claimed_view.configuration())));
      quorum.has_complete_key_history = false;
    }
  }
  for (const GrantorList& grantors : lists) {
    if (grantors.empty()) {
      continue;
    }
    for (const control::Grantor& grantor : grantors) {
      quorum.grantor_addresses.insert(decode_record<Address>(grantor.address()));
    }
    const auto [answered_count, replaced_count, silent_addresses] =
        count_grantors(survey, grantors, voters);
    // Replaced anchors may have been the only ones that had stored a later set.
    quorum.has_complete_key_history &= std::cmp_greater(2 * answered_count, grantors.size());
    if (!silent_addresses.empty() && answered_count <= silent_addresses.size() + replaced_count) {
      quorum.majority = make_error(
          ErrorCode::kNoQuorum,
          "only {} of the anchors that grant the root group's lease answered, and {} are silent "
          "({}), with which the old root group or another recovery could serve names; bring them "
          "back, or add --force to confirm that they and the old root voters are stopped for good",
          answered_count, silent_addresses.size(), fmt::join(silent_addresses, ", "));
    }
  }
  return quorum;
}

}  // namespace ramvol
