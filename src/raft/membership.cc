#include "raft/membership.h"

#include <algorithm>

namespace ramvol {

std::optional<Configuration> plan_configuration(const Configuration& current,
                                                std::uint64_t intent_id,
                                                std::span<const Member> target) {
  Configuration next{.version = current.version + 1, .intent_id = intent_id};
  for (Member member : current.get_members()) {
    if (member.is_voter()) {
      const auto listed = std::ranges::find(target, member.replica_id, &Member::replica_id);
      member.flags = Member::kVoter;
      if (listed != target.end()) {
        member.flags |= listed->is_retained() ? Member::kRetained : Member::kTarget;
      }
      next.add_member(member);
    }
  }
  for (Member member : target) {
    if (next.find_member(member.replica_id) != nullptr || member.is_retained()) {
      continue;
    }
    if (next.member_count == kMaxMembers) {
      return std::nullopt;
    }
    member.flags = Member::kTarget;
    next.add_member(member);
  }
  return target.empty() ? std::nullopt : std::optional(next);
}

bool is_target_reached(const Configuration& current) {
  return std::ranges::all_of(current.get_members(), [](const Member& member) {
    return member.flags == (Member::kVoter | Member::kTarget);
  });
}

Configuration advance_configuration(const Configuration& current) {
  Configuration next{.version = current.version + 1, .intent_id = current.intent_id};
  for (Member member : current.get_members()) {
    const bool is_outgoing = member.is_voter() && !current.is_joint();
    const bool is_target = (member.flags & Member::kTarget) != 0;
    member.flags = (is_outgoing ? Member::kOutgoingVoter : 0) |
                   (is_target ? Member::kVoter | Member::kTarget : 0);
    if (member.flags != 0) {
      next.add_member(member);
    }
  }
  return next;
}

bool is_ready_voter_leaving(const Configuration& current,
                            absl::FunctionRef<bool(const Member&)> is_ready) {
  return std::ranges::any_of(current.get_members(), [&](const Member& member) {
    return member.flags == Member::kVoter && is_ready(member);
  });
}

bool can_advance_configuration(const Configuration& current,
                               absl::FunctionRef<bool(const Member&)> is_ready) {
  const bool is_move = is_ready_voter_leaving(current, is_ready);
  const auto permits_change = [&](const Member& member) {
    const bool is_target = (member.flags & Member::kTarget) != 0;
    return !member.is_retained() &&
           (is_ready(member) || (member.is_voter() && !(is_move && is_target)));
  };
  return current.is_joint() || (std::ranges::all_of(current.get_members(), permits_change) &&
                                advance_configuration(current).has_quorum(is_ready));
}

}  // namespace ramvol
