#include "root_client/recovery_quorum.h"

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "base/feature_level.h"

namespace ramvol {
namespace {

struct GrantorCounts {
  std::size_t answered_count = 0;
  std::size_t replaced_count = 0;
  std::size_t silent_count = 0;
};

struct GrantorSurvey {
  GrantorCounts voters;  // Of the root group.
  GrantorCounts others;
  std::vector<Address> silent_addresses;

  [[nodiscard]] std::size_t get_answered_count() const {
    return voters.answered_count + others.answered_count;
  }

  // A replaced anchor may have had the claim of another recovery. The operator asserts the loss of
  // the root voters, so replaced ones count for neither side.
  [[nodiscard]] bool has_majority() const {
    return get_answered_count() > silent_addresses.size() + others.replaced_count;
  }

  // Two recoveries could thus share only voters that are replaced between them, so each also needs
  // most of the other grantors. Of two that have half of those, at most one has two voters that
  // answer and fewer that are silent.
  [[nodiscard]] bool excludes_other_recoveries() const {
    const bool wins_tie = voters.answered_count >= 2 && voters.silent_count < 2;
    return others.answered_count + (wins_tie ? 1 : 0) > others.silent_count + others.replaced_count;
  }
};

// An anchor that was replaced or rejected grants no lease. A refused connection proves neither,
// because a firewall can refuse it too.
GrantorSurvey survey_grantors(const RecoverySurvey& survey, const GrantorList& grantors,
                              const GrantorList& voters) {
  GrantorSurvey result;
  for (const control::Grantor& grantor : grantors) {
    const auto address = decode_record<Address>(grantor.address());
    GrantorCounts& counts =
        std::ranges::count(voters, grantor.address(), &control::Grantor::address) != 0
            ? result.voters
            : result.others;
    if (const auto node = survey.nodes.find(address); node != survey.nodes.end()) {
      ++(node->second.incarnation() == grantor.incarnation() ? counts.answered_count
                                                             : counts.replaced_count);
    } else if (!survey.removed_addresses.contains(address)) {
      ++counts.silent_count;
      result.silent_addresses.push_back(address);
    }
  }
  return result;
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
  const std::size_t grantor_list_count = lists.size();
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
    const GrantorSurvey result = survey_grantors(survey, grantors, voters);
    const std::size_t answered_count = result.get_answered_count();
    const std::vector<Address>& silent_addresses = result.silent_addresses;
    // Replaced anchors may have been the only ones that had stored a later set.
    quorum.has_complete_key_history &= std::cmp_greater(2 * answered_count, grantors.size());
    const bool is_plan = &grantors >= lists.data() + grantor_list_count;
    if (!silent_addresses.empty() &&
        !(result.has_majority() && (is_plan || result.excludes_other_recoveries()))) {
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
