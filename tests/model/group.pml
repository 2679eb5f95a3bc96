/*
 * One group of three voters: elections, replication, same-term resumption after a daemon restart,
 * anchor loss, and reads that are confirmed without clocks.
 *
 * Abstractions:
 *  - The leader and any one follower are a majority, so there are no vote sets or match indexes.
 *  - An append carries the leader's whole log. The follower compares entries by term only.
 *  - Any node may campaign at any time, which covers every timeout, pre-vote outcome and pause.
 *  - A message is delivered at once, lost, or delayed. One message at a time is delayed, for any
 *    number of steps, and may be delivered repeatedly.
 *  - Membership is fixed: a lost anchor is not replaced.
 *
 * Each BUG_* macro plants one protocol bug. CMakeLists.txt names the assertion that it violates.
 * Each WITNESS_* macro asserts that a legal behavior never occurs, to show that the model has it.
 */
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_LOG_LENGTH
#define MAX_LOG_LENGTH 3 /* At most 3. */
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 1 /* At most 3. */
#endif
#ifndef MAX_LOSS_COUNT
#define MAX_LOSS_COUNT 1
#endif
#ifndef MAX_READ_COUNT
#define MAX_READ_COUNT 2
#endif

#define GROUP_SIZE 3
#define NO_NODE 3

/* A log is an integer with 4 bits per entry: the term, and the generation of the daemon that
 * created the entry. The generation stands for the payload. Indexes start at 1. */
#define GET_ENTRY(log, index) (((log) >> (4 * ((index) - 1))) & 15)
#define GET_TERM(log, index) (GET_ENTRY(log, index) & 3)
#define GET_LENGTH(log) (((log) > 0) + ((log) > 15) + ((log) > 255))
#define GET_PREFIX(log, length) ((log) & ((1 << (4 * (length))) - 1))
#define GET_POSITION(log) ((log) == 0 -> 0 : 4 * GET_TERM(log, GET_LENGTH(log)) + GET_LENGTH(log))
#define HAS_PREFIX(log, prefix) (GET_PREFIX(log, GET_LENGTH(prefix)) == (prefix))

mtype = { FOLLOWER, CANDIDATE, LEADER, GONE };
mtype = { VOTE, VOTE_REPLY, APPEND, APPEND_REPLY, CONFIRM, CONFIRM_REPLY, READ_INDEX,
          READ_INDEX_REPLY };

typedef Node {
  /* In the segment: survives a daemon restart. */
  mtype role = FOLLOWER;
  byte term = 1;
  byte voted_for = 0;
  short log;
  byte commit_index;
  byte generation;
  /* In the daemon. */
  byte noop_index;
  byte read_number;
  bool is_last_entry_unpublished
};

typedef Message {
  mtype type; /* 0: no message. */
  byte source;
  byte target;
  byte term;
  byte generation; /* Of the daemon that sent the request. A reply repeats it. */
  byte read_number;
  short value /* A log, a log position or an index. */
};

Node nodes[GROUP_SIZE];
Message current, delayed;
byte restart_count, loss_count, read_count;
byte reading_node = NO_NODE;
byte first_reading_node;

/* History variables, which only the assertions read. */
short acknowledged_log;
byte read_minimum_index;
byte elected_terms = 2; /* Bit set. Node 0 is the designated leader of term 1. */

#define SELF nodes[current.target]
#define HOLDS_ACKNOWLEDGED_LOG(id) HAS_PREFIX(nodes[id].log, acknowledged_log)

inline copy_message(to, from) {
  to.type = from.type; to.source = from.source; to.target = from.target; to.term = from.term;
  to.generation = from.generation; to.read_number = from.read_number; to.value = from.value
}

inline clear_message(message) {
  message.type = 0; message.source = 0; message.target = 0; message.term = 0;
  message.generation = 0; message.read_number = 0; message.value = 0
}

inline send_request(id, request_type, request_value) {
  current.type = request_type; current.source = id; current.term = nodes[id].term;
  current.generation = nodes[id].generation; current.value = request_value;
  if
  :: current.target = (id + 1) % GROUP_SIZE
  :: current.target = (id + 2) % GROUP_SIZE
  fi
}

inline send_reply(reply_type, reply_value) {
  current.type = reply_type; current.term = SELF.term; current.value = reply_value;
  swapped_id = current.source; current.source = current.target; current.target = swapped_id;
  swapped_id = 0
}

inline append_entry(id) {
  nodes[id].log = nodes[id].log |
      ((nodes[id].term | (nodes[id].generation << 2)) << (4 * GET_LENGTH(nodes[id].log)));
#ifdef BUG_SEND_BEFORE_PUBLISH
  nodes[id].is_last_entry_unpublished = true
#endif
}

/* With a full log, noop_index is beyond the log, so the leader never serves a read. */
inline append_noop(id) {
  nodes[id].noop_index = GET_LENGTH(nodes[id].log) + 1;
  if
  :: nodes[id].noop_index <= MAX_LOG_LENGTH -> append_entry(id)
  :: else
  fi
}

#ifdef BUG_READ_BEFORE_NOOP
#define CAN_SERVE_READS(node) (node.role == LEADER)
#else
#define CAN_SERVE_READS(node) (node.role == LEADER && node.commit_index >= node.noop_index)
#endif

#ifdef BUG_ACCEPT_PREVIOUS_GENERATION
#define IS_CURRENT_GENERATION true
#else
#define IS_CURRENT_GENERATION (current.generation == SELF.generation)
#endif

#ifdef BUG_ACCEPT_PREVIOUS_READ
#define IS_CURRENT_READ true
#else
#define IS_CURRENT_READ (current.read_number == SELF.read_number)
#endif

#define IS_REPLY_TO_PENDING_READ \
  (reading_node == current.target && IS_CURRENT_GENERATION && IS_CURRENT_READ)

inline end_read() { reading_node = NO_NODE; read_minimum_index = 0 }

inline check_property(name, condition) { name = (condition); assert(name) }
hidden byte one_leader_per_term, acknowledged_log_is_stable, acknowledged_log_is_on_majority;
hidden byte read_sees_acknowledged_log, witness_is_unreachable;

inline serve_read(index) {
  check_property(read_sees_acknowledged_log, index >= read_minimum_index);
#ifdef WITNESS_READ_AFTER_RESUMPTION
  check_property(witness_is_unreachable,
                 nodes[reading_node].generation == 0 || nodes[reading_node].role != LEADER ||
                 nodes[reading_node].term != 1);
#endif
#ifdef WITNESS_FOLLOWER_READ_AFTER_ELECTION
  check_property(witness_is_unreachable,
                 nodes[reading_node].role != FOLLOWER || nodes[reading_node].term == 1);
#endif
  end_read()
}

inline commit_entries(id, index) {
  nodes[id].commit_index = index;
  check_property(acknowledged_log_is_stable,
                 HAS_PREFIX(acknowledged_log, GET_PREFIX(nodes[id].log, index)) ||
                 HAS_PREFIX(GET_PREFIX(nodes[id].log, index), acknowledged_log));
  if
  :: index > GET_LENGTH(acknowledged_log) -> acknowledged_log = GET_PREFIX(nodes[id].log, index)
  :: else
  fi
}

/* The follower keeps its log if that has the terms of all the leader's entries. Otherwise it keeps
 * the entries before the first differing term, and takes the rest from the leader. */
inline merge_log() {
  do
  :: match_length < GET_LENGTH(current.value) &&
     GET_TERM(SELF.log, match_length + 1) == GET_TERM(current.value, match_length + 1) ->
     match_length++
  :: else -> break
  od;
  if
  :: match_length < GET_LENGTH(current.value) ->
     SELF.log = GET_PREFIX(SELF.log, match_length) + current.value -
                GET_PREFIX(current.value, match_length)
  :: else
  fi;
  match_length = 0
}

inline handle_message() {
  if
  :: SELF.role != GONE && current.term > SELF.term ->
     SELF.term = current.term; SELF.role = FOLLOWER; SELF.voted_for = NO_NODE; SELF.noop_index = 0;
     SELF.is_last_entry_unpublished = false
  :: else
  fi;
  if
  :: SELF.role == GONE -> clear_message(current)
  :: else ->
     if
     :: current.type == VOTE && current.term == SELF.term &&
        (SELF.voted_for == NO_NODE || SELF.voted_for == current.source) &&
        current.value >= GET_POSITION(SELF.log) ->
        SELF.voted_for = current.source;
        send_reply(VOTE_REPLY, 0)
     :: current.type == VOTE_REPLY && current.term == SELF.term && SELF.role == CANDIDATE ->
        check_property(one_leader_per_term, (elected_terms & (1 << SELF.term)) == 0);
        elected_terms = elected_terms | (1 << SELF.term);
        SELF.role = LEADER;
        append_noop(current.target);
        clear_message(current)
     :: current.type == APPEND && current.term == SELF.term ->
        SELF.role = FOLLOWER;
        merge_log();
        send_reply(APPEND_REPLY, GET_LENGTH(current.value))
     :: current.type == APPEND_REPLY && current.term == SELF.term && SELF.role == LEADER &&
        IS_CURRENT_GENERATION && current.value > SELF.commit_index &&
        GET_TERM(SELF.log, current.value) == SELF.term ->
        SELF.is_last_entry_unpublished = false;
        commit_entries(current.target, current.value);
        clear_message(current)
     :: current.type == CONFIRM && current.term == SELF.term -> send_reply(CONFIRM_REPLY, 0)
     :: current.type == CONFIRM_REPLY && current.term == SELF.term && CAN_SERVE_READS(SELF) &&
        IS_REPLY_TO_PENDING_READ ->
        serve_read(SELF.commit_index);
        clear_message(current)
     /* The follower's request in the leader's term is its confirmation: with the leader, that is a
      * majority. */
     :: current.type == READ_INDEX && current.term == SELF.term && CAN_SERVE_READS(SELF) ->
        send_reply(READ_INDEX_REPLY, SELF.commit_index)
     :: current.type == READ_INDEX_REPLY && IS_REPLY_TO_PENDING_READ ->
        serve_read(current.value);
        clear_message(current)
     :: else -> clear_message(current)
     fi
  fi
}

inline restart_daemon(id) {
  restart_count++;
  nodes[id].generation++;
  nodes[id].read_number = 0;
  if
  :: reading_node == id -> end_read()
  :: else
  fi;
#ifdef BUG_FORGET_VOTE
  if
  :: nodes[id].role == FOLLOWER -> nodes[id].voted_for = NO_NODE
  :: else
  fi;
#endif
  if
  :: nodes[id].is_last_entry_unpublished ->
     nodes[id].log = GET_PREFIX(nodes[id].log, GET_LENGTH(nodes[id].log) - 1)
  :: else
  fi;
  if
  :: nodes[id].role == LEADER -> append_noop(id) /* It resumes the same term. */
  :: nodes[id].role == CANDIDATE -> nodes[id].role = FOLLOWER
  :: else
  fi
}

/* The successor has a new incarnation, so no message for the lost member reaches it. */
inline lose_anchor(id) {
  loss_count++;
  nodes[id].term = 0; nodes[id].voted_for = NO_NODE; nodes[id].log = 0; nodes[id].commit_index = 0;
  nodes[id].generation = 0; nodes[id].noop_index = 0; nodes[id].read_number = 0;
  nodes[id].is_last_entry_unpublished = false;
  if
  :: reading_node == id -> end_read()
  :: else
  fi;
#ifdef BUG_KEEP_IDENTITY
  nodes[id].role = FOLLOWER; nodes[id].term = 1
#else
  nodes[id].role = GONE
#endif
}

inline take_node_step(id) {
  if
  :: (nodes[id].role == FOLLOWER || nodes[id].role == CANDIDATE) && nodes[id].term < MAX_TERM ->
     nodes[id].term++; nodes[id].role = CANDIDATE; nodes[id].voted_for = id
  :: nodes[id].role == CANDIDATE -> send_request(id, VOTE, GET_POSITION(nodes[id].log))
  :: nodes[id].role == LEADER && GET_LENGTH(nodes[id].log) < MAX_LOG_LENGTH ->
     append_entry(id);
#ifdef BUG_ACKNOWLEDGE_BEFORE_MAJORITY
     commit_entries(id, GET_LENGTH(nodes[id].log))
#endif
  :: nodes[id].role == LEADER && nodes[id].log != 0 -> send_request(id, APPEND, nodes[id].log)
  /* Nodes 1 and 2 are symmetric, so node 2 need not read. All reads of a run use one node. */
  :: nodes[id].role != GONE && reading_node == NO_NODE && read_count < MAX_READ_COUNT && id != 2 &&
     (read_count == 0 || first_reading_node == id) ->
     first_reading_node = id; read_count++; reading_node = id; nodes[id].read_number++;
     read_minimum_index = GET_LENGTH(acknowledged_log)
  :: reading_node == id && nodes[id].role == LEADER ->
     send_request(id, CONFIRM, 0); current.read_number = nodes[id].read_number
  :: reading_node == id && nodes[id].role == FOLLOWER ->
     send_request(id, READ_INDEX, 0); current.read_number = nodes[id].read_number
#ifdef BUG_READ_WITHOUT_CONFIRMATION
  :: reading_node == id && CAN_SERVE_READS(nodes[id]) -> serve_read(nodes[id].commit_index)
#endif
  :: nodes[id].role != GONE && restart_count < MAX_RESTART_COUNT -> restart_daemon(id)
  :: nodes[id].role != GONE && loss_count < MAX_LOSS_COUNT -> lose_anchor(id)
  fi
}

active proctype run_group() {
  byte swapped_id, match_length;
  nodes[0].role = LEADER;
end:
  do
  :: atomic {
       if
       :: take_node_step(0)
       :: take_node_step(1)
       :: take_node_step(2)
       :: delayed.type != 0 -> copy_message(current, delayed)
       :: delayed.type != 0 -> clear_message(delayed)
       fi;
       do
       :: current.type == 0 -> break
       :: d_step { current.type != 0 -> handle_message() }
       :: d_step { current.type != 0 -> clear_message(current) }
       :: d_step { current.type != 0 -> copy_message(delayed, current); clear_message(current) }
       od;
       check_property(acknowledged_log_is_on_majority,
                      HOLDS_ACKNOWLEDGED_LOG(0) + HOLDS_ACKNOWLEDGED_LOG(1) +
                      HOLDS_ACKNOWLEDGED_LOG(2) + loss_count >= 2)
     }
  od
}
