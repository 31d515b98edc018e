# An orphan from its holder's tick was not refused after a wraparound of the ids

Found by an independent test of locks, model-labelled.

## Symptom and cause

Without fork records, `may_be_orphan_of_holder` orders the processes of one 10 ms tick by their ids. After a wraparound, it took the holder for the younger process, and the job wrote without the lock.

## Fix and cost

A holder whose id exceeds the job's by more than 4,096 may be the older one. With a `pid_max` below about 4,400, a wraparound is still not recognized. There is no other cost.

## Test

`test_orphan_from_the_tick_of_its_holder_changes_nothing_after_a_wraparound_of_the_ids` in `tests/system/test_hidden_lock_holders.py`
