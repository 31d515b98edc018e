# A cached read lets a hole punch zero a later remote write

Found by an independent client test, model-labelled.

## Symptom

With `allow_read_only_mappings`, three processes kept calling `pread` on read-only descriptors, while another process of their node punched 200 bytes within a page. A second node saw the hole, and wrote into it.
After both calls had returned, `pread` on the first node gave zeros for those bytes, and still did 3 s later. There was no fault.

That happened in 3 of 3 runs, after 54 to 137 rounds. Two of those had a reader through a mapping, which died of SIGBUS in both. With `sendfile` in place of the concurrent `pread` calls, 4,164 rounds passed.

## Cause

This follows from the code. With `AUTO_INVAL_DATA`, each cached `read` sends a GETATTR with a handle, and holds no inode lock. `is_seek_getattr` takes it for an `lseek`, which does hold that lock.
So `dispatch_request` calls `end_page_zeroing` while the `fallocate` is in progress. A READ then fills the page with the remote bytes, and the thread of `fallocate` zeroes them and leaves the page valid.

## Fix

With `allow_read_only_mappings`, no GETATTR ends the zeroing. It still ends when an agent gets the inode lock, or at the next request that holds it.

## Cost

With that setting, an `lseek(SEEK_END)` that takes the lock directly after the `fallocate` can wait for up to 2 s, if it needs the pin that the zeroing retains. This follows from the code.

## Test

`test_cached_read_sees_a_remote_write_into_a_local_hole` repeats the race for 25 s, and failed in 2 of 3 runs without the fix. A first version with reading threads in place of processes passed 3 of 5.
