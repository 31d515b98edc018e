/*
 * A node holds an exclusive lock, and makes one change. Its lease ends up to three times, and it resumes or is expelled.
 * A contender requests the lock, and the lock server may be replaced. See README.md.
 *
 * Guards: -DNO_OUTCOME_CHECK, -DNO_RECOVERY_WAIT, -DNO_EVIDENCE_RETENTION, -DNO_LOCK_RETENTION, -DNO_REBUILD_WAIT,
 * -DNO_CLAIM_WAIT, -DNO_SUCCESSOR_CHECK, -DNO_INTENT_WAIT, -DNO_COMPLETENESS_CHECK.
 */

#define INCARNATION_COUNT 3
#define FOR_ALL(index) for (index : 0 .. INCARNATION_COUNT - 1)

#define WITHOUT_EFFECT 0
#define IN_DOUBT 1
#define APPLIED 2
#define RETURNED 3

/* The cluster record. Incarnations below ended_count are fenced, and those below recovered_count are recovered. */
byte ended_count = 0;
byte recovered_count = 0;
bool is_lapsed[INCARNATION_COUNT];

/* The node. */
byte incarnation = 0;
bool is_serving = true;
bool is_expelled;
byte outcome = WITHOUT_EFFECT;
byte sender;
bool is_claim_in_flight;
bool has_sent_claim = true;

/* The change is in the log of `sender`, and not replayed yet. The evidence shows that it has taken effect. */
bool is_logged;
bool has_evidence;
byte applied_count = 0;

/* The lock server. */
bool is_holder[INCARNATION_COUNT];
bool is_unreported[INCARNATION_COUNT];
bool is_server_replaced;
bool has_contender_lock;

/* The manager that replaces the lock server. An incarnation sends kIntentsComplete before it inherits the lock. */
bool has_complete_intents[INCARNATION_COUNT];
bool has_intent[INCARNATION_COUNT];

/* The specification. */
bool expected_value = true;

#define IS_ACTIVE (ended_count == incarnation)
#define HAS_SUCCESSOR (IS_ACTIVE && incarnation > 0)

#ifdef NO_LOCK_RETENTION
#define HOLDS(index) (is_holder[index] && index >= recovered_count)
#else
#define HOLDS(index) (is_holder[index] && (index >= recovered_count || is_lapsed[index]))
#endif

#ifdef NO_COMPLETENESS_CHECK
#define MAY_CONFLICT(index) has_intent[index]
#else
#define MAY_CONFLICT(index) (has_intent[index] || !has_complete_intents[index])
#endif

#ifdef NO_INTENT_WAIT
#define IS_INTENT_CONFIRMED true
#else
#define IS_INTENT_CONFIRMED has_intent[incarnation]
#endif

#ifdef NO_REBUILD_WAIT
#define IS_AWAITED(index) (is_unreported[index] && index >= recovered_count)
#else
#define IS_AWAITED(index) \
  (is_unreported[index] && (index >= recovered_count || (is_lapsed[index] && MAY_CONFLICT(index))))
#endif

#define BLOCKS(index) (HOLDS(index) || IS_AWAITED(index))

#ifdef NO_RECOVERY_WAIT
#define MAY_RESOLVE true
#else
#define MAY_RESOLVE (recovered_count == incarnation)
#endif

#ifdef NO_CLAIM_WAIT
#define IS_CLAIM_CONFIRMED true
#else
#define IS_CLAIM_CONFIRMED (!is_claim_in_flight)
#endif

#ifdef NO_SUCCESSOR_CHECK
#define MAY_EXPEL true
#else
#define MAY_EXPEL (!HAS_SUCCESSOR)
#endif

#ifdef NO_EVIDENCE_RETENTION
#define MAY_DELETE_EVIDENCE (sender < recovered_count)
#else
#define MAY_DELETE_EVIDENCE (sender < recovered_count && !is_lapsed[sender])
#endif

#define IS_RESUMING (IS_ACTIVE && !is_serving && !is_expelled)

inline apply_change() {
  is_logged = false;
  has_evidence = true;
  applied_count++;
  assert((applied_count == 1) == expected_value)
}

inline end_lapses() {
  FOR_ALL(index) { is_lapsed[index] = false }
}

active proctype node() {
  byte index;
end:
  do
  /* The record of the change reaches the log, or is lost. */
  :: atomic {
       IS_ACTIVE && is_serving && outcome == WITHOUT_EFFECT ->
       outcome = IN_DOUBT;
       sender = incarnation;
       has_evidence = false;
       /* The replay of an earlier record is still to come. */
       assert(!is_logged == expected_value);
       if
       :: is_logged = true
       :: skip
       fi
     }
  :: atomic { IS_ACTIVE && is_serving && outcome == IN_DOUBT && is_logged -> apply_change(); outcome = APPLIED }
  :: atomic {
       IS_ACTIVE && is_serving && outcome == APPLIED ->
       outcome = RETURNED;
       assert((applied_count == 1) == expected_value)
     }
  /* A call of the application, which relies on the lock. */
  :: atomic { IS_ACTIVE && is_serving -> assert(!has_contender_lock == expected_value) }
  /* The node joins again. */
  :: atomic {
       !IS_ACTIVE && !is_expelled && incarnation + 1 < INCARNATION_COUNT ->
       is_expelled = !is_lapsed[incarnation];
       incarnation++;
       is_serving = false;
       has_sent_claim = false;
       is_claim_in_flight = false
     }
  :: atomic {
       IS_RESUMING && outcome == IN_DOUBT && MAY_RESOLVE ->
#ifdef NO_OUTCOME_CHECK
       outcome = WITHOUT_EFFECT
#else
       outcome = (has_evidence -> APPLIED : WITHOUT_EFFECT)
#endif
     }
  :: atomic { IS_RESUMING && !has_sent_claim -> has_sent_claim = true; is_claim_in_flight = true }
  :: atomic {
       IS_RESUMING && outcome != IN_DOUBT && has_sent_claim && IS_CLAIM_CONFIRMED && IS_INTENT_CONFIRMED ->
       end_lapses();
       is_serving = true
     }
  od
}

active proctype leader() {
  byte index;
end:
  do
  :: atomic { IS_ACTIVE && !is_expelled -> is_lapsed[incarnation] = true; ended_count++ }
  :: atomic {
       recovered_count < ended_count ->
       if
       :: is_logged && sender == recovered_count -> apply_change()
       :: else
       fi;
       recovered_count++
     }
  :: atomic { has_evidence && MAY_DELETE_EVIDENCE -> has_evidence = false }
  /* expulsion_timeout has passed. */
  :: atomic { MAY_EXPEL -> end_lapses() }
  od
}

active proctype lock_server() {
  byte index;
  is_holder[0] = true;
end:
  do
  :: atomic { IS_ACTIVE && is_claim_in_flight -> is_claim_in_flight = false; is_holder[incarnation] = true }
  :: atomic {
       !is_server_replaced ->
       is_server_replaced = true;
       FOR_ALL(index) { is_holder[index] = false; is_unreported[index] = index <= incarnation }
     }
  /* The manager has joined after the first incarnation got its lock, so that intent precedes kIntentsComplete. */
  :: atomic {
       IS_ACTIVE && !has_complete_intents[incarnation] ->
       has_complete_intents[incarnation] = true;
       has_intent[incarnation] = incarnation == 0
     }
  :: atomic { IS_ACTIVE && has_complete_intents[incarnation] && has_sent_claim -> has_intent[incarnation] = true }
  /* The active incarnation reports to the new server. */
  :: atomic {
       IS_ACTIVE && is_unreported[incarnation] ->
       is_unreported[incarnation] = false;
       is_holder[incarnation] = has_sent_claim
     }
  :: atomic { !BLOCKS(0) && !BLOCKS(1) && !BLOCKS(2) -> has_contender_lock = true }
  od
}
