# A plain write of an untraceable caller gets EINTR (open)

**Found by** an independent test of MPI programs, model-labelled, with daemons in their own PID namespaces and no fault. It reports that OMPIO then loses the data with `MPI_SUCCESS`.
We saw the EINTR and that result when four ranks wrote one header, also on `caab361`. Their bytes were equal, so nothing was lost. 312 disjoint writes had no error.
A job that shrinks the file with `MPI_File_set_size` aborted on both versions, presumably from the [refusal of an ambiguous `ftruncate`](bug-truncation-outside-pid-namespace.md).

**Cause:** a write at a recent cached size equals one with `RWF_APPEND`, so it may not replace another node's data.

**Why it stays:** for concurrent writes, no fix is possible. The requests are equal, and storing an append there would overwrite a confirmed record.
If the other write has returned before this one starts, the locked size should exclude the append. But `wait_for_locked_size` ends early if the node has a request for the file, which may wait for the announcement.
A wait for the requests that cannot hold the inode lock is left to try. So is accepting a write whose bytes equal the stored ones, although that would drop an append of an equal record. Neither was built, for lack of time.

**Test:** `test_concurrent_untraceable_writes_of_one_header_succeed`, an expected failure.
