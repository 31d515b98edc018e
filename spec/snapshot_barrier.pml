/* The creation of a snapshot. Node i writes file i once, and the metanode of that file is node 1 - i. Each
   overwrite takes two transactions: a removal, and an insertion. At any step a gate may time out, node 0 may
   crash, and node 1 may join, if it is not a member from the start. */
#define OLD 0
#define REMOVED 1
#define NEW 2

bool is_closed[2], has_timed_out[2], has_view[2], is_in_progress[2], is_dirty[2], has_returned[2];
/* Of each write: the other one had returned, or a gate had been opened, before its start. */
bool follows_other[2], follows_opening[2];
bool is_committed, is_opening, is_dead, is_recovered, has_joined;
byte in_snapshot[2];

#define is_alive(i) (i != 0 || !is_dead)
#define is_member(i) (i != 1 || has_joined)

/* The leader replaces a metanode that is no member. */
inline apply(file, value) {
  if
  :: (is_alive(1 - file) && is_member(1 - file) -> !has_view[1 - file] : !is_committed) -> in_snapshot[file] = value
  :: else
  fi
}

proctype write(byte i) {
end_gate:
  atomic {
    is_alive(i) && is_member(i) && !is_closed[i];
    is_in_progress[i] = true;
    follows_other[i] = has_returned[1 - i];
    follows_opening[i] = is_opening
  }
end_log:
  atomic { is_alive(i) -> is_dirty[i] = true }
end_return:
  atomic { is_alive(i) -> is_in_progress[i] = false; has_returned[i] = true }
}

/* Also stands for the replay. */
proctype flush(byte i) {
end:
  atomic { is_dirty[i] -> apply(i, REMOVED) }
  atomic { apply(i, NEW); is_dirty[i] = false }
}

proctype expire_gate(byte i) {
end:
  atomic { is_closed[i] -> is_closed[i] = false; has_timed_out[i] = true }
}

proctype receive_view(byte i) {
end:
  atomic { is_committed -> has_view[i] = true }
}

proctype join() { atomic { has_view[1] = has_view[1] || (!has_joined && is_committed); has_joined = true } }

proctype crash() {
  is_dead = true;
end:
  atomic { !is_dirty[0] -> is_recovered = true }
}

/* It stops at an end label if the attempt fails. */
proctype create_snapshot() {
  byte i;
  bool is_called[2];
  bool had_returned[2];
  atomic {
    for (i : 0 .. 1) {
      is_called[i] = is_alive(i) && is_member(i);
      had_returned[i] = has_returned[i]
    }
  }
#ifndef NO_RECOVERY_WAIT
end_recovery:
  is_called[0] || is_recovered;
#endif
  for (i : 0 .. 1) {
    if
    :: is_called[i] ->
      is_closed[i] = true;
#ifndef NO_DRAIN
end_drain:
      !is_in_progress[i];
#endif
#ifndef NO_FLUSH
end_flush:
      !is_dirty[i];
#endif
      skip
    :: else
    fi
  }
  is_committed = true;
#ifndef NO_ADVANCE_ROUND
end_advance:
  (has_view[0] || !is_called[0]) && (has_view[1] || !is_called[1]);
#endif
  is_opening = true;
  for (i : 0 .. 1) {
end_open:
    atomic {
#ifndef NO_TIMEOUT_CHECK
      !is_called[i] || (is_alive(i) && !has_timed_out[i]);
#endif
      is_closed[i] = false
    }
  }
#ifndef NO_JOIN_CHECK
end_join:
  is_called[1] == has_joined;
#endif
end_check:
  atomic {
    !is_dirty[0] && !is_dirty[1];
    for (i : 0 .. 1) {
      byte expected_value = in_snapshot[i];
      if
      :: had_returned[i] || (follows_other[1 - i] && in_snapshot[1 - i] == NEW) -> expected_value = NEW
      :: follows_opening[i] || in_snapshot[i] == REMOVED -> expected_value = OLD
      :: else
      fi;
      assert(in_snapshot[i] == expected_value)
    }
  }
}

init {
  atomic {
    run write(0); run write(1); run flush(0); run flush(1); run expire_gate(0); run expire_gate(1);
    run receive_view(0); run receive_view(1); run join(); run crash(); run create_snapshot()
  }
}
