# A remote truncation inspects a process once for each opening thread

Open. Found by an independent test of 735029c, model-labelled. It affects only speed, so it has no test.

## Symptom

256 threads had one `O_WRONLY` descriptor of a file each. `ftruncate` on another node took 170 to 181 ms in 2 runs, against 3 ms if one thread opened all 256.
It is a regression: an earlier unreleased build took 1.5 ms. The load average was near 200. The released commits were not run.

## Cause, by reading

`watch_size_for_ring_writer` caches its negative results in `unwatched_threads` by thread ids, although the threads of a process normally share a descriptor table.

## Fix left to try

None was attempted. Cache the search of the descriptors by descriptor table. The process id alone is not a sufficient key, because a thread can call `unshare(CLONE_FILES)`.
