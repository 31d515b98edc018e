/*
 * A write without a delegation may time out at any step, and its report is lost. A monitor queries the size, and
 * the metanode may be replaced between two queries. See README.md.
 *
 * Guards: -DNO_RECALL_REQUEST, -DNO_EARLY_BLOCK, -DNO_SECOND_CHECK, -DNO_REQUEST_TIME.
 */

#define QUERY_COUNT 3
#define OLD_SIZE 1
#define NEW_SIZE 2
#define UNKNOWN_SIZE 0

/* The writer. */
bool has_call_failed;
bool is_recall_blocked;
bool is_write_finished;
byte logged_size = OLD_SIZE;

/* The metanode. */
bool is_recall_requested;
byte known_size = OLD_SIZE;

/* The result of the first query that has started after the failure of the call. */
byte expected_value = UNKNOWN_SIZE;

active proctype timer() { has_call_failed = true }

active proctype writer() {
#ifndef NO_EARLY_BLOCK
  is_recall_blocked = true;
#endif
#ifndef NO_RECALL_REQUEST
  is_recall_requested = true;
#endif
  is_recall_blocked = true;
  atomic {
    if
#ifndef NO_SECOND_CHECK
    :: has_call_failed -> skip
#endif
    :: else -> logged_size = NEW_SIZE
    fi;
    is_recall_blocked = false;
    is_write_finished = true
  }
}

active proctype monitor() {
  byte query_count;
  bool follows_failure;
  bool asks_all_writers;
  do
  :: query_count < QUERY_COUNT ->
    query_count++;
    if
    :: skip
    /* A new metanode asks all writers first. */
    :: atomic { known_size = OLD_SIZE; is_recall_requested = true }
    fi;
    follows_failure = has_call_failed;
    atomic {
      if
      :: asks_all_writers = is_recall_requested
      /* The periodic recall. */
      :: asks_all_writers = true
      fi;
      is_recall_requested = false
    }
    if
    :: asks_all_writers ->
      /* The recall waits only for a block that exists when it arrives. */
      atomic { !is_recall_blocked -> known_size = logged_size }
#ifdef NO_REQUEST_TIME
      /* The end of a recall also discards the requests that have arrived during it. */
      is_recall_requested = false
#endif
    :: else -> skip
    fi;
    if
    :: follows_failure && expected_value == UNKNOWN_SIZE -> expected_value = known_size
    :: else -> skip
    fi
  :: else -> break
  od;
  is_write_finished -> assert(expected_value == UNKNOWN_SIZE || expected_value == logged_size)
}
