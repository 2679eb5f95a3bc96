/*
 * Write attachments: grant, renewal and expiry by log order, with delayed requests, leader changes,
 * a clock that stops, and a jump in group time.
 *
 * Abstractions:
 *  - The log is one agreed sequence (group.pml checks that). Two replicas stand for the
 *    intersection of majorities: the leader applies an entry at once, the follower at a later time.
 *  - Two clients attach once each, with one request in flight. They never check their own deadline.
 *  - Time advances in ticks, and an attachment lasts DURATION ticks.
 *
 * Each BUG_* macro plants one protocol bug. CMakeLists.txt names the assertion that it violates.
 * Each WITNESS_* macro asserts that a legal behavior never occurs, to show that the model has it.
 */
#ifndef MAX_TIME
#define MAX_TIME 3
#endif
#define DURATION 2

mtype = { GRANT, RENEW, WRITE };

typedef Replica {
  byte group_time;
  byte writer_term;
  byte expiry_time; /* Group time; exclusive. */
  byte renewal_age = DURATION /* On the unadjusted clock, up to DURATION. */
};

typedef Client {
  byte writer_term;
  byte clock_offset; /* Its estimate of group time, minus real time, plus MAX_TIME. */
  mtype request; /* 0: none in flight. */
  byte send_time
};

typedef Entry {
  mtype type; /* 0: the follower has applied every entry. */
  byte writer_term;
  byte stamp;
  byte start_time; /* The attachment lasts from here. */
  bool may_replace; /* The leader's unadjusted clock has seen the full duration. */
  bool leader_verdict
};

Replica replicas[2];
Client clients[2];
Entry entry;
bit leader;
byte real_time;
bool has_clock_stopped, has_clock_jumped;

/* History variables about the latest attachment, which only the assertions read. */
byte latest_term;
byte holder_deadline; /* The holder may rely on the attachment before this real time. */
byte lapse_time; /* With running clocks, nothing is accepted at or after this real time. */
bool was_reported_expired;

hidden byte verdict, replicas_agree, one_writer, lapse_is_timely, lapse_is_permanent;
hidden byte holder_keeps_full_duration, witness_is_unreachable;

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define LEADER replicas[leader]
#define FOLLOWER replicas[1 - leader]

#ifdef BUG_EXPIRE_BY_LOCAL_CLOCK
#define GET_APPLY_TIME(replica) replica.group_time
#else
#define GET_APPLY_TIME(replica) entry.stamp
#endif
#define IS_LIVE(replica) (GET_APPLY_TIME(replica) < replica.expiry_time)

inline check_property(name, condition) { name = (condition); assert(name) }

inline apply_entry(replica) {
  if
  :: entry.type == GRANT -> verdict = !IS_LIVE(replica) && entry.may_replace
#ifdef BUG_SKIP_EXPIRY_CHECK
  :: entry.type == WRITE -> verdict = entry.writer_term == replica.writer_term
#endif
#ifdef BUG_SKIP_TERM_CHECK
  :: entry.type == WRITE -> verdict = IS_LIVE(replica)
#endif
#ifdef BUG_REVIVE_BY_RENEWAL
  :: entry.type == RENEW -> verdict = entry.writer_term == replica.writer_term
#endif
  :: else -> verdict = entry.writer_term == replica.writer_term && IS_LIVE(replica)
  fi;
  if
  :: verdict && entry.type != WRITE ->
     replica.writer_term = replica.writer_term + (entry.type == GRANT);
     replica.expiry_time = MAX(replica.expiry_time, entry.start_time + DURATION)
  :: else
  fi
}

inline check_verdict(client) {
  if
  :: verdict && entry.type == GRANT ->
     check_property(holder_keeps_full_duration, real_time >= holder_deadline);
     latest_term = LEADER.writer_term; was_reported_expired = false;
     holder_deadline = client.send_time + DURATION; lapse_time = real_time + DURATION
  :: verdict && entry.type != GRANT ->
     check_property(one_writer, client.writer_term == latest_term);
     check_property(lapse_is_timely, has_clock_stopped || real_time < lapse_time);
     check_property(lapse_is_permanent, !was_reported_expired);
#ifdef WITNESS_SUCCESSOR_WRITES
     check_property(witness_is_unreachable, entry.type != WRITE || latest_term == 1);
#endif
     if
     :: entry.type == RENEW ->
        holder_deadline = client.send_time + DURATION;
        lapse_time = MAX(lapse_time, holder_deadline)
     :: else
     fi
  :: !verdict && entry.type != GRANT && client.writer_term == latest_term ->
     was_reported_expired = true
  :: else
  fi
}

#define GET_SEND_ESTIMATE(client) (client.send_time + client.clock_offset - MAX_TIME)

inline commit_request(client) {
  entry.type = client.request; entry.writer_term = client.writer_term;
  entry.stamp = LEADER.group_time; entry.start_time = entry.stamp;
#ifndef BUG_RENEW_FROM_STAMP
  if
  :: entry.type == RENEW -> entry.start_time = MIN(entry.stamp, GET_SEND_ESTIMATE(client))
  :: else
  fi;
#endif
#ifdef BUG_TRUST_GROUP_TIME
  entry.may_replace = true;
#else
  entry.may_replace = LEADER.renewal_age >= DURATION;
#endif
#ifndef BUG_DECREASE_GROUP_TIME
  FOLLOWER.group_time = MAX(FOLLOWER.group_time, LEADER.group_time);
#endif
  apply_entry(LEADER);
  entry.leader_verdict = verdict;
  check_verdict(client);
  if
  :: verdict && entry.type != WRITE ->
     LEADER.renewal_age = 0; FOLLOWER.renewal_age = 0;
     client.writer_term = LEADER.writer_term;
     client.clock_offset = entry.stamp + MAX_TIME - real_time
  :: else
  fi;
  client.request = 0; client.send_time = 0
}

inline take_client_step(client) {
  if
  :: client.request == 0 ->
     client.send_time = real_time;
     if
     :: client.writer_term == 0 -> client.request = GRANT
     :: client.writer_term != 0 -> client.request = RENEW
     :: client.writer_term != 0 -> client.request = WRITE
     fi
  :: client.request != 0 && entry.type == 0 -> commit_request(client)
  fi
}

inline advance_clock(replica) {
  if
  :: replica.group_time++; replica.renewal_age = MIN(replica.renewal_age + 1, DURATION)
  :: has_clock_stopped = true
  fi
}

active proctype run_volume() {
end:
  do
  :: atomic { take_client_step(clients[0]) }
  :: atomic { take_client_step(clients[1]) }
  :: atomic {
       entry.type != 0 ->
       apply_entry(FOLLOWER);
       check_property(replicas_agree, verdict == entry.leader_verdict);
       entry.type = 0; entry.writer_term = 0; entry.stamp = 0; entry.start_time = 0;
       entry.may_replace = false; entry.leader_verdict = false
     }
  :: atomic {
       real_time < MAX_TIME -> real_time++; advance_clock(replicas[0]); advance_clock(replicas[1])
     }
  :: atomic {
       !has_clock_jumped ->
       has_clock_jumped = true; LEADER.group_time = LEADER.group_time + DURATION
     }
  :: atomic {
       entry.type == 0 -> /* An election. The new leader has applied the whole log. */
       leader = 1 - leader;
#ifdef BUG_RESET_EXPIRY_ON_ELECTION
       if
       :: LEADER.writer_term != 0 ->
          LEADER.expiry_time = LEADER.group_time + DURATION;
          FOLLOWER.expiry_time = LEADER.expiry_time
       :: else
       fi
#endif
     }
  od
}
