# A lock that only a mapping retained was lost without a refusal

Found by an independent test of locks, model-labelled.

## Symptom and cause

After `open`, `flock`, `mmap(MAP_PRIVATE)` and `close`, the mapping keeps the description and its lock. `is_lock_holder` read only `/proc/PID/fd`, so the holder's child overwrote the update of the next holder.

## Fix and cost

An opener, a locker or a recorded descendant without the descriptor is a holder if `/proc/PID/maps` lists the file. Other processes that map the file are not.
While a lost lock exists, each inspection of such a process reads one more file. `maps` does not show the description, so a mapping through another one counts too.

## Test

`test_holder_with_only_a_mapping_of_the_locked_file_changes_nothing` in `tests/system/test_hidden_lock_holders.py`
