/*
 * One versioned block in a placement group of three slots (f = 1). Slot 0 moves from disk 0 to disk 3, and with
 * -DTWO_MOVES then slot 1 from disk 1 to disk 4. Follows Replica, Synchronizer and QuorumClient in src/block, and GroupMover in
 * src/cluster. See README.md.
 *
 * Guards: -DNO_SLOT_TERM, -DNO_FINAL_CATCH_UP, -DNO_SOURCE_RETIREMENT, -DNO_SOURCE_LAST, -DNO_INCOMING_STATE,
 * -DNO_SOURCE_RETENTION.
 */

#define SLOT_COUNT 3
#ifdef TWO_MOVES
#define DISK_COUNT 5
#define MAX_RESTARTS 0
#else
#define DISK_COUNT 4
#define MAX_RESTARTS 1
#endif

#define NO_DISK DISK_COUNT
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define SLOT(disk) ((disk) % SLOT_COUNT)
#define IS_TARGET(disk) ((disk) >= SLOT_COUNT)

/* A boot number is the term of the slot, and a count. versioned_blocks.pml covers counts that a disk forgets. */
#define TERM_SIZE 8
#define TERM(boot_number) ((boot_number) / TERM_SIZE)

/* The committed phase of the move of a slot. */
#define COPYING 0
#define SWITCHED 1
#define FINISHED 2

mtype = { LEARNING, CATCHING_UP, SERVING, RETIRED, DROPPED, COMPLETE, EMPTY, INCOMING };

typedef Replica {
  /* On the disk. */
  bit version;
  byte boot_number[SLOT_COUNT] = 1;
  mtype integrity = COMPLETE;

  /* In memory. The report for the replica's own slot is that of the source of the move. */
  mtype role = SERVING;
  byte report_boot_number[SLOT_COUNT];
  bool is_report_complete[SLOT_COUNT];

  /* Known to the model only. */
  bool has_lost_data
}

Replica replica[DISK_COUNT];
byte phase[SLOT_COUNT];
byte restart_count;
bit issued_version;
/* The specification: a read returns at least the version of each write that finished before it. */
bit finished_version;

inline select_disk(result) {
  if
  :: result = 0
  :: result = 1
  :: result = 2
  :: result = 3
#ifdef TWO_MOVES
  :: result = 4
#endif
  fi
}

inline clear_reports(own) {
  for (slot : 0 .. SLOT_COUNT - 1) {
    replica[own].report_boot_number[slot] = 0;
    replica[own].is_report_complete[slot] = false
  }
}

inline start_boot(own) {
  replica[own].boot_number[SLOT(own)] = (IS_TARGET(own) -> TERM_SIZE : 0) + 1 + restart_count;
  replica[own].role = CATCHING_UP;
  clear_reports(own)
}

inline finish_catch_up(own) {
  replica[own].role = SERVING;
  replica[own].integrity = COMPLETE;
  replica[own].has_lost_data = false;
  clear_reports(own)
}

#define IS_SUPERSEDED(own) (!IS_TARGET(own) && TERM(replica[own].boot_number[SLOT(own)]) > 0)

/* Replica::merge_peer_state. */
inline merge_boot_numbers(target, source) {
  for (slot : 0 .. SLOT_COUNT - 1) {
#ifdef NO_SLOT_TERM
    replica[target].boot_number[slot] =
      (slot == SLOT(source) -> replica[source].boot_number[slot] : replica[target].boot_number[slot])
#else
    replica[target].boot_number[slot] = MAX(replica[target].boot_number[slot], replica[source].boot_number[slot])
#endif
  }
  if
  :: IS_SUPERSEDED(target) -> replica[target].role = RETIRED; clear_reports(target)
  :: else
  fi
}

#define IS_MEMBER(disk) (replica[disk].role == CATCHING_UP || replica[disk].role == SERVING)
#define OTHER_SLOT(own, distance) ((SLOT(own) + (distance)) % SLOT_COUNT)
#define HAS_REPORT(own, slot) \
  (replica[own].report_boot_number[slot] != 0 && \
   replica[own].report_boot_number[slot] == replica[own].boot_number[slot])
#define HAS_COMPLETE_REPORT(own, slot) (HAS_REPORT(own, slot) && replica[own].is_report_complete[slot])
#define HAS_ALL_REPORTS(own) (HAS_REPORT(own, OTHER_SLOT(own, 1)) && HAS_REPORT(own, OTHER_SLOT(own, 2)))
#define IS_OWN_SLOT_COMPLETE(own) (replica[own].integrity == COMPLETE || replica[own].is_report_complete[SLOT(own)])
#define COMPLETE_COUNT(own) \
  (IS_OWN_SLOT_COMPLETE(own) + HAS_COMPLETE_REPORT(own, OTHER_SLOT(own, 1)) + \
   HAS_COMPLETE_REPORT(own, OTHER_SLOT(own, 2)))
#define IS_ANY_DATA_LOST \
  (replica[0].has_lost_data || replica[1].has_lost_data || replica[2].has_lost_data || \
   replica[3].has_lost_data)
#define IS_SOURCE_DROPPED(own) (replica[SLOT(own)].role == DROPPED)

#ifdef NO_INCOMING_STATE
#define MAY_REPORT(peer) true
#else
#define MAY_REPORT(peer) (replica[peer].integrity != INCOMING)
#endif

proctype block_servers() {
  byte own;
  byte peer;
  byte slot;
  do
  :: atomic {
      select_disk(own);
      if
      /* A wiped disk may get an outdated table, in which it still has its slot. */
      :: restart_count < MAX_RESTARTS && replica[own].role != LEARNING && replica[own].role != DROPPED ->
        restart_count++;
        if
        :: replica[own].role != RETIRED /* Intact. */
        :: !IS_ANY_DATA_LOST ->
          replica[own].has_lost_data = true;
          replica[own].version = 0;
          replica[own].integrity = EMPTY;
          for (slot : 0 .. SLOT_COUNT - 1) { replica[own].boot_number[slot] = 0 }
        fi;
        start_boot(own)

      /* GroupMover commits the switch, and the target learns of it. Its earlier copy may lack the write. */
      :: replica[own].role == LEARNING && (own == SLOT_COUNT || phase[0] == FINISHED) ->
        phase[SLOT(own)] = SWITCHED;
        start_boot(own);
#ifdef NO_FINAL_CATCH_UP
        finish_catch_up(own)
#endif

      :: IS_TARGET(own) && replica[own].role == SERVING -> phase[SLOT(own)] = FINISHED

      /* The source learns that the table no longer lists it. It may never learn that. */
#ifdef NO_SOURCE_RETENTION
      :: !IS_TARGET(own) && phase[own] != COPYING ->
#else
      :: !IS_TARGET(own) && phase[own] == FINISHED ->
#endif
        replica[own].role = DROPPED;
        replica[own].version = 0;
        replica[own].has_lost_data = false;
        clear_reports(own);
        for (slot : 0 .. SLOT_COUNT - 1) { replica[own].boot_number[slot] = 0 }

      /* Synchronizer::compare_with_peer and merge_entries, with the holder of a slot in any table. */
      :: IS_MEMBER(own) ->
        select_disk(peer);
        if
        :: SLOT(peer) != SLOT(own) && IS_MEMBER(peer) ->
          merge_boot_numbers(peer, own);
          if
          :: skip /* The reply is lost. */
          :: merge_boot_numbers(own, peer);
            if
            :: replica[own].role == CATCHING_UP && IS_MEMBER(peer) && MAY_REPORT(peer) ->
              replica[own].version = MAX(replica[own].version, replica[peer].version);
              replica[own].report_boot_number[SLOT(peer)] = replica[peer].boot_number[SLOT(peer)];
              replica[own].is_report_complete[SLOT(peer)] = (replica[peer].integrity == COMPLETE);
#ifndef NO_SOURCE_LAST
              replica[own].report_boot_number[SLOT(own)] = 0;
              replica[own].is_report_complete[SLOT(own)] = false
#endif
            :: else
            fi
          fi
        :: else
        fi

      /* The same with the source of the move, which retires. */
      :: replica[own].role == CATCHING_UP && replica[own].integrity == INCOMING && !IS_SOURCE_DROPPED(own) ->
        peer = SLOT(own);
#ifndef NO_SOURCE_RETIREMENT
        merge_boot_numbers(peer, own);
#endif
        merge_boot_numbers(own, peer);
        replica[own].version = MAX(replica[own].version, replica[peer].version);
        replica[own].report_boot_number[peer] = 1;
        replica[own].is_report_complete[peer] = (replica[peer].integrity == COMPLETE)

      /*
       * Synchronizer::is_catch_up_complete. The fault model counts an absent replica toward f, and so excludes a
       * timeout while a disk has lost data. A source that has dropped its replica looks absent.
       */
      :: replica[own].role == CATCHING_UP &&
         ((COMPLETE_COUNT(own) >= 2 && (HAS_ALL_REPORTS(own) || !IS_ANY_DATA_LOST)) ||
          (HAS_ALL_REPORTS(own) && (replica[own].integrity != INCOMING || IS_SOURCE_DROPPED(own)))) ->
        finish_catch_up(own)

      /* A delayed or duplicated write, or an entry from anti-entropy. */
      :: replica[own].role == SERVING -> replica[own].version = issued_version
      fi;
      own = 0;
      peer = 0;
      slot = 0
    }
  od
}

#define ARE_REPLIES_CURRENT \
  (replica[second].boot_number[SLOT(first)] <= first_boot_number[SLOT(first)] && \
   first_boot_number[SLOT(second)] <= replica[second].boot_number[SLOT(second)])

/*
 * QuorumClient::call_majority for one write, and then for any number of reads. The client may have any table, and
 * may change it during a call.
 */
proctype client() {
  byte first = NO_DISK;
  byte second;
  byte slot;
  bit first_version;
  byte first_boot_number[SLOT_COUNT];
  do
  :: atomic {
      select_disk(second);
      if
      :: replica[second].role == SERVING ->
        if
        :: finished_version == 0 -> issued_version = 1; replica[second].version = 1
        :: else
        fi;
        if
        :: first != NO_DISK && SLOT(first) != SLOT(second) && ARE_REPLIES_CURRENT ->
          assert(MAX(first_version, replica[second].version) >= finished_version);
          finished_version = 1;
          first = NO_DISK;
          first_version = 0;
          for (slot : 0 .. SLOT_COUNT - 1) { first_boot_number[slot] = 0 }
        :: else ->
          first = second;
          first_version = replica[first].version;
          for (slot : 0 .. SLOT_COUNT - 1) { first_boot_number[slot] = replica[first].boot_number[slot] }
        fi
      :: else
      fi;
      second = 0;
      slot = 0
    }
  od
}

init {
  byte disk;
  atomic {
    for (disk : SLOT_COUNT .. DISK_COUNT - 1) { replica[disk].role = LEARNING; replica[disk].integrity = INCOMING }
    run block_servers();
    run client()
  }
}
