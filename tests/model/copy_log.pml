/*
 * One group of three voters, of which any may fall behind a leader's log and run copy passes. A
 * copying voter stores and acknowledges entries in a copy log (docs/design/copy-log.md).
 *
 * Abstractions:
 *  - An election, an append with its response, and a chunk are each one step. group.pml has the
 *    delays of those messages. The start of a copy log may be delayed, and delivered repeatedly.
 *  - Pages are not modelled. A pass captures its source's applied index with its first chunk, and
 *    may end with any chunk.
 *  - A leader may start a copy log at any time, not only when it lacks a quorum.
 *  - No anchor is lost. Instead, every state must survive the loss of each one.
 *
 * Each BUG_* macro plants one protocol bug. CMakeLists.txt names the assertion that it violates.
 * Each WITNESS_* macro asserts that a legal behavior never occurs, to show that the model has it.
 */
#ifndef MAX_TERM
#define MAX_TERM 2 /* At most 3. */
#endif
#ifndef MAX_LOG_LENGTH
#define MAX_LOG_LENGTH 3 /* At most 4. */
#endif

#define GROUP_SIZE 3
#define NO_PIN 7

#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* A log is an integer with the term of each entry in 2 bits. Indexes start at 1. It also has the
 * terms of the entries up to base_index, which the replica no longer stores. */
#define GET_TERM(log, index) ((((log) << 2) >> (2 * (index))) & 3)
#define GET_PREFIX(log, length) ((log) & ((1 << (2 * (length))) - 1))
#define GET_LENGTH(log) (((log) > 0) + ((log) > 3) + ((log) > 15) + ((log) > 63))
#define GET_LAST_INDEX(id) GET_LENGTH(nodes[id].log)
#define GET_POSITION(id) (8 * GET_TERM(nodes[id].log, GET_LAST_INDEX(id)) + GET_LAST_INDEX(id))
#define HAS_ENTRY(id, index, term) \
  ((index) <= nodes[id].commit_index || GET_TERM(nodes[id].log, index) == (term))
#define TAKES_ENTRIES(id) (!nodes[id].is_copying || nodes[id].has_copy_log)
#define IS_COMPLETE(id) (!nodes[id].is_copying && nodes[id].applied_index >= nodes[id].floor_index)

#ifdef BUG_NEVER_SUPPLY_ENTRIES
#define CAN_SUPPLY(id) false
#else
#define CAN_SUPPLY(id) nodes[id].has_copy_log
#endif

typedef Node {
  /* In the segment. */
  byte log;
  unsigned term : 2 = 1;
  unsigned base_index : 3;
  unsigned applied_index : 3;
  unsigned floor_index : 3;
  unsigned pass_index : 3;     /* What the running pass has captured, or 0. */
  unsigned min_pass_index : 3; /* A pass that has captured less does not end the copy. */
  unsigned pinned_index : 3 = NO_PIN;
  bit is_leader;
  bit is_copying;
  bit has_copy_log;
  /* In the daemon. The last two are a leader's highest values of any follower. */
  unsigned commit_index : 3;
  unsigned match_index : 3;
  unsigned whole_match_index : 3
};

Node nodes[GROUP_SIZE];
byte committed_log;
byte start_term, start_index, start_target; /* The delayed start of a copy log, if start_term > 0. */

hidden byte step_index, held_index, lost_id, first_id, second_id;
hidden byte one_committed_log, applies_stored_entry, survives_each_loss, can_elect_leader;
hidden byte witness_is_unreachable;

inline observe_term(id, new_term) {
  if
  :: new_term > nodes[id].term ->
     nodes[id].term = new_term;
     nodes[id].is_leader = false;
     nodes[id].match_index = 0;
     nodes[id].whole_match_index = 0
  :: else
  fi
}

inline commit_through(id, new_index) {
  nodes[id].commit_index = MAX(nodes[id].commit_index, new_index);
  step_index = MIN(nodes[id].commit_index, GET_LENGTH(committed_log));
  one_committed_log = nodes[id].commit_index <= GET_LAST_INDEX(id) &&
                      GET_PREFIX(nodes[id].log, step_index) ==
                          GET_PREFIX(committed_log, step_index);
  assert(one_committed_log);
  committed_log = MAX(committed_log, GET_PREFIX(nodes[id].log, nodes[id].commit_index))
}

inline reload_commit_index(id) {
  nodes[id].commit_index = 0;
  if
  :: TAKES_ENTRIES(id) ->
     step_index = MAX(nodes[id].applied_index, MIN(nodes[id].floor_index, GET_LAST_INDEX(id)));
     commit_through(id, step_index)
  :: else
  fi
}

/* The replica keeps only the position of its log, which lacks the committed entry `lacked_index`. */
inline drop_log(id, lacked_index) {
  nodes[id].is_copying = true;
  nodes[id].has_copy_log = false;
  nodes[id].base_index = GET_LAST_INDEX(id);
  nodes[id].commit_index = 0;
  nodes[id].floor_index = MAX(nodes[id].floor_index, lacked_index);
  nodes[id].min_pass_index = lacked_index
}

inline reset_log(id, new_base_index) {
  nodes[id].log = GET_PREFIX(committed_log, new_base_index);
  nodes[id].base_index = new_base_index
}

inline elect_leader(id, voter_id) {
  held_index = MAX(nodes[id].term, nodes[voter_id].term) + 1;
  observe_term(id, held_index);
  observe_term(voter_id, held_index);
  nodes[id].is_leader = true
}

inline store_next_entry(leader_id, id) {
  held_index = nodes[leader_id].base_index;
  do
  :: held_index < GET_LAST_INDEX(leader_id) &&
     HAS_ENTRY(id, held_index + 1, GET_TERM(nodes[leader_id].log, held_index + 1)) -> held_index++
  :: else -> break
  od;
  if
  :: held_index < GET_LAST_INDEX(leader_id) ->
     held_index++;
     nodes[id].log = GET_PREFIX(nodes[leader_id].log, held_index)
  :: else
  fi;
  step_index = MIN(MAX(nodes[leader_id].commit_index, nodes[id].floor_index), held_index);
  commit_through(id, step_index);
  nodes[leader_id].match_index = MAX(nodes[leader_id].match_index, held_index);
  if
  :: !nodes[id].is_copying ->
     nodes[leader_id].whole_match_index = MAX(nodes[leader_id].whole_match_index, held_index)
  :: else
  fi
}

inline send_append(leader_id, id) {
  observe_term(id, nodes[leader_id].term);
  if
#ifdef BUG_UNPIN_FOR_ANY_LEADER
  :: true ->
#else
  :: IS_COMPLETE(leader_id) ->
#endif
     nodes[id].pinned_index = NO_PIN
  :: else
  fi;
  if
  :: TAKES_ENTRIES(id) ->
     if
     :: HAS_ENTRY(id, nodes[leader_id].base_index,
                  GET_TERM(nodes[leader_id].log, nodes[leader_id].base_index)) ->
        store_next_entry(leader_id, id)
     :: else -> drop_log(id, nodes[leader_id].base_index)
     fi
  :: else
  fi;
  commit_through(leader_id, nodes[id].floor_index)
}

inline advance_commit_index(id) {
#ifndef BUG_RELEASE_PINNED_ENTRIES
  if
  :: nodes[id].pinned_index == NO_PIN && nodes[id].whole_match_index < nodes[id].match_index ->
     nodes[id].pinned_index = nodes[id].commit_index
  :: else
  fi;
#endif
  commit_through(id, nodes[id].match_index)
}

inline start_copy_log(id) {
  observe_term(id, start_term);
  if
  :: nodes[id].is_copying &&
#ifndef BUG_START_BELOW_FLOOR
     start_index >= nodes[id].floor_index &&
#endif
#ifndef BUG_RESTART_MATCHING_LOG
     !(nodes[id].has_copy_log && HAS_ENTRY(id, start_index, GET_TERM(committed_log, start_index))) &&
#endif
     true ->
     drop_log(id, start_index);
     reset_log(id, start_index);
     nodes[id].has_copy_log = true;
     reload_commit_index(id)
  :: else
  fi
}

inline store_chunk(source_id, id) {
  observe_term(id, nodes[source_id].term);
  nodes[id].floor_index = nodes[source_id].applied_index;
#ifndef BUG_KEEP_CONFLICTING_LOG
  if
  :: nodes[id].has_copy_log &&
     !HAS_ENTRY(id, nodes[id].floor_index, GET_TERM(committed_log, nodes[id].floor_index)) ->
     drop_log(id, nodes[id].floor_index)
  :: else
  fi;
#endif
  nodes[id].pass_index = (nodes[id].pass_index > 0 -> nodes[id].pass_index : nodes[id].floor_index)
}

inline finish_pass(id) {
  nodes[id].applied_index = nodes[id].pass_index;
  nodes[id].pass_index = 0;
  if
#ifdef BUG_END_COPY_BEFORE_LOG
  :: true ->
#else
  :: nodes[id].applied_index >= nodes[id].min_pass_index ->
#endif
     if
#ifndef BUG_DISCARD_LOG_AFTER_PASS
     :: nodes[id].has_copy_log
#endif
     :: else -> reset_log(id, nodes[id].applied_index)
     fi;
     nodes[id].is_copying = false;
     nodes[id].has_copy_log = false;
     nodes[id].min_pass_index = 0;
     reload_commit_index(id)
  :: else
  fi
}

/* Extends held_index by the committed entries that `id` stores after it. */
inline add_stored_entries(id) {
  do
  :: TAKES_ENTRIES(id) && nodes[id].base_index <= held_index &&
     held_index < GET_LENGTH(committed_log) &&
     GET_TERM(nodes[id].log, held_index + 1) == GET_TERM(committed_log, held_index + 1) ->
     held_index++
  :: else -> break
  od
}

/* The pages of a survivor that is not copying, and the logs of both, must give every commit. */
inline check_recovery(id, other_id) {
  held_index = nodes[id].applied_index;
  add_stored_entries(id);
  add_stored_entries(other_id);
  survives_each_loss = survives_each_loss ||
                       (!nodes[id].is_copying && held_index >= GET_LENGTH(committed_log));
  can_elect_leader =
      can_elect_leader ||
      (GET_POSITION(id) >= GET_POSITION(other_id) &&
       (CAN_SUPPLY(id) || (!nodes[id].is_copying && GET_LAST_INDEX(id) >= nodes[id].floor_index)))
}

inline check_losses() {
  for (lost_id : 0 .. GROUP_SIZE - 1) {
    first_id = (lost_id + 1) % GROUP_SIZE;
    second_id = (lost_id + 2) % GROUP_SIZE;
    survives_each_loss = false;
    can_elect_leader = false;
    check_recovery(first_id, second_id);
    check_recovery(second_id, first_id);
    assert(survives_each_loss);
    assert(can_elect_leader)
  }
}

#define ACTOR nodes[actor_id]
#define CAN_SEND_CHUNK \
  (IS_COMPLETE(actor_id) && nodes[peer_id].is_copying && !nodes[peer_id].is_leader && \
   ACTOR.applied_index >= nodes[peer_id].floor_index)

inline take_local_step() {
  if
  :: d_step {
       ACTOR.is_leader && IS_COMPLETE(actor_id) && GET_LAST_INDEX(actor_id) < MAX_LOG_LENGTH ->
       ACTOR.log = ACTOR.log | (ACTOR.term << (2 * GET_LAST_INDEX(actor_id)))
     }
  :: d_step {
       ACTOR.is_leader && IS_COMPLETE(actor_id) && ACTOR.match_index > ACTOR.commit_index &&
       GET_TERM(ACTOR.log, ACTOR.match_index) == ACTOR.term -> advance_commit_index(actor_id)
     }
  :: d_step {
       ACTOR.is_leader && ACTOR.whole_match_index > ACTOR.pinned_index ->
       ACTOR.pinned_index =
           (ACTOR.whole_match_index >= ACTOR.commit_index -> NO_PIN : ACTOR.whole_match_index)
     }
  :: d_step {
       !ACTOR.is_copying && ACTOR.applied_index < ACTOR.commit_index ->
       applies_stored_entry = ACTOR.applied_index >= ACTOR.base_index;
       assert(applies_stored_entry);
       ACTOR.applied_index++
     }
  :: d_step {
       !ACTOR.is_copying && ACTOR.base_index < MIN(ACTOR.applied_index, ACTOR.pinned_index) ->
       ACTOR.base_index++
     }
  :: d_step { start_term >= ACTOR.term && start_target == actor_id -> start_copy_log(actor_id) }
  :: d_step { /* The daemon restarts. */
       ACTOR.match_index = 0;
       ACTOR.whole_match_index = 0;
       reload_commit_index(actor_id)
     }
  fi
}

inline take_step_with_peer() {
  if
  :: d_step {
       (IS_COMPLETE(actor_id) || CAN_SUPPLY(actor_id)) &&
       GET_POSITION(actor_id) >= GET_POSITION(peer_id) &&
       MAX(ACTOR.term, nodes[peer_id].term) < MAX_TERM -> elect_leader(actor_id, peer_id)
     }
  :: d_step { ACTOR.is_leader && ACTOR.term >= nodes[peer_id].term -> send_append(actor_id, peer_id) }
  :: d_step {
       ACTOR.is_leader && IS_COMPLETE(actor_id) && nodes[peer_id].is_copying ->
       start_term = ACTOR.term;
       start_index = ACTOR.applied_index;
       start_target = peer_id
     }
  :: d_step { CAN_SEND_CHUNK -> store_chunk(actor_id, peer_id) }
  :: d_step { CAN_SEND_CHUNK -> store_chunk(actor_id, peer_id); finish_pass(peer_id) }
  :: else
  fi
}

active proctype group() {
  byte actor_id, peer_id;
  nodes[0].is_leader = true;
  do
  :: atomic {
       select(actor_id : 0 .. 2);
       select(peer_id : 0 .. 2);
       if
       :: actor_id == peer_id -> take_local_step()
       :: else -> take_step_with_peer()
       fi;
       d_step {
         check_losses();
#ifdef WITNESS_COPYING_LEADER_SUPPLIES_COMMIT
         witness_is_unreachable = !ACTOR.is_leader || !ACTOR.is_copying ||
                                  GET_LAST_INDEX(peer_id) >= GET_LENGTH(committed_log);
         assert(witness_is_unreachable);
#endif
         actor_id = 0;
         peer_id = 0
       }
     }
  od
}
