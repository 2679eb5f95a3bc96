/*
 * Read leases (docs/design/read-leases.md): a holder answers reads from its copy, while the leader
 * commits no write before that holder has acknowledged its notice or its lease has expired.
 *
 * Abstractions:
 *  - The log is one sequence, whose uncommitted end an election may remove (group.pml checks that).
 *    Each entry writes one of two keys. Every verdict and every read shows only committed entries.
 *  - One holder stands for all. Other readers appear only as shown_index.
 *  - One poll and one answer are in flight. Either can be lost or delayed for any time.
 *  - Clocks run at the same rate. Time advances in ticks, and a lease lasts DURATION ticks.
 *  - The leader of the previous term can still answer a poll, from the log that it had.
 *
 * Each BUG_* macro plants one protocol bug. CMakeLists.txt names the assertion that it violates.
 * Each WITNESS_* macro asserts that a legal behavior never occurs, to show that the model has it.
 */
#ifndef MAX_LOG_LENGTH
#define MAX_LOG_LENGTH 2
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 0
#endif
#ifndef FIRST_SCOPE
#define FIRST_SCOPE 3
#endif
#define DURATION 2

typedef Poll {
  bool is_sent;
  byte term;
  byte dropped_index;
  byte scope; /* One bit for each key. */
  byte remaining_time /* Of a lease that counts from the send. */
};

typedef Notice {
  bool is_sent;
  byte term;
  byte base_index; /* Changes up to this index are not named. */
  byte last_index;
  byte change_index[2]; /* Of the last named write to each key, or 0. */
  byte scope; /* Of its poll, as far as the log has it. */
  byte remaining_time /* Of the lease that it grants, or 0. */
};

/* The group. */
byte term = 1;
byte last_index, commit_index;
byte keys[MAX_LOG_LENGTH + 1];
bool has_record; /* The log lists the holder. */
byte record_scope = FIRST_SCOPE;
byte restart_count;
byte deposed_index; /* The end of the previous leader's log. */
byte deposed_scope = FIRST_SCOPE; /* Its record_scope. */

/* What the leader knows of the holder. */
byte leader_time; /* Until the lease expires there. */
byte inherited_time; /* Until the lease of an earlier leader has expired. */
byte inherited_scope = FIRST_SCOPE;
byte passed_index;
byte leader_scope;
byte wait_time; /* For which the first uncommitted entry has waited for the holder. */
Poll pending_poll;

/* The holder. */
byte holder_term, holder_time, dropped_index;
byte scope = FIRST_SCOPE, confirmed_scope;
byte copy_index; /* Its copy of both keys reflects the log up to here. */
byte unknown_index, change_index[2];
Poll poll;
Notice notice;

byte shown_index; /* The latest entry that any verdict or read has shown. */

hidden byte entry_index, key, is_stale;
hidden byte leased_read_is_linearizable, delay_is_bounded, witness_is_unreachable;

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define HAS_KEY(mask, key) (((mask) >> (key)) & 1)

inline check_property(name, condition) { name = (condition); assert(name) }
inline count_down(timer) { timer = (timer > 0 -> timer - 1 : 0) }

inline clear_poll(target) {
  target.is_sent = false; target.term = 0; target.dropped_index = 0; target.scope = 0;
  target.remaining_time = 0
}

inline clear_notice() {
  notice.is_sent = false; notice.term = 0; notice.base_index = 0; notice.last_index = 0;
  notice.change_index[0] = 0; notice.change_index[1] = 0; notice.scope = 0;
  notice.remaining_time = 0
}

#ifdef BUG_TRUST_SCOPE_AFTER_START
#define COVERS_KEY(key) HAS_KEY(leader_scope, key)
#else
#define COVERS_KEY(key) \
  (HAS_KEY(leader_scope, key) || (inherited_time > 0 && HAS_KEY(inherited_scope, key)))
#endif

/* Whether the first uncommitted entry waits for the holder. */
#define IS_BLOCKING (leader_time > 0 && last_index > commit_index && \
                     passed_index <= commit_index && COVERS_KEY(keys[commit_index + 1]))

inline start_leader() {
#ifdef BUG_FORGET_HOLDERS
  leader_time = 0;
#else
  leader_time = (has_record -> DURATION : 0);
#endif
  inherited_time = leader_time; inherited_scope = record_scope;
  passed_index = 0; leader_scope = 0; wait_time = 0;
  clear_poll(pending_poll)
}

inline receive_poll() {
  if
  :: poll.term == term ->
    passed_index = MAX(passed_index, poll.dropped_index)
#ifdef BUG_ACCEPT_EARLIER_TERM
  :: poll.term != term -> passed_index = MAX(passed_index, poll.dropped_index)
#else
  :: else
#endif
  fi;
  leader_scope = poll.scope;
  pending_poll.is_sent = true; pending_poll.term = poll.term; pending_poll.scope = poll.scope;
  pending_poll.dropped_index = poll.dropped_index;
  pending_poll.remaining_time = 0;
  if
  :: leader_time == 0 -> passed_index = last_index
  :: else
  fi;
#ifndef BUG_RENEW_SLOW_HOLDER
  if
  :: IS_BLOCKING && wait_time > 0
  :: else ->
#endif
    leader_time = DURATION;
    pending_poll.remaining_time = poll.remaining_time
#ifndef BUG_RENEW_SLOW_HOLDER
  fi
#endif
  ;
  clear_poll(poll)
}

/* A grant needs a confirmed leadership, which this leader has, and the holder's record. */
inline answer_poll() {
  notice.is_sent = true; notice.term = term;
#ifdef BUG_COVER_UNLOGGED_STREAM
  notice.scope = pending_poll.scope;
#else
  notice.scope = pending_poll.scope & record_scope;
#endif
  notice.base_index = (pending_poll.term == term -> pending_poll.dropped_index : commit_index);
#ifdef BUG_NAME_ONLY_COMMITTED
  notice.last_index = commit_index;
#else
  notice.last_index = last_index;
#endif
  for (entry_index : notice.base_index + 1 .. notice.last_index) {
    notice.change_index[keys[entry_index]] = entry_index
  }
#ifdef BUG_GRANT_BEFORE_RECORD
  notice.remaining_time = pending_poll.remaining_time;
#else
  notice.remaining_time = (has_record -> pending_poll.remaining_time : 0);
#endif
  clear_poll(pending_poll)
}

inline receive_notice() {
#ifndef BUG_ACCEPT_DEPOSED_NOTICE
  if
  :: notice.term < holder_term
  :: else ->
#endif
    if
    :: notice.term != holder_term ->
      change_index[0] = 0; change_index[1] = 0; unknown_index = 0; dropped_index = 0
    :: else
    fi;
#ifndef BUG_IGNORE_UNNAMED_CHANGES
    unknown_index = (notice.base_index > dropped_index -> notice.base_index : unknown_index);
#endif
    holder_term = notice.term;
    change_index[0] = MAX(change_index[0], notice.change_index[0]);
    change_index[1] = MAX(change_index[1], notice.change_index[1]);
    dropped_index = MAX(dropped_index, notice.last_index);
    confirmed_scope = notice.scope;
#ifdef BUG_COUNT_FROM_ANSWER
    holder_time = (notice.remaining_time > 0 -> DURATION : holder_time)
#else
    holder_time = MAX(holder_time, notice.remaining_time)
#endif
#ifndef BUG_ACCEPT_DEPOSED_NOTICE
  fi
#endif
  ;
  clear_notice()
}

inline check_reads() {
  for (key : 0 .. 1) {
    if
    :: holder_time > 0 && HAS_KEY(confirmed_scope, key) &&
       copy_index >= MAX(unknown_index, change_index[key]) ->
      is_stale = false;
      for (entry_index : copy_index + 1 .. shown_index) {
        is_stale = is_stale || keys[entry_index] == key
      }
      check_property(leased_read_is_linearizable, !is_stale);
#ifdef WITNESS_READ_BESIDE_WRITE
      check_property(witness_is_unreachable, !(copy_index < shown_index && term > 1));
#endif
    :: else
    fi
  }
}

active proctype read_lease() {
end:
  do
  :: atomic {
    if
    :: last_index < MAX_LOG_LENGTH ->
      last_index++;
      if
      :: keys[last_index] = 0
      :: keys[last_index] = 1
      fi
    :: last_index > commit_index && !IS_BLOCKING ->
      commit_index++; wait_time = 0; shown_index = MAX(shown_index, commit_index)
#ifdef BUG_SHOW_BEFORE_NOTICE
    :: last_index > shown_index -> shown_index = last_index
#endif
    :: true ->
      has_record = leader_time > 0;
      record_scope = (has_record -> record_scope | leader_scope : FIRST_SCOPE)
    :: term < MAX_TERM ->
      term++; deposed_index = last_index; deposed_scope = record_scope;
      if
      :: last_index > shown_index -> keys[last_index] = 0; last_index--
      :: true
      fi;
      start_leader()
    :: restart_count < MAX_RESTART_COUNT -> restart_count++; start_leader()
    :: true ->
      wait_time = (IS_BLOCKING && wait_time < DURATION -> wait_time + 1 : wait_time);
      count_down(leader_time); count_down(inherited_time); count_down(holder_time);
      count_down(poll.remaining_time); count_down(pending_poll.remaining_time);
      count_down(notice.remaining_time)
    :: !poll.is_sent ->
      poll.is_sent = true; poll.term = holder_term; poll.dropped_index = dropped_index;
      poll.scope = scope; poll.remaining_time = DURATION
    :: poll.is_sent -> clear_poll(poll)
    :: poll.is_sent -> receive_poll()
    :: pending_poll.is_sent && !notice.is_sent -> answer_poll()
    :: poll.is_sent && !notice.is_sent && term > 1 && poll.term == term - 1 ->
      notice.is_sent = true; notice.term = term - 1;
      notice.scope = poll.scope & deposed_scope;
      notice.base_index = deposed_index; notice.last_index = deposed_index;
#ifdef BUG_GRANT_WITHOUT_CONFIRMATION
      notice.remaining_time = poll.remaining_time;
#endif
      clear_poll(poll)
    :: notice.is_sent -> clear_notice()
    :: notice.is_sent -> receive_notice()
    :: scope != 3 -> scope = 3
    :: copy_index = commit_index
    fi;
    wait_time = (IS_BLOCKING -> wait_time : 0);
    check_reads();
    check_property(delay_is_bounded, !IS_BLOCKING || wait_time < DURATION)
  }
  od
}
