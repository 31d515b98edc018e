# `sync` and `syncfs` did not cover buffered files

Found by an independent review, model-labelled: `syncfs` returned 0, the node was killed, and reads gave EIO in 5 of 5 runs. The manual only warned of it.

The kernel sends FUSE_SYNCFS to few servers. We tried a minimal server on Linux 7.3:

| Option | Result |
|---|---|
| An ordinary `fuse` mount | No request. |
| The flag `FUSE_HAS_SYNCFS` | This kernel does not offer it, so nothing could test it. Its patches have used two different bits. |
| A `fuseblk` mount without a device | `mount` fails with ENOENT. |
| A `fuseblk` mount on a loop device | The request comes. But each mount needs a loop device, its type is no longer `fuse.gyrefs`, and `umount` waited for the server's answer, so a paused daemon would block it. Older kernels send no request there either. |
| `write_buffer_size` defaults to 0 (chosen) | Every write is durable when it returns, so both calls are true, unless the operator sets a buffer. |

`gyrefs policy set` says that buffering needs the key, and what `sync` then does not do.

**Cost:** a cluster with buffered directories loses their speed at the upgrade until it sets the key. With the key, the bug remains; the fix left to try is the flag, on a kernel that has it.

Test: `test_writes_before_syncfs_survive_a_crash`, whose variant with a buffer is an expected failure.
