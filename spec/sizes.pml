/*
 * The size and the modification time of one file. Two streaming writers also watch it, and the clock of writer 0 is
 * slow. A monitor repeats a stat and a read. Follows SizePublisher, SizeNotifier, SizeResolver and SizeAnnouncer in
 * src/fs. See README.md.
 *
 * Guards: -DNO_TIME_ANNOUNCEMENT, -DNO_CROSSING_GRANT, -DNO_CROSSING_RECALL, -DNO_OWN_SIZE, -DNO_DURABLE_SIZE,
 * -DNO_PIN_FOR_REPORT, -DNO_UNIQUE_TIME, -DNO_PENDING_EXTENSION.
 */

#define NODE_COUNT 2
#define ALL_NODES 3
#ifdef OVERLAP
#define STAT_COUNT 1
#define MAX_PENDING_COUNT 2
#else
#define STAT_COUNT 2
#define MAX_PENDING_COUNT 1
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define RAISE(variable, value) variable = MAX(variable, value)
#define CONTAINS(mask, index) (((mask) >> (index)) & 1)
#define CLOCK(index) (10 * (index))
/* The writes are interleaved: those of writer 0 end at 1 and 3, and that of writer 1 at 2. */
#define FINAL_SIZE 3

typedef Node {
  bool has_delegation;
  /* A recall has arrived since the start of the report in flight. */
  bool is_recalled;
  bool has_pin;
  byte latest_time;
  byte known_announced_size;
  byte dirty_time;
  byte durable_end;
  byte kernel_size;

  /* Known to the model only. */
  byte returned_end
}

Node node[NODE_COUNT];

/* The metanode. */
byte size;
byte reported_time;
byte change_time;
byte delegated_mask;
byte granted_since_recall_mask;
byte required_size;
byte shown_time;
byte sent_size;
byte sent_time;
byte announced_size;
byte announced_time;

inline check_kernel_sizes(expected_value) {
  assert(node[0].kernel_size >= expected_value && node[1].kernel_size >= expected_value)
}

/* Sets reply_time. The reply waits for the announcement of `awaited_size`. */
inline send_report(awaited_size) {
  node[index].is_recalled = false;
  atomic {
#ifdef NO_DURABLE_SIZE
    RAISE(size, expected_value);
#endif
    RAISE(size, node[index].durable_end);
    RAISE(reported_time, node[index].dirty_time);
    RAISE(required_size, awaited_size);
    delegated_mask = delegated_mask | 1 << index;
    granted_since_recall_mask = granted_since_recall_mask | 1 << index;
    reply_time = change_time
  }
  atomic {
    announced_size >= awaited_size;
    RAISE(node[index].latest_time, reply_time);
#ifdef NO_CROSSING_RECALL
    node[index].is_recalled = false;
#endif
    node[index].has_delegation = node[index].has_delegation || !node[index].is_recalled
  }
}

inline allocate_time() {
  node[index].latest_time = MAX(CLOCK(index), node[index].latest_time + 1)
}

proctype run_writer(byte index) {
  /* The end of the current write. */
  byte expected_value = index + 1;
  byte reply_time;
  bool needs_report;
  do
  :: expected_value > FINAL_SIZE -> break
  :: else ->
#ifdef NO_PIN_FOR_REPORT
    /* The time is reported while the payload is written. */
    atomic {
      RAISE(node[index].latest_time, change_time);
      allocate_time();
      RAISE(reported_time, node[index].latest_time)
    }
    node[index].has_pin = true;
#else
    atomic {
      node[index].has_pin = true;
      allocate_time();
      node[index].dirty_time = node[index].latest_time;
      needs_report = !node[index].has_delegation
    }
#endif
    if
    :: needs_report ->
      send_report(0);
      atomic {
        if
        :: reply_time >= node[index].dirty_time ->
          allocate_time();
          RAISE(change_time, node[index].latest_time)
        :: else
        fi
      }
    :: else
    fi;
    atomic {
      node[index].durable_end = expected_value;
      node[index].has_pin = false;
      needs_report = false;
      reply_time = 0
    }
    if
    :: expected_value > node[index].known_announced_size -> send_report(expected_value)
    /* Includes the writer that has waited for a confirmation, since it may pause before this choice. */
    :: else
    fi;
    atomic {
      check_kernel_sizes(expected_value);
      node[index].returned_end = expected_value;
      expected_value = expected_value + NODE_COUNT;
      reply_time = 0
    }
  od
}

inline select_node(mask) {
  if
  :: CONTAINS(mask, 0) -> index = 0
  :: CONTAINS(mask, 1) -> index = 1
  fi;
  mask = mask & ~(1 << index)
}

/* One slot for an announcement in flight. */
proctype run_announcements() {
  byte notice_size, notice_time, notice_announced_size, pending_mask, index, expected_value;
end:
  do
  :: atomic {
      required_size > sent_size || shown_time > sent_time;
      sent_size = size;
      sent_time = shown_time;
      notice_size = size;
      notice_time = shown_time;
      notice_announced_size = announced_size;
      pending_mask = (announced_size < size -> ALL_NODES : delegated_mask)
    }
    do
    :: atomic {
        select_node(pending_mask);
        expected_value = MAX(node[0].durable_end, node[1].durable_end);
        assert(notice_size <= expected_value);
        RAISE(node[index].kernel_size, notice_size);
        RAISE(node[index].latest_time, notice_time);
        RAISE(node[index].known_announced_size, notice_announced_size);
        expected_value = 0;
        index = 0
      }
    :: atomic {
        pending_mask == 0;
#ifdef NO_OWN_SIZE
        notice_size = sent_size;
#endif
        RAISE(announced_size, notice_size);
        RAISE(announced_time, notice_time);
        notice_size = 0;
        notice_time = 0;
        notice_announced_size = 0;
        break
      }
    od
  od
}

proctype run_monitor() {
  byte stat_count, stat_size, stat_time, index, expected_value;
  byte pending_mask, dropped_mask, recalled_time, recalled_size;
  /* The writes that the last read has seen. */
  byte read_end[NODE_COUNT];
  byte minimum_size;
  /* All writes had returned before the last stat began. */
  bool was_idle;
  bool is_idle;
  do
  :: stat_count == STAT_COUNT -> break
  :: else ->
    atomic {
      stat_count++;
      /* The time must change if a write has returned that the read after the last stat has missed. */
      expected_value = stat_time + (node[0].returned_end > read_end[0] || node[1].returned_end > read_end[1]);
      minimum_size = MAX(node[0].returned_end, node[1].returned_end);
      was_idle = is_idle;
      is_idle = node[0].returned_end == FINAL_SIZE && node[1].returned_end == FINAL_SIZE - 1;
      read_end[0] = 0;
      read_end[1] = 0
    }
    if
    /* A write is in progress, so the stat asks no writer. */
    :: atomic {
#ifndef NO_PENDING_EXTENSION
        size > announced_size;
#endif
        stat_size = sent_size;
        change_time = MAX(change_time, reported_time) + 1;
        assert(change_time >= expected_value && stat_size >= minimum_size);
        assert(!was_idle || change_time == expected_value);
        stat_time = change_time;
#ifndef NO_UNIQUE_TIME
        change_time++;
#endif
        expected_value = stat_size;
        minimum_size = 0;
        goto wait_for_announcement
      }
    :: atomic {
        pending_mask = delegated_mask;
        granted_since_recall_mask = 0
      }
    fi;
    do
    :: atomic {
        select_node(pending_mask);
        node[index].is_recalled = true;
        if
        :: node[index].has_delegation
        :: node[index].has_delegation = false;
          dropped_mask = dropped_mask | 1 << index
        fi;
        RAISE(recalled_time, node[index].dirty_time);
        RAISE(recalled_size, node[index].durable_end);
        index = 0
      }
    :: pending_mask == 0 -> break
    od;
    atomic {
#ifndef NO_CROSSING_GRANT
      dropped_mask = dropped_mask & ~granted_since_recall_mask;
#endif
      delegated_mask = delegated_mask & ~dropped_mask;
      RAISE(size, recalled_size);
      RAISE(reported_time, recalled_time);
      RAISE(change_time, reported_time);
      assert(!was_idle || change_time == expected_value);
      stat_size = size;
      stat_time = change_time;
      assert(stat_time >= expected_value && stat_size >= minimum_size);
      required_size = size;
#ifndef NO_TIME_ANNOUNCEMENT
      shown_time = (delegated_mask != 0 -> stat_time : shown_time);
#endif
      expected_value = stat_size;
      minimum_size = 0;
      dropped_mask = 0;
      recalled_time = 0;
      recalled_size = 0
    }
wait_for_announcement:
    atomic {
      announced_size >= stat_size && announced_time >= shown_time;
      check_kernel_sizes(expected_value)
    }
    atomic { !node[0].has_pin -> read_end[0] = node[0].durable_end }
    atomic { !node[1].has_pin -> read_end[1] = node[1].durable_end }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. NODE_COUNT - 1) { run run_writer(index) }
    for (index : 1 .. MAX_PENDING_COUNT) { run run_announcements() }
    run run_monitor()
  }
}
