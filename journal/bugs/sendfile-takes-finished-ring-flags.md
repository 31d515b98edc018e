# `sendfile` and `splice` took `RWF_APPEND` from a finished io_uring entry

**Found by** an independent test of the fixes, model-labelled, in 6 of 6 cases. It was a regression of c275a8f.

A transfer of bytes that a finished `RWF_APPEND` entry also had was appended if its offset was the cached size, and otherwise got EINTR at every retry.

**Cause:** [that fix](ring-request-attribution.md) gave these calls the check of `write`, where an entry with the request's data wins if the call's buffer differs. They have no buffer, so the entry always won.

**Fix:** that half is undone. If the call's descriptor has the file, the request belongs to the call. **Test:** `test_sendfile_ignores_the_flags_of_a_finished_entry`.

## Open

As before c275a8f, an entry lost its flags if it started while its thread was in a `splice` to the same file. [The kernel stack now decides](ring-append-during-splice.md).
That needs two concurrent writes of one thread to one file, whereas the regression needed no concurrency. The thread's kernel stack could distinguish the two. That was not tried, because no time was left for an independent test.
