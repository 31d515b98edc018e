# `splice` ends at an obsolete size during a local truncation (open)

`test_racing_calls_have_the_outcomes_of_a_local_disk` failed in one of three whole runs with Linux 7.3, in round 286 of seed 1.

1. A file has 32,828 bytes. A thread on node A starts `truncate` to 40,960, so A's kernel accepts no lower size.
2. Node B truncates the file to 0, and returns. A defers its correction.
3. A thread on A calls `splice` for 4,096 bytes at 32,768. Its READ waits, and gets the zeros of the file of 40,960 bytes.
4. The call returns 60 zeros. A local disk gives 0 or 4,096. The bytes are right, and the count is that of the old size.

## Reproduction

`tests/system/support/run_differential.py MOUNT MOUNT MOUNT --round 286`, on 24 clusters at once:

| Version | Failed rounds |
|---|---|
| `d6fd493` | 35 of 2,379 |
| `f65ffabd` | 40 of 629 |
| `93437ff7` | 40 of 276 |

So the release has it, and later changes of timing have made it more frequent.

## What is known

The design assumes that `splice` reads the size after its READ. The daemon does raise the size first: a log showed that in five of five failures, and the agent read 40,960 after each of 194 raises.
So this kernel seems to cut the length before the READ, as it does for `copy_file_range`. That is inferred, not read in its source.

## Untried fixes

| Idea | Risk |
|---|---|
| Set the size marker while a correction is deferred, so that no call is cut | The reply to the local truncation must replace it, and READs must wait for that. |
| Fail the call with EINTR, like `copy_file_range` | The kernel ignores a failed read-ahead, so its repetition must fail too. Page faults must be exempt. |

The test is unchanged, and can fail until then.
