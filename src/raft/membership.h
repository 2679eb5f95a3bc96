// The configurations that lead from one set of voters to another:
//
//   plan (new members are learners) -> joint (old and new voters) -> final
//
// The target is recorded in the configuration, so any leader can take the next step.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>

#include "wire/configuration.h"

namespace ramvol {

// Keeps the voters, drops learners outside `target`, and adds the rest of `target` as learners.
// A voter with kRetained in `target` keeps that flag instead of becoming a target.
// Returns nothing if `target` is empty or the members would exceed kMaxMembers.
std::optional<Configuration> plan_configuration(const Configuration& current,
                                                std::uint64_t intent_id,
                                                std::span<const Member> target);

// Returns whether the voters are exactly the target.
bool is_target_reached(const Configuration& current);

// Returns the joint configuration after a plan, or the final one after a joint configuration.
Configuration advance_configuration(const Configuration& current);

// Returns whether a voter that is ready is outside the target. Otherwise the change replaces only
// failed voters.
bool is_ready_voter_leaving(const Configuration& current,
                            absl::FunctionRef<bool(const Member&)> is_ready);

// Returns whether the next configuration could commit with the members that are ready now. A ready
// voter leaves only while the whole target is ready: beside a failed voter, the joint configuration
// would not survive the loss of the learner.
bool can_advance_configuration(const Configuration& current,
                               absl::FunctionRef<bool(const Member&)> is_ready);

}  // namespace ramvol
