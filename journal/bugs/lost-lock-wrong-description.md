# The holders of a lost flock lock were identified by counting descriptions

Found by an independent test of [the first fix](lost-lock-holder-writes.md), model-labelled.

## Symptom

- A shell started each job with `start_job 9>>lock`. A job that had lost its lock overwrote the next holder's counter once the shell had started a second job.
- `flock LOCK -c 'job &'` got a valid lock, and every change of the job failed with EIO while an earlier job had lost that lock.
- A restarted daemon forgot a holder whose main thread had called `pthread_exit`.
- 500 lost locks of one idle process slowed an unrelated writer from 630 to 25 writes per second.
- `fchmod` succeeded through a failed descriptor if any process of the node had a working one.

## Cause

`/proc` does not show the open file description of a descriptor. The daemon compared the number of a process's descriptions with the number that its ancestors had opened.
That was too high if an ancestor had opened one for another child, and too low if the opener had exited. `/proc/PID/fd` is empty for a main thread that has ended.
Each change made one `access` call for each ancestor and lost lock.

## Fix

`DescriptorCopies` copies the descriptor with `pidfd_getfd`, and sends an ioctl through the copy. The request has the file's number, which the daemon returns.
The descriptors come from a live thread, and the thread ids of a process are read once for each change.

| Option | Verdict |
|---|---|
| `/proc/PID/fdinfo` | Its `lock:` lines show only the kernel's own locks, and `fuse_file_flock` records none. The reply to an OPEN sets nothing else that it shows. |
| `kcmp` | Needs a descriptor that is known to be the locked one. One that the daemon kept would keep the lock after the application's last close. |
| A new node id after the expulsion | Does not distinguish the descriptions that predate it. |
| Ignore the opens after the start of the process | Fixes only the first symptom, and not for earlier opens. |
| A request through a copy | Chosen |

Closing a copy releases no lock. Its FLUSH names the private descriptor table of an inspecting thread as the lock owner, and RELEASE follows only the last reference.
But `fuse_flush` takes the inode lock in older kernels, and the inspected caller may hold that. So another thread closes the copies, and the inspection does not wait for it.

In the first version, a copy outlasted the application's close: about one in ten cycles of open, non-blocking `flock`, `fchmod` and close got a false conflict on a loaded machine.
The drain that precedes a conflict now waits for the copies that were open at its start, for at most a quarter of `kernel_wait_timeout`.

## Cost

While a `flock` or OFD lock is lost, a change costs two requests for each descriptor of that file in its caller and the ancestors, and one thread if there is any.
Every FLUSH costs one `tgkill` with the signal 0.
Each change still lists the descriptors of its caller and the ancestors while such a lock is lost. A cached result would miss a descriptor that arrives through a socket.

A daemon that may read `/proc/PID/fd` but may not trace, as under Yama, now recognizes only the opener, the locker and their descendants.

## Test

In `tests/system/test_lost_locks.py`: `test_only_the_job_with_the_locked_description_is_refused`, `test_job_with_a_valid_lock_keeps_it_while_another_has_lost_it`,
`test_child_of_a_holder_without_a_main_thread_is_refused` and `test_failed_descriptor_changes_no_attribute`. No test asserts a speed.
