/*
 * One byte of one file, two nodes that write it and take turns as its metanode, and the recovery of node 0.
 * Node 0 may be expelled at any step, and keeps running afterwards. See README.md.
 *
 * Guards: -DNO_FENCE, -DNO_SEQUENCE_CHECK, -DNO_SEAL, -DNO_RESEAL, -DNO_CLOSE_MARKER.
 */

#define MAX_WRITES 2      /* of each node */
#define MAX_REVOKES 2
#define MAX_RECORDS 6     /* in the metadata ring of node 0 */
/* All recovery attempts but the last may die. Two seals in doubt need four attempts to do harm. */
#ifdef MANY_ATTEMPTS
#define MAX_ATTEMPTS 4
#define MAX_HANDOFFS 0
#else
#define MAX_ATTEMPTS 2
#define MAX_HANDOFFS 2
#endif

#define NO_NODE 2
#define WRITE_RING 0
#define METADATA_RING 1

/* An inode is the last applied write (0 for none), both writers' sequence numbers and a change counter. */
#define WRITE_ID(node, sequence) ((node) * MAX_WRITES + (sequence))
#define GET_VALUE(inode) ((inode) & 7)
#define GET_SEQUENCE(inode, node) (((inode) >> (3 + 2 * (node))) & 3)
#define GET_COUNTER(inode) ((inode) >> 7)
#define APPLY_BATCH(inode, node, sequence) \
  (((GET_COUNTER(inode) + 1) << 7) | (GET_SEQUENCE(inode, 1 - (node)) << (5 - 2 * (node))) | \
   ((sequence) << (3 + 2 * (node))) | WRITE_ID(node, sequence))
#define CLOSE_MARKER 0
#define MAKE_VERSION(epoch, counter) ((epoch) * 8 + (counter))

#define IS_MEMBER(node) ((node) == 1 || !is_expelled)
#ifdef NO_FENCE
#define CAN_WRITE(node) true
#else
#define CAN_WRITE(node) IS_MEMBER(node)
#endif

/* A versioned block, with one write in doubt for node 0 (index 0) and for each recovery attempt. */
typedef Block {
  byte version;
  short value;
  byte doubtful_version[MAX_ATTEMPTS + 1];
  short doubtful_value[MAX_ATTEMPTS + 1]
}

/* Block servers. Only the rings of node 0 are ever read, and only their last record can be in doubt. */
Block root;
Block seal[2];
byte durable_count[2];
bool has_doubtful_record[2];
short metadata_record[MAX_RECORDS];

/* Managers. */
bool is_expelled;
bool is_metadata_replayed;
bool is_recovered;
byte token_holder = NO_NODE;
byte metanode = NO_NODE;
byte handoff_count;
byte revoke_count;

/* Nodes. A batch that was sent may arrive at any metanode, at any time, any number of times. */
short cached_inode[2];
bool is_serving[2];
byte logged_sequence[2];
byte sent_sequence[2];
byte committed_sequence[2];

/* The specification: a read returns expected_value, or an unfinished write that no read has ruled out. */
byte expected_value;
byte unfinished_value;

inline store_if_newer(block, new_version, new_value) {
  if
  :: new_version > block.version -> block.version = new_version; block.value = new_value
  :: else
  fi
}

inline start_write(block, writer, new_version, new_value) {
  block.doubtful_version[writer] = new_version;
  block.doubtful_value[writer] = new_value
}

inline finish_write(block, writer) {
  store_if_newer(block, block.doubtful_version[writer], block.doubtful_value[writer]);
  /* Forgetting the superseded writes only reduces the number of states. */
  for (other_index : 0 .. MAX_ATTEMPTS) {
    if
    :: block.doubtful_version[other_index] <= block.version -> start_write(block, other_index, 0, 0)
    :: else
    fi
  }
  other_index = 0
}

/* A read may find any write in doubt, and then writes it back to a majority. */
inline read_block(block) {
  for (index : 0 .. MAX_ATTEMPTS) {
    if
    :: block.doubtful_version[index] > block.version -> finish_write(block, index)
    :: skip
    fi
  }
  index = 0
}

/* Each of these two steps blocks forever once the node is fenced. Between them, the record is in doubt. */
inline start_append(node, ring, record) {
  CAN_WRITE(node) ->
  has_doubtful_record[ring] = has_doubtful_record[ring] || node == 0;
  if
  :: node == 0 && ring == METADATA_RING -> metadata_record[durable_count[ring]] = record
  :: else
  fi
}

inline finish_append(node, ring) {
  CAN_WRITE(node) ->
  if
  :: node == 0 && has_doubtful_record[ring] -> has_doubtful_record[ring] = false; durable_count[ring]++
  :: else
  fi
}

#define IS_CLEAN(node) (committed_sequence[node] >= logged_sequence[node])
#define HAS_METANODE (metanode != NO_NODE && IS_MEMBER(metanode) && is_serving[metanode])
#define CURRENT_VALUE GET_VALUE(cached_inode[metanode])

inline read_file() {
  assert(CURRENT_VALUE == expected_value || (unfinished_value != 0 && CURRENT_VALUE == unfinished_value));
  expected_value = CURRENT_VALUE;
  unfinished_value = 0
}

active [2] proctype writer() {
  byte node = _pid;
  bool has_token;
end:
  do
  :: atomic {
      token_holder == NO_NODE && IS_MEMBER(node) && HAS_METANODE ->
      token_holder = node;
      has_token = true;
      read_file()
    }
  /* Any later read under the token. It is enabled only if it would fail, so that the model can terminate. */
  :: atomic {
      has_token && IS_MEMBER(node) && IS_CLEAN(node) && HAS_METANODE && CURRENT_VALUE != expected_value ->
      read_file()
    }
  /* An expelled node does not know that it has lost the token. */
  :: atomic {
      has_token && logged_sequence[node] < MAX_WRITES && CAN_WRITE(node) ->
      unfinished_value = WRITE_ID(node, logged_sequence[node] + 1);
      start_append(node, WRITE_RING, 0)
    }
end_write:
    atomic {
      finish_append(node, WRITE_RING);
      logged_sequence[node]++;
      expected_value = WRITE_ID(node, logged_sequence[node]);
      unfinished_value = 0
    }
  /* Flush. */
  :: atomic { IS_MEMBER(node) && sent_sequence[node] < logged_sequence[node] -> sent_sequence[node]++ }
  /* Revoke (I5). */
  :: atomic {
      has_token && IS_MEMBER(node) && IS_CLEAN(node) && revoke_count < MAX_REVOKES ->
      revoke_count++;
      has_token = false;
      token_holder = NO_NODE
    }
  od
}

#ifdef NO_SEQUENCE_CHECK
#define CAN_APPLY(sender, sequence) (sequence <= sent_sequence[sender] && GET_COUNTER(cached_inode[node]) < 4)
#else
#define CAN_APPLY(sender, sequence) \
  (sequence <= sent_sequence[sender] && sequence == GET_SEQUENCE(cached_inode[node], sender) + 1)
#endif

inline accept_batch(sender, sequence) {
  CAN_APPLY(sender, sequence) && CAN_WRITE(node) ->
  is_serving[node] = false;
  is_changed = true;
  cached_inode[node] = APPLY_BATCH(cached_inode[node], sender, sequence)
}

/* Replies to a batch or to its duplicate. */
inline acknowledge_batch(sender) {
  IS_MEMBER(node) && GET_SEQUENCE(cached_inode[node], sender) > committed_sequence[sender] ->
  committed_sequence[sender] = GET_SEQUENCE(cached_inode[node], sender)
}

active [2] proctype metanode_role() {
  byte node = _pid - 2;
  byte index;
  byte other_index;
  byte version;
  bool is_changed;
end_closed:
  atomic {
    metanode == NO_NODE && IS_MEMBER(node) ->
    metanode = node;
    read_block(root);
    cached_inode[node] = root.value;
    version = root.version;
    is_serving[node] = true
  }
end_open:
  do
  :: atomic {
      if
      :: accept_batch(0, 1)
      :: accept_batch(0, 2)
      :: accept_batch(1, 1)
      :: accept_batch(1, 2)
      fi;
      start_append(node, METADATA_RING, cached_inode[node])
    }
end_commit:
    atomic { finish_append(node, METADATA_RING); is_serving[node] = true }
  :: atomic { acknowledge_batch(0) }
  :: atomic { acknowledge_batch(1) }
  :: atomic { handoff_count < MAX_HANDOFFS -> handoff_count++; is_serving[node] = false }
    break
  od;

  /* Handoff (I9): checkpoint, close marker, release. */
  if
  :: is_changed && node == 1 -> atomic { store_if_newer(root, version + 1, cached_inode[node]) }
  :: is_changed && node == 0 ->
end_checkpoint_start:
    atomic { CAN_WRITE(node) -> start_write(root, 0, version + 1, cached_inode[node]) }
end_checkpoint_finish:
    atomic { CAN_WRITE(node) -> finish_write(root, 0) }
#ifndef NO_CLOSE_MARKER
end_marker_start:
    atomic { start_append(node, METADATA_RING, CLOSE_MARKER) }
end_marker_finish:
    atomic { finish_append(node, METADATA_RING) }
#endif
  :: else
  fi;
end_release:
  atomic {
    IS_MEMBER(node) ->
    metanode = NO_NODE;
    cached_inode[node] = 0;
    version = 0;
    is_changed = false
  }
  goto end_closed
}

inline continue_or_die() {
  if
  :: attempt < MAX_ATTEMPTS -> goto next_attempt
  :: skip
  fi
}

/* Stores the ring's record count in record_count[ring]. */
inline seal_ring(ring) {
  atomic {
    read_block(seal[ring]);
    if
    :: seal[ring].version != 0 -> record_count[ring] = seal[ring].value
    :: else ->
      if
      :: has_doubtful_record[ring] -> has_doubtful_record[ring] = false; durable_count[ring]++
      :: skip
      fi;
      record_count[ring] = durable_count[ring]
    fi
#ifndef NO_SEAL
    if
#ifdef NO_RESEAL
    :: seal[ring].version != 0
    :: else ->
#else
    :: true ->
#endif
      start_write(seal[ring], attempt, attempt, record_count[ring]);
      continue_or_die();
      finish_write(seal[ring], attempt)
    fi
#endif
  }
}

active proctype recoverer() {
  byte attempt;
  byte index;
  byte other_index;
  byte record_count[2];
  short inode;

  if
  :: is_expelled = true
  :: goto finished
  fi;
next_attempt:
  atomic {
    attempt++;
    record_count[0] = 0;
    record_count[1] = 0;
    inode = 0
  }
  if
  :: !is_metadata_replayed ->
    seal_ring(METADATA_RING);
    if
    :: record_count[METADATA_RING] > 0 && metadata_record[record_count[METADATA_RING] - 1] != CLOSE_MARKER ->
      /* Each record holds the whole inode, so the last one stands for all. */
      atomic {
        read_block(root);
        inode = metadata_record[record_count[METADATA_RING] - 1];
        inode = (GET_COUNTER(inode) > GET_COUNTER(root.value) -> inode : root.value)
      }
      atomic {
        start_write(root, attempt, MAKE_VERSION(attempt, 0), inode);
        continue_or_die();
        finish_write(root, attempt)
      }
    :: else
    fi;
    continue_or_die();
    atomic {
      is_metadata_replayed = true;
      metanode = (metanode == 0 -> NO_NODE : metanode)
    }
  :: else
  fi;

  seal_ring(WRITE_RING);
  atomic {
    sent_sequence[0] = (record_count[WRITE_RING] > sent_sequence[0] -> record_count[WRITE_RING] : sent_sequence[0]);
    continue_or_die()
  }
  atomic {
    committed_sequence[0] >= record_count[WRITE_RING] ->
    token_holder = (token_holder == 0 -> NO_NODE : token_holder);
    continue_or_die();
    is_recovered = true
  }
finished:
  timeout;
  /* When nothing more can happen, service has resumed. Without the sequence check, the bounds may prevent that. */
#ifndef NO_SEQUENCE_CHECK
  assert(is_recovered == is_expelled && HAS_METANODE && IS_CLEAN(1) && token_holder != NO_NODE)
#endif
}
