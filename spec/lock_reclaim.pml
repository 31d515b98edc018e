/*
 * A node holds one exclusive lock, and is expelled repeatedly. Each new incarnation reclaims the lock unless the
 * application has unlocked it. A contender locks, unlocks and tests it, and the lock server may be replaced.
 * See README.md.
 *
 * Guards: -DNO_GRANT_REVOCATION, -DNO_QUERY_REVOCATION, -DNO_RECLAIM_WAIT, -DNO_RECLAIM_ORDER.
 */

#define INCARNATION_COUNT 4
#define CONTENDER INCARNATION_COUNT
#define NOBODY (INCARNATION_COUNT + 1)

#define UNCONFIRMED 0
#define VALID 1
#define LOST 2
#define UNLOCKED 3

#define NO_MESSAGE 0
#define REQUEST 1
#define GRANT 2
#define DENIAL 3

/* The server. Incarnations below recovered_count are recovered. */
byte holder = 0;
byte revocable_holder = NOBODY;
byte recovered_count = 0;
bool is_server_replaced;

/* The node. */
byte incarnation = 0;
byte lock_state = VALID;
/* The incarnations from this one on may be listed as the holder. */
byte first_possible_holder = 0;
byte reclaim_message = NO_MESSAGE;
bool is_release_pending;
/* The client has a grant, which it claims at a new server. */
bool has_grant = true;

/* The specification: what the application would read if nobody else had found the lock free. */
bool expected_value = true;
bool value = true;

#ifdef NO_RECLAIM_ORDER
#define MAY_SEND_RELEASE true
#else
#define MAY_SEND_RELEASE (reclaim_message == NO_MESSAGE)
#endif

#ifdef NO_RECLAIM_WAIT
#define MAY_ANSWER true
#else
#define MAY_ANSWER (holder >= incarnation)
#endif

active proctype node() {
end:
  do
  :: atomic {
       incarnation + 1 < INCARNATION_COUNT ->
       incarnation++;
       has_grant = false;
       is_release_pending = false;
       lock_state = (lock_state == VALID -> UNCONFIRMED : lock_state);
       reclaim_message = (lock_state == UNCONFIRMED -> REQUEST : NO_MESSAGE)
     }
  :: atomic {
       reclaim_message == GRANT || reclaim_message == DENIAL ->
       has_grant = reclaim_message == GRANT;
       if
       :: lock_state == UNCONFIRMED && has_grant -> lock_state = VALID; first_possible_holder = incarnation
       :: lock_state == UNCONFIRMED && !has_grant ->
          lock_state = LOST;
          /* A lock is lost only to another client or with its server. */
          assert(value != expected_value || is_server_replaced)
       :: else
       fi;
       reclaim_message = NO_MESSAGE
     }
  :: atomic { lock_state != UNLOCKED -> lock_state = UNLOCKED; is_release_pending = true }
  :: atomic {
       is_release_pending && MAY_SEND_RELEASE ->
       is_release_pending = false;
       has_grant = false;
       holder = (holder == incarnation -> NOBODY : holder)
     }
  /* A call of the application. A fenced incarnation cannot complete one. */
  :: atomic { lock_state == VALID -> assert(value == expected_value) }
  od
}

active proctype lock_server() {
end:
  do
  :: atomic {
       recovered_count < incarnation ->
       if
       :: holder == recovered_count -> revocable_holder = holder; holder = NOBODY
       :: else
       fi;
       recovered_count++
     }
  :: atomic {
       reclaim_message == REQUEST && MAY_ANSWER ->
       if
       :: revocable_holder >= first_possible_holder && revocable_holder < incarnation ->
          revocable_holder = NOBODY;
          holder = incarnation;
          reclaim_message = GRANT
       :: else -> reclaim_message = DENIAL
       fi
     }
  /* A new server answers once each member has reported or is recovered. The old server's answer is discarded. */
  :: atomic {
       !is_server_replaced && recovered_count == incarnation ->
       is_server_replaced = true;
       revocable_holder = NOBODY;
       holder = (has_grant -> incarnation : (holder == CONTENDER -> CONTENDER : NOBODY));
       reclaim_message = (reclaim_message == NO_MESSAGE -> NO_MESSAGE : REQUEST)
     }
  od
}

active proctype contender() {
end:
  do
  :: atomic {
       holder == NOBODY ->
       holder = CONTENDER;
       value = false;
#ifndef NO_GRANT_REVOCATION
       revocable_holder = NOBODY
#endif
     }
  :: atomic { holder == CONTENDER -> holder = NOBODY }
  /* F_GETLK finds no holder, and the contender acts on that. */
  :: atomic {
       holder == NOBODY ->
       value = false;
#ifndef NO_QUERY_REVOCATION
       revocable_holder = NOBODY
#endif
     }
  /* Once the unlock has returned, the running incarnation holds nothing. */
  :: atomic {
       lock_state == UNLOCKED && !is_release_pending -> assert((holder != incarnation) == expected_value)
     }
  od
}
