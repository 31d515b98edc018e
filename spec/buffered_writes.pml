/*
 * One node writes two bytes of a buffered file, and may crash at any step. A timer retires its intents, and fsync
 * or a revoke synchronizes the file. See README.md.
 *
 * Guards: -DNO_INTENT_WAIT, -DNO_INTENT_RETENTION, -DNO_RETIREMENT_ORDER, -DNO_RETIREMENT_WAIT,
 * -DNO_DURABLE_WRITE_RETIREMENT, -DNO_SYNCED_EXCLUSION, -DNO_WHOLE_RANGE_LOSS.
 */

#define BYTE_COUNT 2
#define WRITE_COUNT 4
#define HOLE 0
#define LOST 255

mtype = { DATA, INTENT };

/* Records become durable in order. An INTENT record has a bit for each byte, and retires with none. */
chan pending_records = [3] of { mtype, byte, byte };

/* What the replay finds. */
byte logged_value[BYTE_COUNT];
byte logged_intent;
/* The bytes that have a record after the last intent. */
byte logged_since_intent;

/* The memory of the writer. */
byte buffered_value[BYTE_COUNT];
byte writable;
byte bufferable = 3;

/* The last write that has returned, the one in progress, and the bytes that must stay readable. */
byte expected_value[BYTE_COUNT];
byte pending_value[BYTE_COUNT];
byte synced;

inline log_buffered_byte(index) {
  if
  :: buffered_value[index] != HOLE -> atomic { pending_records ! DATA, index, buffered_value[index]; buffered_value[index] = HOLE }
  :: else -> skip
  fi
}

inline retire_intent() {
  writable = 0;
#ifdef NO_RETIREMENT_ORDER
  pending_records ! INTENT, 0, 0;
#endif
  log_buffered_byte(0);
  log_buffered_byte(1);
#ifndef NO_RETIREMENT_ORDER
  pending_records ! INTENT, 0, 0;
#endif
#ifndef NO_RETIREMENT_WAIT
  empty(pending_records)
#endif
}

active proctype writer() {
  byte value;
  byte index;
end:
  do
  :: value < WRITE_COUNT ->
    atomic {
      value++;
      if
      :: index = 0
      :: index = 1
      fi;
      pending_value[index] = value
    }
    if
    :: (bufferable & (1 << index)) != 0 ->
      if
      :: (writable & (1 << index)) == 0 ->
        /* The intent may also cover the other byte. */
        if
        :: writable = writable | (1 << index)
        :: writable = writable | bufferable
        fi;
        pending_records ! INTENT, 0, writable;
#ifndef NO_INTENT_WAIT
        empty(pending_records)
#endif
      :: else -> skip
      fi;
      atomic { buffered_value[index] = value; expected_value[index] = value }
    /* Any write may be durable. */
    :: bufferable = bufferable & ~(1 << index);
#ifndef NO_DURABLE_WRITE_RETIREMENT
      if
      :: (writable & (1 << index)) != 0 -> retire_intent()
      :: else -> skip
      fi;
#endif
      pending_records ! DATA, index, value;
      atomic { empty(pending_records) -> expected_value[index] = value; synced = synced | (1 << index) }
    fi
  /* A full batch is logged while the intent stays. */
  :: buffered_value[0] != HOLE -> log_buffered_byte(0)
  /* The timer. */
  :: writable != 0 -> retire_intent()
  /* fsync, close or a revoke. Afterwards only holes are bufferable. */
  :: retire_intent();
    atomic {
      synced = (expected_value[0] != HOLE) | ((expected_value[1] != HOLE) << 1);
#ifndef NO_SYNCED_EXCLUSION
      bufferable = 3 & ~synced
#endif
    }
  od
}

active proctype log() {
  mtype kind;
  byte index;
  byte value;
end:
  do
  :: atomic {
      pending_records ? kind, index, value ->
      if
      :: kind == DATA -> logged_value[index] = value; logged_since_intent = logged_since_intent | (1 << index)
      :: kind == INTENT -> logged_intent = value; logged_since_intent = 0
      fi;
      kind = 0; index = 0; value = 0
    }
#ifdef NO_INTENT_RETENTION
  /* The log is trimmed. */
  :: logged_intent = 0
#endif
  od
}

inline check_byte(index) {
#ifdef NO_WHOLE_RANGE_LOSS
  result = ((logged_intent & ~logged_since_intent & (1 << index)) != 0 -> LOST : logged_value[index]);
#else
  result = ((logged_intent & (1 << index)) != 0 -> LOST : logged_value[index]);
#endif
  assert(result == expected_value[index] || result == pending_value[index] ||
         (result == LOST && (synced & (1 << index)) == 0))
}

/* The crash, the replay and a read. */
active proctype recovery() {
  byte result;
  atomic { check_byte(0); check_byte(1) }
}
