/*
 * Renewals that are quorum rounds (docs/design/renewals.md): elections, deposed leaders that keep
 * running, warm restarts, copies, a membership change, a jump in group time, and the switch from
 * renewals in the log.
 *
 * Abstractions:
 *  - Committed entries are one agreed sequence (group.pml checks that), of which only the resulting
 *    state is kept. Each leadership has its own uncommitted entries. A new leader inherits any
 *    prefix of those of an earlier one, unless another leader has committed since.
 *  - One attachment is granted at time 0, and the second grant is its successor. The holder never
 *    checks its own deadline. A request can arrive at any time after it was sent.
 *  - Clocks run at one rate (attachment.pml stops them). A pause is a node that takes no step.
 *  - A renewal is identified by its send time. The grant counts as the renewal of time 0.
 *  - Nodes 0, 1 and 2 are the voters. The membership change replaces node 2 by node 3.
 *
 * Each BUG_* macro plants one protocol bug. CMakeLists.txt names the assertion that it violates.
 * Each WITNESS_* macro asserts that a legal behavior never occurs, to show that the model has it.
 */
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_TIME
#define MAX_TIME 3
#endif
#ifndef MAX_UNCOMMITTED_COUNT
#define MAX_UNCOMMITTED_COUNT 2
#endif
#ifndef HAS_WRITES
#define HAS_WRITES 0
#endif
#ifndef HAS_RESTART
#define HAS_RESTART 0
#endif
#ifndef HAS_JUMP
#define HAS_JUMP 0
#endif
#ifndef HAS_MEMBERSHIP_CHANGE
#define HAS_MEMBERSHIP_CHANGE 0
#endif
#ifndef HAS_SWITCH
#define HAS_SWITCH 0
#endif
#define DURATION 2
#if HAS_MEMBERSHIP_CHANGE
#define CLUSTER_SIZE 4
#else
#define CLUSTER_SIZE 3
#endif
#define NO_TIME 15

#define OLD_VOTERS 0
#define JOINT_VOTERS 1
#define NEW_VOTERS 2

mtype = { WRITE, LOGGED_RENEWAL, LAPSE, GRANT, SWITCH, CONFIGURATION };

typedef Entry {
  mtype type;
  unsigned stamp : 4;
  /* WRITE: 1 if the leader's renewal covers it. LOGGED_RENEWAL: the send time. LAPSE: the expiry.
   * GRANT: one more than the send time of the logged renewal that has aged, or 0. */
  unsigned argument : 4
};

typedef VolumeState {
  unsigned renewal_time : 3; /* Of the grant, or of the last logged renewal. */
  unsigned expiry_time : 4;
  unsigned configuration : 2;
  bit uses_rounds;
  bit awaits_lapse;
  bit has_successor
};

typedef Node {
  unsigned current_term : 3;
  unsigned renewal_time : 3 /* In its segment. */
};

typedef Leadership {
  VolumeState applied;
  Entry entries[MAX_UNCOMMITTED_COUNT];
  byte acknowledged_time[CLUSTER_SIZE];
  unsigned node : 2;
  unsigned entry_count : 2;
  unsigned inherited_count : 2; /* The entries before its no-op. */
  unsigned required_time : 3;   /* The renewal that the new voters must learn. */
  bit has_accepted_renewal;
  bit has_committed_no_op;
  bit is_superseded /* A later leader has committed, so its entries never will. */
};

Node nodes[CLUSTER_SIZE];
Leadership leaderships[MAX_TERM + 1]; /* By term, from 1. */
VolumeState committed;
byte latest_term = 1, real_time, jump;
bool has_restarted, has_waiting_write;

/* History variables, which only the assertions read. */
byte latest_send_time;            /* Of any renewal that has reached a leader. */
byte holder_deadline = DURATION;  /* From the renewals that the holder has seen confirmed. */
byte successor_time = NO_TIME;    /* When the second grant committed. */
byte ttl_start_time = NO_TIME;    /* The expiry that the committed lapse has recorded. */
byte expired_report_time = NO_TIME;

hidden byte is_covered;
byte index, count, value, quorum, voters; /* Temporaries of one step. */
hidden byte one_writer, lapse_is_timely, lapse_is_permanent, lapse_follows_confirmed_renewals;
hidden byte holder_keeps_full_duration, leader_knows_confirmed_renewals, witness_is_unreachable;

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define GROUP_TIME (real_time + jump)
#define LEADER leaderships[term]
#define LEADER_NODE nodes[LEADER.node]
#define IS_LEADING (term <= latest_term && LEADER_NODE.current_term == term)
#define CAN_APPEND (IS_LEADING && LEADER.entry_count < MAX_UNCOMMITTED_COUNT)
#define KNOWN_RENEWAL_TIME MAX(LEADER.applied.renewal_time, LEADER_NODE.renewal_time)
#define KNOWN_EXPIRY_TIME (KNOWN_RENEWAL_TIME + DURATION)

#define HAS_NODE(set, peer) (((set) >> (peer)) & 1)
#define IS_MAJORITY(set, third) (HAS_NODE(set, 0) + HAS_NODE(set, 1) + HAS_NODE(set, third) >= 2)
#define IS_QUORUM(set) \
  ((voters == NEW_VOTERS || IS_MAJORITY(set, 2)) && (voters == OLD_VOTERS || IS_MAJORITY(set, 3)))

inline check_property(name, condition) { name = (condition); assert(name) }

inline clear_temporaries() { index = 0; count = 0; quorum = 0; voters = 0 }

/* Sets `voters` to the latest configuration in the leader's log. */
inline load_voters() {
  if
  :: LEADER.has_committed_no_op -> voters = LEADER.applied.configuration
  :: else -> voters = committed.configuration
  fi;
  for (index : 0 .. MAX_UNCOMMITTED_COUNT - 1) {
    if
    :: LEADER.entries[index].type == CONFIGURATION ->
       voters = LEADER.entries[index].argument
    :: else
    fi
  }
}

/* Sets `quorum` to the leader and the nodes that have acknowledged the renewal of `send_time`. */
inline load_acknowledgements(send_time) {
  quorum = 1 << LEADER.node;
  for (index : 0 .. CLUSTER_SIZE - 1) {
    quorum = quorum | (LEADER.acknowledged_time[index] >= send_time) << index
  }
}

inline copy_state(target, source) {
  target.renewal_time = source.renewal_time; target.expiry_time = source.expiry_time;
  target.configuration = source.configuration; target.uses_rounds = source.uses_rounds;
  target.awaits_lapse = source.awaits_lapse; target.has_successor = source.has_successor
}

inline copy_entry(target, source) {
  target.type = source.type; target.stamp = source.stamp; target.argument = source.argument
}

/* Takes the argument of the entry from `value`. */
inline append_entry(entry_type) {
  count = LEADER.entry_count;
  LEADER.entries[count].type = entry_type;
  LEADER.entries[count].stamp = GROUP_TIME;
  LEADER.entries[count].argument = value;
  LEADER.entry_count++;
  count = 0; value = 0
}

inline check_holder_deadline() {
#if HAS_MEMBERSHIP_CHANGE
  /* This implies the other two, and fails without any lapse, so a smaller MAX_TIME suffices. */
  count = leaderships[latest_term].node;
  check_property(leader_knows_confirmed_renewals,
                 holder_deadline <= nodes[count].renewal_time + DURATION);
#endif
  check_property(holder_keeps_full_duration, holder_deadline <= successor_time);
  check_property(lapse_follows_confirmed_renewals, holder_deadline <= ttl_start_time)
}

inline confirm_to_holder(send_time) {
  check_property(lapse_is_permanent, send_time <= expired_report_time);
  holder_deadline = MAX(holder_deadline, send_time + DURATION);
  check_holder_deadline()
}

inline report_expired() {
  expired_report_time = (expired_report_time == NO_TIME -> real_time : expired_report_time)
}

#define ENTRY LEADER.entries[0]
#define IS_BEFORE_EXPIRY (!committed.has_successor && ENTRY.stamp < committed.expiry_time)

inline apply_write() {
#ifdef BUG_ACCEPT_UNCOVERED_WRITE
  is_covered = true;
#else
  is_covered = ENTRY.argument;
#endif
  if
  :: IS_BEFORE_EXPIRY || (committed.awaits_lapse && is_covered) ->
     check_property(one_writer, successor_time == NO_TIME);
     check_property(lapse_is_permanent, expired_report_time == NO_TIME);
     check_property(lapse_is_timely, ENTRY.stamp < latest_send_time + DURATION);
#ifdef WITNESS_WRITE_AFTER_ELECTION
     check_property(witness_is_unreachable, term == 1 || IS_BEFORE_EXPIRY);
#endif
  :: else ->
     if
#ifndef BUG_REPORT_EXPIRED_BEFORE_LAPSE
     :: committed.awaits_lapse /* The client retries. */
#endif
     :: else -> report_expired()
     fi
  fi
}

inline apply_entry() {
  if
  :: ENTRY.type == WRITE -> apply_write()
#ifndef BUG_CONFIRM_LOGGED_RENEWAL_AFTER_SWITCH
  :: ENTRY.type == LOGGED_RENEWAL && !committed.awaits_lapse ->
#else
  :: ENTRY.type == LOGGED_RENEWAL ->
#endif
     if
     :: IS_BEFORE_EXPIRY ->
        committed.renewal_time = MAX(committed.renewal_time, ENTRY.argument);
        committed.expiry_time = committed.renewal_time + DURATION;
        confirm_to_holder(ENTRY.argument)
     :: else -> report_expired()
     fi
  :: ENTRY.type == LAPSE && committed.awaits_lapse ->
     committed.awaits_lapse = false;
     ttl_start_time = (jump > 0 -> NO_TIME : ENTRY.argument);
     committed.expiry_time = ENTRY.argument;
     check_holder_deadline()
  :: ENTRY.type == GRANT && !committed.has_successor && !committed.awaits_lapse &&
     !IS_BEFORE_EXPIRY && ENTRY.argument == committed.renewal_time + 1 ->
     committed.has_successor = true;
     successor_time = real_time;
#ifdef WITNESS_SUCCESSOR_AFTER_RENEWAL
     check_property(witness_is_unreachable, holder_deadline == DURATION);
#endif
     check_holder_deadline()
  :: ENTRY.type == SWITCH && !committed.uses_rounds ->
     committed.uses_rounds = true;
     committed.awaits_lapse = IS_BEFORE_EXPIRY
  :: ENTRY.type == CONFIGURATION -> committed.configuration = ENTRY.argument
  :: else
  fi;
  for (index : 1 .. MAX_UNCOMMITTED_COUNT - 1) {
    copy_entry(LEADER.entries[index - 1], LEADER.entries[index])
  }
  LEADER.entries[MAX_UNCOMMITTED_COUNT - 1].type = 0;
  LEADER.entries[MAX_UNCOMMITTED_COUNT - 1].stamp = 0;
  LEADER.entries[MAX_UNCOMMITTED_COUNT - 1].argument = 0;
  LEADER.entry_count--
}

/* The first commit of a term is that of its no-op. No commit follows a later election. */
inline commit_entries() {
  if
  :: LEADER.has_committed_no_op -> apply_entry()
  :: else ->
     do
     :: LEADER.inherited_count > 0 -> LEADER.inherited_count--; apply_entry()
     :: else -> break
     od;
     LEADER.has_committed_no_op = true;
     for (index : 1 .. term - 1) { leaderships[index].is_superseded = true }
  fi;
  copy_state(LEADER.applied, committed);
  clear_temporaries()
}

#ifdef BUG_RENEW_AFTER_EXPIRY
#define IS_RENEWAL_IN_TIME true
#else
#define IS_RENEWAL_IN_TIME (GROUP_TIME < KNOWN_EXPIRY_TIME)
#endif
#ifdef BUG_RENEW_BEFORE_NO_OP
#define MAY_RENEW true
#else
#define MAY_RENEW LEADER.has_committed_no_op
#endif

inline receive_renewal(send_time) {
  if
  :: LEADER.applied.awaits_lapse && MAY_RENEW && IS_RENEWAL_IN_TIME ->
     LEADER_NODE.renewal_time = MAX(LEADER_NODE.renewal_time, send_time);
     LEADER.has_accepted_renewal = true;
     latest_send_time = MAX(latest_send_time, send_time)
  :: HAS_SWITCH && !LEADER.applied.awaits_lapse && CAN_APPEND ->
     value = send_time; append_entry(LOGGED_RENEWAL);
     latest_send_time = MAX(latest_send_time, send_time)
  :: else
  fi
}

/* Resets the heap of a leadership that ends, which merges equivalent states. */
inline adopt_term(peer) {
  count = nodes[peer].current_term;
  if
  :: count < term && leaderships[count].node == peer ->
     leaderships[count].has_accepted_renewal = false; leaderships[count].required_time = 0;
     for (value : 0 .. CLUSTER_SIZE - 1) { leaderships[count].acknowledged_time[value] = 0 }
  :: else
  fi;
  nodes[peer].current_term = MAX(count, term);
  count = 0; value = 0
}

inline deliver_renewal(peer) {
  adopt_term(peer);
  nodes[peer].renewal_time = MAX(nodes[peer].renewal_time, LEADER_NODE.renewal_time);
  LEADER.acknowledged_time[peer] = LEADER_NODE.renewal_time
}

#ifdef BUG_ACKNOWLEDGE_EARLIER_TERM
#define ACCEPTS_TERM(peer) true
#else
#define ACCEPTS_TERM(peer) (nodes[peer].current_term <= term)
#endif
#define CAN_DELIVER(peer) \
  (IS_LEADING && peer != LEADER.node && ACCEPTS_TERM(peer) && \
   LEADER.acknowledged_time[peer] < LEADER_NODE.renewal_time)

inline confirm_renewal() {
  load_voters();
  load_acknowledgements(LEADER_NODE.renewal_time);
  if
#ifdef BUG_CONFIRM_WITHOUT_QUORUM
  :: true ->
#else
  :: IS_QUORUM(quorum) ->
#endif
#ifdef WITNESS_RENEWAL_BY_NEW_VOTERS
     check_property(witness_is_unreachable, voters != NEW_VOTERS || LEADER.node != 3);
#endif
#ifdef WITNESS_RENEWAL_AFTER_SWITCH
     check_property(witness_is_unreachable, LEADER.applied.renewal_time == 0);
#endif
     confirm_to_holder(LEADER_NODE.renewal_time)
  :: else
  fi;
  clear_temporaries()
}

inline advance_membership() {
  voters = LEADER.applied.configuration;
  load_acknowledgements(LEADER.required_time);
  if
#ifdef BUG_COUNT_UNINFORMED_VOTER
  :: true ->
#else
  :: voters == OLD_VOTERS || IS_QUORUM(quorum) ->
#endif
     value = voters + 1; append_entry(CONFIGURATION);
     LEADER.required_time = LEADER_NODE.renewal_time
  :: else
  fi;
  clear_temporaries()
}

#ifdef BUG_CHECK_EXPIRY_ON_ARRIVAL
#define IS_WRITE_COVERED (has_waiting_write || GROUP_TIME < LEADER_NODE.renewal_time + DURATION)
#else
#define IS_WRITE_COVERED (GROUP_TIME < LEADER_NODE.renewal_time + DURATION)
#endif
#ifdef BUG_AGE_FROM_LOGGED_RENEWAL
#define HAS_AGED (real_time >= LEADER.applied.renewal_time + DURATION)
#else
#define HAS_AGED (real_time >= KNOWN_RENEWAL_TIME + DURATION)
#endif
#ifdef BUG_START_TTL_AT_LOGGED_EXPIRY
#define LAPSE_ARGUMENT (LEADER.applied.expiry_time)
#else
#define LAPSE_ARGUMENT KNOWN_EXPIRY_TIME
#endif

proctype run_leadership(byte term) {
end:
  do
  :: atomic { IS_LEADING && real_time > 0 -> receive_renewal(real_time) }
  :: atomic { IS_LEADING && real_time > 1 -> receive_renewal(real_time - 1) }
  :: atomic { CAN_DELIVER(0) -> deliver_renewal(0) }
  :: atomic { CAN_DELIVER(1) -> deliver_renewal(1) }
  :: atomic { CAN_DELIVER(2) -> deliver_renewal(2) }
#if HAS_MEMBERSHIP_CHANGE
  :: atomic { CAN_DELIVER(3) -> deliver_renewal(3) }
  :: atomic {
       IS_LEADING && LEADER.has_committed_no_op && LEADER.entry_count == 0 &&
       LEADER.applied.configuration != NEW_VOTERS -> advance_membership()
     }
#endif
  :: atomic { IS_LEADING && LEADER.has_accepted_renewal -> confirm_renewal() }
  :: atomic {
       CAN_APPEND && LEADER.applied.awaits_lapse && GROUP_TIME >= KNOWN_EXPIRY_TIME ->
       value = LAPSE_ARGUMENT; append_entry(LAPSE)
     }
  :: atomic { CAN_APPEND && HAS_AGED -> value = LEADER.applied.renewal_time + 1; append_entry(GRANT) }
#if HAS_WRITES
  :: atomic { CAN_APPEND -> value = IS_WRITE_COVERED; append_entry(WRITE) }
#endif
#ifdef BUG_CHECK_EXPIRY_ON_ARRIVAL
  :: atomic { IS_LEADING && IS_WRITE_COVERED -> has_waiting_write = true }
#endif
  :: atomic { CAN_APPEND && !LEADER.applied.uses_rounds -> append_entry(SWITCH) }
  :: atomic {
       IS_LEADING && term == latest_term &&
       (LEADER.entry_count > 0 || !LEADER.has_committed_no_op) -> commit_entries()
     }
  od
}

/* The candidate's log has every committed entry, but it may not have applied them. */
inline elect_leader() {
  term = latest_term + 1;
  select (count : 0 .. CLUSTER_SIZE - 1);
  LEADER.node = count;
  select (earlier_term : 1 .. latest_term);
  count = 0;
  do
  :: !leaderships[earlier_term].is_superseded && count < leaderships[earlier_term].entry_count ->
     count++
  :: break
  od;
  LEADER.entry_count = count; LEADER.inherited_count = count;
  for (index : 0 .. count - 1) {
    copy_entry(LEADER.entries[index], leaderships[earlier_term].entries[index])
  }
  if
  :: copy_state(LEADER.applied, committed)
  :: !HAS_MEMBERSHIP_CHANGE -> copy_state(LEADER.applied, leaderships[0].applied)
  fi;
  load_voters();
  if
  :: IS_QUORUM(3) -> quorum = 3
  :: IS_QUORUM(5) -> quorum = 5
  :: IS_QUORUM(6) -> quorum = 6
  :: IS_QUORUM(9) -> quorum = 9
  :: IS_QUORUM(10) -> quorum = 10
  :: voters == JOINT_VOTERS -> quorum = 13
  :: voters == JOINT_VOTERS -> quorum = 14
  fi;
  index = LEADER.node;
  adopt_term(index);
  for (index : 0 .. CLUSTER_SIZE - 1) {
    if
    :: HAS_NODE(quorum, index) ->
       adopt_term(index);
#ifndef BUG_VOTE_WITHOUT_RENEWAL
       LEADER_NODE.renewal_time = MAX(LEADER_NODE.renewal_time, nodes[index].renewal_time)
#endif
    :: else
    fi
  }
#ifndef BUG_FORGET_REQUIRED_RENEWAL_ON_ELECTION
  LEADER.required_time = LEADER_NODE.renewal_time;
#endif
  latest_term = term;
  check_holder_deadline();
  run run_leadership(term);
  term = 0; earlier_term = 0; clear_temporaries()
}

/* A warm restart, or a copy pass: the segment keeps the renewal, and the heap is lost. */
inline restart_node() {
  has_restarted = true;
  select (count : 0 .. CLUSTER_SIZE - 1);
#ifdef BUG_FORGET_RENEWAL
  nodes[count].renewal_time = 0;
#endif
  for (term : 1 .. latest_term) {
    if
    :: LEADER.node == count ->
       LEADER.has_accepted_renewal = false;
       LEADER.required_time = LEADER_NODE.renewal_time;
       for (index : 0 .. CLUSTER_SIZE - 1) { LEADER.acknowledged_time[index] = 0 }
    :: else
    fi
  }
  term = 0; clear_temporaries()
}

active proctype run_environment() {
  byte term, earlier_term;
  atomic {
    committed.expiry_time = DURATION;
    committed.uses_rounds = !HAS_SWITCH; committed.awaits_lapse = !HAS_SWITCH;
    copy_state(leaderships[0].applied, committed); /* The state of a replica that lags. */
    copy_state(leaderships[1].applied, committed);
    leaderships[1].has_committed_no_op = true;
    nodes[0].current_term = 1; nodes[1].current_term = 1; nodes[2].current_term = 1;
    run run_leadership(1)
  }
end:
  do
  :: atomic { real_time < MAX_TIME -> real_time++ }
  :: atomic { latest_term < MAX_TERM -> elect_leader() }
  :: atomic { HAS_RESTART && !has_restarted -> restart_node() }
  :: atomic { HAS_JUMP && jump == 0 -> jump = DURATION }
  od
}
