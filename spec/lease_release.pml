/*
 * Two successive daemons of one node cache and change one value, and exit. Their supervisors release their
 * leases. No lease ends by itself, so nothing here depends on a clock. See README.md.
 *
 * Guards: -DNO_INVALIDATION_WAIT, -DNO_CONNECTION_CHECK, -DNO_HOLDER_CHECK, -DNO_FENCE, -DNO_RECOVERY_WAIT.
 */

#define DAEMON_COUNT 2
#define NO_DAEMON DAEMON_COUNT
#define MAX_SURVIVOR_WRITES 2
#define NO_PAGE 0
#define INITIAL_VALUE 1
#define DAEMON_VALUE(daemon) (2 + (daemon))
#define SURVIVOR_VALUE(index) (2 + DAEMON_COUNT + (index))

#define ACTIVE 1
#define EXPELLED 2
#define FENCED 3
#define RECOVERED 4

/* The cluster. */
byte member_state[DAEMON_COUNT];
byte token_holder = NO_DAEMON;
byte stored_value = INITIAL_VALUE;
bool is_change_logged[DAEMON_COUNT];

/* A message that was sent may arrive at any later time. */
bool is_change_sent[DAEMON_COUNT];
bool is_release_sent[DAEMON_COUNT];

/* The mounts. */
bool has_exited[DAEMON_COUNT];
bool is_aborted[DAEMON_COUNT];
bool has_call_failed[DAEMON_COUNT];
byte cached_page[DAEMON_COUNT];

/* The specification: the value of the last change that took effect before its call returned. */
byte expected_value = INITIAL_VALUE;

#ifdef NO_FENCE
#define IS_FENCED(daemon) false
#else
#define IS_FENCED(daemon) (member_state[daemon] >= FENCED)
#endif

#ifdef NO_HOLDER_CHECK
#define IS_RELEASED(daemon) (is_release_sent[0] || is_release_sent[1])
#else
#define IS_RELEASED(daemon) is_release_sent[daemon]
#endif

#ifdef NO_RECOVERY_WAIT
#define CALL_FAILURE_STATE EXPELLED
#else
#define CALL_FAILURE_STATE RECOVERED
#endif

active [DAEMON_COUNT] proctype mount_daemon() {
  byte daemon = _pid;
  bool has_token;
end_join:
  atomic { daemon == 0 || has_exited[0] -> member_state[daemon] = ACTIVE }
  do
  :: atomic { token_holder == NO_DAEMON && member_state[daemon] == ACTIVE -> token_holder = daemon; has_token = true }
  /* It trusts its lease, whatever the leader has committed. */
  :: atomic { has_token && !is_change_sent[daemon] -> cached_page[daemon] = stored_value }
  :: atomic { has_token -> cached_page[daemon] = NO_PAGE; is_change_sent[daemon] = true }
  :: has_exited[daemon] = true; break
  od
}

active [DAEMON_COUNT] proctype kernel() {
  byte daemon = _pid % DAEMON_COUNT;
  do
  :: is_aborted[daemon] = true
  /* A read of a mapping, which sends no request (P2, I7). */
  :: assert(cached_page[daemon] == expected_value || cached_page[daemon] == NO_PAGE)
  od
}

active [DAEMON_COUNT] proctype supervisor() {
  byte daemon = _pid % DAEMON_COUNT;
end_exit:
  has_exited[daemon];
#ifdef NO_INVALIDATION_WAIT
  is_release_sent[daemon] = !is_aborted[daemon];
  cached_page[daemon] = NO_PAGE;
#else
  cached_page[daemon] = (is_aborted[daemon] -> cached_page[daemon] : NO_PAGE);
#ifdef NO_CONNECTION_CHECK
  is_release_sent[daemon] = true;
#else
  is_release_sent[daemon] = !is_aborted[daemon];
#endif
#endif
end_recovery:
  atomic { member_state[daemon] >= CALL_FAILURE_STATE -> has_call_failed[daemon] = true }
}

inline apply_change(daemon) {
  stored_value = DAEMON_VALUE(daemon);
  expected_value = (has_call_failed[daemon] -> expected_value : stored_value)
}

active [DAEMON_COUNT] proctype leader() {
  byte daemon = _pid % DAEMON_COUNT;
end_release:
  atomic { member_state[daemon] == ACTIVE && IS_RELEASED(daemon) -> member_state[daemon] = EXPELLED }
  member_state[daemon] = FENCED;
  atomic {
    if
    :: is_change_logged[daemon] -> apply_change(daemon)
    :: else
    fi;
    /* I12. */
    token_holder = (token_holder == daemon -> NO_DAEMON : token_holder);
    member_state[daemon] = RECOVERED
  }
}

/* The change may still be in a socket buffer, with an unexpired request lease, when the recovery ends (P4). */
active [DAEMON_COUNT] proctype receiver() {
  byte daemon = _pid % DAEMON_COUNT;
end_change:
  atomic {
    is_change_sent[daemon] && !IS_FENCED(daemon) ->
    if
    :: member_state[daemon] == RECOVERED -> apply_change(daemon)
    :: else -> is_change_logged[daemon] = true
    fi
  }
}

active proctype survivor() {
  byte write_count;
  do
  :: atomic {
      token_holder == NO_DAEMON && write_count < MAX_SURVIVOR_WRITES ->
      stored_value = SURVIVOR_VALUE(write_count);
      expected_value = stored_value;
      write_count++
    }
  /* A stat, which needs no token (I14). */
  :: assert(stored_value == expected_value)
  od
}
