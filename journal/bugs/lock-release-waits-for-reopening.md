# A POSIX lock outlived its process, and then stopped the mount

Found by an independent test of the core, model-labelled, in 3 of 3 runs. A process with an `fcntl` lock and a forked worker was killed while its node was out of the cluster.
After the rejoin the node reclaimed the lock. If another node had taken it, the mount failed all calls until the worker closed its descriptor.

FLUSH and unlocks waited for the reopening of their file, and failed at their timeout before their handler ran. The kernel sends no other unlock.

Both now [bypass the refresh](../refresh-after-a-lapse.md). A FLUSH releases its locks first, and only then waits for a new handle, if its read-only descriptor needs one.

Test: `test_release_of_a_lock_takes_effect_after_its_timeout`. On 5e99bc4a, the other node never gets the lock in either variant.
