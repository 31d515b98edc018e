/*
 * Two threads resolve one name in a directory through the kernel's caches, while another node replaces its inode and
 * changes that inode. A thread applies a reply at any later step. See README.md.
 *
 * Guards: -DNO_ATTRIBUTE_REVOCATION, -DNO_ENTRY_WAIT, -DNO_APPLICATION_WAIT, -DNO_INODE_PIN.
 */

#define CALL_COUNT 2

/* The file system. Each change increments the version. */
byte version = 1;

/* The daemon. */
byte pin_count;
bool has_entry_grant[2];
bool is_outdated[2];
bool is_unapplied[2];

/* The kernel. A version of 0 is not cached. */
bool is_directory_valid;
byte invalidation_count;
byte entry_version;
byte entry_owner;
bool has_inode;
byte attribute_version;

active proctype changer() {
  atomic {
#ifndef NO_INODE_PIN
    pin_count == 0 ->
#endif
#ifndef NO_ATTRIBUTE_REVOCATION
    is_directory_valid = false;
    attribute_version = 0;
    invalidation_count++;
#endif
    is_outdated[0] = has_entry_grant[0];
    is_outdated[1] = has_entry_grant[1];
    version++
  }
}

inline expire_entry(index) {
  if
  :: entry_owner == index -> entry_version = 0
  :: else -> skip
  fi;
  has_entry_grant[index] = false;
  is_outdated[index] = false
}

#ifdef NO_APPLICATION_WAIT
#define MAY_EXPIRE(index) has_entry_grant[index]
#else
#define MAY_EXPIRE(index) (has_entry_grant[index] && !is_unapplied[index])
#endif

/* The timeout of an entry, and the daemon's timer that follows it. */
active proctype timer() {
end:
  do
  :: atomic { MAY_EXPIRE(0) -> expire_entry(0) }
  :: atomic { MAY_EXPIRE(1) -> expire_entry(1) }
  od
}

proctype thread(byte index) {
  byte call_count;
  byte minimum_version;
  byte result;
  byte old_invalidation_count;
  bool had_inode;
  do
  :: call_count < CALL_COUNT ->
    atomic { call_count++; minimum_version = version }
    /* The permission check of the directory. */
    if
    :: is_directory_valid -> skip
    :: else ->
      old_invalidation_count = invalidation_count;
#ifndef NO_ENTRY_WAIT
      !is_outdated[0] && !is_outdated[1];
#endif
      atomic { is_directory_valid = is_directory_valid || old_invalidation_count == invalidation_count }
    fi;
    if
    :: atomic { entry_version != 0 -> result = entry_version }
    :: else ->
      /* The LOOKUP reply grants the attributes, and the entry unless this thread has one that has not expired. */
      atomic {
        result = version;
        old_invalidation_count = invalidation_count;
        had_inode = has_inode;
        pin_count++;
        is_unapplied[index] = !has_entry_grant[index];
        has_entry_grant[index] = true
      }
      atomic {
        if
        :: is_unapplied[index] -> entry_version = result; entry_owner = index
        :: else -> skip
        fi;
        /* An invalidation drops the reply only if the kernel had the inode. */
        if
        :: !had_inode || old_invalidation_count == invalidation_count -> attribute_version = result
        :: else -> skip
        fi;
        has_inode = true;
        is_unapplied[index] = false;
        pin_count--
      }
    fi;
    assert(result >= minimum_version && (attribute_version == 0 || attribute_version >= minimum_version))
  :: else -> break
  od
}

/* stat of the inode as a working directory, which needs no lookup. */
active proctype observer() {
  byte minimum_version;
  minimum_version = version;
  assert(attribute_version == 0 || attribute_version >= minimum_version)
}

init { atomic { run thread(0); run thread(1) } }
