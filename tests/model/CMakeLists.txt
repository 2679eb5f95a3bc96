# Checks `model` with the given macros. `expected` is "none", or the assertion that must fail.
function(add_model_test name model expected)
  list(TRANSFORM ARGN PREPEND -D)
  add_test(NAME model_${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh
                   ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml ${expected} ${ARGN})
endfunction()

# Each planted bug is searched for within the bounds of the exhaustive check above it.
set(bounds MAX_READ_COUNT=0)
add_model_test(replication group none ${bounds})
add_model_test(bug_acknowledge_before_majority group acknowledged_log_is_on_majority
               ${bounds} BUG_ACKNOWLEDGE_BEFORE_MAJORITY)
add_model_test(bug_send_before_publish group acknowledged_log_is_
               ${bounds} BUG_SEND_BEFORE_PUBLISH)
add_model_test(bug_forget_vote group one_leader_per_term ${bounds} BUG_FORGET_VOTE)
add_model_test(bug_keep_identity group one_leader_per_term ${bounds} BUG_KEEP_IDENTITY)

set(bounds MAX_LOSS_COUNT=0 MAX_LOG_LENGTH=2)
add_model_test(reads group none ${bounds})
foreach(bug READ_WITHOUT_CONFIRMATION READ_BEFORE_NOOP ACCEPT_PREVIOUS_GENERATION
        ACCEPT_PREVIOUS_READ)
  string(TOLOWER ${bug} name)
  add_model_test(bug_${name} group read_sees_acknowledged_log ${bounds} BUG_${bug})
endforeach()
add_model_test(reaches_read_after_resumption group witness_is_unreachable
               ${bounds} WITNESS_READ_AFTER_RESUMPTION)
add_model_test(reaches_follower_read_after_election group witness_is_unreachable
               ${bounds} WITNESS_FOLLOWER_READ_AFTER_ELECTION)

add_model_test(attachment attachment none)
add_model_test(bug_skip_expiry_check attachment lapse_is_ BUG_SKIP_EXPIRY_CHECK)
add_model_test(bug_skip_term_check attachment one_writer BUG_SKIP_TERM_CHECK)
add_model_test(bug_expire_by_local_clock attachment replicas_agree BUG_EXPIRE_BY_LOCAL_CLOCK)
add_model_test(bug_revive_by_renewal attachment lapse_is_ BUG_REVIVE_BY_RENEWAL)
add_model_test(bug_renew_from_stamp attachment lapse_is_timely BUG_RENEW_FROM_STAMP)
add_model_test(bug_reset_expiry_on_election attachment lapse_is_ BUG_RESET_EXPIRY_ON_ELECTION)
add_model_test(bug_trust_group_time attachment holder_keeps_full_duration BUG_TRUST_GROUP_TIME)
add_model_test(bug_decrease_group_time attachment lapse_is_ BUG_DECREASE_GROUP_TIME)
add_model_test(reaches_successor_write attachment witness_is_unreachable WITNESS_SUCCESSOR_WRITES)

# Checks renewal.pml with the macro `variant`, within the current `bounds`.
function(add_renewal_test variant expected)
  string(TOLOWER ${variant} name)
  string(REPLACE witness_ reaches_ name ${name})
  add_model_test(${name} renewal ${expected} ${bounds} ${variant})
endfunction()

set(bounds HAS_WRITES=1 HAS_RESTART=1 MAX_UNCOMMITTED_COUNT=1)
add_model_test(renewal_writes renewal none ${bounds})
add_renewal_test(BUG_CONFIRM_WITHOUT_QUORUM lapse_follows_confirmed_renewals)
add_renewal_test(BUG_ACKNOWLEDGE_EARLIER_TERM holder_keeps_full_duration)
add_renewal_test(BUG_VOTE_WITHOUT_RENEWAL lapse_follows_confirmed_renewals)
add_renewal_test(BUG_FORGET_RENEWAL lapse_follows_confirmed_renewals)
add_renewal_test(BUG_RENEW_AFTER_EXPIRY lapse_follows_confirmed_renewals)
add_renewal_test(BUG_START_TTL_AT_LOGGED_EXPIRY lapse_follows_confirmed_renewals)
add_renewal_test(BUG_ACCEPT_UNCOVERED_WRITE lapse_is_timely)
add_renewal_test(BUG_CHECK_EXPIRY_ON_ARRIVAL lapse_is_timely)
add_renewal_test(WITNESS_WRITE_AFTER_ELECTION witness_is_unreachable)

set(bounds HAS_WRITES=1 MAX_TERM=3 MAX_UNCOMMITTED_COUNT=1 MAX_TIME=2)
add_model_test(renewal_elections renewal none ${bounds})
add_renewal_test(BUG_RENEW_BEFORE_NO_OP holder_keeps_full_duration)
add_renewal_test(BUG_REPORT_EXPIRED_BEFORE_LAPSE lapse_is_permanent)

set(bounds HAS_JUMP=1)
add_model_test(renewal_jump renewal none ${bounds})
add_renewal_test(BUG_AGE_FROM_LOGGED_RENEWAL holder_keeps_full_duration)
add_renewal_test(WITNESS_SUCCESSOR_AFTER_RENEWAL witness_is_unreachable)

set(bounds HAS_MEMBERSHIP_CHANGE=1 MAX_TERM=3 MAX_UNCOMMITTED_COUNT=1 MAX_TIME=1)
add_model_test(renewal_membership renewal none ${bounds})
add_renewal_test(BUG_COUNT_UNINFORMED_VOTER leader_knows_confirmed_renewals)
add_renewal_test(BUG_FORGET_REQUIRED_RENEWAL_ON_ELECTION leader_knows_confirmed_renewals)
add_renewal_test(WITNESS_RENEWAL_BY_NEW_VOTERS witness_is_unreachable)

set(bounds HAS_SWITCH=1 HAS_WRITES=1 MAX_UNCOMMITTED_COUNT=1)
add_model_test(renewal_switch renewal none ${bounds})
add_renewal_test(WITNESS_RENEWAL_AFTER_SWITCH witness_is_unreachable)

set(bounds HAS_SWITCH=1 HAS_WRITES=1 MAX_TERM=1 MAX_UNCOMMITTED_COUNT=3)
add_model_test(renewal_pipelined_switch renewal none ${bounds})
add_renewal_test(BUG_CONFIRM_LOGGED_RENEWAL_AFTER_SWITCH lapse_follows_confirmed_renewals)

set(bounds MAX_LOG_LENGTH=2 MAX_TERM=3)
add_model_test(copy_log copy_log none ${bounds})
add_model_test(bug_never_supply_entries copy_log can_elect_leader ${bounds} BUG_NEVER_SUPPLY_ENTRIES)
add_model_test(bug_end_copy_before_log copy_log applies_stored_entry
               ${bounds} BUG_END_COPY_BEFORE_LOG)
foreach(bug START_BELOW_FLOOR KEEP_CONFLICTING_LOG)
  string(TOLOWER ${bug} name)
  add_model_test(bug_${name} copy_log one_committed_log MAX_LOG_LENGTH=2 BUG_${bug})
endforeach()
foreach(bug RELEASE_PINNED_ENTRIES RESTART_MATCHING_LOG DISCARD_LOG_AFTER_PASS)
  string(TOLOWER ${bug} name)
  add_model_test(bug_${name} copy_log survives_each_loss MAX_LOG_LENGTH=2 BUG_${bug})
endforeach()
add_model_test(bug_unpin_for_any_leader copy_log survives_each_loss
               ${bounds} BUG_UNPIN_FOR_ANY_LEADER)
add_model_test(reaches_supply_by_copying_leader copy_log witness_is_unreachable
               ${bounds} WITNESS_COPYING_LEADER_SUPPLIES_COMMIT)

# Checks that read_lease.pml with BUG_`bug` violates `expected`, within the current `bounds`.
function(add_lease_bug_test bug expected)
  string(TOLOWER ${bug} name)
  add_model_test(bug_lease_${name} read_lease ${expected} ${bounds} BUG_${bug})
endfunction()

set(bounds MAX_TERM=2)
add_model_test(read_lease_election read_lease none ${bounds})
foreach(bug SHOW_BEFORE_NOTICE FORGET_HOLDERS GRANT_BEFORE_RECORD GRANT_WITHOUT_CONFIRMATION
        COUNT_FROM_ANSWER NAME_ONLY_COMMITTED IGNORE_UNNAMED_CHANGES ACCEPT_EARLIER_TERM
        ACCEPT_DEPOSED_NOTICE)
  add_lease_bug_test(${bug} leased_read_is_linearizable)
endforeach()
add_lease_bug_test(RENEW_SLOW_HOLDER delay_is_bounded)
add_model_test(reaches_leased_read_beside_write read_lease witness_is_unreachable
               ${bounds} WITNESS_READ_BESIDE_WRITE)

set(bounds MAX_LOG_LENGTH=1 MAX_RESTART_COUNT=1 FIRST_SCOPE=1)
add_model_test(read_lease_streams read_lease none ${bounds})
add_lease_bug_test(TRUST_SCOPE_AFTER_START leased_read_is_linearizable)
add_lease_bug_test(COVER_UNLOGGED_STREAM leased_read_is_linearizable)
