/*
 * Three disks hold the cluster record, and f is 1. Block servers and leaders stop and start, and one or two
 * disks are restored once from earlier images. See README.md.
 *
 * Guards: -DNO_OUTDATED_CHECK, -DNO_LASTING_VERDICT, -DNO_DOWN_DISK_WAIT, -DNO_START_ORDER, -DNO_WITNESS_LEASE,
 * -DNO_TERM_ID, -DNO_RENEWAL_CHECK, -DNO_DURABLE_ACKNOWLEDGEMENT, -DNO_TRUE_CONFIRMATION,
 * -DNO_STORED_VERDICT.
 * Rejected rule: -DNO_WAIT_AFTER_CLEAN_STOP.
 */

#define DISK_COUNT 3
#define ALL_DISKS 7
#define MAX_STAMP 5
#define MAX_STOP_COUNT 1
#define NO_LEADER 0
#define BIT(disk) (1 << (disk))
#define HAS(disks, disk) (((disks) & BIT(disk)) != 0)
#define COUNT(disks) (HAS(disks, 0) + HAS(disks, 1) + HAS(disks, 2))
#define SELECT(predicate) (predicate(0) | predicate(1) << 1 | predicate(2) << 2)

#define STOPPED 0
#define WAITING 1
#define STARTED 2
#define LEASED 3

/* The stamps, by their order of creation. Stamp 1 exists at the start. `ancestors` includes the stamp itself. */
byte stamp_count = 1;
/* One stamp follows the rollback. */
byte stamp_limit = MAX_STAMP - 1;
byte epoch[MAX_STAMP + 1];
byte ancestors[MAX_STAMP + 1];
byte up_disks[MAX_STAMP + 1];
byte acknowledged_epoch[(MAX_STAMP + 1) * DISK_COUNT];

/* The disks. A replica of the record is represented by its stamp. */
byte state[DISK_COUNT];
byte stored_stamp[DISK_COUNT];
byte record_stamp[DISK_COUNT];
byte outdated_disks;
/* The disks that have stored that verdict. */
byte stored_verdicts;
byte image_stamp[DISK_COUNT];
byte image_record[DISK_COUNT];
byte restored_disks;
/* A block server stops only with the rollback, and once after it. */
byte stop_count = MAX_STOP_COUNT;

byte leader_stamp = NO_LEADER;
/* The administrator has run `gyrefs disk confirm`. */
bool is_confirmed;
#ifdef NO_WAIT_AFTER_CLEAN_STOP
byte clean_disks;
#endif
#ifdef NO_TRUE_CONFIRMATION
#define MAY_CONFIRM true
#define MAY_START(disk) true
#else
/* The statement is true: no restored disk runs, and none starts before the election. */
#define MAY_CONFIRM ((restored_disks & SELECT(IS_RUNNING)) == 0)
#define MAY_START(disk) (!is_confirmed || !HAS(restored_disks, disk))
#endif

/* The specification: once it is set, every leader descends from this stamp. */
byte minimum_version;
/* The disks that were not restored, and whose stamps prove the rollback of all restored ones. */
byte proving_disks;
/* The restored disks that have been judged while a proving disk was running. */
byte compared_disks;

hidden byte newest;
hidden byte disk_index;
hidden byte stamp_index;

#define IS_ANCESTOR(older, newer) HAS(ancestors[newer], older)
#ifdef NO_TERM_ID
#define DESCENDS_FROM(newer, older) (epoch[older] <= epoch[newer])
#else
#define DESCENDS_FROM(newer, older) IS_ANCESTOR(older, newer)
#endif
#define PROVES_ROLLBACK(stamp, disk) (epoch[stored_stamp[disk]] < acknowledged_epoch[(stamp) * DISK_COUNT + (disk)])

#define IS_RUNNING(disk) (state[disk] != STOPPED)
#define IS_SERVING(disk) (state[disk] >= STARTED)
#define IS_DIVERGED(disk) (IS_RUNNING(disk) && !DESCENDS_FROM(newest, stored_stamp[disk]))
#ifdef NO_WITNESS_LEASE
#define IS_WITNESS(disk) IS_SERVING(disk)
#else
#define IS_WITNESS(disk) (state[disk] == LEASED)
#endif
#define IS_PROVEN(disk) (!HAS(restored_disks, disk) || PROVES_ROLLBACK(stored_stamp[disk_index], disk))
#define WAS_DOWN(stamp, disk) (!HAS(up_disks[stamp], disk) && epoch[stored_stamp[disk]] < epoch[stamp])
#define WAS_DOWN_IN_IMAGE(disk) (!HAS(restored_disks, disk) && WAS_DOWN(newest, disk))
#ifdef NO_START_ORDER
#define IS_READY(disk) IS_RUNNING(disk)
#else
#define IS_READY(disk) (IS_SERVING(disk) || IS_RUNNING(disk) && PROVES_ROLLBACK(newest, disk))
#endif
#ifdef NO_DOWN_DISK_WAIT
#define WAITS_FOR_UP_DISKS(disk) false
#else
#define WAITS_FOR_UP_DISKS(disk) (WAS_DOWN(newest, disk) && (up_disks[newest] & ~SELECT(IS_READY) & ~WAIVED_DISKS) != 0)
#endif
#ifdef NO_WAIT_AFTER_CLEAN_STOP
/* A running disk with the newest stamp has stored that it stopped cleanly. An image can have that mark too. */
#define HAS_CLEAN_STOP(disk) (IS_RUNNING(disk) && stored_stamp[disk] == newest && HAS(clean_disks, disk))
#define WAIVED_DISKS (SELECT(HAS_CLEAN_STOP) != 0 -> ~SELECT(IS_RUNNING) : 0)
#else
#define WAIVED_DISKS (is_confirmed -> ~SELECT(IS_RUNNING) : 0)
#endif
#ifdef NO_DURABLE_ACKNOWLEDGEMENT
#define REPORTED_EPOCH(disk) epoch[newest]
#else
#define REPORTED_EPOCH(disk) epoch[stored_stamp[disk]]
#endif
#ifdef NO_RENEWAL_CHECK
#define MAY_RENEW(disk) true
#else
#define MAY_RENEW(disk) DESCENDS_FROM(leader_stamp, stored_stamp[disk])
#endif

inline find_newest_reported_stamp() {
  newest = 0;
  for (disk_index : 0 .. DISK_COUNT - 1) {
    newest = (IS_RUNNING(disk_index) && epoch[stored_stamp[disk_index]] > epoch[newest] -> stored_stamp[disk_index] : newest)
  }
}

/* Merges states that differ only in stamps that no disk has any more. */
#define USES_STAMP(disk) (stored_stamp[disk] == stamp_index || record_stamp[disk] == stamp_index || image_stamp[disk] == stamp_index || image_record[disk] == stamp_index)
inline clear_unused_stamps() {
  for (stamp_index : 1 .. MAX_STAMP) {
    if
    :: SELECT(USES_STAMP) == 0 ->
      up_disks[stamp_index] = 0;
      for (disk_index : 0 .. DISK_COUNT - 1) { acknowledged_epoch[stamp_index * DISK_COUNT + disk_index] = 0 }
    :: else
    fi
  }
}

/* Commits a successor of `newest` to the serving replicas. */
inline issue_stamp() {
  stamp_count++;
  leader_stamp = stamp_count;
  epoch[leader_stamp] = epoch[newest] + 1;
  ancestors[leader_stamp] = ancestors[newest] | BIT(leader_stamp);
  up_disks[leader_stamp] = SELECT(IS_SERVING);
  for (disk_index : 0 .. DISK_COUNT - 1) {
    acknowledged_epoch[leader_stamp * DISK_COUNT + disk_index] =
        (state[disk_index] == LEASED && IS_ANCESTOR(stored_stamp[disk_index], newest) -> REPORTED_EPOCH(disk_index)
                                     : acknowledged_epoch[newest * DISK_COUNT + disk_index]);
    record_stamp[disk_index] = (IS_SERVING(disk_index) -> leader_stamp : record_stamp[disk_index])
  }
  clear_unused_stamps();
  assert(minimum_version == 0 || IS_ANCESTOR(minimum_version, leader_stamp))
}

/* Only a restored disk may be found outdated. */
inline mark_outdated(disk) {
  byte expected_value = restored_disks;
  assert(HAS(expected_value, disk));
  expected_value = 0;
  outdated_disks = outdated_disks | BIT(disk);
#ifndef NO_STORED_VERDICT
  stored_verdicts = (COUNT(outdated_disks) > 1 -> outdated_disks : stored_verdicts)
#endif
}

/* A manager without a term compares the stamps of the running block servers. Its timeout may end at any time. */
inline judge_without_leader(disk) {
  find_newest_reported_stamp();
#ifdef NO_LASTING_VERDICT
  outdated_disks = outdated_disks & ~BIT(disk);
  stored_verdicts = 0;
#endif
  if
  :: SELECT(IS_DIVERGED) != 0 -> assert(restored_disks != 0)
  :: else ->
    if
#ifndef NO_OUTDATED_CHECK
    :: PROVES_ROLLBACK(newest, disk) -> mark_outdated(disk)
#endif
    :: else ->
      if
      :: !HAS(outdated_disks, disk) &&
         (SELECT(IS_WITNESS) != 0 || COUNT(SELECT(IS_RUNNING)) >= 2 && !WAITS_FOR_UP_DISKS(disk) &&
          (!HAS(stored_verdicts, disk) || SELECT(IS_RUNNING) == ALL_DISKS)) ->
        state[disk] = STARTED
      /* With all block servers running, a current disk waits at most for the start of the up disks. */
      :: else -> assert(HAS(outdated_disks, disk) || SELECT(IS_RUNNING) != ALL_DISKS || WAS_DOWN(newest, disk))
      fi
    fi
  fi
}

/* The leader has the other two disks, so it admits an outdated one, which copies the record. */
inline judge_as_leader(disk) {
  if
  :: !DESCENDS_FROM(leader_stamp, stored_stamp[disk]) -> assert(restored_disks != 0); leader_stamp = NO_LEADER
  :: else ->
    if
    :: PROVES_ROLLBACK(leader_stamp, disk) -> mark_outdated(disk)
    :: else
    fi;
    outdated_disks = outdated_disks & ~BIT(disk);
    state[disk] = STARTED;
    record_stamp[disk] = leader_stamp
  fi
}

active [DISK_COUNT] proctype block_server() {
  byte disk = _pid;
end:
  do
  :: d_step { state[disk] == STOPPED && epoch[1] != 0 && MAY_START(disk) -> state[disk] = (restored_disks == 0 -> STARTED : WAITING) }
  :: d_step {
       state[disk] == WAITING && leader_stamp == NO_LEADER;
       if
       :: HAS(restored_disks, disk) && (proving_disks & SELECT(IS_RUNNING)) != 0 ->
         compared_disks = compared_disks | BIT(disk)
       :: else
       fi;
       for (disk_index : 0 .. DISK_COUNT - 1) {
         if
         :: HAS(proving_disks, disk_index) && IS_RUNNING(disk_index) && compared_disks == restored_disks ->
           minimum_version = stored_stamp[disk_index]
         :: else
         fi
       }
       judge_without_leader(disk);
       /* A restored disk that starts before a proving one has reported is like a disk after a crash. */
       proving_disks = (HAS(restored_disks & ~compared_disks, disk) && IS_SERVING(disk) && minimum_version == 0 -> 0 : proving_disks)
     }
  :: d_step { state[disk] == WAITING && leader_stamp != NO_LEADER; judge_as_leader(disk) }
  /* A renewal. No stamp ever replaces one of another branch. */
  :: d_step {
       IS_SERVING(disk) && leader_stamp != NO_LEADER && MAY_RENEW(disk);
       byte finished_version = stored_stamp[disk];
       assert(IS_ANCESTOR(finished_version, leader_stamp));
       finished_version = 0;
       stored_stamp[disk] = leader_stamp;
       stored_verdicts = stored_verdicts & ~BIT(disk);
       state[disk] = LEASED
     }
  /* A restored disk that has been compared stops only in the power loss below. */
  :: d_step {
       IS_RUNNING(disk) && !HAS(compared_disks, disk) && stop_count < MAX_STOP_COUNT;
       stop_count++;
       state[disk] = STOPPED;
       outdated_disks = outdated_disks & ~BIT(disk);
       minimum_version = (HAS(proving_disks, disk) && compared_disks != restored_disks -> 0 : minimum_version);
       if
       :: COUNT(SELECT(IS_SERVING)) < 2 -> leader_stamp = NO_LEADER
       :: else
       fi
     }
  od
}

active proctype manager() {
end:
  do
  /* An election. The candidate has compared the reports before any disk that starts during its campaign. */
  :: d_step {
       leader_stamp == NO_LEADER && COUNT(SELECT(IS_SERVING)) >= 2 && stamp_count < stamp_limit;
       newest = 0;
       for (disk_index : 0 .. DISK_COUNT - 1) {
         newest = (IS_SERVING(disk_index) && epoch[record_stamp[disk_index]] > epoch[newest] -> record_stamp[disk_index] : newest)
       }
       is_confirmed = false;
       issue_stamp()
     }
  /* A power loss, after two restored disks have got their verdicts. */
  :: d_step {
       leader_stamp == NO_LEADER && COUNT(outdated_disks) > 1 && stop_count < MAX_STOP_COUNT;
       for (disk_index : 0 .. DISK_COUNT - 1) { state[disk_index] = STOPPED }
       stop_count++;
       outdated_disks = 0
     }
  :: d_step { leader_stamp != NO_LEADER && stamp_count < stamp_limit; newest = leader_stamp; issue_stamp() }
  od
}

active proctype administrator() {
  d_step {
    epoch[1] = 1;
    ancestors[1] = BIT(1);
    up_disks[1] = ALL_DISKS;
    for (disk_index : 0 .. DISK_COUNT - 1) { stored_stamp[disk_index] = 1; record_stamp[disk_index] = 1 }
  }
end_snapshot:
  d_step {
    stamp_count < MAX_STAMP - 1;
    for (disk_index : 0 .. DISK_COUNT - 2) {
      image_stamp[disk_index] = stored_stamp[disk_index];
      image_record[disk_index] = record_stamp[disk_index]
    }
#ifdef NO_WAIT_AFTER_CLEAN_STOP
    /* The images are those of cleanly stopped disks, as the manual requires. */
    clean_disks = ALL_DISKS
#endif
  }
  atomic {
    /* The disks are symmetric. */
    if
    :: restored_disks = BIT(0)
    :: restored_disks = BIT(0) | BIT(1)
    fi;
    d_step {
      leader_stamp = NO_LEADER;
      for (disk_index : 0 .. DISK_COUNT - 1) {
        state[disk_index] = STOPPED;
        stored_stamp[disk_index] = (HAS(restored_disks, disk_index) -> image_stamp[disk_index] : stored_stamp[disk_index]);
        record_stamp[disk_index] = (HAS(restored_disks, disk_index) -> image_record[disk_index] : record_stamp[disk_index]);
        newest = (HAS(restored_disks, disk_index) -> stored_stamp[disk_index] : newest);
        image_stamp[disk_index] = 0;
        image_record[disk_index] = 0
      }
      stop_count = 0;
      stamp_limit = stamp_count + 1;
      clear_unused_stamps();
      for (disk_index : 0 .. DISK_COUNT - 1) {
        if
        :: !HAS(restored_disks, disk_index) && SELECT(IS_PROVEN) == ALL_DISKS ->
          proving_disks = proving_disks | BIT(disk_index);
          /* A rollback of f disks is also covered while the proving disk is absent, if the third one was down. */
          if
          :: COUNT(restored_disks) == 1 && (SELECT(WAS_DOWN_IN_IMAGE) & ~BIT(disk_index)) != 0 ->
            minimum_version = stored_stamp[disk_index]
          :: else
          fi
        :: else
        fi
      }
    }
  }
end_confirmation:
  d_step { leader_stamp == NO_LEADER && stamp_count < stamp_limit && MAY_CONFIRM; is_confirmed = true }
}
