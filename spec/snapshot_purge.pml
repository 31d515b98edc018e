/* The deletion of a snapshot, beside one overwrite of a file that it contains. The metanode role moves between
   two nodes, each of which receives the view with the deletion at any step. */
bool is_deleted, has_view[2];
byte metanode;
/* is_stamped: the header has the snapshot epoch of the deletion. */
bool is_overwritten, has_version, is_registered, is_stamped;
byte finished_count;

#ifdef NO_EPOCH_WAIT
#define can_lock true
#else
#define can_lock (!is_stamped || has_view[metanode])
#endif

inline purge() {
  atomic {
    can_lock;
    if
    :: has_view[metanode] && has_version -> has_version = false; is_stamped = true
    :: else
    fi
  }
}

proctype overwrite() {
  atomic {
    can_lock;
    is_overwritten = true;
    has_version = !has_view[metanode];
    is_stamped = has_view[metanode]
  }
  if
  :: has_version ->
    purge();
    is_registered = true;
#ifndef NO_PURGE_AFTER_REGISTRATION
    purge()
#endif
  :: else
  fi;
  finished_count++
}

proctype delete_snapshot() {
  is_deleted = true;
#ifndef NO_VIEW_ROUND
  has_view[0] && has_view[1];
#endif
  if
  :: is_registered -> purge(); is_registered = false
  :: else
  fi;
  finished_count++
}

/* A metanode that still lists the snapshot must have the old data. */
proctype read_snapshot() {
  atomic {
    can_lock;
    bool expected_value = !is_overwritten || has_version;
    assert(has_view[metanode] || expected_value)
  }
}

proctype receive_view(byte i) { atomic { is_deleted -> has_view[i] = true } }

proctype move_role() { metanode = 1; metanode = 0 }

init {
  atomic {
    run overwrite(); run delete_snapshot(); run read_snapshot(); run receive_view(0); run receive_view(1);
    run move_role()
  }
  finished_count == 2;
  bool expected_value = false;
  assert(has_version == expected_value)
}
