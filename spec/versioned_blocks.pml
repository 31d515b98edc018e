/*
 * One versioned block on three replicas (f = 1), with one writer, one reader, and replicas that restart on an
 * intact, wiped or rolled-back disk. Follows QuorumClient, Replica and Synchronizer in src/block. See README.md.
 *
 * Guards: -DNO_CATCH_UP, -DNO_BOOT_NUMBERS, -DNO_WRITE_BACK.
 */

#define REPLICA_COUNT 3
#define MAX_VERSION 1
#define MAX_RESTARTS 2

#define NO_REPLICA REPLICA_COUNT
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A boot number is a boot count and a random part. Random parts never collide, but compare in any order. */
#define RANDOM_RANGE 4
#define MAKE_BOOT_NUMBER(count, random) ((count) * RANDOM_RANGE + (random))
#define INITIAL_BOOT_NUMBER MAKE_BOOT_NUMBER(1, 1)

typedef Replica {
  /* On the disk. */
  byte version;
  byte boot_number[REPLICA_COUNT] = INITIAL_BOOT_NUMBER;
  bool is_complete = true;

  /* In memory. A report is the state of a peer whose entries the current catch-up has merged. */
  bool is_caught_up = true;
  byte report_boot_number[REPLICA_COUNT];
  bool is_report_complete[REPLICA_COUNT];

  /* Known to the model only. */
  bool has_lost_data;
  int used_boot_numbers = 1 << INITIAL_BOOT_NUMBER
}

Replica replica[REPLICA_COUNT];
byte restart_count;
byte issued_version;
/* The specification: a read returns at least the version of each write or read that finished before it. */
byte finished_version;

inline select_replica(result) {
  if
  :: result = 0
  :: result = 1
  :: result = 2
  fi
}

inline clear_reports(own) {
  for (slot : 0 .. REPLICA_COUNT - 1) {
    replica[own].report_boot_number[slot] = 0;
    replica[own].is_report_complete[slot] = false
  }
}

inline finish_catch_up(own) {
  replica[own].is_caught_up = true;
  replica[own].is_complete = true;
  replica[own].has_lost_data = false;
  clear_reports(own)
}

#define NEXT_BOOT_NUMBER(own, random) MAKE_BOOT_NUMBER(replica[own].boot_number[own] / RANDOM_RANGE + 1, random)
#define IS_UNUSED(own, random) ((replica[own].used_boot_numbers & (1 << NEXT_BOOT_NUMBER(own, random))) == 0)

/* The first boot with a given count takes the random part 1, so that a later one can be lower or higher. */
inline start_boot(own) {
  if
  :: IS_UNUSED(own, 1) -> replica[own].boot_number[own] = NEXT_BOOT_NUMBER(own, 1)
  :: !IS_UNUSED(own, 1) && IS_UNUSED(own, 0) -> replica[own].boot_number[own] = NEXT_BOOT_NUMBER(own, 0)
  :: !IS_UNUSED(own, 1) && IS_UNUSED(own, 2) -> replica[own].boot_number[own] = NEXT_BOOT_NUMBER(own, 2)
  fi;
  replica[own].used_boot_numbers = replica[own].used_boot_numbers | (1 << replica[own].boot_number[own]);
  replica[own].is_caught_up = false;
  clear_reports(own)
#ifdef NO_CATCH_UP
  finish_catch_up(own)
#endif
}

/* Replica::merge_peer_state. Sets is_rebooted if the source knows a boot that the target has forgotten. */
inline merge_boot_numbers(target, source) {
  is_rebooted = replica[source].boot_number[target] > replica[target].boot_number[target];
  for (slot : 0 .. REPLICA_COUNT - 1) {
    replica[target].boot_number[slot] = MAX(replica[target].boot_number[slot], replica[source].boot_number[slot])
  }
  if
  :: is_rebooted -> start_boot(target)
  :: else
  fi
}

#define PEER(own, distance) (((own) + (distance)) % REPLICA_COUNT)
#define HAS_REPORT(own, peer) \
  (replica[own].report_boot_number[peer] != 0 && \
   replica[own].report_boot_number[peer] == replica[own].boot_number[peer])
/* A timeout counts the absent replica toward f, so the fault model excludes it while the others lack data. */
#define CAN_TIME_OUT(own, peer) \
  (HAS_REPORT(own, peer) && replica[own].is_complete && replica[own].is_report_complete[peer] && \
   !replica[own].has_lost_data && !replica[peer].has_lost_data)
#define IS_ANY_DATA_LOST(own) (replica[PEER(own, 1)].has_lost_data || replica[PEER(own, 2)].has_lost_data)

active proctype block_servers() {
  byte own;
  byte peer;
  byte slot;
  bool is_rebooted;
  do
  :: atomic {
      select_replica(own);
      if
      /* The replicas are symmetric, so they may as well restart for the first time in index order. */
      :: restart_count < MAX_RESTARTS && own <= restart_count ->
        restart_count++;
        if
        :: skip /* Intact. */
        :: !IS_ANY_DATA_LOST(own) ->
          replica[own].has_lost_data = true;
          if
          :: /* Wiped. */
            replica[own].version = 0;
            replica[own].is_complete = false;
            for (slot : 0 .. REPLICA_COUNT - 1) { replica[own].boot_number[slot] = 0 }
          :: /* Rolled back, within the last boot or to the first one. */
            select(slot : 0 .. replica[own].version);
            replica[own].version = slot;
            if
            :: skip
            :: replica[own].is_complete = true;
              for (slot : 0 .. REPLICA_COUNT - 1) { replica[own].boot_number[slot] = INITIAL_BOOT_NUMBER }
            fi
          fi
        fi;
        start_boot(own)

      /* Synchronizer::compare_with_peer and merge_entries, for catch-up or anti-entropy. */
      :: if
        :: peer = PEER(own, 1)
        :: peer = PEER(own, 2)
        fi;
        merge_boot_numbers(peer, own);
        if
        :: skip /* The reply is lost. */
        :: merge_boot_numbers(own, peer);
          if
          :: !is_rebooted && !replica[own].is_caught_up ->
            replica[own].version = MAX(replica[own].version, replica[peer].version);
            replica[own].report_boot_number[peer] = replica[peer].boot_number[peer];
            replica[own].is_report_complete[peer] = replica[peer].is_complete
          :: else
          fi
        fi

      /* Synchronizer::is_catch_up_complete. With three replicas, f + 1 peers are all of them. */
      :: (HAS_REPORT(own, PEER(own, 1)) && HAS_REPORT(own, PEER(own, 2))) ||
         CAN_TIME_OUT(own, PEER(own, 1)) || CAN_TIME_OUT(own, PEER(own, 2)) ->
        finish_catch_up(own)

      /* A delayed or duplicated write, or an entry from anti-entropy. */
      :: replica[own].is_caught_up && replica[own].version < issued_version -> replica[own].version++
      fi;
      own = 0;
      peer = 0;
      slot = 0;
      is_rebooted = false
    }
  od
}

#ifdef NO_BOOT_NUMBERS
#define ARE_REPLIES_CURRENT true
#else
#define ARE_REPLIES_CURRENT \
  (replica[second].boot_number[first] <= first_boot_number[first] && \
   first_boot_number[second] <= replica[second].boot_number[second])
#endif

/*
 * QuorumClient::call_majority: writes new_version (0 for a read) until two replies know no later boot of each
 * other. The replicas then held first_version and second_version.
 */
inline call_majority(new_version) {
  do
  :: atomic {
      select_replica(second);
      if
      :: replica[second].is_caught_up ->
        replica[second].version = MAX(replica[second].version, new_version);
        if
        :: first != NO_REPLICA && first != second && ARE_REPLIES_CURRENT ->
          second_version = replica[second].version;
          first = NO_REPLICA;
          second = 0;
          for (slot : 0 .. REPLICA_COUNT - 1) { first_boot_number[slot] = 0 }
          break
        :: else ->
          first = second;
          first_version = replica[first].version;
          for (slot : 0 .. REPLICA_COUNT - 1) { first_boot_number[slot] = replica[first].boot_number[slot] }
        fi
      :: else
      fi;
      second = 0
    }
  od
}

#define DECLARE_CALL_STATE \
  byte first = NO_REPLICA; byte second; byte slot = REPLICA_COUNT; \
  byte first_version; byte second_version; byte first_boot_number[REPLICA_COUNT]

/* A writer that dies is one that takes no further step. */
active proctype writer() {
  DECLARE_CALL_STATE;
  do
  :: atomic { issued_version < MAX_VERSION -> issued_version++ }
    call_majority(issued_version);
    atomic { finished_version = MAX(finished_version, issued_version); first_version = 0; second_version = 0 }
  od
}

active proctype reader() {
  DECLARE_CALL_STATE;
  byte minimum_version;
  byte result;
  do
  :: minimum_version = finished_version;
    call_majority(0);
    atomic {
      result = MAX(first_version, second_version);
      assert(result >= minimum_version);
      minimum_version = 0
    }
#ifndef NO_WRITE_BACK
    if
    :: first_version != second_version -> call_majority(result)
    :: else
    fi;
#endif
    atomic { finished_version = MAX(finished_version, result); first_version = 0; second_version = 0; result = 0 }
  od
}
