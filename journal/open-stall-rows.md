# Four stalls that stay open

Each has an expected failure and a row in `docs/known-issues.md`. These judgements are from reading, and no fix was built.

| Stall | What a fix needs | Why it is not small |
|---|---|---|
| An overwrite of a preallocated range gets ENOSPC on a full file system | Space for the new extent before the old one is freed | A loan from the margin returns only if whole rows die, and a snapshot keeps the old extent. [A widening needs that margin](bugs/preallocated-writes-take-the-margin.md). |
| SIGXFSZ for an append under `RLIMIT_FSIZE` while the lease is late | No size marker for that file | The kernel compares the limit with the marker before it sends a request. Without the marker, a reader on that node could get a stale end of file, which is worse. |
| A cold start waits if more than `f` groups have an invalid batch | A proof that another replica has each lost record | The log does not store which keys an invalid batch had, so that needs a new format. `fsck --repair` ends the wait. |
| A `sendfile` reader without a processor fails the appends of other nodes | A raise of the kernel's size that waits for no reader | That reader could then [return zeros](bugs/incomplete-splice-barrier.md) for appended bytes. |
