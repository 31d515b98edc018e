/* Quota credit: two writers, one metanode, and a leader that polls (docs/internals/quotas.md).
   Writer 0 may crash, and the leader may change once. Grants are messages that can be delayed.
   Safety: the applied and the dirty bytes never exceed the limit. */
#define LIMIT 2
#define MAX_POLL_COUNT 3
#define is_alive(writer) (writer != 0 || !has_crashed)

/* Of the writers. */
byte available[2], dirty[2], spent[2], last_poll[2];
/* A grant in flight, as its poll number plus 1. */
byte grant[2];
bool has_crashed;
/* Of the metanode. */
byte usage;
/* Of the leader. */
byte bound, recent_credit, poll_number;
bool is_ledger_complete = true;

active [2] proctype Writer() {
  byte self = _pid;
end:
  do
  :: atomic {
       is_alive(self) && grant[self] == 0 && is_ledger_complete && bound < LIMIT ->
       bound++; recent_credit++; grant[self] = poll_number + 1
     }
  :: atomic {
       is_alive(self) && grant[self] != 0 ->
#ifndef NO_GRANT_DISCARD
       if
       :: grant[self] > last_poll[self] -> available[self]++
       :: else
       fi;
#else
       available[self]++;
#endif
       grant[self] = 0
     }
  :: atomic {
       is_alive(self) && available[self] > 0 ->
       available[self]--; dirty[self]++; spent[self]++;
       byte expected_value = LIMIT;
       assert(usage + dirty[0] + dirty[1] <= expected_value)
     }
  /* A flush, or the replay. */
  :: atomic { dirty[self] > 0 -> dirty[self]--; usage++ }
  :: atomic { self == 0 && !has_crashed -> has_crashed = true }
  od
}

inline collect_credit(writer) {
  atomic {
    if
    :: is_alive(writer) ->
       last_poll[writer] = poll_number;
       if
       :: dirty[writer] == 0 -> available[writer] = 0; spent[writer] = 0
       :: skip
       fi;
#ifndef NO_SPENT_CREDIT
       polled_bound = polled_bound + spent[writer];
#endif
       polled_bound = polled_bound + available[writer]
#ifndef NO_RECOVERY_WAIT
    :: !is_alive(writer) && dirty[writer] == 0
#else
    :: !is_alive(writer)
#endif
    fi
  }
}

active proctype Leader() {
  byte polled_bound;
  bool has_changed;
end:
  do
  :: atomic { poll_number < MAX_POLL_COUNT -> poll_number++; recent_credit = 0; polled_bound = 0 }
#ifdef NO_POLL_ORDER
     polled_bound = usage;
#endif
     collect_credit(0);
     collect_credit(1);
#ifndef NO_POLL_ORDER
     polled_bound = polled_bound + usage;
#endif
     atomic {
       bound = polled_bound;
#ifndef NO_CONCURRENT_GRANTS
       bound = bound + recent_credit;
#endif
       is_ledger_complete = true
     }
  :: atomic {
       !has_changed -> has_changed = true; bound = 0;
#ifndef NO_FIRST_POLL
       is_ledger_complete = false
#endif
     }
  od
}
