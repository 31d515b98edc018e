# SIGTERM cut a read inside a file short

**Found by** an independent history test, model-labelled: a 48 MiB `preadv` of an unchanged file returned 33,554,416 bytes without an error.

## Cause

A daemon that shuts down refused every new request, except the further requests of a split write. The kernel drops an error once it has transferred bytes.

## Fix

The further requests of every split call are served and awaited. Their data is already in memory. A read whose thread was killed can now delay the shutdown by up to 10 s, as a write could.

After SIGKILL nobody answers, and the count is still short. POSIX allows that, and the bytes are right.

**Test:** `test_split_read_returns_its_full_count`, which steps the daemon to the third reply. It returned 393,168 of 50,331,648 bytes on `caab361`.
