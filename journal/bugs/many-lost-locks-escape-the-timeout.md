# Thousands of lost locks on shared files escape lost_lock_timeout (open)

Found by an independent client test, model-labelled.

## Symptom

128 processes of one mount each held a shared `flock` lock on the same 100 files, as readers of HDF5 files do. The node was expelled, and another node took those locks.
No process got a signal within 100 s in one run and 150 s in another, although `lost_lock_timeout` was 30 s. The mount failed its calls with EIO until the processes were killed.

All processes ended after 34 s if each had locked 100 files of its own, and also if the daemon was killed and restarted in place of the expulsion.

## Cause

This follows from the code. `add_lock_result` runs once for each lock, and copies the descriptor of each process that has the file open, to get its file number.
One search thus makes 12,800 x 128 copies, each with an ioctl and a FLUSH request. `LostLockMonitor` sends signals only after a search has ended.

## Suggested fix

Fetch the file number of each descriptor once in a search, and look the locks up in the result.

## Test

`test_timeout_ends_many_ranks_with_lost_locks_on_the_same_files` is an expected failure.
