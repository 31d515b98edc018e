# Readers that survive an expulsion

## Problem

After an expulsion of 104 ms, a program that ran from the mount died with SIGBUS. The supervisor drops all pages when the lease ends, and the
next fault used a handle of the old incarnation, which gave EIO. `test_expelled_readers.py` reproduces it with `cat` and its C library.

Descriptors fail so that nobody writes under a lost lock. A reader without locks has lost nothing: inode ids are never reused, and every read
takes its token anew.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep the pages of running programs | They may have been overwritten meanwhile, and a page that was never read still needs the handle. |
| Let `FileSystem` accept an old handle, and reopen at its next use | Until then nothing keeps a removed file alive, and the size marker stays. Only the adapter knows the locks and the access mode. |
| Fail all descriptors of a node that has lost any lock | One locked file would end every program. Files that are opened later never had that protection. |
| **Reopen each read-only file when the node rejoins** | Chosen. Requests for the inode wait for it, and reads that the expulsion interrupted are repeated. |

## Details that were not obvious

- A new handle is not enough. The kernel's size is the supervisor's marker, and a READ of the last page failed until that was corrected. It now
  [waits for the correction](page-reads.md).
- A page READ must count as pending while it waits for the reopening. Otherwise the reopening blocks on its page.
- A failed `O_RDWR` descriptor shares the cached size with a reopened one. Once the marker is gone, it would report a stale end of file after the
  other is closed. So it gets a handle too, which only watches the size.
- The adapter knows who has made a lock call, not who still holds a lock. A descriptor that has been locked since its open therefore fails.
