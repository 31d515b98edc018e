# Added disks that have not started count as failed groups (open)

Found by an independent operator test, model-labelled. With `fault_tolerance = 1`, two disks were added with `--no-wait`, and their block servers were not started yet.

`status` was `critical`, although they held nothing and writes succeeded. After the death of a disk with data, `disk replace` refused its new address.

## Cause

By their messages, both commands count each disk that is down. The [admission of disks](../../docs/internals/damage.md#admission-of-disks) excepts those without a replica or shard.

## Suggested fix

No fix was tried. Use the same exception in both commands.

## Test

`test_added_disks_that_have_not_started_are_not_critical` is an expected failure.
