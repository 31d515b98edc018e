# Thousands of lost locks on shared files escape lost_lock_timeout

Found by an independent client test, model-labelled.

## Symptom

128 processes of one mount each held a shared `flock` lock on the same 100 files, as readers of HDF5 files do. The node was expelled, and another node took those locks.
No process got a signal within 100 s in one run and 150 s in another, although `lost_lock_timeout` was 30 s. The mount failed its calls with EIO until the processes were killed.

All processes ended after 34 s if each had locked 100 files of its own, and also if the daemon was killed and restarted in place of the expulsion.

## Cause

This follows from the code. `add_lock_result` runs once for each lock, and copies the descriptor of each process that has the file open, to get its file number.
One search thus makes 12,800 x 128 copies, each with an ioctl and a FLUSH request. `LostLockMonitor` sends signals only after a search has ended.

## Fix

The search groups the locks by file, and copies each descriptor once. It also no longer lists the other users for each lock of a running mount, where nothing read those lists. The 128 processes then ended after 32 s.

## Test

`test_holders_of_many_shared_locks_are_terminated` has 768 processes and 8 files, and fails with the binary of `3aeb5b30`. Its first version, with 256 and 20, passed there within its 60 s.
