# Inspecting callers without blocking the event loop

## Problem

One process with libaio writes and private mappings deadlocked a mount within a second. `fuse_file_mmap` holds the
process's `mmap_lock` while `invalidate_inode_pages2` waits for another thread's page READ. The event loop, which would have
answered that READ, waited in `process_vm_readv` for the same lock. The node was then expelled.

## What can block

Read in Linux 6.12.

| Access | Waits for | Now |
|---|---|---|
| `process_vm_readv`, `/proc/TID/maps` | `mmap_lock`, and page faults in any file system | On a thread of the user |
| `/proc/TID/syscall`, `io`, `fdinfo` | `exec_update_lock`; `wait_task_inactive` can sleep for a tick | The same |
| `fdinfo` of a ring | The ring's lock, which the submitter holds during an inline request; 6.12 only tries it | Not used. The entries are read from memory. |
| `read` of `/dev/fuse` | Nothing: `fuse_get_user_pages` has pinned the pages in the caller's context | On the loop or a worker |
| `write` of a READ reply | Nothing, as long as `FUSE_ASYNC_DIO` is off. With it, `fuse_aio_complete_req` calls `set_page_dirty_lock` on the caller's pages in the replying thread, and a user's own FUSE mount can keep such a page locked. | The flag stays off |

## Options

| Option | Verdict |
|---|---|
| The runtime's four workers | One user blocks all four, and with them checksums and large replies for everyone. |
| One shared pool with a timeout | A timeout frees the request, not the thread. |
| Up to 8 threads for each user | Chosen. They start on demand and end after 10 s, so an idle node has none. |

The threads have private descriptor tables. A copy from a private mapping of the mount itself sends a page READ to the
daemon. If the daemon were killed then, a shared table would keep the device open, and the READ would never be failed. It
follows that they cannot use `Runtime::post`, whose wake-up needs the loop's epoll descriptor, so they have an eventfd.

The inspection precedes every token request, and page READs are not inspected. So the libaio case makes progress: 1,000
writes took 1.3 s.

## Which requests are inspected

All direct READs and WRITEs. The first plan was to inspect only a write at the kernel's cached size, and requests large
enough to be split. But io_uring's offset -1 can be behind a request at any offset. Skipping the inspection for a thread
whose earlier reads were synchronous would miss a program that reads a header with `read` and the rest with io_uring.
Exactness won, and this is its price. The figures are from one binary with the inspection switched off and on, alternately,
with disks in memory and a load average of 50 to 68 on 32 cores.

| Measure | Off | On |
|---|---|---|
| Forecast checkpoint, 8 mounts, MB/s | 1,015, 936, 789, 1,055 | 1,119, 962, 863, 1,123 |
| 100-byte `pwrite`, median us | 344 to 419 | 266 to 317 (noise exceeds the difference) |
| Cached 100-byte `pread`, median us | 18 to 22, twice 59 and 70 | 32 to 46, twice 86 and 89 |
| fio, io_uring, 4 KiB random reads per second | 4,099, 5,838, 6,315, 3,432 | 3,816, 3,803, 3,867, 2,400 |
| CPU time of the cluster for one append, 128 mounts, us | 321, 387, 389 | 434, 495, 478 |
| Appends per second, 8 mounts, median of 7 | 9,437 | 5,527 |
| The same, 32 mounts | 7,007 | 6,977 |

One inspection takes a median of 10 to 40 us to reach its thread, 11 to 16 us there, and 13 to 33 us back. That does not
explain the row for 8 mounts, where the median append went from 460 to 980 us. The likely cause is that the appends no
longer arrive together, so most wait for a commit that has begun without them; it was not traced. A time slice of 100 us
for the threads (`sched_setattr`) gained nothing. The fio row predates the overlap of a small read with its inspection.

## 32-bit programs

`/proc/TID/syscall` shows a number without its interface, so the `write` of an i386 program looked like `stat`. Such callers were traceable, but got the
results of untraceable ones: a vector of 1,024 buffers became 32 writes, and `RWF_APPEND` overwrote a hole.

| How to recognize the interface | Verdict |
|---|---|
| The ELF class of `/proc/TID/exe` | Reads a file that may be on this mount. |
| `PTRACE_GET_SYSCALL_INFO` | Needs a stopped thread, and fails under a debugger. |
| The instruction before the program counter, if the stack is below 4 GiB | Kept. A 64-bit program pays one comparison. |

The tests passed both with `int $0x80` and with the vDSO, whose calls return behind the same instruction. 32-bit libaio and io_uring were not run.
